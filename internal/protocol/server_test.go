package protocol

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
)

func TestReadRequestLimitsElementCount(t *testing.T) {
	for tableCount, expectedCount := range map[int]int{100_000: 100_000, 5_000_000: 0} {
		request := httptest.NewRequest(http.MethodPost, PathStream, strings.NewReader(`{"copy_tables":[`+strings.Repeat("{},", tableCount-1)+"{}]}"))
		request.Header.Set("Content-Type", jsonContentType)
		var decoded StreamRequest
		err := ReadRequest(request, MaxBodySize, &decoded)
		if len(decoded.CopyTables) != expectedCount || (err != nil) != (expectedCount == 0) {
			t.Errorf("request with %d tables: expected %d decoded, actual %d, error %v", tableCount, expectedCount, len(decoded.CopyTables), err)
		}
	}
}

func TestLargeRequestsShareOneBudget(t *testing.T) {
	readBody := func(body io.Reader, size int64) error {
		request := httptest.NewRequest(http.MethodPost, PathStream, body)
		request.Header.Set("Content-Type", jsonContentType)
		request.ContentLength = size
		return ReadRequest(request, MaxBodySize, &StreamRequest{})
	}
	readPadded := func(size int) error {
		return readBody(strings.NewReader("{}"+strings.Repeat(" ", size-2)), int64(size))
	}
	var readers sync.WaitGroup
	var writers []*io.PipeWriter
	for range 2 {
		reader, writer := io.Pipe()
		writers = append(writers, writer)
		readers.Go(func() { _ = readBody(reader, MaxBodySize) })
		if _, err := writer.Write([]byte("{")); err != nil {
			t.Fatal(err)
		}
	}
	if largeErr, smallErr := readPadded(1<<20), readPadded(100); !HasCode(largeErr, CodeUnavailable) || smallErr != nil {
		t.Errorf("exhausted budget: expected only the large request to be refused, actual errors %v and %v", largeErr, smallErr)
	}
	for _, writer := range writers {
		_ = writer.Close()
	}
	readers.Wait()
	if err := readPadded(1 << 20); err != nil {
		t.Errorf("released budget: %v", err)
	}
}
