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
// The formats %[4]s, one for each OID, confine those deletions to the owners %[5]s.
// It reads the catalogs in a subtransaction that it rolls back, so that a prepared transaction keeps no lock on them.
const truncationBlock = `DECLARE members constant oid[] := '{%[2]s}'; with_parents text; with_deletes text; referencing_tables oid[]; referencing regclass;
BEGIN TRUNCATE %[1]s;
EXCEPTION WHEN feature_not_supported THEN BEGIN
	SET LOCAL search_path = pg_catalog, pg_temp;
	SELECT 'TRUNCATE ' || string_agg(CASE relkind WHEN 'r' THEN 'ONLY ' ELSE '' END || oid::regclass, ', ') INTO with_parents FROM pg_class
		WHERE oid = ANY (members || ARRAY(SELECT pg_partition_ancestors(unnest(members))::oid))
			AND members @> ARRAY(SELECT relid::oid FROM pg_partition_tree(oid) WHERE isleaf);
	SELECT string_agg(format(CASE WHEN relowner = owner_oid AND is_referenced THEN confinement ELSE '%%s' END,
			format(CASE WHEN is_referenced THEN 'DELETE FROM ONLY %%s WHERE true' ELSE 'TRUNCATE ONLY %%s' END, oid::regclass)), '; ') INTO with_deletes
		FROM unnest(members, ARRAY[%[4]s], '{%[5]s}'::oid[]) listed (member, confinement, owner_oid) JOIN pg_class ON oid = member,
			LATERAL (SELECT member IN (SELECT confrelid FROM pg_constraint)) constraints (is_referenced) WHERE relkind = 'r' OR is_referenced;
	referencing_tables := ARRAY(SELECT conrelid FROM pg_constraint WHERE confrelid = ANY (members));
	RAISE raise_exception;
EXCEPTION WHEN raise_exception THEN END; BEGIN
	EXECUTE with_parents;
EXCEPTION WHEN feature_not_supported OR insufficient_privilege THEN
	IF NOT %[3]t THEN RAISE; END IF;
	EXECUTE with_deletes;
	SET LOCAL search_path = pg_catalog, pg_temp;
	FOREACH referencing IN ARRAY referencing_tables LOOP
		CONTINUE WHEN pg_catalog.pg_relation_size(referencing) = 0;
		IF pgfanout.has_matching_rows(referencing, 'SELECT FROM ONLY ' || referencing::text) THEN RAISE; END IF;
	END LOOP;
END; END`

// canDelete is false if a DELETE would fire other triggers and rules than the TRUNCATE.
func (t *Truncation) canDelete() bool {
	return !slices.ContainsFunc(t.Tables, func(table *Table) bool {
		return table.triggerKinds&(Delete|Truncate) != 0 || table.definition.relation.HasActiveRules
	})
}

// confinesDeletion reports whether the DELETE of truncationBlock runs in the table's executor. Planning it can call the table's code.
func (t *Table) confinesDeletion() bool { return t.IsConfined() && t.hasCode }

func (t *Truncation) formatStatement(names []string) string {
	var confinements, ownerOIDs []string
	for _, table := range t.Tables {
		confinement, ownerOID := "%s", pg.OID(0)
		if table.confinesDeletion() {
			confinement, ownerOID = table.executor.formatCall("pg_catalog.concat('SET LOCAL row_security = off; ', %L)", false), table.executor.ownerOID
		}
		for range table.definition.relation.MemberOIDs {
			confinements = append(confinements, pg.QuoteLiteral(confinement))
			ownerOIDs = append(ownerOIDs, fmt.Sprint(ownerOID))
		}
	}
	return "DO " + pg.QuoteLiteral(fmt.Sprintf(truncationBlock, strings.Join(names, ", "), joinMemberOIDs(t.Tables), t.canDelete(),
		strings.Join(confinements, ", "), strings.Join(ownerOIDs, ",")))
}

// WriteTruncation queues the statements that empty the tables. A repeated TRUNCATE becomes a DELETE of the
// rows that the transaction has written since, which replaces no files.
func (w *Writer) WriteTruncation(truncation *Truncation) {
	canDelete := truncation.IsRepeated && !truncation.RestartsIdentity
	for _, table := range truncation.Tables {
		canDelete = canDelete && !table.IsSequential && !table.definition.relation.MayBePublished
	}
	if canDelete { // the earlier TRUNCATE has locked the names
		for _, table := range slices.CompactFunc(slices.Clone(truncation.Tables), func(left, right *Table) bool { return left.name == right.name }) {
			w.deleteAllRows(table)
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
		w.Conn.Queue("SELECT pgfanout.accept_files($1::int8::oid)", int64(table.OID))
		if table.triggerKinds&Insert != 0 && table.hasBeforeRowTriggers && !table.definition.relation.IsPartitioned {
			w.Conn.Queue("SELECT pgfanout.require_no_routed_rows($1::int8::oid)", int64(table.OID))
		}
		if truncation.RestartsIdentity {
			w.Conn.Queue("SELECT pgfanout.restart_sequences($1::int8::oid)", int64(table.OID))
		}
	}
}

func (w *Writer) deleteAllRows(t *Table) {
	sql := "DELETE FROM " + t.name + " WHERE true"
	if t.IsConfined() {
		w.inputs = w.inputs[:0]
		w.queueConfinedInputs(t, &shape{}, sql, 1)
	} else {
		w.Conn.Queue(sql)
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
