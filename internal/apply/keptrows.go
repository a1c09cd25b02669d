package apply

import (
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// requireNoKeptRows refuses a resync that would delete the rows of removed partitions under removed_partitions = "keep".
// Unlike a request for one table, it implies no decision about them. It follows reconcileTables, which renames the columns of the bounds.
func (b *tableBinder) requireNoKeptRows(staged *copier.Result) error {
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
			err = b.checkKeptRows(table, staged.FormatOutsideCondition(change))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkKeptRows takes the result of FormatOutsideCondition, which also selects the partitions that were removed in the skipped range.
func (b *tableBinder) checkKeptRows(table *ddl.Table, outsideCondition string) error {
	// The subscriber's types or columns can make a condition invalid.
	findRows := func(condition string) (hasRows bool, err error) {
		err = sqlconn.RunInTransaction(b.sessionContext, b.store.Conn, "", func() (err error) {
			hasRows, err = b.hasMatchingRows(table, condition)
			return err
		})
		return hasRows, err
	}
	isInvalid := func(err error) bool {
		code := sqlconn.GetErrorCode(err)
		return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "42")
	}
	if hasRows, err := findRows(outsideCondition); hasRows {
		return failure.New(failure.CodeRetainedRows, `the resync would delete the rows outside the publisher's partitions, and removed_partitions is "keep"; `+
			"it continues once they are detached or deleted").WithTable(table.Name).WithRepairSQL("DELETE FROM " + table.GetSQLName() + " WHERE " + outsideCondition)
	} else if err != nil && !isInvalid(err) {
		return err
	}
	conditions, err := b.store.ListRetainedConditions(b.sessionContext, table.OID)
	if len(conditions) == 0 {
		return err
	}
	if hasRows, err := findRows("(" + strings.Join(conditions, " OR ") + ")"); !hasRows && !isInvalid(err) {
		return err
	}
	return failure.New(failure.CodeRetainedRows, "the resync would delete the rows that it has kept of removed partitions, or that may have been the subscriber's own when it was adopted").
		WithTable(table.Name).WithRepairSQL(b.store.ID.GetRetentionResetSQL(table.OID))
}
