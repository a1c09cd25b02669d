package credential

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// maxVerificationAge is the time after a verification of the server in which a connection transfers data without another.
	maxVerificationAge = 500 * time.Millisecond
	// silentVerificationInterval separates the verifications of a connection that transfers nothing.
	silentVerificationInterval = 5 * time.Second
)

// verifiedConn is a connection whose server is verified repeatedly until Close.
type verifiedConn struct {
	*tls.Conn
	verifyServer func() error

	mutex            sync.Mutex // guards the fields below
	verificationTime time.Time
	timer            *time.Timer // nil after Close
}

// SecureConnection adds TLS to conn, with a result of LoadClientTLS. It closes conn if the handshake,
// which ctx limits, fails, and once the relay's credential is revoked.
func SecureConnection(ctx context.Context, conn net.Conn, tlsConfig *tls.Config) (net.Conn, error) {
	secure := tls.Client(conn, tlsConfig)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // a timeout has already closed it
		return nil, err
	}
	state := secure.ConnectionState()
	verified := &verifiedConn{Conn: secure, verifyServer: func() error { return tlsConfig.VerifyConnection(state) }, verificationTime: time.Now()}
	verified.mutex.Lock()
	defer verified.mutex.Unlock()
	verified.timer = time.AfterFunc(silentVerificationInterval, func() { _ = verified.renewVerification() }) // the reader gets an error
	return verified, nil
}

// renewVerification closes the socket if the verification is due and fails.
func (c *verifiedConn) renewVerification() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timer == nil || time.Since(c.verificationTime) < maxVerificationAge {
		return nil
	}
	if err := c.verifyServer(); err != nil {
		return errors.Join(err, c.NetConn().Close())
	}
	c.verificationTime = time.Now()
	c.timer.Reset(silentVerificationInterval)
	return nil
}

func (c *verifiedConn) Read(dst []byte) (int, error) {
	size, err := c.Conn.Read(dst)
	if verificationErr := c.renewVerification(); verificationErr != nil {
		return 0, verificationErr
	}
	return size, err
}

func (c *verifiedConn) Write(data []byte) (int, error) {
	if err := c.renewVerification(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *verifiedConn) Close() error {
	c.mutex.Lock()
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = nil
	c.mutex.Unlock()
	return c.Conn.Close()
}
