package store

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// HasMissedRename reports whether the name of a column of source selects the counterpart of another in table, while table
// still has its own counterpart, and that is not among retiredNames. It takes no lock on table.
func (id ID) HasMissedRename(ctx context.Context, conn *pgx.Conn, table pg.OID, source *schema.Table, retiredNames []string) (isMissed bool, err error) {
	numbers, names := make([]int16, len(source.Columns)), make([]string, len(source.Columns))
	for index, column := range source.Columns {
		numbers[index], names[index] = column.Number, column.Name
	}
	err = conn.QueryRow(ctx, `WITH records AS MATERIALIZED (SELECT publisher_attnum,
				(SELECT attname::text FROM pg_attribute WHERE attrelid = $2::oid AND attnum = r.attnum AND NOT attisdropped) AS name
			FROM pgfanout.replicated_columns r WHERE subscription_id = $1 AND table_oid = $2::oid AND recorded_oid = $2 AND publisher_oid = $3 AND publisher_attnum > 0)
		SELECT EXISTS (SELECT FROM unnest($4::int2[], $5::text[]) published (publisher_attnum, name) JOIN records counterpart USING (publisher_attnum)
			WHERE counterpart.name <> published.name AND counterpart.name <> ALL ($6::text[] || '{}') AND published.name IN (SELECT name FROM records))`,
		id, table, source.OID, numbers, names, retiredNames).Scan(&isMissed)
	return isMissed, err
}

// RestoredColumnOrder has the publisher's numbers of the columns that a table had received before a dump and restore.
type RestoredColumnOrder struct {
	schema.TableName
	PublisherOID     pg.OID
	PublisherNumbers []int16  // in the order of their counterparts
	ColumnNames      []string // all present ones, in the order of their numbers
}

// ListRestoredColumnOrders returns the tables whose recorded columns were their first ones, and so have kept their positions.
// It omits inheritance children, whose columns a restore reorders.
func (s *Store) ListRestoredColumnOrders(ctx context.Context) ([]RestoredColumnOrder, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text, publisher_oid, numbers,
			ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
		FROM (SELECT table_oid::oid, publisher_oid, array_agg(publisher_attnum ORDER BY attnum) AS numbers FROM pgfanout.replicated_columns
				WHERE subscription_id = $1 AND recorded_oid <> table_oid AND publisher_attnum > 0 GROUP BY 1, 2
				HAVING max(attnum) = count(*) AND count(DISTINCT attnum) = count(*)) restored,
			LATERAL (SELECT * FROM pg_class WHERE oid = table_oid OFFSET 0) c
		WHERE relispartition OR NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid) ORDER BY c.oid`, s.ID) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[RestoredColumnOrder])
}

// ListLabelReaders describes the objects whose definition has a constant of an enum type, or of its array, and the text of label.
func (s *Store) ListLabelReaders(ctx context.Context, typeOID pg.OID, label string) (readers []string, err error) {
	literal := "'" + label + "'" // the query gives array elements the same delimiters
	if strings.ContainsAny(label, `{},"'\`) {
		literal = "" // a definition can escape such a label, so every object counts
	}
	err = s.Conn.QueryRow(ctx, `SELECT ARRAY(SELECT DISTINCT coalesce((SELECT pg_describe_object('pg_class'::regclass, ev_class, 0)
			FROM pg_rewrite r WHERE (r.tableoid, r.oid) = (classid, objid) AND rulename = '_RETURN'), pg_describe_object(classid, objid, objsubid))
		FROM (SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN ($1, (SELECT typarray FROM pg_type WHERE oid = $1)) OFFSET 0) dependents,
			LATERAL (SELECT CASE classid
				WHEN 'pg_rewrite'::regclass THEN pg_get_ruledef(objid)
				WHEN 'pg_trigger'::regclass THEN pg_get_triggerdef(objid)
				WHEN 'pg_proc'::regclass THEN pg_get_function_sqlbody(objid)
				WHEN 'pg_policy'::regclass THEN (SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE oid = objid)
				WHEN 'pg_attrdef'::regclass THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE oid = objid) END) source (definition)
		WHERE strpos(translate(definition, '{},"', repeat(chr(39), 4)), $2) > 0 ORDER BY 1)`, typeOID, literal).Scan(&readers)
	return readers, err
}
