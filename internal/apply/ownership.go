package apply

import (
	"context"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/failure"
)

// isReplacedSQL tells whether the rows of the publisher's table $3 went to a table other than $2, which
// the subscription has never written.
const isReplacedSQL = `SELECT NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = $2::oid)
	AND EXISTS (SELECT FROM pgfanout.replicated_columns WHERE subscription_id = $1 AND publisher_oid = $3 AND table_oid <> $2::oid)`

// requireOriginalTable refuses a table that has taken the name of the one with the replicated rows.
func (c *controlConnection) requireOriginalTable(table *target.Table) error {
	var isReplaced bool
	err := c.runWithTimeout(func(ctx context.Context) error {
		return c.store.Conn.QueryRow(ctx, isReplacedSQL, c.store.ID, table.OID, table.Source.OID).Scan(&isReplaced)
	})
	if err != nil || !isReplaced {
		return err
	}
	return failure.New(failure.CodeCopyRequired, "it was created again on the subscriber, so it lacks the rows that were replicated before").
		WithTable(table.Source.Name)
}
