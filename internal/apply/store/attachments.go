package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// MisattachedTable is a table of the subscription that is below a parent on only one server.
type MisattachedTable struct {
	QuotedName string
	DetachSQL  string // "" if that server is the publisher
}

// misattachedTablesSQL takes the subscription, the parent and the expected tables. The applier marks a tree as partially published
// when it keeps a removed partition.
const misattachedTablesSQL = `
WITH RECURSIVE expected AS MATERIALIZED (SELECT to_regclass(name)::oid AS member FROM unnest($3::text[]) name WHERE to_regclass(name) IS NOT NULL),
partially_published AS (SELECT table_oid::oid FROM pgfanout.partially_published_tables WHERE subscription_id = $1),
tree (member, parent, is_kept) AS (
	SELECT root::oid, 0::oid, coalesce(pg_partition_root(root), root)::oid IN (TABLE partially_published) FROM to_regclass($2) root WHERE (pgfanout.get_ownership($1, root)).state <> 'retired'
	UNION ALL SELECT inhrelid, inhparent, is_kept OR inhrelid IN (TABLE partially_published) FROM tree JOIN pg_inherits ON inhparent = member
	WHERE NOT inhdetachpending AND member NOT IN (TABLE expected))
SELECT member::regclass::text, '' FROM (TABLE expected EXCEPT SELECT member FROM tree) missing WHERE EXISTS (TABLE tree)
UNION ALL
SELECT member::regclass::text, format(CASE WHEN relispartition THEN 'ALTER TABLE %2$s DETACH PARTITION %1$s' ELSE 'ALTER TABLE %s NO INHERIT %s' END, member::regclass, parent::regclass)
FROM tree JOIN pg_class ON oid = member
WHERE CASE WHEN parent <> 0 AND relkind = 'r' AND NOT is_kept AND member NOT IN (TABLE expected) AND ($1, member::regclass) IN (SELECT subscription_id, table_oid FROM pgfanout.replicated_tables)
	THEN pgfanout.has_partition_rows(to_regclass($2), member, 'true') END
ORDER BY 1`

// ListMisattachedTables returns the expected tables that are not below parent, and the other replicated ones that are, unless those are
// empty or kept. It returns none if the subscription does not follow parent.
func (id ID) ListMisattachedTables(ctx context.Context, conn *pgx.Conn, parent schema.TableName, expected []schema.TableName) ([]MisattachedTable, error) {
	quotedNames := make([]string, len(expected))
	for index, name := range expected {
		quotedNames[index] = name.Quote()
	}
	rows, _ := conn.Query(ctx, misattachedTablesSQL, id, parent.Quote(), quotedNames) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[MisattachedTable])
}
