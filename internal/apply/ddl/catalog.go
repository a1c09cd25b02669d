package ddl

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// Catalog holds the subscriber's objects that some table changes name.
type Catalog struct {
	// Namespaces holds the number of objects in each schema that exists.
	Namespaces map[string]int
	Types      map[schema.TableName]*Type
	Tables     map[schema.TableName]*Table
}

// Type is a type of the subscriber.
type Type struct {
	OID    pg.OID
	Kind   schema.TypeKind // schema.KindPseudo for the row type of a table, which has no DDL of its own
	Labels []string
	Fields []string
	// BaseName and BaseModifier describe the type on which a domain is defined.
	BaseName     string
	BaseModifier int32
}

// Table is an ordinary or partitioned table of the subscriber.
type Table struct {
	OID                 pg.OID
	Name                schema.TableName
	PartitionStrategy   schema.PartitionStrategy
	PartitionColumns    []string
	HasDefaultPartition bool
	HasChildren         bool
	IsPartition         bool
	IsReferenced        bool     // by a foreign key
	Ancestors           []string // as SQL, from the nearest
	AncestorOIDs        []pg.OID
	Columns             []Column
	Indexes             []Index

	CreatedColumns []int16 // the numbers of those that an applier has created
	// IsReplicated reports that the subscription has written the table.
	IsReplicated bool
	Ownership    store.Ownership
	// Records maps the OID of a publisher's table and its attnums to the columns that received its values.
	Records map[pg.OID]store.ColumnNumbers
}

// Column is a column of the subscriber.
type Column struct {
	Name                    string
	Number                  int16
	TypeNamespace, TypeName string
	TypeModifier            int32
	IsNotNull, HasDefault   bool
	IsGenerated             bool
	Owner                   string // as SQL, the highest table that has the column and can therefore alter it
}

// Index is an index of the subscriber on columns of the whole table.
type Index struct {
	Name                string
	Constraint          string // "" unless a constraint owns it
	Columns             []string
	IsUnique, IsPrimary bool
}

// FindColumn returns the named column, or nil.
func (t *Table) FindColumn(name string) *Column {
	return findElement(t.Columns, func(column Column) bool { return column.Name == name })
}

// GetLastColumnNumber returns 0 if the table is nil or has no column.
func (t *Table) GetLastColumnNumber() int16 {
	if t == nil || len(t.Columns) == 0 {
		return 0
	}
	return t.Columns[len(t.Columns)-1].Number
}

// IsColumnReplicated reports whether the subscription has created a column, or has ever written it.
func (t *Table) IsColumnReplicated(column *Column) bool {
	for _, numbers := range t.Records {
		if slices.Contains(slices.Collect(maps.Values(numbers)), column.Number) {
			return true
		}
	}
	return slices.Contains(t.CreatedColumns, column.Number)
}

// IsPartitionOf reports whether the table is a partition at any level below root.
func (t *Table) IsPartitionOf(root *Table) bool {
	return t.IsPartition && slices.Contains(t.AncestorOIDs, root.OID)
}

// GetSQLName returns the FROM item that selects exactly the table's rows.
func (t *Table) GetSQLName() string {
	if t.PartitionStrategy != 0 {
		return t.Name.Quote()
	}
	return "ONLY " + t.Name.Quote()
}

func findElement[T any](elements []T, isMatch func(T) bool) *T {
	if index := slices.IndexFunc(elements, isMatch); index >= 0 {
		return &elements[index]
	}
	return nil
}

// The queries take no lock on a table, since a prepared transaction may hold one.
const (
	namespaceSQL = `(SELECT oid FROM pg_namespace WHERE nspname = $1)`

	objectCountSQL = `SELECT (SELECT count(*) FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid AND deptype = 'n')
		FROM ` + namespaceSQL + ` n WHERE $2 = ''`

	typeSQL = `SELECT oid, ascii(CASE WHEN (SELECT relkind <> 'c' FROM pg_class WHERE oid = typrelid) THEN 'p' ELSE typtype::text END),
		ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid),
		ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped),
		coalesce((SELECT typname::text FROM pg_type WHERE oid = t.typbasetype), ''), typtypmod
		FROM pg_type t WHERE typname = $2 AND typnamespace = ` + namespaceSQL

	// ancestorsSQL defines the named table c, and ancestors as c and the tables from which it inherits.
	ancestorsSQL = `WITH RECURSIVE c AS (SELECT * FROM pg_class WHERE relname = $2 AND relnamespace = ` + namespaceSQL + ` AND relkind IN ('r', 'p')),
		ancestors(ancestor, depth) AS (SELECT oid, 0 FROM c UNION ALL
			SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = ancestor)), depth + 1 FROM ancestors) `

	ancestorNameSQL = `(SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = ancestor)`

	tableSQL = ancestorsSQL + `SELECT oid, coalesce((SELECT ascii(partstrat::text) FROM pg_partitioned_table WHERE partrelid = c.oid), 0),
		ARRAY(SELECT coalesce((SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum = number), '')
			FROM unnest((SELECT partattrs::int2[] FROM pg_partitioned_table WHERE partrelid = c.oid)) number),
		(SELECT partdefid <> 0 FROM pg_partitioned_table WHERE partrelid = c.oid) IS TRUE,
		relhassubclass, relispartition, relhastriggers AND EXISTS (SELECT FROM pg_constraint WHERE confrelid = c.oid),
		ARRAY(SELECT ` + ancestorNameSQL + ` FROM ancestors WHERE depth > 0 ORDER BY depth),
		ARRAY(SELECT ancestor FROM ancestors WHERE depth > 0) FROM c`

	columnsSQL = ancestorsSQL + `SELECT attname::text, attnum, (SELECT nspname::text FROM pg_namespace WHERE oid = typnamespace), typname::text,
		atttypmod, attnotnull, atthasdef OR attidentity <> '', attgenerated <> '', (SELECT ` + ancestorNameSQL + ` FROM ancestors
			WHERE (SELECT true FROM pg_attribute WHERE attrelid = ancestor AND attname = a.attname) ORDER BY depth DESC LIMIT 1)
		FROM pg_attribute a, LATERAL (SELECT typnamespace, typname FROM pg_type WHERE oid = atttypid OFFSET 0) t
		WHERE attrelid = (SELECT oid FROM c) AND attnum > 0 AND NOT attisdropped ORDER BY attnum`

	indexesSQL = ancestorsSQL + `SELECT (SELECT relname::text FROM pg_class WHERE oid = indexrelid),
		coalesce((SELECT conname::text FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f'), ''),
		ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid AND attnum = number) FROM unnest(indkey[0:indnkeyatts - 1]) number),
		indisunique, indisprimary
		FROM pg_index WHERE indrelid = (SELECT oid FROM c) AND indisvalid AND indexprs IS NULL AND indpred IS NULL ORDER BY indexrelid`
)

// ReadCatalog reads the objects that changes name. The connection's client_encoding must be that of the names.
func ReadCatalog(ctx context.Context, conn *pgx.Conn, changes ...*schema.TableChange) (*Catalog, error) {
	reader := &catalogReader{
		catalog:  &Catalog{Namespaces: map[string]int{}, Types: map[schema.TableName]*Type{}, Tables: map[schema.TableName]*Table{}},
		isQueued: map[[3]string]bool{},
	}
	for _, change := range changes {
		for _, version := range []*schema.SliceTable{change.Before, change.After} {
			if version != nil {
				reader.queueVersion(version.Table)
			}
		}
		for _, partition := range change.Partitions {
			if change.Parent == nil { // a parent lists all of its partitions, of which few need a statement
				reader.queueTable(partition.Name)
				reader.queueTable(partition.FormerName)
				reader.queueTable(partition.Parent)
			}
		}
		for _, removal := range change.Removals {
			reader.queueTable(removal.Partition)
		}
	}
	return reader.catalog, conn.SendBatch(ctx, &reader.batch).Close()
}

type catalogReader struct {
	catalog  *Catalog
	batch    pgx.Batch
	isQueued map[[3]string]bool
}

// queueQuery calls scan for each row of a query about the named object, unless that query is already queued.
func (r *catalogReader) queueQuery(sql string, name schema.TableName, scan func(pgx.Rows) error) {
	key := [3]string{sql, name.Namespace, name.Name}
	if r.isQueued[key] {
		return
	}
	r.isQueued[key] = true
	r.batch.Queue(sql, name.Namespace, name.Name).Query(func(rows pgx.Rows) error {
		for rows.Next() {
			if err := scan(rows); err != nil {
				return err
			}
		}
		return rows.Err()
	})
}

func (r *catalogReader) queueNamespace(name string) {
	r.queueQuery(objectCountSQL, schema.TableName{Namespace: name}, func(rows pgx.Rows) (err error) {
		r.catalog.Namespaces[name], err = pgx.RowTo[int](rows)
		return err
	})
}

func (r *catalogReader) queueVersion(table *schema.Table) {
	r.queueTable(table.Name)
	for _, contained := range listUserTypes(table) {
		r.queueNamespace(contained.Namespace)
		r.queueQuery(typeSQL, contained.GetName(), func(rows pgx.Rows) error {
			existing, err := pgx.RowToAddrOfStructByPos[Type](rows)
			r.catalog.Types[contained.GetName()] = existing
			return err
		})
	}
}

func (r *catalogReader) queueTable(name schema.TableName) {
	if name == (schema.TableName{}) {
		return
	}
	r.queueNamespace(name.Namespace)
	table := &Table{Name: name}
	r.queueQuery(tableSQL, name, func(rows pgx.Rows) error {
		r.catalog.Tables[name] = table
		return rows.Scan(&table.OID, &table.PartitionStrategy, &table.PartitionColumns,
			&table.HasDefaultPartition, &table.HasChildren, &table.IsPartition, &table.IsReferenced, &table.Ancestors, &table.AncestorOIDs)
	})
	r.queueQuery(columnsSQL, name, appendRowTo(&table.Columns))
	r.queueQuery(indexesSQL, name, appendRowTo(&table.Indexes))
}

func appendRowTo[T any](destination *[]T) func(pgx.Rows) error {
	return func(rows pgx.Rows) error {
		row, err := pgx.RowToStructByPos[T](rows)
		*destination = append(*destination, row)
		return err
	}
}

// Execute runs a statement in the connection's transaction. It returns the error that IgnoredStates permits
// as ignoredErr, and the transaction then continues.
func Execute(ctx context.Context, conn *pgx.Conn, statement Statement) (ignoredErr, err error) {
	if len(statement.IgnoredStates) == 0 {
		_, err = conn.Exec(ctx, statement.SQL)
		return nil, err
	}
	if _, err = conn.Exec(ctx, "SAVEPOINT pgfanout_optional"); err != nil {
		return nil, err
	}
	_, ignoredErr = conn.Exec(ctx, statement.SQL+"; RELEASE pgfanout_optional")
	state := sqlconn.GetErrorCode(ignoredErr)
	if !slices.ContainsFunc(statement.IgnoredStates, func(ignored string) bool { return strings.HasPrefix(state, ignored) }) {
		return nil, ignoredErr
	}
	_, err = conn.Exec(ctx, "ROLLBACK TO pgfanout_optional; RELEASE pgfanout_optional")
	return ignoredErr, err
}
