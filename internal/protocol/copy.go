package protocol

import (
	"context"
	"encoding/json"
	"io"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// A copy has three kinds of request. Package relay/stream describes the algorithm.
//
//	PathCopySnapshot  answers with a CopyPlan, and holds its snapshot until the client disconnects
//	PathCopyRange     answers with row messages, an End message and a RangeResult
//	PathStream        with Staged, includes the Copy entry that commits the staged rows
const (
	PathCopySnapshot = "/" + Version + "/copy/snapshot" // SnapshotRequest
	PathCopyRange    = "/" + Version + "/copy/range"    // RangeRequest
)

// The error codes of a copy.
const (
	// CodeCopyPostponed means that the same request may succeed later, for example once a lock is free.
	CodeCopyPostponed ErrorCode = "copy_postponed"
	// CodeCopyOutdated means that the copy needs a new snapshot.
	CodeCopyOutdated ErrorCode = "copy_outdated"
	// CodeNotRefreshable means that a table's staged rows must be discarded instead of refreshed.
	CodeNotRefreshable ErrorCode = "not_refreshable"
)

// NewTableName converts a name for a request or a response.
func NewTableName(name schema.TableName) TableName {
	return TableName{Namespace: []byte(name.Namespace), Name: []byte(name.Name)}
}

// ToSchema is the inverse of NewTableName.
func (n TableName) ToSchema() schema.TableName {
	return schema.TableName{Namespace: string(n.Namespace), Name: string(n.Name)}
}

// PendingCopy is an entry.PendingCopy in a request.
type PendingCopy struct {
	TableName
	Mode        entry.CopyMode `json:"mode"`
	LSN         pg.LSN         `json:"lsn"`
	IsRequested bool           `json:"is_requested,omitzero"`
}

// SnapshotID is a random identifier of a CopySnapshot.
type SnapshotID int64

// CopySnapshot relates a snapshot of the publisher to the change log.
type CopySnapshot struct {
	ID         SnapshotID  `json:"id,string"`
	Generation Generation  `json:"generation"`
	XIDs       pg.Snapshot `json:"xids"`
	// Publications has the sorted names, in the server encoding, of those that selected the rows.
	Publications [][]byte `json:"publications"`
	History      History  `json:"history"`
	// The snapshot contains every commit at or below OldestActiveLSN, and none above End.
	OldestActiveLSN pg.LSN      `json:"horizon_lsn"`
	End             pg.Position `json:"end"`
	// Summary is zero, or its LSN is between OldestActiveLSN and End.
	Summary LogSummary `json:"summary,omitzero"`
}

// GetStartLSN returns the LSN from which a copy reads the change log for the snapshot.
func (s *CopySnapshot) GetStartLSN() pg.LSN { return max(s.OldestActiveLSN, s.Summary.LSN) }

// LogSummary replaces the change log up to LSN for a snapshot. The snapshot contains every commit up to there, and each Prepare entry that
// it lacks has only row changes.
type LogSummary struct {
	LSN pg.LSN `json:"lsn"`
	// TargetHash identifies the copied tables, on which the other fields depend.
	TargetHash uint64 `json:"target_hash,string"`
	// RedefinitionLSN is that of the last entry which has changed the definition of one of those tables, or 0.
	RedefinitionLSN pg.LSN              `json:"redefinition_lsn"`
	Prepares        []SummarizedPrepare `json:"prepares"` // those without a verdict, in LSN order
}

// SummarizedPrepare is a Prepare entry of a LogSummary.
type SummarizedPrepare struct {
	LSN           pg.LSN `json:"lsn"`
	IsOverlapping bool   `json:"overlapping,omitzero"` // it may change a copied table
}

// History tells apart the histories of a publisher that a restore has given the same timeline and LSNs.
type History struct {
	// BootstrapID identifies the change log. That of another bootstrap lacks earlier commits, even above its floor.
	BootstrapID int64 `json:"bootstrap_id,string"`
	// While ServerStartTime is the same, no commit has been erased.
	ServerStartTime pg.Timestamp `json:"server_start_time,string"`
}

// StagedTables names the tables whose staged rows are at least as recent as one snapshot.
type StagedTables struct {
	Snapshot CopySnapshot  `json:"snapshot"`
	Tables   []StagedTable `json:"tables"`
}

// StagedTable is one of StagedTables. Its LSNs are 0 unless all its rows are staged and need no refresh.
type StagedTable struct {
	TableName
	PlanLSN pg.LSN `json:"plan_lsn"` // the end of the last snapshot whose TablePlan was carried out
	ReadLSN pg.LSN `json:"read_lsn"` // the highest RangeResult.EndLSN under that plan
	// TrackedColumns names the key whose changes the Copy entry must report, or is empty.
	TrackedColumns [][]byte `json:"tracked_columns,omitzero"`
	// NeedsReleasedKeys asks for entry.KeyReleased and entry.KeyReplaced too.
	NeedsReleasedKeys bool `json:"needs_released_keys,omitzero"`
	// IsPreinstalled asks for a refresh even if reading all rows costs less, because the applier has compared or inserted them.
	IsPreinstalled bool `json:"preinstalled,omitzero"`
}

// SnapshotRequest takes a snapshot for the pending copies of a subscription's open stream.
type SnapshotRequest struct {
	Subscription string         `json:"subscription"`
	Staged       []StagedTables `json:"staged"` // ends with the last snapshot from which rows were read
	// MaxConnectionCount is the most ranges that the applier will request at once, or 0 if that is unknown.
	MaxConnectionCount int `json:"max_connection_count,omitzero"`
}

// EfficientRangeSize is the number of bytes that the publisher reads in about the time that it needs to start a range.
const EfficientRangeSize = 4 << 20

// CopyPlan describes the tables that a subscription must copy.
type CopyPlan struct {
	Snapshot CopySnapshot `json:"snapshot"`
	Tables   []TablePlan  `json:"-"`
}

// TablePlan describes one table of a CopyPlan.
type TablePlan struct {
	Descriptor entry.Message `json:"descriptor"` // a Table message
	Definition entry.Message `json:"definition"` // a SchemaChange message that would create the table
	// IsFullyPublished is false if a subscriber may be meant to keep rows that the publisher no longer has.
	IsFullyPublished bool `json:"fully_published"`
	// HasRowFilter means that Definition may omit partitions, and values of their bounds.
	HasRowFilter bool `json:"has_row_filter,omitzero"`
	// IdentityColumns lists the indexes of the columns that RangeRequest.KeyColumns may use.
	IdentityColumns []int  `json:"identity_columns"`
	Scans           []Scan `json:"scans"`
	// OmitsDeletes reports that no publication of the subscription publishes the table's deletes.
	OmitsDeletes bool `json:"omits_deletes,omitzero"`
	// ExpressionHashes is empty unless the table has an unpublished generated column.
	ExpressionHashes map[int16]string `json:"expression_hashes,omitzero"` // see sqlconn.ExpressionHashes
	// IsKeyed permits RangeRequest.IsKeyed instead of Scans.
	IsKeyed bool `json:"keyed,omitzero"`
	// OutdatedReason tells why this snapshot cannot deliver the table, or is empty.
	OutdatedReason string `json:"outdated_reason,omitzero"`

	// The remaining fields concern a table that the request named in Staged.

	// IsFinished reports that its rows need no work. It then has no Scans.
	IsFinished bool `json:"finished,omitzero"`
	// DiscardReason tells why its rows cannot be kept, or is empty.
	DiscardReason string `json:"discard_reason,omitzero"`
	// IsPauseSufficient reports that the DDL in DiscardReason would not have affected a copy with a paused stream.
	IsPauseSufficient bool `json:"pause_sufficient,omitzero"`
	// HasChanges reports that a transaction has changed the table since their snapshot.
	HasChanges bool `json:"has_changes,omitzero"`
	// Removals is a SchemaChange message with the partitions that the table has lost since then, or empty.
	Removals entry.Message `json:"removals,omitzero"`
	// ColumnChangeCount is the number of commits since then that have changed the Descriptor, but no value of a remaining column.
	ColumnChangeCount int `json:"column_change_count,omitzero"`
	// AddedValues has the columns that those commits have added, by number. An element is nil if the value is unknown.
	AddedValues map[int16]*AddedValue `json:"added_values,omitzero"`
}

// AddedValue is the value that ADD COLUMN gave to the existing rows.
type AddedValue struct {
	IsNull bool   `json:"null,omitzero"`
	Text   []byte `json:"text,omitzero"` // in the server encoding
}

// ScanID identifies the files that a Scan reads. While it is the same, an unmodified row stays in its block.
type ScanID int64

// NewScanID combines a relation and the identifier of its files.
func NewScanID(relation pg.OID, files uint32) ScanID { return ScanID(relation)<<32 | ScanID(files) }

// GetRelation returns the first argument of NewScanID.
func (id ScanID) GetRelation() pg.OID { return pg.OID(id >> 32) }

// Scan is a relation of the publisher that holds rows of a table.
type Scan struct {
	ID                ScanID `json:"id,string"`
	BlockCount        int64  `json:"block_count"`
	Size              int64  `json:"size"` // in bytes, with TOAST
	EstimatedRowCount int64  `json:"estimated_row_count"`
}

// BlockRange selects the blocks of a scan from FirstBlock up to but excluding EndBlock.
type BlockRange struct {
	ScanID     ScanID `json:"scan_id,string"`
	FirstBlock int64  `json:"first_block"`
	EndBlock   int64  `json:"end_block"`
}

// RangeRequest reads rows of one table in a snapshot that the relay holds.
type RangeRequest struct {
	Subscription string     `json:"subscription"`
	SnapshotID   SnapshotID `json:"snapshot_id,string"`
	Table        TableName  `json:"table"`
	Blocks       BlockRange `json:"blocks,omitzero"`
	// KeyColumns replaces Blocks. The response has a Delete message, with only the values of these columns,
	// for each key that has changed since the snapshot of the staged rows, and then the rows of those keys.
	KeyColumns []int `json:"key_columns,omitzero"`
	// IsKeyed selects the keys of the erased commits and of the commits since the stream's position instead. Only a Copy entry at the end of this snapshot may install those rows.
	// The response then begins with a Delete message of the table InsertedKeyTableID for each key that one of the latter commits has given to a row.
	IsKeyed bool `json:"keyed,omitzero"`
}

// OpenSnapshot requests a snapshot, which lasts until the stream is closed. Call ReceivePlan next.
func (c *Client) OpenSnapshot(ctx context.Context, request SnapshotRequest) (*Stream, error) {
	return c.openStream(ctx, PathCopySnapshot, request)
}

// SendPlan answers OpenSnapshot. Each table has a payload of its own, so that no buffer holds the whole plan.
func (s *Sender) SendPlan(plan *CopyPlan) error {
	err := s.sendDocument(planHeader{CopyPlan: plan, TableCount: len(plan.Tables)})
	for index := 0; err == nil && index < len(plan.Tables); index++ {
		err = s.sendDocument(&plan.Tables[index])
	}
	return err
}

type planHeader struct {
	*CopyPlan
	TableCount int `json:"table_count"`
}

// ReceivePlan returns the argument of SendPlan.
func (s *Stream) ReceivePlan() (*CopyPlan, error) {
	plan := &CopyPlan{}
	header := planHeader{CopyPlan: plan}
	err := s.receiveDocument(&header)
	for index := 0; err == nil && index < header.TableCount; index++ {
		plan.Tables = append(plan.Tables, TablePlan{})
		err = s.receiveDocument(&plan.Tables[index])
	}
	return plan, err
}

// sendDocument sends JSON as a message, because a data frame holds only messages.
func (s *Sender) sendDocument(value any) error {
	document, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.SendMessages(entry.FinishMessage(append(entry.StartMessage(nil, entry.MessageDocument), document...), 0))
}

func (s *Stream) receiveDocument(value any) error {
	payload, err := s.Receive()
	if err != nil {
		return err
	}
	message, _, err := entry.CutMessage(payload)
	if err != nil {
		return err
	}
	return json.Unmarshal(message.GetBody(), value)
}

// RangeResult follows the rows of a range.
type RangeResult struct {
	// EndLSN is the publisher's WAL insert position after the last row was read. Later DDL has not affected the rows.
	EndLSN pg.LSN `json:"end_lsn"`
	// With publisher.copy_dsn, a range of blocks has either the address of the Standby that it was read on, or the cause of its Fallback to the primary.
	Standby  string `json:"standby,omitzero"`
	Fallback string `json:"fallback,omitzero"`
}

// SendRangeResult ends the answer to ReadRange.
func (s *Sender) SendRangeResult(result RangeResult) error { return s.sendDocument(result) }

// ReadRange passes the row messages of a range to consume, one buffer at a time.
func (c *Client) ReadRange(ctx context.Context, request RangeRequest, consume func(rows []entry.Message) error) (result RangeResult, err error) {
	stream, err := c.openStream(ctx, PathCopyRange, request)
	if err != nil {
		return result, err
	}
	defer stream.Close()
	if err = stream.receiveRows(ctx, consume); err == nil {
		err = stream.receiveDocument(&result)
	}
	return result, err
}

// receiveRows holds a reservation from the start of a large row until consume has returned. The relay has spooled that row.
func (s *Stream) receiveRows(ctx context.Context, consume func(rows []entry.Message) error) error {
	var reservation largerow.Reservation
	defer reservation.Release()
	s.frames.admitLargePayload = func(size int) error {
		err := reservation.Acquire(ctx, size)
		largerow.PrepareAllocation(2 * size) // the payload, and the output of consume
		return err
	}
	defer func() { s.frames.admitLargePayload = nil }()
	var rows []entry.Message
	for {
		clear(rows)
		reservation.Release()
		buffer, err := s.Receive()
		if err != nil {
			return err
		}
		rows = rows[:0]
		err = entry.ForEachMessage(buffer, func(message entry.Message) error {
			rows = append(rows, message)
			return nil
		})
		switch {
		case err != nil:
			return err
		case len(rows) == 0:
			return io.ErrUnexpectedEOF
		case rows[len(rows)-1].GetKind() == entry.MessageEnd:
			return consume(rows[:len(rows)-1])
		}
		if err = consume(rows); err != nil {
			return err
		}
	}
}
