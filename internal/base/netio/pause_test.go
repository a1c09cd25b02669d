package netio_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"pgfanout/internal/base/netio"
)

func TestOneByteWakesAReadAfterAPause(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	client, dialErr := net.Dial("tcp", listener.Addr().String())
	server, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = client.Close()
		_ = server.Close()
	}()

	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := netio.PauseReceiving(canceledCtx, client, time.Hour); !errors.Is(err, context.Canceled) {
		t.Fatalf("canceled pause: expected context.Canceled, actual %v", err)
	}
	if err := netio.PauseReceiving(t.Context(), client, time.Millisecond); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(50*time.Millisecond, func() { _, _ = server.Write([]byte{1}) })
	if _, err := io.ReadFull(netio.TimeoutReader{Conn: client, Timeout: 30 * time.Second}, make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}
