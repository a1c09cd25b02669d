package store

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// typeUsersSQL selects each stored column that contains the type $1, with the active subscription that writes it, or NULL.
const typeUsersSQL = `
WITH RECURSIVE containers (container) AS (SELECT $1::oid UNION SELECT unnest(ARRAY(
	SELECT CASE classid WHEN 'pg_type'::regclass THEN objid WHEN 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = objid AND relkind = 'c') END
	FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = container)) FROM containers)
SELECT pg_describe_object(classid, objid, objsubid) AS description, a.attname, writer.*
FROM pg_depend JOIN pg_attribute a ON (a.attrelid, a.attnum) = (objid, objsubid) LEFT JOIN LATERAL (
	SELECT s.id, s.name, table_oid FROM pgfanout.replicated_columns r JOIN pgfanout.subscriptions s ON s.id = subscription_id
	WHERE table_oid = ANY (objid::regclass || ARRAY(SELECT pg_partition_ancestors(objid))) AND NOT is_dropped
		AND a.attname = (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (table_oid, r.attnum))
		AND (pgfanout.get_ownership(s.id, table_oid)).state IS DISTINCT FROM 'retired') writer ON true
WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY(TABLE containers)) AND classid = 'pg_class'::regclass
	AND (SELECT relkind = 'r' AND relnamespace <> 'pgfanout'::regnamespace FROM pg_class WHERE oid = objid)`

// ListTypeWriters returns the other subscriptions that write values of a type.
func (s *Store) ListTypeWriters(ctx context.Context, typeOID pg.OID) (names []string, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT ARRAY(SELECT DISTINCT name FROM ("+typeUsersSQL+") users WHERE id <> $2 ORDER BY 1)", typeOID, s.ID).Scan(&names)
	return names, err
}

// ListForeignColumns describes the columns that contain a type, and that the subscription does not write.
func (s *Store) ListForeignColumns(ctx context.Context, typeOID pg.OID) (descriptions []string, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT ARRAY(SELECT DISTINCT description FROM ("+typeUsersSQL+") users WHERE id IS DISTINCT FROM $2 ORDER BY 1)",
		typeOID, s.ID).Scan(&descriptions)
	return descriptions, err
}

// TypeUser is a stored column that contains a type, and a table through which the subscription has written it.
type TypeUser struct {
	Description, Column string
	schema.TableName
}

// ListTypeUsers omits the retired columns, those that RecordSourceEnums has recorded with the type, and those of GetUnlistedColumnSQL.
func (s *Store) ListTypeUsers(ctx context.Context, typeOID pg.OID) ([]TypeUser, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT description, attname, (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname
		FROM (`+typeUsersSQL+`) users JOIN pg_class c ON c.oid = table_oid WHERE id = $2 AND NOT EXISTS (
			WITH RECURSIVE ancestors (member) AS (SELECT c.oid UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = member)
			SELECT FROM ancestors JOIN pgfanout.former_columns f ON f.table_oid = member JOIN pg_attribute a ON (attrelid, a.attnum) = (member, f.attnum)
			WHERE is_dropped AND a.attname = users.attname)
		AND NOT EXISTS (SELECT FROM pgfanout.source_enums e JOIN pg_attribute a ON (attrelid, a.attnum) = (c.oid, e.attnum)
			WHERE e.table_oid = c.oid AND a.attname = users.attname
				AND (type_oid = $1 OR type_oid = 0 AND EXISTS (SELECT FROM pgfanout.created_columns k WHERE (k.table_oid, k.attnum) = (c.oid, e.attnum))))
		AND NOT EXISTS (SELECT FROM pgfanout.former_columns f JOIN pg_attribute a ON (attrelid, a.attnum) = (c.oid, source_oid::int8)
			WHERE f.table_oid = c.oid AND source_attnum = $3 AND a.attname = users.attname)`,
		typeOID, s.ID, unlistedSourceNumber) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[TypeUser])
}

// RecordSourceEnums stores, for some columns of table by their numbers, the subscriber's counterparts of the enum types that the publisher's
// column contains. It writes only differences, so a prepared transaction that changes no column locks no record.
func (s *Store) RecordSourceEnums(ctx context.Context, table pg.OID, enums map[int16][]pg.OID) error {
	var numbers []int16
	var oids []pg.OID
	for number, columnEnums := range enums {
		for _, oid := range columnEnums {
			numbers, oids = append(numbers, number), append(oids, oid)
		}
	}
	_, err := s.Conn.Exec(ctx, `WITH expected AS (SELECT * FROM unnest($3::int2[], $4::oid[])),
		removed AS (DELETE FROM pgfanout.source_enums WHERE table_oid = $1 AND attnum = ANY ($2) AND (attnum, type_oid) NOT IN (TABLE expected))
		INSERT INTO pgfanout.source_enums SELECT $1, * FROM expected EXCEPT SELECT * FROM pgfanout.source_enums WHERE table_oid = $1`,
		table, slices.Collect(maps.Keys(enums)), numbers, oids)
	return err
}
