package protocol

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
)

func startServer(t *testing.T, handle http.HandlerFunc) *Client {
	t.Helper()
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	client, err := NewClient(&config.Config{}, &config.Relay{Name: "tested", Address: server.Listener.Addr().String()}, credential.Identity{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestStreamDeliversPayloadsAndRefusal(t *testing.T) {
	t.Parallel()
	random := make([]byte, 2*maxFrameSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // never fails
	payloads := [][]byte{{1}, random[:maxFrameSize], random, bytes.Repeat([]byte("row"), maxFrameSize)}
	expectedErr := Error{Code: CodeLost, Message: "lost", LSN: 7}
	for _, shouldCompress := range []bool{false, true} {
		client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			var streamRequest StreamRequest
			readErr := ReadRequest(request, MaxBodySize, &streamRequest)
			_ = ServeStream(request.Context(), writer, shouldCompress, func(_ context.Context, sender *Sender) error {
				time.Sleep(ReadTimeout + KeepaliveInterval) // only keepalives sustain the stream
				err := errors.Join(readErr, sender.SendInfo(StreamInfo{Generation: streamRequest.Generation}))
				for _, payload := range payloads {
					err = errors.Join(err, sender.SendMessages(payload))
				}
				if err != nil {
					return err
				}
				return &expectedErr
			})
		})
		stream, err := client.OpenStream(t.Context(), StreamRequest{Generation: 3})
		if err != nil || stream.Info.Generation != 3 {
			t.Fatalf("expected a stream of generation 3, actual %+v, error %v", stream, err)
		}
		for _, expected := range payloads {
			if actual, err := stream.Receive(); !bytes.Equal(actual, expected) {
				t.Fatalf("expected a payload of length %d, actual length %d, error %v", len(expected), len(actual), err)
			}
		}
		_, err = stream.Receive()
		if actual, isRefusal := errors.AsType[*Error](err); !isRefusal || *actual != expectedErr {
			t.Errorf("expected %+v, actual %v", expectedErr, err)
		}
		stream.Close()
	}
}

func TestSilentRelayTimesOut(t *testing.T) {
	t.Parallel()
	client := startServer(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	if _, err := client.OpenStream(t.Context(), StreamRequest{}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("open stream: expected a timeout, actual %v", err)
	}
	if _, err := client.SendReport(t.Context(), Report{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("send report: expected a timeout, actual %v", err)
	}
}

func TestCancelReleasesBlockedSender(t *testing.T) {
	t.Parallel()
	expected := errors.New("replaced")
	result := make(chan error, 1)
	client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		result <- ServeStream(request.Context(), writer, false, func(_ context.Context, sender *Sender) error {
			err := sender.SendInfo(StreamInfo{})
			time.AfterFunc(KeepaliveInterval, func() { sender.Cancel(expected) })
			for err == nil {
				err = sender.SendMessages(make([]byte, maxFrameSize))
			}
			return err
		})
	})
	stream, err := client.OpenStream(t.Context(), StreamRequest{})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if actual := <-result; !errors.Is(actual, expected) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestOtherServerIsNamed(t *testing.T) {
	t.Parallel()
	if _, err := startServer(t, http.NotFound).GetStatus(t.Context()); err == nil || !strings.Contains(err.Error(), "protocol "+Version) {
		t.Errorf("expected an error that names the protocol, actual %v", err)
	}
}

func TestMalformedFramesAreRefused(t *testing.T) {
	t.Parallel()
	for name, input := range map[string]string{
		"unknown kind":           "\x09\x00\x00\x00\x00",
		"large frame":            "\x04\x01\x00\x10\x00",
		"continued info":         "\x82\x00\x00\x00\x00",
		"error inside a payload": "\x84\x01\x00\x00\x00x\x03\x00\x00\x00\x00",
		"large decoded size":     "\x44\x05\x00\x00\x00\xff\xff\xff\xff\x07",
	} {
		reader := frameReader{source: strings.NewReader(input)}
		if _, _, err := reader.readPayload(); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: expected ErrMalformed, actual %v", name, err)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, frameData|flagContinued, bytes.Repeat([]byte("row"), 1000), true), frameData, []byte("end"), false))
	f.Add(appendFrame(appendFrame(nil, frameKeepalive, nil, false), frameError, []byte(`{"code":"lost","lsn":"0/1"}`), false))
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := Stream{frames: frameReader{source: bytes.NewReader(data)}}
		for {
			payload, err := stream.Receive()
			if err != nil {
				return
			}
			reader := frameReader{source: bytes.NewReader(appendFrame(nil, frameData, payload, true))}
			if _, actual, err := reader.readPayload(); len(payload) <= maxFrameSize && (err != nil || !bytes.Equal(actual, payload)) {
				t.Fatalf("a payload of length %d changed in a round trip, error %v", len(payload), err)
			}
		}
	})
}
