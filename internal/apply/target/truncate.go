package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
)

// Truncation is a TRUNCATE of the publisher.
type Truncation struct {
	Tables           []*Table
	RestartsIdentity bool
	// IsRepeated reports that the subscriber's transaction has already truncated all of Tables.
	IsRepeated bool
}

// truncationBlock truncates the tables %[1]s, which have the OIDs %[2]s with their partitions. PostgreSQL refuses that if any
// other table has a foreign key to them, even a partitioned or an empty one. So a second attempt includes the parents that
// have no other partitions. The third, if %[3]t, deletes the referenced rows, provided that the referencing tables are then empty.
// It reads the catalogs in a subtransaction that it rolls back, so that a prepared transaction keeps no lock on them.
const truncationBlock = `DECLARE members constant oid[] := '{%[2]s}'; with_parents text; with_deletes text; probes text[]; probe text; has_rows boolean;
BEGIN TRUNCATE %[1]s;
EXCEPTION WHEN feature_not_supported THEN BEGIN
	SET LOCAL search_path = pg_catalog, pg_temp;
	SELECT 'TRUNCATE ' || string_agg(CASE relkind WHEN 'r' THEN 'ONLY ' ELSE '' END || oid::regclass, ', ') INTO with_parents FROM pg_class
		WHERE oid = ANY (members || ARRAY(SELECT pg_partition_ancestors(unnest(members))::oid))
			AND members @> ARRAY(SELECT relid::oid FROM pg_partition_tree(oid) WHERE isleaf);
	SELECT string_agg(CASE WHEN oid IN (SELECT confrelid FROM pg_constraint) THEN 'DELETE FROM' ELSE 'TRUNCATE' END || ' ONLY ' || oid::regclass, '; ')
		INTO with_deletes FROM pg_class WHERE oid = ANY (members) AND (relkind = 'r' OR oid IN (SELECT confrelid FROM pg_constraint));
	probes := ARRAY(SELECT 'SELECT EXISTS (SELECT FROM ' || conrelid::regclass || ')' FROM pg_constraint WHERE confrelid = ANY (members));
	RAISE raise_exception;
EXCEPTION WHEN raise_exception THEN END; BEGIN
	EXECUTE with_parents;
EXCEPTION WHEN feature_not_supported OR insufficient_privilege THEN
	IF NOT %[3]t THEN RAISE; END IF;
	EXECUTE with_deletes;
	FOREACH probe IN ARRAY probes LOOP
		EXECUTE probe INTO has_rows;
		IF has_rows THEN RAISE; END IF;
	END LOOP;
END; END`

func (t *Truncation) formatStatement(names []string) string {
	canDelete := true // DELETE would fire other triggers and rules
	for _, table := range t.Tables {
		relation := &table.definition.relation
		canDelete = canDelete && table.triggerKinds&(Delete|Truncate) == 0 && !relation.HasActiveRules
	}
	return "DO " + pg.QuoteLiteral(fmt.Sprintf(truncationBlock, strings.Join(names, ", "), joinMemberOIDs(t.Tables), canDelete))
}

// WriteTruncation queues the statements that empty the tables. A repeated TRUNCATE becomes a DELETE of the
// rows that the transaction has written since, which replaces no files.
func (w *Writer) WriteTruncation(truncation *Truncation) {
	var names []string
	canDelete := truncation.IsRepeated && !truncation.RestartsIdentity
	for _, table := range truncation.Tables {
		names = append(names, table.name)
		canDelete = canDelete && !table.IsSequential && !table.IsConfined() && !table.definition.relation.MayBePublished
	}
	names = slices.Compact(names)
	if canDelete {
		for _, name := range names {
			w.Conn.Queue("DELETE FROM " + name)
		}
		w.Conn.Queue("SELECT pgfanout.require_no_referencing_rows('{" + joinMemberOIDs(truncation.Tables) + "}')")
		return
	}
	for _, table := range truncation.Tables {
		w.Conn.Queue("SELECT pgfanout.require_no_retained_rows($1::int8::oid)", int64(table.OID))
		if table.definition.relation.IsPartitioned {
			w.Conn.Queue("SELECT pgfanout.require_no_local_partition($1::int8::oid)", int64(table.OID))
		}
	}
	w.queueTruncate(truncation.Tables)
	for _, table := range truncation.Tables {
		w.Conn.Queue("SELECT pgfanout.accept_table($1::int8::oid)", int64(table.OID))
		if table.triggerKinds&Insert != 0 && table.hasBeforeRowTriggers && !table.definition.relation.IsPartitioned {
			w.Conn.Queue("SELECT pgfanout.require_no_routed_rows($1::int8::oid)", int64(table.OID))
		}
		if truncation.RestartsIdentity {
			w.Conn.Queue("SELECT pgfanout.restart_sequences($1::int8::oid)", int64(table.OID))
		}
	}
}

// joinMemberOIDs returns the OIDs of tables and their partitions, separated by commas.
func joinMemberOIDs(tables []*Table) string {
	var oids []string
	for _, table := range tables {
		for _, oid := range table.definition.relation.MemberOIDs {
			oids = append(oids, fmt.Sprint(oid))
		}
	}
	return strings.Join(oids, ",")
}
