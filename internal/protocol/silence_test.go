package protocol

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentStreamIsAbandonedEarlyOnlyForAlternative(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		silence, roundTripTime, checkDuration, keepaliveDelay time.Duration
		hasAlternative                                        bool
		expected                                              error
	}{
		"late keepalive":          {silence: 250 * millisecond, hasAlternative: true},
		"paused relay":            {silence: 350 * millisecond, hasAlternative: true, expected: os.ErrDeadlineExceeded},
		"no alternative":          {silence: 1400 * millisecond},
		"only relay has failed":   {silence: 1600 * millisecond, expected: os.ErrDeadlineExceeded},
		"distant retransmission":  {silence: 650 * millisecond, roundTripTime: 150 * millisecond, hasAlternative: true},
		"delayed keepalive":       {silence: 2250 * millisecond, keepaliveDelay: 2 * time.Second, hasAlternative: true},
		"paused relay of a fleet": {silence: 2350 * millisecond, keepaliveDelay: 2 * time.Second, hasAlternative: true, expected: os.ErrDeadlineExceeded},
		"only relay of a fleet":   {silence: 3400 * millisecond, keepaliveDelay: 2 * time.Second},
		"paused client":           {silence: 5 * time.Second, checkDuration: 5 * time.Second, hasAlternative: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			go func() {
				time.Sleep(test.silence)
				_, _ = server.Write([]byte{1}) // fails if the client has left
			}()
			reader := silenceReader{conn: client, roundTripTime: test.roundTripTime, keepaliveDelay: test.keepaliveDelay, hasAlternative: func() bool {
				time.Sleep(test.checkDuration)
				return test.hasAlternative
			}}
			if _, err := reader.Read(make([]byte, 1)); !errors.Is(errors.Join(err, client.Close()), test.expected) {
				t.Errorf("%s: expected error %v, actual %v", name, test.expected, err)
			}
			time.Sleep(test.silence)
		})
	}
}
