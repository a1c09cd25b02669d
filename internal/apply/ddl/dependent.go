package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// Subject names the columns, or the index, that a statement cannot change while other objects depend on them.
type Subject struct {
	Relation     pg.OID
	Columns      []int16 // nil for an index
	IndexedTable pg.OID  // 0 for columns
	// FormerNames lists the names under which views may have read a retired column.
	FormerNames []string
}

func (c *Column) getSubject() Subject {
	return Subject{Relation: c.OwnerOID, Columns: []int16{c.OwnerNumber}}
}

// Dependent is an object of the subscriber's own that prevents a statement.
type Dependent struct {
	OID                             pg.OID
	Description, DropSQL, CreateSQL string
}

// dependentsSQL selects the objects that depend on the columns $2 of $1 and of its descendants, or on $1 itself if $2 is
// NULL, each after those that it needs. With $3 it includes constraints and indexes, which ALTER COLUMN TYPE rebuilds,
// and with $4 the foreign keys that reference the columns.
var dependentsSQL = sqlconn.FormatTreeClause("$1::oid") + `,
objects (class, id, number, depth) AS (
	SELECT 'pg_class'::regclass::oid, attrelid, attnum::int, 0 FROM tree JOIN pg_attribute ON attrelid = member
	WHERE attname IN (SELECT attname FROM pg_attribute WHERE attrelid = $1 AND attnum = ANY ($2::int2[]))
	UNION SELECT 'pg_class'::regclass, member, 0, 0 FROM tree WHERE $2 IS NULL
	UNION SELECT dependent.*, depth + 1 FROM objects
	JOIN pg_depend d ON (refclassid, refobjid) = (class, id) AND number IN (0, refobjsubid)
	LEFT JOIN pg_rewrite r ON (classid, objid) = (r.tableoid, r.oid) AND rulename = '_RETURN'
	LEFT JOIN pg_attrdef a ON (classid, objid) = (a.tableoid, a.oid)
	LEFT JOIN pg_constraint x ON classid = 'pg_class'::regclass AND x.conrelid = id AND x.conindid = objid AND x.contype = 'x',
	LATERAL (SELECT CASE WHEN coalesce(ev_class, adrelid) IS NULL THEN coalesce(x.tableoid, classid) ELSE 'pg_class'::regclass::oid END,
		coalesce(ev_class, adrelid, x.oid, objid), coalesce(adnum, objsubid)) dependent (new_class, new_id, new_number)
	WHERE (new_class, new_id, new_number) <> (class, id, number) AND depth < 100 AND CASE
		WHEN classid = 'pg_constraint'::regclass THEN deptype = 'n' AND (number = 0 OR $4 AND (SELECT contype = 'f' FROM pg_constraint WHERE oid = objid))
				AND (SELECT conparentid = 0 FROM pg_constraint WHERE oid = objid)
			OR $3 AND number > 0 AND (SELECT contype IN ('c', 'f', 'x') AND conislocal AND conparentid = 0 FROM pg_constraint WHERE oid = objid)
		WHEN classid = 'pg_class'::regclass AND objsubid = 0 THEN ($3 OR depth > 0) AND deptype <> 'i'
			AND (SELECT relkind IN ('i', 'I') AND NOT relispartition FROM pg_class WHERE oid = objid)
			AND (depth > 0 OR (SELECT NOT indisreplident FROM pg_index WHERE indexrelid = objid))
		ELSE deptype = 'n' OR deptype = 'a' AND depth > 0 AND a.oid IS NULL END)
SELECT id, pg_describe_object(class, id, number), drop_sql, create_sql
FROM (SELECT class, id, number, max(depth) AS depth FROM objects WHERE depth > 0 GROUP BY 1, 2, 3) o, pg_identify_object(class, id, 0) n,
-- Default privileges must not give a role access that it lacked.
(SELECT ARRAY(SELECT DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') FROM pg_default_acl, aclexplode(defaclacl))) defaults (default_grantees), LATERAL (
	SELECT format('DROP %s %s', upper(n.type), identity),
		format('CREATE %s %s%s AS %s; ALTER %1$s %2$s OWNER TO %5$s', upper(n.type), identity, ' WITH (' || array_to_string(reloptions, ', ') || ')',
			trim(pg_get_viewdef(id), ' ;') || CASE relkind WHEN 'm' THEN ' WITH NO DATA' ELSE '' END, relowner::regrole)
		|| coalesce(format('; REVOKE ALL ON %s FROM ', identity) || nullif(array_to_string(array_remove(default_grantees, relowner::regrole::text), ', '), ''), '')
		|| CASE WHEN relkind = 'm' AND relispopulated THEN '; REFRESH MATERIALIZED VIEW ' || identity ELSE '' END -- runs as the owner
		|| array_to_string(ARRAY(SELECT format('; ALTER VIEW %s ALTER %I SET DEFAULT %s', identity, attname, pg_get_expr(adbin, adrelid))
			FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = id), '')
		|| coalesce(format('; COMMENT ON %s %s IS ', upper(n.type), identity) || quote_literal(obj_description(id, 'pg_class')), '')
		|| array_to_string(ARRAY(SELECT format('; GRANT %s%s ON %s TO %s%s', privilege_type, ' (' || quote_ident(attname) || ')', identity,
				coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
			FROM (SELECT attname, attacl FROM pg_attribute WHERE attrelid = id UNION ALL SELECT NULL, relacl) acls, aclexplode(attacl) WHERE grantee <> relowner), '')
	FROM pg_class WHERE (tableoid, oid, 0) = (class, id, number) AND relkind IN ('v', 'm')
	UNION ALL SELECT 'DROP INDEX ' || identity, regexp_replace(pg_get_indexdef(id), ' ON ONLY ', ' ON ')
	FROM pg_class WHERE (tableoid, oid) = (class, id) AND relkind IN ('i', 'I')
	UNION ALL SELECT format('ALTER TABLE %s DROP COLUMN %I', identity, attname), format('ALTER TABLE %s ADD COLUMN %I %s GENERATED ALWAYS AS (%s)%s',
		identity, attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid), CASE attgenerated WHEN 's' THEN ' STORED' END)
	FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE (attrelid, attnum) = (id, number) AND attgenerated <> '' AND attinhcount = 0
	UNION ALL SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
		format('ALTER TABLE %s ADD CONSTRAINT %I %s', conrelid::regclass, conname, pg_get_constraintdef(id))
	FROM pg_constraint WHERE (tableoid, oid) = (class, id)
	UNION ALL SELECT 'DROP RULE ' || identity, rtrim(pg_get_ruledef(id), ';') FROM pg_rewrite WHERE (tableoid, oid) = (class, id)
	UNION ALL SELECT 'DROP ROUTINE ' || identity, format('%s; ALTER ROUTINE %s OWNER TO %s', pg_get_functiondef(id), identity, proowner::regrole)
		|| format('; REVOKE ALL ON ROUTINE %s FROM %s', identity, array_to_string(default_grantees || 'PUBLIC'::text, ', '))
		|| array_to_string(ARRAY(SELECT format('; GRANT ALL ON ROUTINE %s TO %s', identity, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
			FROM aclexplode(coalesce(proacl, acldefault('f', proowner)))), '')
	FROM pg_proc WHERE (tableoid, oid) = (class, id)
	UNION ALL SELECT 'DROP TRIGGER ' || identity, format('%s; ALTER TABLE %s %s TRIGGER %I', pg_get_triggerdef(id), tgrelid::regclass,
		CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END, tgname)
	FROM pg_trigger WHERE (tableoid, oid) = (class, id) AND tgparentid = 0 AND tgenabled <> 'O'
	UNION ALL SELECT 'DROP TRIGGER ' || identity, pg_get_triggerdef(id) FROM pg_trigger WHERE (tableoid, oid) = (class, id) AND tgparentid = 0 AND tgenabled = 'O'
	-- A policy denies every row until it has its conditions again.
	UNION ALL SELECT concat('ALTER POLICY ', identity, CASE WHEN polqual IS NOT NULL THEN ' USING (false)' END, CASE WHEN polwithcheck IS NOT NULL THEN ' WITH CHECK (false)' END),
		concat('ALTER POLICY ', identity, ' USING (' || pg_get_expr(polqual, polrelid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
	FROM pg_policy WHERE (tableoid, oid) = (class, id)
	UNION ALL SELECT format('ALTER PUBLICATION %I DROP TABLE ONLY %s', pubname, prrelid::regclass), format('ALTER PUBLICATION %I ADD TABLE ONLY %s%s%s', pubname, prrelid::regclass,
		(SELECT ' (' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs)), ' WHERE (' || pg_get_expr(prqual, prrelid) || ')')
	FROM pg_publication_rel m JOIN pg_publication p ON p.oid = prpubid WHERE (m.tableoid, m.oid) = (class, id)
) statements (drop_sql, create_sql) ORDER BY depth, class, id`

// formerNameSQL selects the statements after which the retired column $2 of $1 has one of the names $3 again.
const formerNameSQL = `
SELECT coalesce((SELECT format('ALTER TABLE %s RENAME COLUMN %I TO pgfanout_renamed; ', $1::oid::regclass, attname)
		FROM pg_attribute WHERE attrelid = $1 AND attname = name), '') || format('ALTER TABLE %s RENAME COLUMN %I TO %I', $1::regclass, attname, name)
FROM pg_attribute, unnest($3::text[]) name WHERE attrelid = $1 AND attnum = ANY ($2::int2[]) AND attname <> ALL ($3) LIMIT 1`

// ReadDependents returns the objects that have made a change of subject fail with sqlState, in the order of their creation. The
// definitions read a retired column by the name that it has lost.
func ReadDependents(ctx context.Context, conn *pgx.Conn, subject Subject, sqlState string) (dependents []Dependent, err error) {
	includesRebuilt := sqlState != stateNotSupported && sqlState != stateDependentObjects
	err = sqlconn.RunInTransaction(ctx, conn, "SET TRANSACTION READ WRITE; SET LOCAL search_path = pg_catalog, pg_temp", func() error {
		var renames string
		if err := conn.QueryRow(ctx, "SELECT coalesce(("+formerNameSQL+"), '')", subject.Relation, subject.Columns, subject.FormerNames).Scan(&renames); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, renames); err != nil {
			return err
		}
		rows, _ := conn.Query(ctx, dependentsSQL, subject.Relation, subject.Columns, includesRebuilt, sqlState == stateDependentObjects) // CollectRows returns the error
		dependents, err = pgx.CollectRows(rows, pgx.RowToStructByPos[Dependent])
		return err
	})
	return dependents, err
}

// FormatRebuildScript returns a script that drops dependents, runs statements, and creates dependents again. Only
// the drops are needed for the applier to continue, so after a later error the script saves the remaining objects for it.
// Without statements, it saves all of them. It includes the internal statements that have a ScriptSQL.
func FormatRebuildScript(cause store.DropCause, dependents []Dependent, statements []Statement) string {
	const body = `DECLARE refusal text; dropped record; BEGIN %s BEGIN %s; EXCEPTION WHEN OTHERS THEN refusal := SQLERRM; END; ` +
		`FOR dropped IN VALUES %s LOOP BEGIN IF refusal IS NOT NULL THEN RAISE '%%', refusal; END IF; EXECUTE dropped.column2; EXCEPTION WHEN OTHERS THEN %s; ` +
		`RAISE WARNING '%%; %% is saved in pgfanout.dropped_objects for the applier to create; adapt and run its statement if the row remains', SQLERRM, dropped.column1; ` +
		`END; END LOOP; END`
	var drops []string
	for _, dependent := range slices.Backward(dependents) {
		drops = append(drops, dependent.DropSQL+";")
	}
	rows := joinFormatted(dependents, ", ", func(dependent Dependent) string {
		return "(" + pg.QuoteLiteral(dependent.Description) + ", " + pg.QuoteLiteral(dependent.CreateSQL) + ")"
	})
	saveSQL := store.GetDroppedObjectSQL(cause, "dropped.column1", "dropped.column2")
	if statements == nil {
		return formatBlock(fmt.Sprintf("DECLARE dropped record; BEGIN %s FOR dropped IN VALUES %s LOOP %s; END LOOP; END", strings.Join(drops, " "), rows, saveSQL))
	}
	statements = slices.Clone(statements)
	for index, statement := range statements {
		statements[index].IsInternal = statement.IsInternal && statement.ScriptSQL == ""
	}
	return formatBlock(fmt.Sprintf(body, strings.Join(drops, " "), cmp.Or(FormatScript(statements), "NULL"), rows, saveSQL))
}

// formatBlock returns the DO statement for a PL/pgSQL block, which ends with END.
func formatBlock(block string) string {
	delimiter := "$$"
	for number := 1; strings.Contains(block, delimiter); number++ {
		delimiter = fmt.Sprintf("$block%d$", number)
	}
	return "DO " + delimiter + block + delimiter
}
