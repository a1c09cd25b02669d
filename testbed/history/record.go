package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/coordinator"
)

// recordFileName carries the format version.
const recordFileName = "record-v3.gob.zst"

// Record is everything that was observed in one run. Times are relative to StartTime.
type Record struct {
	StartTime time.Time
	// MaxClockSkew bounds the difference between the clocks of any two machines.
	MaxClockSkew time.Duration
	// Transactions is indexed by transaction ID. Transaction 0 commits before all others, and its
	// Deltas are the initial checksums.
	Transactions []Transaction
	// Payments holds the coordinator's acknowledged requests to the publisher.
	Payments []coordinator.Event
	// PublisherReceipts holds all of the publisher's receipts after the load.
	PublisherReceipts []Receipt
	PublisherWAL      []WALRecord
	Erasures          []Erasure
	Widenings         []Widening
	Subscribers       []*SubscriberRecord
}

// Erasure is an asynchronous failover or a restore of the publisher. It may have erased the transactions
// that ended after StartTime and have an ID below NextID.
type Erasure struct {
	StartTime time.Duration
	NextID    int
}

// Widening is a period in which PublicationColumns had OptionalTables. The transactions AdditionID and
// RemovalID changed the publication, and the copy committed before the transaction FirstID started.
type Widening struct{ AdditionID, FirstID, RemovalID int }

// Period is the duration of a command or a fault.
type Period struct{ StartTime, EndTime time.Duration }

// Claim is a report of success: a status with the state streaming, or a wait if ConfirmedLSN is 0.
type Claim struct {
	Period
	ConfirmedLSN pg.LSN
}

// Transaction is what a client sent and received.
type Transaction struct {
	Region      Region
	XID         pg.XID // 0 if the statements failed
	GID         string // empty unless PREPARE TRANSACTION was sent
	Deltas      Checksums
	IsMigration bool
	// IsCommitSent is true if the client sent COMMIT or COMMIT PREPARED.
	IsCommitSent bool
	// PrepareOutcome is that of PREPARE TRANSACTION, and Outcome that of the last request.
	PrepareOutcome, Outcome coordinator.Outcome
	// VerdictTime is when a verdict was first sent.
	VerdictTime, EndTime time.Duration
}

// Receipt is a row of history.receipt.
type Receipt struct {
	// Key is twice the transaction ID, plus 1 for the transaction's last change. It is negative in a
	// savepoint that is rolled back.
	Key int32
	XID pg.XID // the top-level transaction that wrote the row on its server
}

// Sample is one snapshot of a subscriber.
type Sample struct {
	// CopyXIDs lists the transactions in which pgfanout has committed a copy. It is nil unless IsComplete.
	CopyXIDs []pg.XID

	StartTime, Time time.Duration // when the query was sent, and when it returned
	// IsComplete is true if Receipts holds all visible receipts, and false if it holds those that the
	// previous sample lacked.
	IsComplete bool
	Receipts   []Receipt
	Checksums  *Checksums // nil if they were not read
}

// WALKind is the type of a transaction record.
type WALKind uint8

// The kinds, in the order of walRecordTypes.
const (
	WALCommit WALKind = iota
	WALPrepare
	WALCommitPrepared
	WALAbortPrepared
)

// WALRecord is a record that prepares or ends a transaction.
type WALRecord struct {
	LSN  pg.LSN
	XID  pg.XID
	Kind WALKind
	GID  string // of WALPrepare only
	// DescriptionHash covers the record's timestamp, and so identifies it across WAL histories.
	DescriptionHash int32
	Time            UnixMicroseconds
}

// UnixMicroseconds is a reading of a machine's clock.
type UnixMicroseconds int64

// Subscriber describes a subscriber.
type Subscriber struct {
	Name string
	// Publication is one of Publications.
	Publication string
	IsTwoPhase  bool
	// HasPayments is true if it receives all of the coordinator's payments.
	HasPayments bool
	// KeepsPartitions is true if removed_partitions is "keep".
	KeepsPartitions bool
	// IsCoalescing is the value of coalesce_resolved_prepares.
	IsCoalescing bool
}

// SubscriberRecord is what was observed on one subscriber.
type SubscriberRecord struct {
	Subscriber
	// Samples omits those with neither receipts nor checksums, unless they follow a claim. The last is taken after the load.
	Samples       []Sample
	SnapshotCount int // includes the omitted samples
	WAL           []WALRecord
	// PreparedGIDs lists the clients' transactions that are still prepared after the load.
	PreparedGIDs []string
	Stops        []Stop
	// Claims is in the order of EndTime.
	Claims []Claim
	// Rewinds lists the restores and asynchronous failovers of the subscriber.
	Rewinds []Period
}

// Stop is the state of a subscriber that reports an injected conflict or missing column.
type Stop struct {
	TransactionID int
	ReportedLSN   pg.LSN
	Sample        Sample
	PreparedGIDs  []string // of the clients' transactions
	IsSkipped     bool
	Time          UnixMicroseconds // when the stop was observed
}

// Save writes the record into a directory.
func (r *Record) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, recordFileName))
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err == nil {
		err = errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close())
	}
	return errors.Join(err, file.Close())
}

// LoadRecord reads the record that Save wrote into a directory.
func LoadRecord(directory string) (*Record, error) {
	file, err := os.Open(filepath.Join(directory, recordFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	record := &Record{}
	if err := gob.NewDecoder(decompressor).Decode(record); err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return record, nil
}
