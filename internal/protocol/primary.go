package protocol

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
)

// PathPrimary is the path of a PrimaryRequest.
const PathPrimary = "/" + Version + "/subscriber-primary"

// SubscriberPrimary is the host that an applier writes, among several in its DSN.
type SubscriberPrimary struct {
	Address  string        `json:"address"`
	Timeline pg.TimelineID `json:"timeline"`
	// TimelineID is equal for two addresses of one server, or empty if it is unknown.
	TimelineID string `json:"timeline_id,omitzero"`
}

// Supersedes reports whether other can be a former primary, given that an applier has written p. Two standbys that are
// promoted independently can choose the same timeline.
func (p SubscriberPrimary) Supersedes(other SubscriberPrimary) bool {
	return p.Timeline > other.Timeline || p.Timeline == other.Timeline && p.Timeline > 1 && p.Address != other.Address &&
		(p.TimelineID != other.TimelineID || p.TimelineID == "")
}

// PrimaryRequest stores a subscriber's primary on a relay, because a former primary has no record of its successor.
type PrimaryRequest struct {
	SlotRequest
	Primary   SubscriberPrimary `json:"primary"`
	Addresses []string          `json:"addresses"` // of all hosts in the DSN
	// Epoch, unless it is 0, replaces Primary. It orders the starts of appliers, and EpochAge is the time since this one's.
	Epoch    int64         `json:"epoch,string,omitzero"`
	EpochAge time.Duration `json:"epoch_age_nanoseconds,omitzero"`
}

// PrimaryResponse is the relay's answer to a PrimaryRequest.
type PrimaryResponse struct {
	SubscriberPrimary // that remains stored
	// HasLaterEpoch reports that an applier with a higher epoch has run since the start of the request's.
	HasLaterEpoch bool `json:"later_epoch,omitzero"`
}

// IsSupersededBy reports whether the request's primary is a former one, given a stored primary.
func (r *PrimaryRequest) IsSupersededBy(stored SubscriberPrimary) bool {
	return stored.Supersedes(r.Primary) && stored.Address != r.Primary.Address && slices.Contains(r.Addresses, stored.Address)
}

// RecordPrimary stores the request's primary unless the stored one supersedes it.
func (c *Client) RecordPrimary(ctx context.Context, request PrimaryRequest) (PrimaryResponse, error) {
	return postRequest[PrimaryResponse](ctx, c, PathPrimary, request)
}
