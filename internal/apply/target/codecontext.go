package target

import (
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// CodeContext is the session state in which a statement runs the subscriber's triggers and defaults. The
// zero value is the connection's own.
type CodeContext struct {
	role              string // as SQL, or empty for the connection's
	canQuery          bool
	appliesPolicies   bool // with row_security = off, a query that a policy affects would fail
	hasUserSearchPath bool
}

// getCodeContext returns the context for operations of the given kinds. An executor needs none.
func (t *Table) getCodeContext(kinds OperationKind) CodeContext {
	if t.IsConfined() || (t.IsolatedKinds|FireDeferredTriggers)&kinds == 0 {
		return CodeContext{hasUserSearchPath: t.hasCode && !t.IsConfined()}
	}
	canQuery := (t.QueryKinds|FireDeferredTriggers)&kinds != 0
	return CodeContext{role: t.ownerRole, canQuery: canQuery, appliesPolicies: canQuery && t.definition.database.hasPolicies, hasUserSearchPath: t.hasCode}
}

func (t *Table) runsAsOwner(kinds OperationKind) bool {
	return t.IsConfined() || t.getCodeContext(kinds).role != ""
}

// GetChangeContext returns the context for any INSERT, UPDATE or DELETE of the table.
func (t *Table) GetChangeContext() CodeContext { return t.getCodeContext(Insert | Update | Delete) }

// HasSameRole reports whether the triggers of both tables run as one role.
func (t *Table) HasSameRole(other *Table) bool { return t.ownerRole == other.ownerRole }

// ListSetupStatements returns the statements that enter the context.
func (c CodeContext) ListSetupStatements() (statements []string) {
	if c.hasUserSearchPath {
		statements = append(statements, "SELECT pgfanout.set_user_search_path()")
	}
	if c.role != "" {
		statements = append(statements, "SET ROLE "+c.role)
	}
	if c.appliesPolicies {
		statements = append(statements, "SET row_security = on")
	}
	return statements
}

// ListRestoreStatements returns the statements that leave the context. A trigger that sets session_replication_role to
// prevent recursion ends by resetting it, which would enable ordinary triggers and foreign keys for all later rows.
func (c CodeContext) ListRestoreStatements() (statements []string) {
	if c.role != "" {
		statements = append(statements, "RESET ROLE")
	}
	if c.appliesPolicies {
		statements = append(statements, "SET row_security = off")
	}
	if c.hasUserSearchPath {
		statements = append(statements, "SET search_path = pg_catalog, pg_temp")
	}
	if c.canQuery {
		statements = append(statements, "SELECT pg_catalog.set_config('session_replication_role', 'replica', false), pgfanout.restore_text_settings()")
	}
	return statements
}

// queueInContext lets the statements of queueStatements run in codeContext.
func (w *Writer) queueInContext(codeContext CodeContext, queueStatements func() error) error {
	for _, sql := range codeContext.ListSetupStatements() {
		w.Conn.Queue(sql)
	}
	w.hasPrivilegedEvents = w.hasPrivilegedEvents || codeContext.canQuery
	err := queueStatements()
	for _, sql := range codeContext.ListRestoreStatements() {
		w.Conn.Queue(sql)
	}
	return err
}

// formatContextClause returns a WHERE clause for the rows that pgfanout.execute_bulk writes to the table, or nothing. It
// sets the planner mode and the CodeContext. By then the statement itself has its plan, and has
// passed the privilege checks for a staging table, which the owner cannot read.
func (t *Table) formatContextClause() string {
	if !t.IsolatedKinds.IsChange() {
		return ""
	}
	calls := strings.TrimPrefix(formatTransition(plannerLookup, plannerDefault, "true"), "SELECT ") + ", pg_catalog.set_config('enable_nestloop', NULL, true)"
	if t.GetChangeContext().role != "" {
		calls += ", pg_catalog.set_config('role', " + pg.QuoteLiteral(t.definition.relation.AssumableOwner) + ", true)"
	}
	if t.GetChangeContext().appliesPolicies {
		calls += ", pg_catalog.set_config('row_security', 'on', true)"
	}
	return " WHERE (SELECT pg_catalog.concat(" + calls + ") <> '')"
}

// QueueWrites adds statements that change the table to batch, with the role and the settings that a Writer gives
// its triggers and defaults, and then fires the deferred triggers. Each argument is a number, a string or a *string.
func (t *Table) QueueWrites(batch, writes *pgx.Batch) {
	if !t.IsConfined() && t.needsNameGuard() {
		batch.Queue(t.formatNameLock())
	}
	for _, sql := range t.GetChangeContext().ListSetupStatements() {
		batch.Queue(sql)
	}
	if t.IsConfined() {
		for _, write := range writes.QueuedQueries {
			// The name is unique because a rollback would not deallocate the statement.
			batch.Queue(t.executor.formatCall("$1", false),
				fmt.Sprintf("PREPARE write_%s AS %s; EXECUTE write_%[1]s(%[3]s); DEALLOCATE write_%[1]s", rand.Text(), write.SQL, formatLiterals(write.Arguments)))
		}
		batch.Queue(t.executor.formatTriggerFiring())
	} else {
		batch.QueuedQueries = append(batch.QueuedQueries, writes.QueuedQueries...)
		batch.Queue(fireDeferredTriggersSQL)
	}
	for _, sql := range t.GetChangeContext().ListRestoreStatements() {
		batch.Queue(sql)
	}
}

func formatLiterals(arguments []any) string {
	literals := make([]string, len(arguments))
	for index, argument := range arguments {
		switch text, isPointer := argument.(*string); {
		case !isPointer:
			literals[index] = pg.QuoteLiteral(fmt.Sprint(argument))
		case text != nil:
			literals[index] = pg.QuoteLiteral(*text)
		default:
			literals[index] = "NULL"
		}
	}
	return strings.Join(literals, ", ")
}
