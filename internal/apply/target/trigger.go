package target

import (
	"slices"

	"pgfanout/internal/base/pg"
)

// A trigger, or the default of an unpublished column, is code of the subscriber that a change runs. This file
// derives from catalog fields which changes run such code, and what it can observe.

// The bits of pg_trigger.tgtype.
const (
	triggerForRow = 1 << iota
	triggerBefore
	triggerOnInsert
	triggerOnDelete
	triggerOnUpdate
	triggerOnTruncate
)

// functionNameSQL is the unquoted name of a row of pg_proc, with its schema. It is bytea, because the connection's encoding can lack its characters.
const functionNameSQL = `pg_catalog.convert_to(pg_catalog.concat((SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = pronamespace), '.', proname),
  CASE WHEN pg_catalog.getdatabaseencoding() IN ('MULE_INTERNAL', 'SQL_ASCII') THEN pg_catalog.getdatabaseencoding() ELSE 'UTF8' END)`

// triggersSQL selects the triggers that fire on replicated rows.
const triggersSQL = `SELECT DISTINCT tgtype, tgattr::text <> '', tgdeferrable,
  tgtype & 1 = 1 AND NOT tgdeferrable AND tgoldtable IS NULL AND tgnewtable IS NULL, (tgqual IS NULL OR tgqual::text !~ '\{(SQLVALUEFUNCTION|COERCEVIAIO) '
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE provolatile <> 'i'
      AND oid = ANY (ARRAY(SELECT (pg_catalog.regexp_matches(tgqual::text, 'funcid (\d+)', 'g'))[1]::oid)))),
  tgfoid, f.* FROM pg_catalog.pg_trigger, LATERAL (SELECT ` + functionNameSQL + `, xmin::text,
    CASE WHEN prolang = (SELECT oid FROM pg_catalog.pg_language WHERE lanname = 'plpgsql') THEN pg_catalog.convert_to(prosrc, pg_catalog.getdatabaseencoding()) END FROM pg_catalog.pg_proc WHERE oid = tgfoid OFFSET 0) f
WHERE tgrelid = ANY ($2) AND tgenabled IN ('R', 'A')`

// hasDeferrableTriggersSQL covers the whole database, because a trigger can write any table.
const hasDeferrableTriggersSQL = `EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgconstraint > 0 AND tgdeferrable AND tgenabled IN ('R', 'A'))`

type triggerRow struct {
	Type          int16
	HasColumnList bool
	IsDeferrable  bool
	// IsSimple reports a row trigger that is not deferrable, and has no transition table.
	IsSimple              bool
	HasImmutableCondition bool // or none
	FunctionOID           pg.OID
	FunctionName          []byte
	FunctionVersion       string
	FunctionSource        []byte // nil unless it is PL/pgSQL
}

var kindsByTriggerEvent = map[int16]OperationKind{triggerOnInsert: Insert, triggerOnDelete: Delete, triggerOnUpdate: Update, triggerOnTruncate: Truncate}

func (r triggerRow) getKinds() (kinds OperationKind) {
	for bit, kind := range kindsByTriggerEvent {
		if r.Type&bit != 0 {
			kinds |= kind
		}
	}
	return kinds
}

// transactionIndependentFunctions lists the built-in functions that are not immutable, but whose result depends neither
// on the transaction nor on the role or a table.
const transactionIndependentFunctions = `'{nextval,clock_timestamp,statement_timestamp,timeofday,random,gen_random_uuid,uuidv4,uuidv7,` +
	`timezone,timestamp,timestamptz,date,date_part,date_trunc,extract,to_char,timestamptz_pl_interval,timestamptz_mi_interval,concat,current_database}'`

// defaultsSQL selects the columns of the table $1 whose default can observe its transaction. A column
// without a default takes that of its domain. A node tree names each function and operator by a field that ends
// in funcid, and keywords such as CURRENT_USER by SQLVALUEFUNCTION. Those of type name (19) can be a role, and
// that of type date (1082) does not distinguish transactions. COERCEVIAIO to a time or timestamp can parse the text 'now'.
const defaultsSQL = `
SELECT attname::text, can_query IS TRUE, can_read_role IS TRUE OR tree ~ '\{SQLVALUEFUNCTION :op \d+ :type 19 ',
  ` + defaultExpressionSQL + `
FROM pg_catalog.pg_attribute,
  LATERAL (SELECT coalesce((SELECT adbin::text FROM pg_catalog.pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
    (SELECT typdefaultbin::text FROM pg_catalog.pg_type WHERE oid = atttypid)) OFFSET 0) expression(tree),
  LATERAL (SELECT bool_or(oid >= 16384 OR proname ~ '_to_xml|^ts_(stat|rewrite)$|^(curr|last)val$'),
      bool_or(oid >= 16384 OR proname NOT IN ('now', 'transaction_timestamp', 'pg_current_xact_id', 'txid_current')) FROM pg_catalog.pg_proc
    WHERE oid = ANY (ARRAY(SELECT (pg_catalog.regexp_matches(tree, 'funcid (\d+)', 'g'))[1]::oid))
      AND provolatile <> 'i' AND (oid >= 16384 OR proname <> ALL (` + transactionIndependentFunctions + `))) calls(can_query, can_read_role)
WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND (atthasdef OR atttypid >= 16384)
  AND (can_query IS NOT NULL OR tree ~ '\{SQLVALUEFUNCTION :op \d+ :type (?!1082 )|\{COERCEVIAIO .* :resulttype (1083|1114|1184|1266) ')`

type defaultRow struct {
	ColumnName  string
	CanQuery    bool
	CanReadRole bool
	Expression  string
}

// addSubscriberCode sets the fields that follow from the table's triggers and defaults.
func (t tableBuilder) addSubscriberCode(d *definition) error {
	for _, trigger := range d.triggers {
		kinds := trigger.getKinds()
		t.triggerKinds |= kinds
		t.hasColumnTriggers = t.hasColumnTriggers || trigger.HasColumnList
		t.hasBeforeRowTriggers = t.hasBeforeRowTriggers || trigger.Type&triggerForRow != 0 && trigger.Type&triggerBefore != 0
		t.hasBeforeStatementTriggers = t.hasBeforeStatementTriggers || trigger.Type&triggerForRow == 0 && trigger.Type&triggerBefore != 0
		t.HasDeferrableTriggers = t.HasDeferrableTriggers || trigger.IsDeferrable
		// MERGE fires the statement triggers of all its actions.
		t.refusesMerge = t.refusesMerge || trigger.Type&triggerForRow == 0 && kinds.IsChange()
	}
	t.QueryKinds = t.triggerKinds
	if d.relation.IsPartitioned && t.triggerKinds.IsChange() {
		t.QueryKinds |= Update // a row moves between partitions by DELETE and INSERT
	}
	canReadRole := t.triggerKinds != 0
	for _, row := range d.defaults {
		if t.Source.FindColumn(row.ColumnName) < 0 {
			t.IsolatedKinds |= Insert
			canReadRole = canReadRole || row.CanReadRole
			if row.CanQuery {
				t.QueryKinds |= Insert
			}
		}
	}
	if t.QueryKinds&Insert == 0 {
		t.timeDefaults, _ = t.findTimeDefaults()
	}
	t.IsolatedKinds |= t.QueryKinds
	t.BarrierKinds |= t.QueryKinds
	t.IsSequential = t.IsSequential || t.QueryKinds != 0
	t.MayDeferTriggers = t.QueryKinds != 0 && d.database.hasDeferrableTriggers
	t.hasCode = canReadRole
	if err := t.confine(d.listWriteCode(t.Source), accessRows); err != nil || t.IsConfined() || !canReadRole {
		return err
	}
	return t.chooseRole(d)
}

func (d *definition) canQuery() bool {
	return d.relation.HasTriggers || slices.ContainsFunc(d.defaults, func(row defaultRow) bool { return row.CanQuery })
}
