package apply

import (
	"context"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// requireOriginalTable refuses a table that has taken the name of the one with the replicated rows.
func (c *controlConnection) requireOriginalTable(table *target.Table) error {
	var isReplaced bool
	err := c.runWithTimeout(func(ctx context.Context) (err error) {
		isReplaced, err = c.store.IsTableReplaced(ctx, table.OID, table.Source.OID)
		return err
	})
	if err != nil || !isReplaced {
		return err
	}
	return failure.New(failure.CodeCopyRequired, "it was created again on the subscriber, so it lacks the rows that were replicated before").
		WithTable(table.Source.Name)
}

// requireReplaceable refuses a table that the subscription has not written so far, if it has rows or
// another subscription writes it.
func (c *controlConnection) requireReplaceable(table *target.Table) error {
	if record, err := c.readTableRecord(table); err != nil || record.IsReplicated {
		return err
	}
	guard, err := c.findGuard(table, true)
	if guard == nil {
		return err
	}
	if hasRows, err := c.hasRows(table); !hasRows {
		return err
	}
	return guard.Failure
}

// findGuard returns the condition under which the stream must not replace a table's rows, or nil.
func (c *controlConnection) findGuard(table *target.Table, isFullyPublished bool) (guard *copier.Guard, err error) {
	policy := &copier.Policy{StoreID: c.store.ID, IsRequested: func(schema.TableName) bool { return false }}
	err = c.runWithTimeout(func(ctx context.Context) error {
		guard, err = policy.FindGuard(ctx, c.store.Conn, table, isFullyPublished)
		return err
	})
	return guard, err
}

func (c *controlConnection) readTableRecord(table *target.Table) (record store.TableRecord, err error) {
	err = c.runWithTimeout(func(ctx context.Context) error { record, err = c.store.ReadTableRecord(ctx, table.OID); return err })
	return record, err
}
