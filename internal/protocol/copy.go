package protocol

import (
	"context"
	"encoding/json"
	"io"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// A copy has three kinds of request. Package relay/stream describes the algorithm.
//
//	PathCopySnapshot  answers with a CopyPlan, and holds its snapshot until the client disconnects
//	PathCopyRange     answers with row messages and an End message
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
	Mode entry.CopyMode `json:"mode"`
	LSN  pg.LSN         `json:"lsn"`
}

// SnapshotID is a random identifier of a CopySnapshot.
type SnapshotID int64

// CopySnapshot relates a snapshot of the publisher to the change log.
type CopySnapshot struct {
	ID         SnapshotID  `json:"id,string"`
	Generation Generation  `json:"generation"`
	XIDs       pg.Snapshot `json:"xids"`
	// The snapshot contains every commit at or below OldestActiveLSN, and none above End.
	OldestActiveLSN pg.LSN      `json:"horizon_lsn"`
	End             pg.Position `json:"end"`
}

// StagedTables names the tables whose staged rows are at least as recent as one snapshot.
type StagedTables struct {
	Snapshot CopySnapshot `json:"snapshot"`
	Tables   []TableName  `json:"tables"`
}

// SnapshotRequest takes a snapshot for the pending copies of a subscription's open stream.
type SnapshotRequest struct {
	Subscription string         `json:"subscription"`
	Staged       []StagedTables `json:"staged"`
}

// CopyPlan describes the tables that a subscription must copy.
type CopyPlan struct {
	Snapshot CopySnapshot `json:"snapshot"`
	Tables   []TablePlan  `json:"tables"`
	// MaxConnectionCount is the number of concurrent ranges for which the publisher has spare connections.
	MaxConnectionCount int `json:"max_connection_count"`
}

// TablePlan describes one table of a CopyPlan.
type TablePlan struct {
	Descriptor entry.Message `json:"descriptor"` // a Table message
	Definition entry.Message `json:"definition"` // a SchemaChange message that would create the table
	// IsFullyPublished is false if a subscriber may be meant to keep rows that the publisher no longer has.
	IsFullyPublished bool `json:"fully_published"`
	// IdentityColumns lists the indexes of the columns that RangeRequest.KeyColumns may use.
	IdentityColumns []int  `json:"identity_columns"`
	Scans           []Scan `json:"scans"`
	// IsStagedValid reports that the request named the table in Staged, and that those rows can be kept.
	// HasChanges reports that a transaction has changed the table since their snapshot.
	IsStagedValid bool `json:"staged_valid"`
	HasChanges    bool `json:"has_changes"`
}

// ScanID identifies the files that a Scan reads. While it is the same, an unmodified row stays in its block.
type ScanID int64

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
}

// OpenSnapshot requests a snapshot, which lasts until the stream is closed. Call ReceivePlan next.
func (c *Client) OpenSnapshot(ctx context.Context, request SnapshotRequest) (*Stream, error) {
	return c.openStream(ctx, PathCopySnapshot, request)
}

// SendPlan answers OpenSnapshot.
func (s *Sender) SendPlan(plan *CopyPlan) error { return s.sendJSON(frameData, plan) }

// ReceivePlan returns the argument of SendPlan.
func (s *Stream) ReceivePlan() (*CopyPlan, error) {
	payload, err := s.Receive()
	if err != nil {
		return nil, err
	}
	plan := &CopyPlan{}
	return plan, json.Unmarshal(payload, plan)
}

// ReadRange passes the row messages of a range to consume, one buffer at a time.
func (c *Client) ReadRange(ctx context.Context, request RangeRequest, consume func(rows []entry.Message) error) error {
	stream, err := c.openStream(ctx, PathCopyRange, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	var rows []entry.Message
	for {
		buffer, err := stream.Receive()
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
