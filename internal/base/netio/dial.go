package netio

import (
	"context"
	"net"
	"time"

	"pgfanout/internal/base/isolation"
)

// redialInterval is the interval at which Dial starts another attempt.
const redialInterval = 500 * time.Millisecond

// Dial connects with keepalives, which end a long wait for a server that has disappeared. While no attempt
// is answered it starts further ones, because the kernel doubles the delay between those of one socket.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 5}}
	type dialResult struct {
		conn net.Conn
		err  error
	}
	results := make(chan dialResult)
	returned := make(chan struct{})
	defer close(returned)
	for {
		go func() {
			conn, err := dialer.DialContext(ctx, network, address)
			select {
			case results <- dialResult{conn: conn, err: err}:
			case <-returned:
				if err == nil {
					_ = conn.Close() // nothing was written
				}
			}
		}()
		select {
		case result := <-results:
			return isolation.AdoptSocket(ctx, result.conn, result.err)
		case <-time.After(redialInterval):
		}
	}
}
