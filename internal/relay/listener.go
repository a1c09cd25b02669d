package relay

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/socketowner"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

const (
	// maxConnectionCount suffices for 2,000 appliers, each of which keeps up to five connections open.
	maxConnectionCount = 16384
	// maxConnectionsPerClient limits the connections of one credential, and the connections from one
	// IP address that have not yet sent an authenticated request. Neither can then use up the total.
	maxConnectionsPerClient = 64
	// handshakesPerSubscription raises the limit of an address, from which all appliers may reconnect at once, up to a quarter of the total.
	handshakesPerSubscription = 4
)

// listener adds TLS where it is required and limits the connections.
type listener struct {
	net.Listener
	tlsConfig *tls.Config // nil without a credentials_directory
	config    *configWatcher

	mutex       sync.Mutex // guards the fields below and each connection's client
	connections map[*countedConn]bool
	clientCount map[string]int
}

// countedConn is an accepted connection, without its TLS layer.
type countedConn struct {
	net.Conn
	listener    *listener
	isLocal     bool                             // from the relay's own user or root, through a loopback address, without a credentials_directory
	client      string                           // the key in clientCount; empty if isLocal
	certificate atomic.Pointer[x509.Certificate] // nil before the first authenticated request
}

func newListener(watcher *configWatcher, settings *config.Relay) (*listener, error) {
	cfg := watcher.getConfig()
	// Only a loopback relay without a credentials_directory trusts its own user and root, who may run a forwarder for others.
	tlsConfig, err := credential.LoadServerTLS(cfg, settings.Name)
	if err != nil && (cfg.CredentialsDirectory != "" || !config.IsLoopbackAddress(settings.Address) || !config.IsLoopbackAddress(settings.ListenAddress)) {
		return nil, err
	}
	socket, err := net.Listen("tcp", settings.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on the address of relay %s: %w", settings.Name, err)
	}
	return &listener{
		Listener: socket, tlsConfig: tlsConfig, config: watcher,
		connections: map[*countedConn]bool{}, clientCount: map[string]int{},
	}, nil
}

// Accept closes the connections that exceed a limit.
func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		isLocal := l.tlsConfig == nil && config.IsLoopbackAddress(conn.LocalAddr().String()) && socketowner.IsClientTrusted(conn)
		counted := &countedConn{Conn: conn, listener: l, isLocal: isLocal}
		l.mutex.Lock()
		l.connections[counted] = true
		isAdmitted := len(l.connections) <= maxConnectionCount
		l.mutex.Unlock()
		remoteHost, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		switch {
		case !isAdmitted || !isLocal && counted.assignClient("address "+remoteHost, l.getAddressLimit()) != nil:
			_ = counted.Close()
		case l.tlsConfig == nil:
			return counted, nil
		default:
			return tls.Server(counted, l.tlsConfig), nil
		}
	}
}

func (l *listener) getAddressLimit() int {
	return min(max(maxConnectionsPerClient, handshakesPerSubscription*len(l.config.getConfig().Subscriptions)), maxConnectionCount/4)
}

// closeRevokedConnections ends the streams of the credentials that were revoked after their request.
func (l *listener) closeRevokedConnections(credentialsDirectory string) error {
	if l.tlsConfig == nil {
		return nil
	}
	revocations, err := credential.ReadSharedRevocations(credentialsDirectory)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	connections := slices.Collect(maps.Keys(l.connections))
	l.mutex.Unlock()
	for _, conn := range connections {
		if certificate := conn.certificate.Load(); certificate != nil && revocations.CheckCertificate(certificate) != nil {
			_ = conn.Close()
		}
	}
	return nil
}

// assignClient counts the connection for client instead of its previous client.
func (c *countedConn) assignClient(client string, limit int) error {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.client == client || !l.connections[c] {
		return nil
	}
	if l.clientCount[client] >= limit {
		return protocol.NewError(protocol.CodeUnavailable, "%s already has %d connections to this relay", client, limit)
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
	if c.listener.connections[c] {
		delete(c.listener.connections, c)
		c.releaseClient()
	}
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}
