package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// Under a model that DDL on the subscriber has outdated, rows could be merged, rounded or routed wrongly. So a transaction
// evaluates a guard for each table that it writes, once it holds the locks that exclude further DDL.
//
// A guard is a literal whose input function compares the fingerprint. The server analyzes a prepared statement again
// after DDL on a relation that it names, and before it applies rules or calls a function of the table. So a guard costs
// nothing as a part of the statement that writes the rows. That cannot contain it if it
//
//   - writes a partitioned table, because it locks partitions only after the analysis;
//   - writes a hypertable, whose compressed chunks accept only plain conditions;
//   - runs as the table's owner, who has no access to the schema pgfanout; or
//   - is a COPY or TRUNCATE, which is analyzed at each execution.
//
// The guard is then a statement of its own, which follows the table's last statement in the transaction.

const (
	// codeOutdatedModel is the SQLSTATE of pgfanout.require_definition.
	codeOutdatedModel = "PF002"
	// maxGuardMemberCount bounds the partitions that are read again when VACUUM or ANALYZE of one discards a plan.
	maxGuardMemberCount = 128
)

// IsOutdatedModel reports whether err is the failure of a guard.
func IsOutdatedModel(err error) bool { return sqlconn.HasErrorCode(err, codeOutdatedModel) }

func (d *definition) addGuards(name schema.TableName) {
	if name.Namespace == "pgfanout" {
		return
	}
	for members := range slices.Chunk(slices.Concat(d.memberFingerprints, d.typeFingerprints), maxGuardMemberCount) {
		var oids, constants strings.Builder
		var sum int64
		for _, member := range members {
			sum += member.Fingerprint
			fmt.Fprintf(&oids, ",%d", member.OID)
			fmt.Fprintf(&constants, ", '%d'::pg_catalog.regclass", member.OID)
		}
		d.guardStatements = append(d.guardStatements,
			fmt.Sprintf(`SELECT ('{"{%d%s}"}'::pgfanout.guard[]%s) IS NOT NULL`, sum, &oids, &constants))
	}
}

// formatGuard returns the condition that the statement of a shape contains, or "".
func (t *Table) formatGuard(s *shape) string {
	if !s.hasGuard {
		return ""
	}
	return strings.TrimPrefix(t.definition.guardStatements[0], "SELECT ")
}

// canContainGuard reports whether the statement of a shape can contain the table's guard.
func (t *Table) canContainGuard(s *shape) bool {
	return len(t.definition.guardStatements) > 0 && s.partition != nil && !t.IsPartitioned() && !t.IsHypertable() && !t.runsAsOwner(s.kinds)
}

// deferGuard makes FinishTransaction evaluate the table's guard.
func (w *Writer) deferGuard(t *Table) {
	if w.unguardedTables == nil {
		w.unguardedTables = map[*Table]bool{}
	}
	w.unguardedTables[t] = true
}

// guardSeparately precedes a statement that cannot contain the guard. A trigger that the owner of a
// partition has just created should not run as the table's owner, even in a transaction that then fails.
func (w *Writer) guardSeparately(t *Table) {
	if t.IsConfined() && t.IsPartitioned() && !w.unguardedTables[t] {
		w.queueGuard(t)
	}
	w.deferGuard(t)
}

// guardTruncation precedes a TRUNCATE, which runs in the table's executor only for a known trigger. The lock excludes a new trigger on any partition.
// A guard cannot prove that there is none, because a transaction with DDL omits it.
func (w *Writer) guardTruncation(t *Table) {
	w.lockNames(t)
	if !t.IsConfined() {
		w.guardSeparately(t)
		return
	}
	w.Conn.Queue("LOCK TABLE " + t.name + " IN ACCESS EXCLUSIVE MODE")
	if t.executorRole != roleOwner || t.triggerKinds&Truncate == 0 { // the table's owner can have given its name to another table
		w.Conn.Queue("SELECT pgfanout.require_no_truncate_trigger(" + pg.QuoteLiteral(t.Source.Name.Quote()) + "::pg_catalog.text::pg_catalog.regclass)")
	}
	w.queueGuard(t)
	w.deferGuard(t)
}

// OmitGuards lasts until FinishTransaction. It is for a transaction whose own DDL would fail them.
func (w *Writer) OmitGuards() { w.omitsGuards = true }

func (w *Writer) queueGuard(t *Table) {
	if w.omitsGuards {
		return
	}
	for _, sql := range t.definition.guardStatements {
		w.Conn.Queue(sql)
	}
}

// QueueEarlyGuards queues the deferred guards that need no further lock, so that they can run before the transaction
// waits for another. A further statement on such a table defers its guard again.
func (w *Writer) QueueEarlyGuards() {
	for table := range w.unguardedTables {
		// Later statements can lock further partitions or chunks, and deferred triggers can alter a table.
		if table.IsPartitioned() || table.IsHypertable() || table.hasCode || table.definition.partitionRecordSQL != "" {
			continue
		}
		w.queueGuard(table)
		delete(w.unguardedTables, table)
	}
}

func (w *Writer) finishGuards() {
	for table := range w.unguardedTables {
		w.queueGuard(table)
	}
	clear(w.unguardedTables)
	w.omitsGuards = false
}
