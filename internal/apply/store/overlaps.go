package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Overlap is a partitioned table of the subscriber and one of its partitions at any level.
type Overlap struct {
	Ancestor, Partition schema.TableName
	Parent              schema.TableName // of Partition
}

// GetDetachSQL returns the statement after which the two tables share no row.
func (o Overlap) GetDetachSQL() string {
	return "ALTER TABLE " + o.Parent.Quote() + " DETACH PARTITION " + o.Partition.Quote()
}

// NewError reports that both tables are in the slice.
func (o Overlap) NewError() *failure.Error {
	return failure.New(failure.CodeSubscriberSchema, "it is a partition of %s on the subscriber, but the publisher has separate rows for the two tables, "+
		"so a change or a copy of either would alter the other", o.Ancestor).WithTable(o.Partition).WithRepairSQL(o.GetDetachSQL())
}

// namedTablesSQL selects the OID of each table, or NULL. $1 and $2 are the results of splitNames.
const namedTablesSQL = `SELECT (SELECT oid FROM pg_catalog.pg_class WHERE relname = name AND relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = namespace))
		FROM ROWS FROM (pg_catalog.unnest($1::text[]::name[]), pg_catalog.unnest($2::text[]::name[])) names (namespace, name)`

func splitNames(names []schema.TableName) (namespaces, tableNames []string) {
	for _, name := range names {
		namespaces, tableNames = append(namespaces, name.Namespace), append(tableNames, name.Name)
	}
	return namespaces, tableNames
}

// overlapsFormat has the parameters of namedTablesSQL, and takes as %[1]s the condition under which an unlisted
// table with the OID "other" counts. It locks no table, unlike pg_partition_tree.
const overlapsFormat = `WITH RECURSIVE listed (member) AS (` + namedTablesSQL + `),
	tree (root, other) AS (SELECT member, member FROM listed WHERE (SELECT relkind = 'p' FROM pg_catalog.pg_class WHERE oid = member)
		UNION ALL SELECT root, pg_catalog.unnest(ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = other)) FROM tree)
SELECT ARRAY(SELECT pg_catalog.unnest((SELECT ARRAY[(SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = relnamespace), relname]::text[]
		FROM pg_catalog.pg_class WHERE oid = member))
	FROM pg_catalog.unnest(ARRAY[ancestor, partition, (SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = partition)]) member)
FROM (SELECT other::oid, member FROM listed, pg_catalog.pg_partition_ancestors(member) ancestors (other) WHERE other <> member AND (other::oid IN (TABLE listed) OR %[1]s)
	UNION SELECT root, other FROM tree WHERE other <> root AND %[1]s) pairs (ancestor, partition)`

// ListOverlaps returns the overlaps among the named tables. It needs no store.
func ListOverlaps(ctx context.Context, conn *pgx.Conn, names []schema.TableName) ([]Overlap, error) {
	return queryOverlaps(ctx, conn, names, "false")
}

// ListOverlaps also returns the overlaps of a named table with one that the subscription has written. That one may have
// ceased to receive rows of its own, as after a change of publish_via_partition_root.
func (s *Store) ListOverlaps(ctx context.Context, names []schema.TableName) ([]Overlap, error) {
	return queryOverlaps(ctx, s.Conn, names, fmt.Sprintf("(SELECT true FROM pgfanout.replicated_tables WHERE subscription_id = %d AND table_oid = other)", s.ID))
}

func queryOverlaps(ctx context.Context, conn *pgx.Conn, names []schema.TableName, otherCondition string) ([]Overlap, error) {
	namespaces, tableNames := splitNames(names)
	rows, _ := conn.Query(ctx, fmt.Sprintf(overlapsFormat, otherCondition), namespaces, tableNames) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Overlap, error) {
		var parts [6]string
		err := row.Scan(&parts)
		getName := func(index int) schema.TableName {
			return schema.TableName{Namespace: parts[2*index], Name: parts[2*index+1]}
		}
		return Overlap{Ancestor: getName(0), Partition: getName(1), Parent: getName(2)}, err
	})
}
