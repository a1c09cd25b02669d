package protocol

import (
	"context"
	"time"
)

// PathApplier takes an ApplierRequest.
const PathApplier = "/" + Version + "/applier"

// MaxApplierSilence is the time after which an applier that has sent nothing counts as gone.
const MaxApplierSilence = 5 * time.Second

// ApplierID is a random number that identifies an applier's process.
type ApplierID uint64

// Applier describes a process that competes for the lease of a subscription.
type Applier struct {
	ID       ApplierID `json:"id,string"`
	Host     string    `json:"host"`
	IsActive bool      `json:"active"` // false while the process waits as a standby
	// Error tells why a standby could not take over.
	Error string `json:"error,omitzero"`
}

// CountReadyStandbys returns the number of appliers that wait, and could take over.
func CountReadyStandbys(appliers []Applier) (count int) {
	for _, applier := range appliers {
		if !applier.IsActive && applier.Error == "" {
			count++
		}
	}
	return count
}

// ApplierRequest announces a process that competes for the lease. An applier without a standby sends none.
type ApplierRequest struct {
	SlotRequest
	Applier
	// Epoch is that of Report if the process is active and has held the lease, and otherwise 0.
	Epoch int64 `json:"epoch,string,omitzero"`
}

// ApplierResponse is what a relay knows about the subscription's active applier.
type ApplierResponse struct {
	Epoch int64 `json:"epoch,string,omitzero"`
	// HasLease reports that the applier of Epoch has held the lease.
	HasLease bool `json:"has_lease,omitzero"`
	// Silence is the time since any applier reported another state than StateDisconnected, or since the relay's start.
	Silence time.Duration `json:"silence_nanoseconds"`
}

// AnnounceApplier sends request to the relay.
func (c *Client) AnnounceApplier(ctx context.Context, request ApplierRequest) (ApplierResponse, error) {
	return postRequest[ApplierResponse](ctx, c, PathApplier, request)
}
