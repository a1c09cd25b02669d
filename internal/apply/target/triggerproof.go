package target

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/triggersource"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// A trigger that writes no replicated table, and cannot tell where its transaction ends, has the same effect in a batch. No catalog field says so, but
// the source of a simple function proves it, together with the catalog rows of every object that a name in that source can denote. The proof
// trusts the label IMMUTABLE, and that CHECK constraints are immutable. Each batch checks at its end that those rows are unchanged.

// triggerEffects is what a proven trigger does besides computing its row.
type triggerEffects uint8

const (
	// effectOrder makes the order of all calls visible, through a table, a sequence or the clock.
	effectOrder triggerEffects = 1 << iota
	// effectTime reads the start time of the subscriber's transaction.
	effectTime
	// effectWrite writes a table, which is not replicated, and has no trigger.
	effectWrite
	// effectRowChange updates or deletes rows of such a table.
	effectRowChange
	// effectReplicatedRead reads a table that the stream can change.
	effectReplicatedRead
)

// builtInEffects has the built-in functions with an overload that is not immutable, which a proven trigger may call.
var builtInEffects = func() map[string]triggerEffects {
	effectsByName := map[string]triggerEffects{}
	for effects, names := range map[triggerEffects]string{
		0: `random gen_random_uuid uuidv4 current_database concat concat_ws format length text textanycat anytextcat quote_literal quote_nullable array_to_string
			to_char to_date to_number to_timestamp to_tsvector timezone timestamp timestamptz date date_part date_trunc extract timestamptz_pl_interval timestamptz_mi_interval
			to_json to_jsonb row_to_json array_to_json json_build_object jsonb_build_object json_build_array jsonb_build_array json_agg jsonb_agg generate_series
			numeric money time timetz make_timestamptz current_setting inet_client_addr inet_client_port pg_trigger_depth`,
		effectOrder: "nextval clock_timestamp timeofday uuidv7",
		effectTime:  "now transaction_timestamp statement_timestamp",
	} {
		for _, name := range strings.Fields(names) {
			effectsByName[name] = effects
		}
	}
	return effectsByName
}()

// triggerProof describes a trigger function that can share a batch.
type triggerProof struct {
	triggersource.Summary
	effects  triggerEffects
	guardSQL string // fails if the proof is outdated
}

// canProveTriggersSQL is false if a command examines the store of an earlier release, or one that its role cannot read.
const canProveTriggersSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_proc, pg_catalog.pg_class c WHERE proname = 'hash_trigger_objects'
  AND pronamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout' AND pg_catalog.has_schema_privilege(oid, 'USAGE'))
  AND relname = 'replicated_tables' AND relnamespace = pronamespace AND pg_catalog.has_table_privilege(c.oid, 'SELECT'))`

// hashTriggerObjectsSQL has the first parameters of triggerObjectsSQL.
const hashTriggerObjectsSQL = "pgfanout.hash_trigger_objects($1, $2, $3, $4)"

// triggerObjectsSQL takes a trigger function, its FunctionNames, the schemas and names of its TableNames, and those of its WrittenTables. It selects the function's
// version, whether the objects are of the supported kinds, whether one of the tables can be replicated (NULL without a table), the built-in functions that are reachable
// and not immutable, and the hash of all objects. A function that is not volatile would not see the writes of the earlier rows of its statement.
const triggerObjectsSQL = `WITH used AS (SELECT c.*, relation IN (SELECT pgfanout.list_named_relations($5, $6)) AS is_written,
    relhassubclass OR relkind = 'p' OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation
      UNION ALL SELECT FROM pgfanout.replicated_tables WHERE table_oid::oid = relation
      UNION ALL SELECT FROM pg_trigger WHERE tgrelid = relation AND tgenabled IN ('R', 'A')) AS may_be_replicated
  FROM pgfanout.list_named_relations($3, $4) relation, LATERAL (SELECT * FROM pg_class WHERE oid = relation OFFSET 0) c),
defaults(tree) AS (SELECT adbin::text FROM pg_attrdef WHERE adrelid = ANY (ARRAY(SELECT oid FROM used WHERE is_written))),
called AS (SELECT oid, proname, provolatile FROM pg_proc WHERE proname = ANY ($2::name[])
  UNION ALL SELECT oid, proname, provolatile FROM pg_proc WHERE oid = ANY (ARRAY(SELECT (regexp_matches(tree, 'funcid (\d+)', 'g'))[1]::oid FROM defaults)))
SELECT (SELECT xmin::text FROM pg_proc WHERE oid = $1::oid), NOT EXISTS (
    SELECT FROM generate_subscripts($6, 1) number WHERE NOT EXISTS (SELECT FROM pgfanout.list_named_relations(ARRAY[($5::name[])[number]], ARRAY[($6::name[])[number]]))
    UNION ALL SELECT FROM called WHERE oid >= 16384 AND provolatile <> 'i'
    UNION ALL SELECT FROM pg_proc WHERE provolatile <> 'i' AND NOT (provolatile = 's' AND prolang IN (12, 13))
      AND oid = ANY (ARRAY(SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384))
    UNION ALL SELECT FROM used u WHERE oid < 16384 OR relnamespace = 'pgfanout'::regnamespace OR relkind NOT IN ('r', 'p') OR relhasrules OR relrowsecurity
      OR (SELECT provolatile <> 'v' FROM pg_proc WHERE oid = $1) OR is_written AND (may_be_replicated OR EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = u.oid AND attnum > 0 AND atttypid >= 16384 AND (SELECT typtype = 'd' FROM pg_type WHERE oid = atttypid)))),
  (SELECT bool_or(may_be_replicated) FROM used),
  ARRAY(SELECT proname::text FROM called WHERE provolatile <> 'i' UNION SELECT 'now' FROM defaults WHERE tree ~ '\{SQLVALUEFUNCTION :op \d+ :type (?!19 |1082 )|\{COERCEVIAIO '),
  ` + hashTriggerObjectsSQL

// loadTriggerProofs sets triggerProofs in the definitions.
func loadTriggerProofs(ctx context.Context, conn *pgx.Conn, definitions []*definition) error {
	proofs := map[pg.OID]*triggerProof{}
	batch := &pgx.Batch{}
	for _, d := range definitions {
		for _, trigger := range d.triggers {
			if _, isQueued := proofs[trigger.FunctionOID]; !isQueued {
				proofs[trigger.FunctionOID] = nil
				queueTriggerProof(batch, trigger, proofs)
			}
		}
	}
	if batch.Len() == 0 {
		return nil
	}
	var canProve bool
	if err := conn.QueryRow(ctx, canProveTriggersSQL).Scan(&canProve); err != nil || !canProve {
		return err
	}
	err := conn.SendBatch(ctx, batch).Close()
	for _, d := range definitions {
		for _, trigger := range d.triggers {
			if d.triggerProofs == nil {
				d.triggerProofs = map[pg.OID]*triggerProof{}
			}
			d.triggerProofs[trigger.FunctionOID] = proofs[trigger.FunctionOID]
		}
	}
	return err
}

// queueTriggerProof adds the trigger's function to proofs once the batch has proven it.
func queueTriggerProof(batch *pgx.Batch, trigger triggerRow, proofs map[pg.OID]*triggerProof) {
	summary, isSupported := triggersource.Summarize(string(trigger.FunctionSource))
	if !isSupported || summary.MayJoin {
		return
	}
	functionNames := append([]string{}, summary.FunctionNames...)
	schemaNames, tableNames := splitNames(summary.TableNames)
	writtenSchemaNames, writtenNames := splitNames(summary.WrittenTables)
	proof := &triggerProof{Summary: summary}
	if len(writtenNames) > 0 {
		proof.effects = effectWrite
	}
	if summary.ChangesRows {
		proof.effects |= effectRowChange
	}
	batch.Queue(triggerObjectsSQL, trigger.FunctionOID, functionNames, schemaNames, tableNames, writtenSchemaNames, writtenNames).QueryRow(func(row pgx.Row) error {
		var readsReplicatedTable *bool
		var version *string
		var hash *int64
		var mutableNames []string
		if err := row.Scan(&version, &isSupported, &readsReplicatedTable, &mutableNames, &hash); err != nil || !isSupported || version == nil || *version != trigger.FunctionVersion {
			return err
		}
		if readsReplicatedTable != nil {
			proof.effects |= effectOrder
			if *readsReplicatedTable {
				proof.effects |= effectReplicatedRead
			}
		}
		for _, name := range mutableNames {
			effects, isKnown := builtInEffects[name]
			if !isKnown {
				return nil
			}
			proof.effects |= effects
		}
		function := fmt.Sprintf("'%d'", trigger.FunctionOID)
		proof.guardSQL = fmt.Sprintf("SELECT pgfanout.require_trigger_hash(%s, '%d', %s)", function, *hash,
			strings.NewReplacer("$1", function, "$2", formatNames(functionNames), "$3", formatNames(schemaNames), "$4", formatNames(tableNames)).Replace(hashTriggerObjectsSQL))
		proofs[trigger.FunctionOID] = proof
		return nil
	})
}

// splitNames returns no nil slice, which would be NULL.
func splitNames(tables []schema.TableName) (schemaNames, tableNames []string) {
	schemaNames, tableNames = make([]string, len(tables)), make([]string, len(tables))
	for index, table := range tables {
		schemaNames[index], tableNames[index] = table.Namespace, table.Name
	}
	return schemaNames, tableNames
}

func formatNames(names []string) string {
	literals := make([]string, len(names))
	for index, name := range names {
		literals[index] = pg.QuoteLiteral(name)
	}
	return "ARRAY[" + strings.Join(literals, ", ") + "]::pg_catalog.name[]"
}

// AllowBatchedTriggers sets the fields that Operation.IsBatched needs, before the first use of the table. It
// treats the functions in rowLocalNames, which the operator has declared, like proven ones without effects. The transactions of a batch
// share their start time, so a proven function that reads that time needs the declaration too, and keeps its other effects.
func (t *Table) AllowBatchedTriggers(rowLocalNames []string) {
	d := t.definition
	if t.refusesMerge || len(t.DeferrableKeys) > 0 || t.IsHypertable() {
		return
	}
	var unprovenKinds, declaredKinds, undeclaredKinds, writingKinds, orderedBeforeKinds, orderedAfterKinds OperationKind
	for _, trigger := range d.triggers {
		kinds := trigger.getKinds()
		if t.IsPartitioned() && kinds.IsChange() {
			kinds |= Update // a row moves between partitions by DELETE and INSERT
		}
		proof := d.triggerProofs[trigger.FunctionOID]
		isBefore := trigger.Type&triggerBefore != 0
		// A declared function could defer the trigger of another table, which would then fire at the end of the batch.
		isDeclared := trigger.IsSimple && slices.Contains(rowLocalNames, string(trigger.FunctionName)) && (proof != nil || !t.MayDeferTriggers)
		isProven := proof != nil && trigger.IsSimple && trigger.HasImmutableCondition && (!isBefore || kinds&(Insert|Update) == 0 || !t.mayChangeKeys(proof))
		readsTime := isProven && proof.effects&effectTime != 0
		if !isDeclared {
			undeclaredKinds |= kinds
		} else if !readsTime {
			declaredKinds |= kinds
			continue
		}
		if !isProven || readsTime && !isDeclared {
			unprovenKinds |= kinds
			continue
		}
		t.triggerGuards = appendDistinct(t.triggerGuards, proof.guardSQL)
		addKinds := func(destination *OperationKind, effect triggerEffects) {
			if proof.effects&effect != 0 {
				*destination |= kinds
			}
		}
		addKinds(&t.SharedTimeKinds, effectTime)
		addKinds(&t.ReadingKinds, effectReplicatedRead)
		addKinds(&writingKinds, effectWrite)
		addKinds(&t.RowChangingKinds, effectRowChange)
		if isBefore {
			addKinds(&orderedBeforeKinds, effectOrder)
		} else {
			addKinds(&orderedAfterKinds, effectOrder)
		}
	}
	if t.SharedTimeKinds != 0 {
		t.VersionedKinds = writingKinds
	}
	if timeDefaults, hasOtherDefaults := t.findTimeDefaults(); hasOtherDefaults || timeDefaults != nil && undeclaredKinds&Insert != 0 {
		unprovenKinds |= Insert
	} else if timeDefaults != nil && t.QueryKinds&^declaredKinds&Insert != 0 {
		t.SharedTimeKinds |= Insert
	}
	t.BatchedKinds = t.QueryKinds &^ unprovenKinds & (Insert | Update | Delete)
	t.DeclaredKinds = declaredKinds
	t.OrderedKinds = orderedBeforeKinds | orderedAfterKinds
	// A statement fires its AFTER triggers at its end, and visits the partitions one after another.
	t.KeepsTriggerOrder = (orderedBeforeKinds == 0 || orderedAfterKinds == 0) && !t.IsPartitioned()
	t.hasOnlyProvenCode = declaredKinds == 0 && !slices.ContainsFunc(d.listWriteCode(t.Source), func(row ownerCodeRow) bool { return d.triggerProofs[row.FunctionOID] == nil })
}

// mayChangeKeys reports whether a BEFORE trigger can give a row other keys than those by which the planner has ordered its changes.
func (t *Table) mayChangeKeys(proof *triggerProof) bool {
	d := t.definition
	if proof.MaySkipChange && t.HasOtherUniqueIndex {
		return true
	}
	return slices.ContainsFunc(proof.AssignedColumns, func(name string) bool {
		isRead := func(row indexRow) bool {
			return (row.IsUnique || row.IsExclusion) && slices.Contains(row.ReadColumns, name)
		}
		isComputedFrom := func(row columnRow) bool {
			return row.Name == name && row.IsComputedFrom && t.IsPartitioned() || row.IsGenerated && t.HasOtherUniqueIndex
		}
		return slices.Contains(t.matchColumns, t.Source.FindColumn(name)) || slices.ContainsFunc(d.indexes, isRead) || slices.ContainsFunc(d.columns, isComputedFrom) ||
			t.Source.Bound != nil && t.Source.FindColumn(name) >= 0
	})
}

func appendDistinct(texts []string, text string) []string {
	if slices.Contains(texts, text) {
		return texts
	}
	return append(texts, text)
}

// deferTriggerGuards makes FinishTransaction check the proofs of the table's triggers.
func (w *Writer) deferTriggerGuards(t *Table) {
	for _, sql := range t.triggerGuards {
		w.triggerGuards = appendDistinct(w.triggerGuards, sql)
	}
}

func (w *Writer) finishTriggerGuards() {
	for _, sql := range w.triggerGuards {
		w.Conn.Queue(sql)
	}
	w.triggerGuards = w.triggerGuards[:0]
}

// ListUnknownTriggerFunctions returns those of rowLocalNames that denote no trigger function.
func ListUnknownTriggerFunctions(ctx context.Context, conn *pgx.Conn, rowLocalNames []string) ([]string, error) {
	if len(rowLocalNames) == 0 {
		return nil, nil
	}
	rows, _ := conn.Query(ctx, "SELECT "+functionNameSQL+" FROM pg_catalog.pg_proc WHERE prorettype = 'pg_catalog.trigger'::regtype") // CollectRows returns the error
	existing, err := pgx.CollectRows(rows, pgx.RowTo[[]byte])
	return slices.DeleteFunc(slices.Clone(rowLocalNames), func(name string) bool {
		return slices.ContainsFunc(existing, func(function []byte) bool { return string(function) == name })
	}), err
}
