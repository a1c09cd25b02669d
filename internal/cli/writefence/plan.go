package writefence

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// ErrNotPermitted reports that the connection's role cannot create a fence.
var ErrNotPermitted = errors.New("its role does not own every table of the slice, or lacks CREATE on the schema pgfanout")

// Plan is the fence of one slice.
type Plan struct {
	name         Name
	tableSteps   []step
	tables       []pg.OID // those that get a trigger, other than by a partitioned parent
	triggerCount int      // likewise
}

// NewPlan takes the arguments of publication.ResolveSlice. It reads the row filters through conn, a connection to the publisher.
func NewPlan(ctx context.Context, conn *pgx.Conn, name Name, state *schema.State, publications []string) (*Plan, error) {
	targets, err := publication.ResolveSlice(state, publications)
	if err != nil {
		return nil, err
	}
	plan := &Plan{name: name}
	for _, parent := range publication.ListParentWrites(state, publications) {
		plan.addTable(parent.Table, true, parent.Actions, publication.Writes{RowCondition: "true"})
	}
	return plan, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "SET LOCAL quote_all_identifiers = on"); err != nil { // for qualifyColumns
			return err
		}
		for _, target := range targets {
			writes, err := target.DescribeWrites(ctx, conn, publications)
			if err != nil {
				return err
			}
			plan.addTable(target.Table, target.IsPartitioned, target.Actions&^writes.ParentActions, writes)
		}
		return nil
	})
}

// addTable adds the step of a target or a published parent, whose present and later partitions inherit the row triggers.
// Those fire after the row's change, because a BEFORE trigger can alter the row. An UPDATE that moves a row to another
// partition fires those of DELETE and INSERT.
func (p *Plan) addTable(target *schema.Table, isPartitioned bool, actions schema.Action, writes publication.Writes) {
	var statements []string
	addTrigger := func(table *schema.Table, event, level string) {
		trigger := pg.QuoteIdentifier("pgfanout_" + string(p.name) + "_" + strings.ToLower(event))
		statements = append(statements,
			fmt.Sprintf("CREATE TRIGGER %s AFTER %s ON %s FOR EACH %s EXECUTE FUNCTION %s()", trigger, event, table.Name.Quote(), level, p.name.quoteFunction()),
			fmt.Sprintf("ALTER TABLE %s ENABLE ALWAYS TRIGGER %s", table.Name.Quote(), trigger))
		p.tables = append(p.tables, table.OID)
		p.triggerCount++
	}
	oldCondition, newCondition := qualifyColumns(writes.RowCondition, "old"), qualifyColumns(writes.RowCondition, "new")
	for _, trigger := range []struct {
		action           schema.Action
		event, condition string
	}{
		{schema.ActionInsert, "INSERT", newCondition},
		{schema.ActionUpdate, "UPDATE", oldCondition + " OR " + newCondition},
		{schema.ActionDelete, "DELETE", oldCondition},
	} {
		if actions&trigger.action != 0 {
			addTrigger(target, trigger.event, "ROW WHEN ("+trigger.condition+")")
		}
	}
	for _, source := range writes.TruncatedSources {
		addTrigger(source, "TRUNCATE", "STATEMENT")
	}
	lockedTable := target.Name.Quote()
	if !isPartitioned {
		lockedTable = "ONLY " + lockedTable
	}
	if len(statements) > 0 {
		p.tableSteps = append(p.tableSteps, newLockingStep([]pg.OID{target.OID}, false, "LOCK "+lockedTable+" IN SHARE ROW EXCLUSIVE MODE", statements...))
	}
}

// tokenPattern matches a string constant, or a quoted identifier with the adjacent text that makes it the name of a type,
// schema, collation, function or parameter.
var tokenPattern = regexp.MustCompile(`'[^']*'|(?:::|COLLATE )?(?:"[^"]*")+(?:\.(?:"[^"]*")+)?(?:\(| =>)?`)

// qualifyColumns prefixes each column of an expression that pg_get_expr has printed under quote_all_identifiers.
// A mistake cannot change its meaning: CREATE TRIGGER rejects an unqualified column, and a prefix of anything else.
func qualifyColumns(expression, prefix string) string {
	return tokenPattern.ReplaceAllStringFunc(expression, func(token string) string {
		if token[0] == '"' && token[len(token)-1] == '"' {
			return prefix + "." + token
		}
		return token
	})
}

func (p *Plan) formatBody() string {
	digest := sha256.New()
	for _, tableStep := range p.tableSteps {
		_, _ = fmt.Fprintln(digest, tableStep.tables, tableStep.statements) // a hash returns no error
	}
	return fmt.Sprintf(`BEGIN -- %x
    RAISE read_only_sql_transaction USING
        MESSAGE = pg_catalog.format('cannot execute %%s on table %%I.%%I, because subscriber %s has been promoted', TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME),
        DETAIL = 'The change would never reach the promoted database, which now takes the writes of these rows.',
        HINT = 'To permit such writes again, run in this database: %s';
END`, digest.Sum(nil), p.name, p.name.GetDropSQL())
}

func (p *Plan) listSteps() []step {
	return append([]step{newStep("CREATE " + p.name.formatFunction(p.formatBody()))}, p.tableSteps...)
}

// FormatScript returns SQL by which a superuser creates the fence, in place of any earlier one of its name.
func (p *Plan) FormatScript() string {
	var script strings.Builder
	for _, next := range append([]step{newLockingStep(nil, true, p.name.GetDropSQL())}, p.listSteps()...) {
		script.WriteString("BEGIN;\n" + next.formatSQL() + "COMMIT;\n")
	}
	return script.String()
}

// IsInstalled reports whether the publisher has all of the fence.
func (p *Plan) IsInstalled(ctx context.Context, conn *pgx.Conn) (isInstalled bool, err error) {
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_proc p WHERE oid = to_regproc($1) AND prosrc = $2
		AND (SELECT count(*) FILTER (WHERE tgparentid = 0) = $3 AND count(*) FILTER (WHERE tgenabled <> 'A') = 0 FROM pg_trigger WHERE tgfoid = p.oid))`,
		p.name.quoteFunction(), p.formatBody(), p.triggerCount).Scan(&isInstalled)
	return isInstalled, err
}

// Install creates the fence, in place of any earlier one of its name. It awaits the tables' writers for up to timeout.
// After an error other than ErrNotPermitted, a part of the fence can exist.
func (p *Plan) Install(ctx context.Context, conn *pgx.Conn, timeout time.Duration) error {
	var isPermitted bool
	err := conn.QueryRow(ctx, `SELECT has_schema_privilege('pgfanout', 'CREATE') AND NOT EXISTS (
		SELECT FROM pg_class WHERE oid = ANY ($1) AND NOT pg_has_role(relowner, 'USAGE'))`, p.tables).Scan(&isPermitted)
	if err != nil {
		return err
	} else if !isPermitted {
		return ErrNotPermitted
	}
	deadline := time.Now().Add(timeout)
	if err := p.name.Remove(ctx, conn, timeout); err != nil {
		return err
	}
	for _, next := range p.listSteps() {
		if err := next.run(ctx, conn, deadline); err != nil {
			return err
		}
	}
	return nil
}
