package apply

import (
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// requireNoKeptRows refuses a resync that would delete the rows of removed partitions under removed_partitions = "keep".
// Unlike a request for one table, it implies no decision about them. It follows reconcileTables, which renames the columns of the bounds.
func (b *tableBinder) requireNoKeptRows() error {
	if !b.isResync || !b.keepsPartitions() {
		return nil
	}
	for _, oid := range slices.Sorted(maps.Keys(b.expectedNames)) {
		change := b.copied[b.expectedNames[oid]]
		if change == nil || !change.IsPartitioned {
			continue
		}
		tables, err := b.readTables(change.After.Table.Name)
		if table := tables[change.After.Table.Name]; table.Follows(oid) && table.IsReplicated {
			err = b.checkKeptRows(table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkKeptRows tests the conditions that the removals have recorded. One in the skipped range has none.
func (b *tableBinder) checkKeptRows(table *ddl.Table) error {
	conditions, err := b.store.ListRetainedConditions(b.sessionContext, table.OID)
	if len(conditions) == 0 {
		return err
	}
	var hasRows bool
	err = sqlconn.RunInTransaction(b.sessionContext, b.store.Conn, "", func() (err error) {
		hasRows, err = b.hasMatchingRows(table, "("+strings.Join(conditions, " OR ")+")")
		return err
	})
	// The subscriber's types or columns can make a condition invalid.
	code := sqlconn.GetErrorCode(err)
	if isInvalid := strings.HasPrefix(code, "22") || strings.HasPrefix(code, "42"); !hasRows && !isInvalid {
		return err
	}
	return failure.New(failure.CodeRetainedRows, "the resync would delete the rows that it has kept of removed partitions, or that may have been the subscriber's own when it was adopted").
		WithTable(table.Name).WithRepairSQL(b.store.ID.GetRetentionResetSQL(table.OID))
}
