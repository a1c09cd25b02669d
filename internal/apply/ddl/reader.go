package ddl

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// The queries take no lock on a table, since a prepared transaction may hold one.
const (
	namespaceSQL = `(SELECT oid FROM pg_namespace WHERE nspname = $1)`

	// objectCountSQL is for RenameNamespaces, which never renames public.
	objectCountSQL = `SELECT (SELECT count(*) FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid AND deptype = 'n' AND $1::name <> 'public')
		FROM ` + namespaceSQL + ` n WHERE $2 = ''`

	typeSQL = `SELECT oid, typarray, ascii(CASE WHEN (SELECT relkind <> 'c' FROM pg_class WHERE oid = typrelid) THEN 'p' ELSE typtype::text END),
		ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
		ARRAY(SELECT oid FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
		ARRAY(SELECT conname::text FROM pg_constraint WHERE contypid = t.oid AND contype = 'c'),
		ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
		coalesce((SELECT typname::text FROM pg_type WHERE oid = t.typbasetype), ''), typtypmod, typnotnull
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
		` + sqlconn.IsHypertableSQL + `, relhassubclass, relrowsecurity, relispartition, relhastriggers AND EXISTS (SELECT FROM pg_constraint WHERE confrelid = c.oid),
		ARRAY(SELECT ` + ancestorNameSQL + ` FROM ancestors WHERE depth > 0 ORDER BY depth),
		ARRAY(SELECT ancestor FROM ancestors WHERE depth > 0), ascii(relreplident::text), EXISTS (SELECT FROM pg_publication WHERE oid > 0),
		(SELECT count(prattrs) > 0 FROM pg_publication_rel WHERE prrelid = ANY (ARRAY(SELECT ancestor FROM ancestors)))
			OR current_setting('server_version_num')::int >= 180000 AND (SELECT count(*) > 0 FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '') FROM c`

	columnsSQL = ancestorsSQL + `SELECT attname::text, attnum, atttypid, (SELECT nspname::text FROM pg_namespace WHERE oid = typnamespace), typname::text, atttypmod,
		CASE WHEN atttypid >= 16384 THEN ARRAY(WITH RECURSIVE contained (part) AS (SELECT atttypid UNION ALL SELECT unnest((
			SELECT ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
				|| (SELECT rngsubtype FROM pg_range WHERE rngtypid = part) || (SELECT rngtypid FROM pg_range WHERE rngmultitypid = part)
			FROM pg_type WHERE oid = part)) FROM contained WHERE part >= 16384) SELECT part FROM contained WHERE part >= 16384) END,
		CASE WHEN typtype = 'd' AND (typnotnull OR typdefaultbin IS NOT NULL OR (SELECT count(*) > 0 FROM pg_constraint WHERE contypid = atttypid))
			THEN format_type(typbasetype, typtypmod) ELSE '' END,
		CASE WHEN attcollation = typcollation THEN '' ELSE attcollation::regcollation::text END,
		attnotnull, atthasdef OR attidentity <> '', attidentity <> '', attgenerated <> '', attgenerated = 'v', ` + ancestorNameSQL + `, ancestor, number
		FROM pg_attribute a, LATERAL (SELECT * FROM pg_type WHERE oid = atttypid OFFSET 0) t, LATERAL (SELECT ancestor, number FROM ancestors,
			LATERAL (SELECT attnum FROM pg_attribute WHERE attrelid = ancestor AND attname = a.attname OFFSET 0) inherited (number) ORDER BY depth DESC LIMIT 1) owner
		WHERE attrelid = (SELECT oid FROM c) AND attnum > 0 AND NOT attisdropped ORDER BY attnum`

	indexesSQL = ancestorsSQL + `SELECT indexrelid, relname::text,
		coalesce((SELECT conname::text FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f'), ''),
		ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid AND attnum = number) FROM unnest(indkey[0:indnkeyatts - 1]) number),
		indisunique, indisprimary, indisreplident, relispartition, indnullsnotdistinct FROM ` + indexClassSQL + `
		WHERE indrelid = (SELECT oid FROM c) AND indisvalid AND indexprs IS NULL AND indpred IS NULL ORDER BY indexrelid::int8` // the cast avoids a scan of all indexes

	indexClassSQL = `pg_index, LATERAL (SELECT relname, relispartition FROM pg_class WHERE oid = indexrelid OFFSET 0) i`

	constraintsSQL = ancestorsSQL + `SELECT conname::text, ascii(contype::text),
		ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)),
		CASE contype WHEN 'f' THEN 0 ELSE conindid END, coninhcount > 0 OR conparentid <> 0, 'TABLE ' || (SELECT ` + ancestorNameSQL + ` FROM ancestors
			WHERE (SELECT true FROM pg_constraint WHERE conrelid = ancestor AND conname = k.conname) AND (depth = 0 OR coninhcount > 0) ORDER BY depth DESC LIMIT 1)
		FROM pg_constraint k WHERE conrelid = (SELECT oid FROM c) AND contype IN ('c', 'f', 'p', 'u', 'x') AND (conparentid = 0 OR (SELECT relispartition FROM c))
		UNION ALL SELECT relname::text, ascii('i'), ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (ARRAY(
			SELECT refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid))), indexrelid, relispartition, ''
		FROM ` + indexClassSQL + ` WHERE indrelid = (SELECT oid FROM c) AND indisunique
			AND (SELECT count(*) = 0 FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f')`

	takenNamesSQL = `SELECT relname::text FROM pg_class WHERE relname = ANY ($2::text[]::name[]) AND relnamespace = ` + namespaceSQL
)

// ReadCatalog reads the objects that changes name. The connection's client_encoding must be that of the names.
func ReadCatalog(ctx context.Context, conn *pgx.Conn, changes ...*schema.TableChange) (*Catalog, error) {
	reader := &catalogReader{catalog: NewCatalog(), isQueued: map[[3]string]bool{}}
	for _, change := range changes {
		for _, version := range []*schema.SliceTable{change.Before, change.After} {
			if version != nil {
				reader.queueVersion(version)
			}
		}
		for _, member := range change.Members {
			reader.queueTable(member.Before.Table.Name)
		}
		for _, partition := range change.Partitions {
			if change.Parent == nil { // a parent lists all of its partitions, of which few need a statement
				reader.queueTable(partition.Name)
				reader.queueTable(partition.FormerName)
				reader.queueTable(partition.Parent)
			}
		}
		for _, removal := range change.Removals {
			reader.queueTable(removal.FormerName)
		}
	}
	return reader.catalog, conn.SendBatch(ctx, &reader.batch).Close()
}

// NewCatalog returns a catalog without objects.
func NewCatalog() *Catalog {
	return &Catalog{
		Namespaces: map[string]int{}, Types: map[schema.TableName]*Type{}, Tables: map[schema.TableName]*Table{}, isNameTaken: map[schema.TableName]bool{},
	}
}

// AddTypeRecords gives types their records, and reads those types that the catalog lacks.
func (c *Catalog) AddTypeRecords(ctx context.Context, conn *pgx.Conn, records map[schema.TableName]store.TypeRecord) error {
	reader := &catalogReader{catalog: c, isQueued: map[[3]string]bool{}}
	for name := range records {
		if c.Types[name] == nil {
			reader.queueType(name)
		}
	}
	if reader.batch.Len() > 0 {
		if err := conn.SendBatch(ctx, &reader.batch).Close(); err != nil {
			return err
		}
	}
	for name, existing := range c.Types {
		existing.Record = records[name]
	}
	return nil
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

func (r *catalogReader) queueVersion(version *schema.SliceTable) {
	name := version.Table.Name
	r.queueTable(name)
	r.queueType(name)
	for _, contained := range listUserTypes(version.Table) {
		r.queueType(contained.GetName())
	}
	var indexNames []string
	for _, index := range listIndexes(version) {
		indexNames = append(indexNames, index.Name)
	}
	r.batch.Queue(takenNamesSQL, name.Namespace, indexNames).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, []any{&name.Name}, func() error {
			r.catalog.isNameTaken[name] = true
			return nil
		})
		return err
	})
}

func (r *catalogReader) queueType(name schema.TableName) {
	r.queueNamespace(name.Namespace)
	r.queueQuery(typeSQL, name, func(rows pgx.Rows) error {
		t := &Type{Name: name}
		r.catalog.Types[name] = t
		var constraintNames []string
		var isNotNull bool
		err := rows.Scan(&t.OID, &t.ArrayOID, &t.Kind, &t.Labels, &t.LabelOIDs, &constraintNames, &t.Fields, &t.BaseName, &t.BaseModifier, &isNotNull)
		if isNotNull {
			t.Constraints = []Constraint{{Kind: schema.ConstraintNotNull, Owner: "DOMAIN " + name.Quote()}}
		}
		for _, constraintName := range constraintNames {
			t.Constraints = append(t.Constraints, Constraint{Name: constraintName, Kind: schema.ConstraintCheck, Owner: "DOMAIN " + name.Quote()})
		}
		return err
	})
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
			&table.HasDefaultPartition, &table.IsHypertable, &table.HasChildren, &table.HasRowSecurity, &table.IsPartition, &table.IsReferenced, &table.Ancestors, &table.AncestorOIDs,
			&table.Identity, &table.MayBePublished, &table.RefusesFullIdentity)
	})
	r.queueQuery(columnsSQL, name, func(rows pgx.Rows) error {
		table.Columns = append(table.Columns, Column{})
		c := &table.Columns[len(table.Columns)-1]
		return rows.Scan(&c.Name, &c.Number, &c.TypeOID, &c.TypeNamespace, &c.TypeName, &c.TypeModifier, &c.ContainedTypes, &c.UnconstrainedType, &c.Collation,
			&c.IsNotNull, &c.HasDefault, &c.IsIdentity, &c.IsGenerated, &c.IsVirtual, &c.Owner, &c.OwnerOID, &c.OwnerNumber)
	})
	r.queueQuery(indexesSQL, name, appendRowTo(&table.Indexes))
	r.queueQuery(constraintsSQL, name, appendRowTo(&table.Constraints))
}

func appendRowTo[T any](destination *[]T) func(pgx.Rows) error {
	return func(rows pgx.Rows) error {
		row, err := pgx.RowToStructByPos[T](rows)
		*destination = append(*destination, row)
		return err
	}
}
