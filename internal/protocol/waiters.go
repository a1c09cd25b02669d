package protocol

import (
	"context"
	"time"
)

// PathWaiter takes a SlotRequest.
const PathWaiter = "/" + Version + "/waiter"

// WaiterDuration is the time for which a relay writes its heartbeats without a delay after AnnounceWaiter.
const WaiterDuration = time.Second

// AnnounceWaiter tells the relay that an application waits for the subscriber's position.
func (c *Client) AnnounceWaiter(ctx context.Context, subscription string) error {
	_, err := postRequest[struct{}](ctx, c, PathWaiter, SlotRequest{Subscription: subscription})
	return err
}
