package store

import (
	"fmt"

	"pgfanout/internal/base/pg"
)

// GetExecutionWithIdentitySQL returns a statement that runs sql, which deletes or updates rows of table, even if the
// subscriber publishes that table without a replica identity.
func GetExecutionWithIdentitySQL(table pg.OID, sql string) string {
	return fmt.Sprintf("SELECT pgfanout.execute_with_identity(%d, %s)", table, pg.QuoteLiteral(sql))
}
