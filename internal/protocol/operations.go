package protocol

import (
	"context"
	"net/http"

	"pgfanout/internal/base/pg"
)

// The paths of the POST requests that serve operators' commands and an applier's background work.
const (
	PathVerdicts  = "/" + Version + "/verdicts"   // VerdictRequest
	PathOrigins   = "/" + Version + "/origins"    // SlotRequest
	PathSequences = "/" + Version + "/sequences"  // SlotRequest
	PathAdoptSlot = "/" + Version + "/slot/adopt" // AdoptRequest
	PathPosition  = "/" + Version + "/position"   // PositionRequest
)

// GetSubscription returns the subscription whose credential permits the request.
func (r SlotRequest) GetSubscription() string { return r.Subscription }

// Verdict is the publisher's outcome of a prepared transaction.
type Verdict string

// The verdicts.
const (
	VerdictCommit   Verdict = "commit"
	VerdictRollback Verdict = "rollback"
	VerdictPending  Verdict = "pending" // it is still prepared on the publisher
	VerdictUnknown  Verdict = "unknown"
)

// IsFinal reports whether the transaction is known to have ended.
func (v Verdict) IsFinal() bool { return v == VerdictCommit || v == VerdictRollback }

// VerdictRequest asks for the outcomes of transactions, which are in LSN order. LSN and PreparedAt
// identify a transaction, or LSN and GID if PreparedAt is zero.
type VerdictRequest struct {
	SlotRequest
	Transactions []PreparedTransaction `json:"transactions"`
}

// DatabaseID identifies a database until its server restarts. A system identifier would not do,
// because the copies of a cluster share it. The publisher of a built-in subscription is "slot SLOT PUBLICATION".
type DatabaseID string

// TableOrigins lists the databases whose changes reach a table of the slice: the publisher, and those
// from which pgfanout replicates to that table of the publisher, directly or not. Names are in UTF-8.
type TableOrigins struct {
	Table   string       `json:"table"` // quoted and qualified
	Origins []DatabaseID `json:"origins"`
}

// SequenceValue is the last value that the publisher has generated for a column of the slice. Names
// are in UTF-8.
type SequenceValue struct {
	Table  string `json:"table"` // quoted and qualified
	Column string `json:"column"`
	// Value is nil if the sequence is unused, or IsReadable is false.
	Value      *int64 `json:"value"`
	IsReadable bool   `json:"readable"` // by the relay's role
}

// AdoptRequest creates the slot of a subscriber that already has the rows up to LSN. An LSN of 0 selects
// the start of the change log, and so retains all of it.
type AdoptRequest struct {
	SlotRequest
	LSN pg.LSN `json:"lsn"`
}

// Adoption is the answer to an AdoptRequest.
type Adoption struct {
	Generation Generation  `json:"generation"`
	Encoding   string      `json:"encoding"`
	IsTwoPhase bool        `json:"two_phase"`
	Position   pg.Position `json:"position"`
	// Publications are those of the relay's configuration.
	Publications []string `json:"publications"`
	// Unresolved lists the transactions that are prepared on the publisher at Position, in LSN order.
	Unresolved []UnresolvedPrepare `json:"unresolved"`
}

// UnresolvedPrepare identifies a Prepare entry. It has no GID, because it may be outside the slice.
type UnresolvedPrepare struct {
	LSN  pg.LSN       `json:"lsn"`
	XID  pg.XID       `json:"xid"`
	Time pg.Timestamp `json:"time,string"`
}

// PositionRequest has the stored position of a subscriber.
type PositionRequest struct {
	SlotRequest
	Generation Generation  `json:"generation"`
	Position   pg.Position `json:"position"`
}

// CheckPosition returns nil if the relay would admit an applier at exactly the request's position, and otherwise
// the refusal. It opens no stream and moves no slot.
func (c *Client) CheckPosition(ctx context.Context, request PositionRequest) error {
	_, err := postRequest[struct{}](ctx, c, PathPosition, request)
	return err
}

// GetVerdicts returns one verdict for each transaction of the request.
func (c *Client) GetVerdicts(ctx context.Context, request VerdictRequest) ([]Verdict, error) {
	return postRequest[[]Verdict](ctx, c, PathVerdicts, request)
}

// GetOrigins returns the origins of each table of a subscription.
func (c *Client) GetOrigins(ctx context.Context, subscription string) ([]TableOrigins, error) {
	return postRequest[[]TableOrigins](ctx, c, PathOrigins, SlotRequest{Subscription: subscription})
}

// GetSequences returns the publisher's current values for the columns of a subscription.
func (c *Client) GetSequences(ctx context.Context, subscription string) ([]SequenceValue, error) {
	return postRequest[[]SequenceValue](ctx, c, PathSequences, SlotRequest{Subscription: subscription})
}

// AdoptSlot creates a slot that needs no copy. It may be repeated until an applier confirms a position.
func (c *Client) AdoptSlot(ctx context.Context, request AdoptRequest) (Adoption, error) {
	return postRequest[Adoption](ctx, c, PathAdoptSlot, request)
}

func postRequest[Response any](ctx context.Context, c *Client, path string, request any) (response Response, err error) {
	err = c.call(ctx, slotRequestTimeout, http.MethodPost, path, request, &response)
	return response, err
}
