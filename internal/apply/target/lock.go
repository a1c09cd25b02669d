package target

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A statement that meets a concurrent UPDATE of its row evaluates its condition again on the new version. A condition
// on the key still holds then, but one on the ctid does not. So an earlier statement locks such rows. It locks the newest
// version even if that fails the condition, and the snapshot of the next statement contains that version.

// missedRowLockDuration is how long after a missed row all tables are treated as if they had unpublished columns.
const missedRowLockDuration = 5 * time.Minute

// LocalWriteDetector notices that other sessions may update tables without unpublished columns. It is safe for concurrent use.
type LocalWriteDetector struct {
	missTime atomic.Pointer[time.Time]
}

// ObserveError is an error hook that follows TranslateError.
func (d *LocalWriteDetector) ObserveError(serverError *pgconn.PgError) {
	if serverError.Message == causeMissingRow {
		d.missTime.Store(new(time.Now()))
	}
}

func (d *LocalWriteDetector) hasMissedRow() bool {
	missTime := d.missTime.Load()
	return missTime != nil && time.Since(*missTime) < missedRowLockDuration
}

// needsLock reports whether a statement of the shape can miss a row that is not locked before. A missed row is
// always an error. The replay that follows it locks every row, so only a row that is absent is a conflict.
func (w *Writer) needsLock(t *Table, s *shape) bool {
	findsByTID := t.Key == nil || s.isBackward
	return s.kinds&(Update|Delete) != 0 && (s.isRowByRow || findsByTID && (len(t.unpublishedColumns) > 0 || w.LocalWrites.hasMissedRow()))
}

// lockRows queues a statement of kind lockRow or requireRow for the rows that operations update or delete.
func (w *Writer) lockRows(t *Table, s shape, kind OperationKind, operations []Operation) error {
	var locks []Operation
	for index := range operations {
		if operations[index].Kind != Insert {
			locks = append(locks, Operation{Kind: kind, Old: operations[index].GetIdentity()})
		}
	}
	s.kinds = kind
	s.hasOld = true
	s.hasUnchanged = false
	s.unchangedColumns = ""
	s.isSingleRow = len(locks) == 1
	return w.queueInContext(t.getCodeContext(kind), func() error { return w.queueStatement(t, s, locks) })
}

func (b *builder) buildLock() string {
	source, condition := b.getMergeJoin()
	lock := fmt.Sprintf("FROM %s WHERE NOT EXISTS (SELECT FROM %s t WHERE %s FOR NO KEY UPDATE)", source, b.name, condition)
	if b.shape.kinds == requireRow {
		return "SELECT " + b.formatRaise(causeMissingRow) + " " + lock
	}
	return "SELECT pg_catalog.count(*) " + lock
}
