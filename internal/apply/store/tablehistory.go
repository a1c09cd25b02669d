package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// TableHistory is what the subscriber knows about the origin of a table's rows.
type TableHistory struct {
	OtherWriter      string
	IsReplicated     bool
	IsRetired        bool
	HasRetainedRows  bool
	HasInsertTrigger bool
	HasChildren      bool // by inheritance
	// UserRowCondition is the WHERE clause that excludes the rows which an extension has inserted, if any.
	UserRowCondition       string
	PublisherOID           pg.OID   // of the table from which the rows came, or 0
	LocalColumns           []string // the subscription has neither created them, nor written them directly or through an ancestor
	HasPairingConfirmation bool     // see GetPairingConfirmationSQL
	HasRemovalConfirmation bool     // see GetRemovalConfirmationSQL
	RetiredColumns         []string // those that the publisher has dropped
	// DefaultColumns lists the columns whose default is a constant of a built-in type, and DefaultValues those constants as SQL.
	DefaultColumns, DefaultValues []string
}

// Bits 1, 2 and 4 of tgtype mean FOR EACH ROW, BEFORE and INSERT.
var tableHistorySQL = `SELECT coalesce(pgfanout.find_other_writer($1, $2), ''),
	EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = $2)
		OR EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = ANY (ARRAY(SELECT pg_partition_ancestors($2)))
			AND (state = 'retired' OR (pgfanout.get_ownership($1, table_oid)).state IS DISTINCT FROM 'retired'))
		OR state = 'created' AND (SELECT relkind = 'p' FROM pg_class WHERE oid = $2), state = 'retired',
	EXISTS (SELECT FROM (TABLE pgfanout.partially_published_tables UNION ALL
			SELECT subscription_id, table_oid FROM pgfanout.retained_rows WHERE condition = '` + unverifiedCondition + `') protected
		WHERE subscription_id = $1 AND table_oid = ANY ($2::regclass
		|| ARRAY(SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = ANY (ARRAY(SELECT pg_partition_ancestors($2)))
			AND NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = $2)))),
	EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $2 AND tgenabled IN ('R', 'A') AND tgtype & 7 = 7),
	EXISTS (SELECT FROM pg_inherits JOIN pg_class ON oid = inhparent AND relkind = 'r' WHERE inhparent = $2),
	coalesce((SELECT min(extcondition[array_position(extconfig, $2)]) FROM pg_extension), ''),
	coalesce((pgfanout.get_ownership($1, $2)).publisher_oid, 0),
	ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = $2 AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname::text <> ALL (retired_names)
		AND attnum <> ALL (ARRAY(SELECT attnum FROM pgfanout.replicated_columns WHERE subscription_id = $1 AND table_oid = $2 AND recorded_oid = $2
			UNION ALL SELECT attnum FROM pgfanout.created_columns WHERE table_oid = $2))
		AND attname <> ALL (ARRAY(SELECT a.attname FROM pgfanout.replicated_columns r JOIN pg_attribute a ON (a.attrelid, a.attnum) = (recorded_oid, r.attnum)
			WHERE subscription_id = $1 AND table_oid = ANY (ARRAY(SELECT pg_partition_ancestors($2))) AND recorded_oid = table_oid))),
	EXISTS (SELECT FROM pgfanout.pairing_consents WHERE subscription_id = $1),
	EXISTS (SELECT FROM pgfanout.removal_consents WHERE subscription_id = $1 AND table_oid::oid IN (0, $2)), retired_names, defaults.*
FROM coalesce((pgfanout.get_ownership($1, $2)).state, '') state,
	(SELECT ARRAY(WITH RECURSIVE ancestors (ancestor) AS (SELECT $2::oid UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = ancestor)) FROM ancestors)
		SELECT unnest(ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = table_oid AND attnum = f.attnum))
		FROM pgfanout.former_columns f WHERE table_oid = ANY (ARRAY(TABLE ancestors)) AND is_dropped) OFFSET 0) retired (retired_names),
	(SELECT array_agg((SELECT attname::text FROM pg_attribute WHERE attrelid = $2 AND attnum = adnum)), array_agg(` + sqlconn.FormatUnicodeEscapes("pg_get_expr(adbin, 0)") + `)
		FROM pg_attrdef WHERE adrelid = $2 AND adbin ~ '^(\{FUNCEXPR [^{]*:funcformat 2 [^{]*|\{RELABELTYPE :arg )*\{CONST :consttype \d{1,4} ') defaults`

// ReadTableHistory takes no lock on the table.
func (id ID) ReadTableHistory(ctx context.Context, conn *pgx.Conn, table pg.OID) (TableHistory, error) {
	rows, _ := conn.Query(ctx, tableHistorySQL, id, table) // CollectOneRow returns the error
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[TableHistory])
}

// GetCopyRecordSQL returns the PL/pgSQL statements that record a copied table as the subscription's.
func (id ID) GetCopyRecordSQL(regclassSQL string, isFullyPublished bool) string {
	record := fmt.Sprintf("%d, %s", id, regclassSQL)
	// The claim serializes the copies of two subscriptions, neither of which ReadTableHistory could see. It includes the partitions.
	return fmt.Sprintf(`PERFORM pgfanout.claim_keys(ARRAY(WITH RECURSIVE tree (member) AS (SELECT %s::oid UNION ALL
				SELECT pg_catalog.unnest(ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = member))
				FROM tree WHERE pg_catalog.pg_partition_root(member) IS NOT NULL)
			SELECT 'table ' || member FROM tree));
		IF pgfanout.find_other_writer(%s) IS NOT NULL THEN RAISE object_in_use USING MESSAGE = 'another subscription writes the table'; END IF;
		INSERT INTO pgfanout.replicated_tables VALUES (%[2]s) ON CONFLICT DO NOTHING;
		DELETE FROM pgfanout.retained_rows WHERE (subscription_id, table_oid) = (%[2]s);
		DELETE FROM pgfanout.partially_published_tables WHERE (subscription_id, table_oid) = (%[2]s);
		INSERT INTO pgfanout.partially_published_tables SELECT %[2]s WHERE NOT %t;`, regclassSQL, record, isFullyPublished)
}

// MayReconcileTable reports whether the role can create a table, or owns it while it lacks one of columnNames or
// has been replicated before.
func MayReconcileTable(ctx context.Context, conn *pgx.Conn, name schema.TableName, columnNames []string) (mayReconcile bool, err error) {
	const query = `SELECT coalesce((
		SELECT pg_has_role(relowner, 'USAGE') AND (NOT $2::text[] <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid)
			OR EXISTS (SELECT FROM pgfanout.replicated_tables WHERE table_oid = c.oid))
		FROM pg_class c WHERE oid = to_regclass($1)),
	(SELECT has_schema_privilege(oid, 'CREATE') FROM pg_namespace WHERE nspname = $3), has_database_privilege(current_database(), 'CREATE'))`
	err = conn.QueryRow(ctx, query, name.Quote(), columnNames, name.Namespace).Scan(&mayReconcile)
	return mayReconcile, err
}

// Leaf is a partition of the subscriber that stores rows.
type Leaf struct {
	OID pg.OID
	schema.TableName
	IsRecorded bool // it is or was a table of the subscription
	// LocalRowCondition selects the rows that may be the subscriber's own.
	LocalRowCondition string
}

// ListLeaves returns the leaves of a partitioned table. It takes no lock on them.
func (id ID) ListLeaves(ctx context.Context, conn *pgx.Conn, root pg.OID) ([]Leaf, error) {
	rows, _ := conn.Query(ctx, `SELECT member::oid, (SELECT nspname::text FROM pg_catalog.pg_namespace WHERE oid = relnamespace), relname::text,
			(pgfanout.get_ownership($1, member)).id IS NOT NULL OR (SELECT true FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = member) IS TRUE,
			pgfanout.format_local_row_condition(member, attachment_xid)
		FROM pgfanout.list_descendants($2::oid), LATERAL (SELECT * FROM pg_catalog.pg_class WHERE oid = member OFFSET 0) leaf`, id, root) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Leaf])
}
