package netio_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"pgfanout/internal/base/netio"
)

func TestReadCoalescesTLSRecords(t *testing.T) {
	const recordCount, recordSize, roundCount = 200, 100, 3
	certificates := httptest.NewTLSServer(http.NotFoundHandler())
	defer certificates.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certificates.TLS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	accepted := make(chan *tls.Conn, 1)
	go func() {
		defer close(accepted)
		if conn, err := listener.Accept(); err == nil && conn.(*tls.Conn).HandshakeContext(t.Context()) == nil {
			accepted <- conn.(*tls.Conn)
		}
	}()
	client, err := tls.Dial("tcp", listener.Addr().String(), certificates.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	server := <-accepted

	reader := netio.CoalescingReader{TimeoutReader: netio.TimeoutReader{Conn: client, Timeout: 30 * time.Second}}
	buffer := make([]byte, 2*recordCount*recordSize)
	for range roundCount {
		var expected, actual []byte
		for index := range recordCount {
			record := bytes.Repeat([]byte{byte(index)}, recordSize)
			if _, err := server.Write(record); err != nil {
				t.Fatal(err)
			}
			expected = append(expected, record...)
		}
		// TCP may deliver the records in several flights.
		readCount := 0
		for ; len(actual) < len(expected); readCount++ {
			size, err := reader.Read(buffer)
			if err != nil {
				t.Fatal(err)
			}
			actual = append(actual, buffer[:size]...)
		}
		if readCount > recordCount/2 || !bytes.Equal(actual, expected) {
			t.Fatalf("expected the %d records in at most %d reads, actual %d bytes in %d reads", recordCount, recordCount/2, len(actual), readCount)
		}
	}
	_ = server.Close()
	if _, err := reader.Read(buffer); !errors.Is(err, io.EOF) {
		t.Fatalf("read after the close: expected io.EOF, actual %v", err)
	}
}
