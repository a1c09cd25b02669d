package protocol

import (
	"context"
	"slices"

	"pgfanout/internal/base/pg"
)

// PathPrimary is the path of a PrimaryRequest.
const PathPrimary = "/" + Version + "/subscriber-primary"

// SubscriberPrimary is the host that an applier writes, among several in its DSN.
type SubscriberPrimary struct {
	Address  string        `json:"address"`
	Timeline pg.TimelineID `json:"timeline"`
}

// PrimaryRequest stores a subscriber's primary on a relay, because a former primary has no record of its successor.
type PrimaryRequest struct {
	SlotRequest
	Primary   SubscriberPrimary `json:"primary"`
	Addresses []string          `json:"addresses"` // of all hosts in the DSN
}

// IsSupersededBy reports whether the request's primary is a former one, given a stored primary.
func (r *PrimaryRequest) IsSupersededBy(stored SubscriberPrimary) bool {
	return stored.Timeline > r.Primary.Timeline && stored.Address != r.Primary.Address && slices.Contains(r.Addresses, stored.Address)
}

// RecordPrimary stores the request's primary unless the stored one supersedes it, and returns the one that remains.
func (c *Client) RecordPrimary(ctx context.Context, request PrimaryRequest) (SubscriberPrimary, error) {
	return postRequest[SubscriberPrimary](ctx, c, PathPrimary, request)
}
