package connection

import (
	"context"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// RequireOriginalTable refuses a table that has taken the name of the one with the replicated rows.
func (c *Control) RequireOriginalTable(table *target.Table) error {
	var isReplaced bool
	err := c.RunWithTimeout(func(ctx context.Context) (err error) {
		isReplaced, err = c.Store.IsTableReplaced(ctx, table.OID, table.Source.OID)
		return err
	})
	if err != nil || !isReplaced {
		return err
	}
	return failure.New(failure.CodeCopyRequired, "it was created again on the subscriber, so it lacks the rows that were replicated before").
		WithTable(table.Source.Name)
}

// RequireReplaceable refuses a table that the subscription has not written so far, if it has rows or
// another subscription writes it.
func (c *Control) RequireReplaceable(table *target.Table) error {
	if record, err := c.ReadTableRecord(table); err != nil || record.IsReplicated {
		return err
	}
	guard, err := c.FindGuard(table, true)
	if guard == nil {
		return err
	}
	if hasRows, err := c.HasRows(table); !hasRows {
		return err
	}
	return guard.Failure
}

// FindGuard returns the condition under which the stream must not replace a table's rows, or nil.
func (c *Control) FindGuard(table *target.Table, isFullyPublished bool) (guard *copier.Guard, err error) {
	policy := &copier.Policy{StoreID: c.Store.ID, IsRequested: func(schema.TableName) bool { return false }}
	err = c.RunWithTimeout(func(ctx context.Context) error {
		guard, err = policy.FindGuard(ctx, c.Store.Conn, table, isFullyPublished)
		return err
	})
	return guard, err
}

func (c *Control) ReadTableRecord(table *target.Table) (record store.TableRecord, err error) {
	err = c.RunWithTimeout(func(ctx context.Context) error { record, err = c.Store.ReadTableRecord(ctx, table.OID); return err })
	return record, err
}
