package protocol

import (
	"context"
	"net/http"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// PathRewind takes a RewindRequest. See Client.RewindSlot.
const PathRewind = "/" + Version + "/slot/rewind"

// InsertedKeyTableID is described at RangeRequest.IsKeyed.
const InsertedKeyTableID schema.TableID = 0

// rewindTimeout covers two passes over the erased entries.
const rewindTimeout = 10 * time.Minute

// ErasedRange describes entries that a relay has kept although a failover or a restore of the publisher may have erased them.
type ErasedRange struct {
	ForkLSN  pg.LSN        `json:"fork_lsn"` // the publisher still has the entries up to it
	EndLSN   pg.LSN        `json:"end_lsn"`
	Timeline pg.TimelineID `json:"timeline"` // at EndLSN
}

// MayContain reports whether an erased entry that ends at lsn can be in the range.
func (r ErasedRange) MayContain(lsn pg.LSN) bool { return r.ForkLSN < lsn && lsn <= r.EndLSN }

// RewindRequest describes a subscriber whose position is erased.
type RewindRequest struct {
	PositionRequest
	Switches []entry.SwitchID `json:"switches,omitzero"` // as in StreamRequest
	// CopyLSN is the position of its latest copy, and SkipLSN the highest LSN that it has skipped.
	CopyLSN pg.LSN `json:"copy_lsn"`
	SkipLSN pg.LSN `json:"skip_lsn"`
}

// RewoundTable is an entry.RewoundTable in a request.
type RewoundTable struct {
	TableName
	Anchor pg.Anchor          `json:"anchor"`
	Method entry.RewindMethod `json:"method"`
}

// RewindPlan tells how a subscriber with erased transactions continues.
type RewindPlan struct {
	Generation Generation `json:"generation"`
	// Position is the last one that both histories have.
	Position pg.Position `json:"position"`
	// UnresolvedLSNs lists the Prepare entries below Position whose verdicts are erased.
	UnresolvedLSNs []pg.LSN `json:"unresolved_lsns"`
	// TransactionCount is the number of erased commits with changes in the slice, and Tables has the tables of those changes.
	TransactionCount int64         `json:"transaction_count"`
	Tables           []ErasedTable `json:"tables"`
}

// ErasedTable is a table that erased commits have changed.
type ErasedTable struct {
	TableName
	Method entry.RewindMethod `json:"method"`
	// RowCount is the number of its rows that those commits have inserted or updated, and not deleted. It is 0 for entry.RewindWhole.
	RowCount int64 `json:"row_count"`
	// WholeReason is the reason for entry.RewindWhole.
	WholeReason string `json:"whole_reason,omitzero"`
}

// RewindSlot moves the slot of a subscriber whose position is erased to the last shared position, under a new generation. It may be repeated until
// the subscriber has stored the result. The relay refuses unless it has all erased entries up to the position.
func (c *Client) RewindSlot(ctx context.Context, request RewindRequest) (plan RewindPlan, err error) {
	err = c.call(ctx, rewindTimeout, http.MethodPost, PathRewind, request, &plan)
	return plan, err
}
