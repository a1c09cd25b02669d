package store

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// TypeRecord is what a subscription knows about a type of its subscriber.
type TypeRecord struct {
	Ownership
	Sequence int64 // larger for a later record; 0 without one
	// LocalColumnCount is -1 if the type has a record. Otherwise it counts the columns that contain the type, apart from
	// those that an applier has created and those of retired tables. An inherited column counts as its parent's.
	LocalColumnCount int
	IsUnused         bool // the columns were counted, and LocalColumnCount is 0
	Source           SourceType
}

// SourceType is the last known definition of the publisher's type that a type has followed.
type SourceType struct {
	OID pg.OID
	// MemberNames has the labels in sort order, or the fields by attnum. A dropped field has its last known name, or "".
	MemberNames []string
}

// GetSourceTypeSQL returns the statement that stores TypeRecord.Source.
func (id ID) GetSourceTypeSQL(name schema.TableName, source SourceType) string {
	literals := make([]string, len(source.MemberNames))
	for index, memberName := range source.MemberNames {
		literals[index] = pg.QuoteLiteral(memberName)
	}
	return fmt.Sprintf("INSERT INTO pgfanout.source_types (subscription_id, type_oid, publisher_oid, member_names) SELECT %d, oid, %d, ARRAY[%s]::text[] "+
		"FROM pg_catalog.pg_type WHERE typname = %s AND typnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = %s)",
		id, source.OID, strings.Join(literals, ", "), pg.QuoteLiteral(name.Name), pg.QuoteLiteral(name.Namespace))
}

const typeRecordsSQL = `
SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = typnamespace), typname::text, coalesce(state, ''), coalesce(publisher_oid, 0), coalesce(id, 0),
	CASE WHEN id IS NULL THEN (
		WITH RECURSIVE containers (container) AS (SELECT t.oid UNION SELECT unnest(ARRAY(
				SELECT CASE classid WHEN 'pg_type'::regclass THEN objid WHEN 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = objid AND relkind = 'c') END
				FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = container)) FROM containers)
		SELECT count(DISTINCT (objid, objsubid)) FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY(TABLE containers))
			AND classid = 'pg_class'::regclass AND (SELECT relkind <> 'c' FROM pg_class WHERE oid = objid)
			AND (SELECT attislocal FROM pg_attribute WHERE attrelid = objid AND attnum = objsubid) IS NOT FALSE
			AND (SELECT count(*) = 0 FROM pgfanout.owned_objects WHERE subscription_id = $1 AND table_oid = objid AND state IN ('created', 'retired'))
			AND (SELECT count(*) = 0 FROM pgfanout.created_columns WHERE table_oid = objid AND attnum = objsubid)) ELSE -1 END, coalesce(source_oid, 0), member_names
FROM pg_type t LEFT JOIN LATERAL (SELECT * FROM pgfanout.owned_objects WHERE subscription_id = $1 AND type_oid = t.oid ORDER BY id + 0 DESC LIMIT 1) latest ON true
	LEFT JOIN LATERAL (SELECT publisher_oid, member_names FROM pgfanout.source_types WHERE subscription_id = $1 AND type_oid = t.oid
		ORDER BY id + 0 DESC LIMIT 1) source (source_oid) ON true
WHERE t.oid = ANY ($2::oid[] || ARRAY(SELECT type_oid::oid FROM pgfanout.owned_objects WHERE subscription_id = $1 AND type_oid IS NOT NULL AND publisher_oid = ANY ($3)))`

// ReadTypeRecords returns the records of the given types of the subscriber, and of those that have followed publisherOIDs.
func (s *Store) ReadTypeRecords(ctx context.Context, oids, publisherOIDs []pg.OID) (map[schema.TableName]TypeRecord, error) {
	rows, _ := s.Conn.Query(ctx, typeRecordsSQL, s.ID, oids, publisherOIDs) // ForEachRow returns the error
	records := map[schema.TableName]TypeRecord{}
	var name schema.TableName
	var record TypeRecord
	fields := []any{&name.Namespace, &name.Name, &record.State, &record.PublisherOID, &record.Sequence, &record.LocalColumnCount, &record.Source.OID, &record.Source.MemberNames}
	_, err := pgx.ForEachRow(rows, fields, func() error {
		record.IsUnused = record.LocalColumnCount == 0
		records[name] = record
		return nil
	})
	return records, err
}
