package protocol

import (
	"context"
	"net/http"
	"time"
)

// PathWake takes a WakeRequest.
const PathWake = "/" + Version + "/wake"

const (
	// IdleReportInterval separates the reports that have IsIdle, and the checks that precede them.
	IdleReportInterval = 3 * time.Second
	// MaxIdleReportInterval is the time after which an idle applier whose check has not finished becomes active.
	MaxIdleReportInterval = IdleReportInterval + time.Second
	// WakeInterval is the interval at which a WakeRequest must be repeated to keep appliers active.
	WakeInterval = time.Second
)

// WakeRequest makes the idle appliers among Subscriptions check and report at once.
type WakeRequest struct {
	Subscriptions []string `json:"subscriptions"`
}

// WakeAppliers affects the appliers that have a stream of this relay.
func (c *Client) WakeAppliers(ctx context.Context, subscriptions []string) error {
	return c.call(ctx, ReadTimeout, http.MethodPost, PathWake, WakeRequest{Subscriptions: subscriptions}, &struct{}{})
}

// Wake sends a wake frame. It does not block.
func (s *Sender) Wake() {
	select {
	case s.wakeRequests <- struct{}{}:
	default:
	}
}

// SetWakeHandler sets the function that Receive calls for each wake frame. It must not be called during Receive.
func (s *Stream) SetWakeHandler(handleWake func()) { s.frames.handleWake = handleWake }
