package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"pgfanout/testbed/topology"
)

func startProxy(t *testing.T) (*Proxy, net.Listener) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	topology.RequireNoError(t, err)
	p, err := Start(listener.Addr().String())
	topology.RequireNoError(t, err)
	t.Cleanup(func() { topology.RequireNoError(t, errors.Join(p.Close(), listener.Close())) })
	return p, listener
}

// connect returns both ends of a proxied connection.
func connect(t *testing.T, p *Proxy, listener net.Listener) (client, server net.Conn) {
	t.Helper()
	client, err := net.Dial("tcp", p.GetAddress())
	topology.RequireNoError(t, err)
	server, err = listener.Accept()
	topology.RequireNoError(t, err)
	t.Cleanup(func() {
		_ = client.Close()
		_ = server.Close()
	})
	return client, server
}

func send(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	topology.RequireNoError(t, err)
}

func requireText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || string(actual) != expected {
		t.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
	}
}

func requireClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	if length, err := conn.Read(make([]byte, 1)); err == nil {
		t.Fatalf("expected a closed connection, actual %d bytes", length)
	}
}

func TestSilenceWithholdsDataAndCloseInOneDirection(t *testing.T) {
	p, listener := startProxy(t)
	p.SetRoundTripTime(2 * time.Millisecond)
	client, server := connect(t, p, listener)
	p.Silence(ToClient)
	send(t, client, "request")
	requireText(t, server, "request")
	send(t, server, "response")
	topology.RequireNoError(t, errors.Join(server.Close(), client.SetReadDeadline(time.Now().Add(50*time.Millisecond))))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read from a silenced direction: expected a timeout, actual %v", err)
	}
	topology.RequireNoError(t, client.SetReadDeadline(time.Time{}))
	p.Heal()
	requireText(t, client, "response")
	requireClosed(t, client)
}

func TestRejectClosesConnectionsUntilHeal(t *testing.T) {
	p, listener := startProxy(t)
	client, server := connect(t, p, listener)
	p.Reject()
	requireClosed(t, client)
	requireClosed(t, server)
	client, _ = connect(t, p, listener)
	requireClosed(t, client)
	p.Heal()
	client, server = connect(t, p, listener)
	send(t, client, "request")
	requireText(t, server, "request")
	p.Cut()
	requireClosed(t, server)
}
