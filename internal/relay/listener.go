package relay

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

const (
	maxConnectionCount = 4096
	// maxConnectionsPerClient limits the connections of one credential, and the connections from one
	// IP address that have not yet sent an authenticated request. Neither can then use up the total.
	maxConnectionsPerClient = 64
)

// listener adds TLS where it is required and limits the connections.
type listener struct {
	net.Listener
	tlsConfig      *tls.Config // nil if only loopback addresses are bound
	isAlwaysSecure bool        // the relay's address is not loopback, so every client uses TLS

	mutex       sync.Mutex // guards the fields below and each connection's client
	totalCount  int
	clientCount map[string]int
}

// countedConn is an accepted connection, without its TLS layer.
type countedConn struct {
	net.Conn
	listener *listener
	client   string // the key in clientCount; empty for a loopback connection without TLS
	isClosed bool
}

func newListener(cfg *config.Config, settings *config.Relay) (_ *listener, err error) {
	l := &listener{isAlwaysSecure: !config.IsLoopbackAddress(settings.Address), clientCount: map[string]int{}}
	if l.isAlwaysSecure || !config.IsLoopbackAddress(settings.ListenAddress) {
		if l.tlsConfig, err = credential.LoadServerTLS(cfg, settings.Name); err != nil {
			return nil, err
		}
	}
	if l.Listener, err = net.Listen("tcp", settings.ListenAddress); err != nil {
		return nil, fmt.Errorf("listen on the address of relay %s: %w", settings.Name, err)
	}
	return l, nil
}

// Accept closes the connections that exceed a limit.
func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		counted := &countedConn{Conn: conn, listener: l}
		isSecure := l.tlsConfig != nil && (l.isAlwaysSecure || !config.IsLoopbackAddress(conn.LocalAddr().String()))
		l.mutex.Lock()
		l.totalCount++
		isAdmitted := l.totalCount <= maxConnectionCount
		l.mutex.Unlock()
		remoteHost, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		switch {
		case isAdmitted && !isSecure:
			return counted, nil
		case isAdmitted && counted.assignClient("address "+remoteHost) == nil:
			return tls.Server(counted, l.tlsConfig), nil
		default:
			_ = counted.Close()
		}
	}
}

// assignClient counts the connection for client instead of its previous client.
func (c *countedConn) assignClient(client string) error {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.client == client || c.isClosed {
		return nil
	}
	if l.clientCount[client] >= maxConnectionsPerClient {
		return protocol.NewError(protocol.CodeUnavailable, "%s already has %d connections to this relay", client, maxConnectionsPerClient)
	}
	c.releaseClient()
	c.client = client
	l.clientCount[client]++
	return nil
}

func (c *countedConn) releaseClient() {
	if c.listener.clientCount[c.client]--; c.listener.clientCount[c.client] <= 0 {
		delete(c.listener.clientCount, c.client)
	}
}

func (c *countedConn) Close() error {
	c.listener.mutex.Lock()
	if !c.isClosed {
		c.isClosed = true
		c.listener.totalCount--
		c.releaseClient()
	}
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}
