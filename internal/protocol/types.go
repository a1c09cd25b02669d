package protocol

import (
	"cmp"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// State is the state of a subscription.
type State string

// The states of a subscription.
const (
	StateCopying      State = "copying"
	StateStreaming    State = "streaming"
	StateDisconnected State = "disconnected"
	StateConflict     State = "conflict" // the subscriber's rows or constraints reject a transaction
	StateBlocked      State = "blocked"  // a schema, setting, lock or unsupported feature prevents progress
	StateLost         State = "lost"
)

// States lists every state of a subscription.
var States = []State{StateCopying, StateStreaming, StateDisconnected, StateConflict, StateBlocked, StateLost}

// GetDefaultFailureCode returns the code of an error that has none, but leaves a subscription in state s.
func (s State) GetDefaultFailureCode() failure.Code {
	codes := map[State]failure.Code{StateDisconnected: failure.CodeDisconnected, StateConflict: failure.CodeConflict, StateLost: failure.CodeSlotLost}
	return cmp.Or(codes[s], failure.CodeUnclassified)
}

// Generation distinguishes successive slots of one name.
type Generation = entry.Generation

// SessionID is a random identifier of one recovery of a subscriber's state by an applier.
type SessionID uint64

// TableName is a schema.TableName as bytes, because JSON strings cannot hold every server encoding.
type TableName struct {
	Namespace []byte `json:"namespace"`
	Name      []byte `json:"name"`
}

// TablePosition determines the rows of one target that a Prepare entry has when it is sent again.
type TablePosition struct {
	OID pg.OID `json:"oid"` // on the publisher
	// CopyLSN is the position of the table's last copy, or 0. An earlier entry has the actions that were published there.
	CopyLSN pg.LSN `json:"copy_lsn,omitzero"`
	// SliceRemovalLSN is the last position at which the slice had the table, or 0. An earlier entry keeps its rows of the table.
	SliceRemovalLSN pg.LSN `json:"departure_lsn,omitzero"`
	// StoredLSN is the last position at which the subscriber had the table's whole slice, if it awaited a copy at SliceRemovalLSN, or 0.
	StoredLSN pg.LSN `json:"stored_lsn,omitzero"`
	// RetiredName is the present name of the subscriber's table, if SliceRemovalLSN is set.
	RetiredName TableName `json:"retired_name,omitzero"`
	// IsParent reports that tables of the slice are below that table. It then takes only the rows of RetiredLeaves, the publisher's
	// OIDs of its retired partitions.
	IsParent      bool     `json:"is_parent,omitzero"`
	RetiredLeaves []pg.OID `json:"retired_leaves,omitzero"`
	// HasLayout reports that AttachedTables is valid. That field has the publisher's OIDs of the partitions of the retired table, at any
	// level, that the subscription writes. An inheritance child is no partition, because it gets no rows through its parent.
	HasLayout      bool     `json:"has_layout,omitzero"`
	AttachedTables []pg.OID `json:"attached_tables,omitzero"`
}

// StreamRequest opens the stream of one subscription. The relay takes the publications and
// two_phase from its own configuration.
type StreamRequest struct {
	Subscription string `json:"subscription"`
	// Generation is 0 if the subscriber has no position, which requests the initial copy.
	Generation Generation `json:"generation"`
	// Position is the stored position. The stream starts with the first entry that ends after it.
	Position      pg.Position   `json:"position"`
	FollowedEpoch FollowedEpoch `json:"followed_epoch,omitzero"`
	// Publications are those of the applier's configuration. They only confirm a change in the relay's.
	Publications []string `json:"publications,omitzero"`
	// Switches is the last StreamInfo.Switches that the subscriber has stored.
	Switches []entry.SwitchID `json:"switches,omitzero"`
	// SessionID is repeated in the reports that descend from Position.
	SessionID SessionID `json:"session_id,string"`
	// PreparesToResend lists Prepare entries below Position that the relay sends before all others.
	PreparesToResend []pg.LSN `json:"prepares_to_resend"`
	// TablePositions has the tables that were copied or have left the slice since the oldest unresolved Prepare entry.
	TablePositions []TablePosition `json:"table_positions,omitzero"`
	// PreparedLSNs lists the other Prepare entries below Position whose verdicts the subscriber awaits.
	PreparedLSNs []pg.LSN `json:"prepared_lsns"`
	// ContendedLSNs lists the Prepare entries from which StreamInfo.ResolvedLSNs is selected.
	ContendedLSNs []pg.LSN `json:"contended_lsns,omitzero"`
	// MarksAllResolved requests entry.Header.IsResolved even if the verdict follows closely.
	MarksAllResolved bool `json:"marks_all_resolved,omitzero"`
	// KeepsPartitions reports removed_partitions = "keep", so the stream has a partition's changes up to its removal.
	KeepsPartitions bool `json:"keeps_partitions,omitzero"`
	// CopyTables lists the pending copies. A stream that is held for one has no entries, unless Staged is set.
	CopyTables []PendingCopy `json:"copy_tables"`
	// RewoundTables has those that erased commits have changed. CopyTables then pauses the stream.
	RewoundTables []RewoundTable `json:"rewound_tables,omitzero"`
	// Staged requests the Copy entry for staged tables. Its last element has the latest snapshot.
	Staged []StagedTables `json:"staged,omitzero"`
	// SkippedLSNs lists the transactions that a Copy entry omits, except from the copied tables.
	SkippedLSNs []pg.LSN `json:"skipped_lsns,omitzero"`
	// SeparateLeaves has those of an earlier attempt's entry.CopyStart.OmittedLeaves that are not below their roots on the subscriber.
	SeparateLeaves []entry.RemainingLeaf `json:"separate_leaves,omitzero"`
}

// StreamInfo is the relay's answer to a StreamRequest.
type StreamInfo struct {
	Generation Generation  `json:"generation"`
	SystemID   pg.SystemID `json:"system_id,string"`
	Encoding   string      `json:"encoding"` // the publisher's server_encoding
	IsTwoPhase bool        `json:"two_phase"`
	// FollowedEpoch replaces that of the request.
	FollowedEpoch FollowedEpoch `json:"followed_epoch,omitzero"`
	// Switches lists the slot's changes of publications. The applier must store them before it applies an entry.
	Switches []entry.SwitchID `json:"switches,omitzero"`
	// ResolvedLSNs lists those of StreamRequest.ContendedLSNs whose verdicts are in the change log.
	ResolvedLSNs []pg.LSN `json:"resolved_lsns,omitzero"`
	// ReleasedLSN is the position below which the slot has given up its Prepare entries at a limit.
	ReleasedLSN pg.LSN `json:"released_lsn,omitzero"`
	// Anchor is set if that of the request has no record, as in release 0.1.0, and the log has one to replace it.
	Anchor pg.Anchor `json:"anchor,omitzero"`
	// KeepaliveDelay extends KeepaliveInterval, and the client's timeouts, for the rest of the stream.
	KeepaliveDelay time.Duration `json:"keepalive_delay_nanoseconds,omitzero"`
}

// LogRequest opens a stream of the unfiltered change log.
type LogRequest struct {
	After pg.LSN `json:"after"`
}

// SlotRequest names a slot.
type SlotRequest struct {
	Subscription string `json:"subscription"`
}

// PreparedTransaction is a transaction that is prepared on a subscriber and awaits its verdict.
type PreparedTransaction struct {
	GID        string    `json:"gid"`
	LSN        pg.LSN    `json:"lsn"`
	PreparedAt time.Time `json:"prepared_at"`
	Verdict    Verdict   `json:"verdict,omitempty"` // absent in a Report
}

// Report is the progress of an applier. RestartLSN <= ConfirmedLSN <= AppliedLSN.
type Report struct {
	Subscription string     `json:"subscription"`
	Generation   Generation `json:"generation"`
	State        State      `json:"state"`
	AppliedLSN   pg.LSN     `json:"applied_lsn"`   // visible on the subscriber
	ConfirmedLSN pg.LSN     `json:"confirmed_lsn"` // durable on the subscriber
	// Anchor is that of the position at ConfirmedLSN.
	Anchor pg.Anchor `json:"anchor,omitzero"`
	// SessionID must be that of a StreamRequest that the relay has admitted to its current change log.
	// Otherwise the relay discards the report's positions, which may be of another history.
	SessionID     SessionID     `json:"session_id,string"`
	FollowedEpoch FollowedEpoch `json:"followed_epoch,omitzero"`
	// Epoch is the one that the applier has stored in its database, or 0 before that. See PrimaryRequest.Epoch.
	Epoch int64 `json:"epoch,string,omitzero"`
	// IsIdle reports that the next report follows only after IdleReportInterval, unless something changes.
	IsIdle bool `json:"idle,omitzero"`
	// RestartLSN is the oldest position that the applier may still request; 0 leaves the slot's
	// restart_lsn unchanged.
	RestartLSN pg.LSN `json:"restart_lsn"`
	// AppliedTime is the publisher's time of the last applied entry.
	AppliedTime time.Time `json:"applied_time"`
	// TransactionCount counts the transactions applied since the applier started.
	TransactionCount int64  `json:"transaction_count"`
	Error            string `json:"error"`
	ErrorLSN         pg.LSN `json:"error_lsn"`
	// Failure is the typed form of Error, or nil.
	Failure       *failure.Error `json:"failure,omitzero"`
	PreparedCount int            `json:"prepared_count"`
	// VerdictFlushShare is the recent share of time in which a backlog waited for the flush of a verdict.
	VerdictFlushShare float64 `json:"verdict_flush_share,omitzero"`
	// OldestPrepared holds the oldest pending prepared transactions, at most 100.
	OldestPrepared    []PreparedTransaction `json:"oldest_prepared"`
	CopiedRowCount    int64                 `json:"copied_row_count"`
	EstimatedRowCount int64                 `json:"estimated_row_count"`
	// SavedRowCount is the number of the subscription's rows in the subscriber's table pgfanout.saved_rows.
	SavedRowCount int64 `json:"saved_row_count,omitzero"`
	CopyRate
	// Check is nil if the sender has not checked the subscriber.
	Check *StateCheck `json:"check"`
	// NeedsCopyTurn requests or keeps a turn in the queue of first copies.
	NeedsCopyTurn bool `json:"needs_copy_turn,omitzero"`
}

// RelayTime is a reading of one relay's clock, in nanoseconds.
type RelayTime int64

// StateCheck tells how recently a report was known to describe the subscriber. A command such as resync,
// or a crash, changes the subscriber's state before the applier notices.
type StateCheck struct {
	// After is the last ReportReceipt.Time that the applier had received before it saw that the state was
	// still its own, or 0.
	After RelayTime `json:"after,string"`
	// HasPendingCopy reports that the subscriber lacks tables or prepared transactions below its position.
	HasPendingCopy bool `json:"pending_copy"`
}

// MaxFirstCopyCount limits the first copies that run on one relay, which reads no more ranges at once.
const MaxFirstCopyCount = 24

// ReportReceipt is the relay's answer to a Report.
type ReportReceipt struct {
	Time RelayTime `json:"time,string"`
	// RelayStall is the result of RelayStatus.DescribeStall.
	RelayStall string `json:"relay_stall,omitzero"`
	// HasStandby reports that a standby applier waits for the subscription's lease.
	HasStandby bool `json:"has_standby,omitzero"`
	// CopyQueuePosition answers Report.NeedsCopyTurn. It is 0 if the copy may run.
	CopyQueuePosition int `json:"copy_queue_position,omitzero"`
	// IntervalFactor, if it is above 1, multiplies the intervals of the applier's periodic checks and reports.
	IntervalFactor int `json:"interval_factor,omitzero"`
	// ReachedPeers names the relays that have answered this relay's last poll. It ends the stream if it falls behind one of them.
	ReachedPeers []string `json:"reached_peers,omitzero"`
	// PreviewXIDs lists large transactions that are open on the publisher, oldest first; see Client.OpenPreview.
	PreviewXIDs []pg.XID `json:"preview_xids,omitzero"`
}

// CopyPhase is what a running copy does.
type CopyPhase string

// The phases of a copy. Only a copy beside the stream has those between the first and the last, and it can repeat them.
const (
	CopyPhaseLoading    CopyPhase = "loading"     // it reads the rows from the publisher, and builds indexes
	CopyPhaseRefreshing CopyPhase = "refreshing"  // it reads the rows that have changed since
	CopyPhaseCatchingUp CopyPhase = "catching_up" // it waits until the stream has passed its snapshot
	CopyPhaseInserting  CopyPhase = "inserting"   // it inserts rows in a transaction that stays open
	CopyPhaseComparing  CopyPhase = "comparing"   // it finds the stored rows that differ
	CopyPhaseInstalling CopyPhase = "installing"  // it writes the remaining rows and commits
)

// CopyRate describes the progress of a running copy.
type CopyRate struct {
	CopyPhase CopyPhase `json:"copy_phase,omitzero"`
	// CopyPause tells why the copy keeps the other tables from streaming, or is empty.
	CopyPause            string  `json:"copy_pause,omitzero"`
	CopyTable            string  `json:"copy_table,omitzero"`
	CopyRowsPerSecond    float64 `json:"copy_rows_per_second,omitzero"`
	CopyRemainingSeconds float64 `json:"copy_remaining_seconds,omitzero"`
	// CopyRestart tells why the copy last discarded staged rows, or is empty.
	CopyRestart string `json:"copy_restart,omitzero"`
	// CopyStandby and CopyFallback are the latest RangeResult.Standby and RangeResult.Fallback of the copy that were not empty.
	CopyStandby  string `json:"copy_standby,omitzero"`
	CopyFallback string `json:"copy_fallback,omitzero"`
}

// ErrorCode classifies a relay's refusal.
type ErrorCode string

// The error codes.
const (
	CodeLost        ErrorCode = "lost"        // the slot is lost; only resync continues
	CodeUnavailable ErrorCode = "unavailable" // retry, with another relay if there is one
	CodeBlocked     ErrorCode = "blocked"     // an operator must act; the message names the remedy
	CodeInvalid     ErrorCode = "invalid"     // the request exceeds a limit
	CodeForbidden   ErrorCode = "forbidden"   // the credential does not permit the request
	// CodeRewind tells an applier to store the position Error.LSN and to request the stream again. The
	// publisher's history lacks its position, but it has received only heartbeats since that LSN.
	CodeRewind ErrorCode = "rewind"
)

// Error is a refusal by a relay.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	LSN     pg.LSN    `json:"lsn"`
	// Failure is the typed form of Message, or nil.
	Failure *failure.Error `json:"failure,omitzero"`
}

func (e *Error) Error() string { return e.Message }
