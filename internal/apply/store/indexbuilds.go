package store

import (
	"fmt"

	"pgfanout/internal/base/pg"
)

// GetBuildCancellationSQL returns the statement that replaces a pending build of an index by its removal, since the build may have begun.
func (id ID) GetBuildCancellationSQL(indexName string) string {
	return fmt.Sprintf(`WITH canceled AS (DELETE FROM pgfanout.pending_statements WHERE subscription_id = %d AND index_name = %s RETURNING index_name)
		INSERT INTO pgfanout.pending_statements (subscription_id, index_name, statement)
		SELECT DISTINCT %[1]d, index_name, 'DROP INDEX CONCURRENTLY IF EXISTS ' || index_name FROM canceled`, id, pg.QuoteLiteral(indexName))
}
