package target

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Code that a less privileged owner controls must not run with the applier's privileges. SET ROLE does not ensure that, because
// the code can undo it. So the statements on a table of such an owner are planned and executed inside an executor: a
// SECURITY DEFINER function, in which the server refuses to change the role (executorrole.go chooses it). pgfanout.leave_executor then
// checks the state of the session, and the executor fires the deferred triggers before the commit would.

// executor is a row of pgfanout.provide_executor.
type executor struct {
	oid            pg.OID
	name, version  string
	ownerOID       pg.OID
	hasCode        bool // see Table
	canFetchArrays bool
}

// provideWriteExecutors prepares d for buildTable with source, and with any other descriptor of the table.
func (d *definition) provideWriteExecutors(ctx context.Context, conn *pgx.Conn, source *schema.Table) error {
	chosen := d.chooseExecutorRole(d.listWriteCode(source), accessRows)
	if err := d.revokeUnusedGrants(ctx, conn, chosen); err != nil {
		return err
	}
	if err := d.provideExecutor(ctx, conn, chosen); err != nil {
		return err
	}
	// A descriptor with fewer columns evaluates more defaults.
	return d.provideExecutor(ctx, conn, d.chooseExecutorRole(d.ownerCode, accessRows))
}

// provideExecutor adds the executor of role to d.executors, unless confine will refuse that role.
func (d *definition) provideExecutor(ctx context.Context, conn *pgx.Conn, role executorRole) error {
	if _, exists := d.executors[role]; exists || role == roleApplier || !d.isInstalled() {
		return nil
	}
	request := MissingExecutorError{roleName: d.relation.AssumableOwner}
	if role == roleConfinement {
		if d.confinementRole.OperatorSQL != "" {
			return nil
		}
		request = MissingExecutorError{roleName: d.confinementRole.Name, creationSQL: d.confinementRole.CreationSQL}
	}
	if request.roleName == "" {
		return nil
	}
	provided, isLoaded := d.executorsByRoleName[request.roleName]
	var err error
	if !isLoaded || request.creationSQL != "" {
		if provided, err = request.loadExecutor(ctx, conn, conn.PgConn().TxStatus() == 'I'); err == nil {
			d.executorsByRoleName[request.roleName] = provided
		}
	}
	if err == nil && role == roleConfinement {
		err = changePrivileges(ctx, conn, d.confinementRole.GrantSQL)
	}
	if d.executors == nil {
		d.executors = map[executorRole]executor{}
	}
	d.executors[role] = provided
	return err
}

// isInstalled is false for a staging table, and if no applier of this release has run on the subscriber.
func (d *definition) isInstalled() bool { return len(d.guardStatements) > 0 }

// MissingExecutorError is the error of Load inside a transaction. One that creates an executor blocks the creation
// of any other until it ends, and a prepared one would await its verdict meanwhile.
type MissingExecutorError struct {
	roleName    string
	creationSQL string // of that role, or empty
}

func (e *MissingExecutorError) Error() string {
	return "no function executes statements as role " + e.roleName
}

// CreateExecutor removes the cause of the error.
func (e *MissingExecutorError) CreateExecutor(ctx context.Context, conn *pgx.Conn) error {
	_, err := e.loadExecutor(ctx, conn, true)
	return err
}

func (e *MissingExecutorError) loadExecutor(ctx context.Context, conn *pgx.Conn, mayCreate bool) (loaded executor, err error) {
	if e.creationSQL != "" && !mayCreate {
		return loaded, e
	}
	if err = changePrivileges(ctx, conn, e.creationSQL); err != nil {
		return loaded, err
	}
	err = conn.QueryRow(ctx, "SELECT *, $1::text::regrole::oid, "+canFetchArraysSQL+" FROM pgfanout.provide_executor($1::text::regrole, $2) WHERE executor_oid > 0",
		pg.QuoteIdentifier(e.roleName), mayCreate).Scan(&loaded.oid, &loaded.name, &loaded.version, &loaded.ownerOID, &loaded.canFetchArrays)
	if errors.Is(err, pgx.ErrNoRows) {
		return loaded, e
	}
	return loaded, ConvertRaisedFailure(err)
}

// formatCall returns a statement that executes the value of the text expression. If hasResult, both return one bigint.
func (e *executor) formatCall(expression string, hasResult bool) string {
	return fmt.Sprintf("SELECT pgfanout.leave_executor(pgfanout.enter_executor('%d', '%s', %t), %s(%s, %t))", e.oid, e.version, e.hasCode, e.name, expression, hasResult)
}

// formatTriggerFiring returns the statement after which no trigger event is pending.
func (e *executor) formatTriggerFiring() string { return e.formatCall("NULL", false) }

// IsConfined reports whether the table's statements run as a less privileged role. The applier's role must then not
// read or write it directly, or store values of its column types.
func (t *Table) IsConfined() bool { return t.executor != nil }

// ConfineStatement returns a statement with the effect of sql, which has no parameters. If hasResult, both return one bigint.
func (t *Table) ConfineStatement(sql string, hasResult bool) string {
	if t.IsConfined() {
		return t.executor.formatCall(pg.QuoteLiteral(sql), hasResult)
	}
	return t.formatWithLockedNames(t.formatWithSearchPath(sql, hasResult), hasResult)
}

func (t *Table) formatWithSearchPath(sql string, hasResult bool) string {
	if t.hasCode && len(t.definition.memberFingerprints) > 0 {
		return fmt.Sprintf("SELECT pgfanout.execute_with_user_search_path(%s, %t)", pg.QuoteLiteral(sql), hasResult)
	}
	return sql
}

// ConfineRead is ConfineStatement for a statement without a result that must see all rows, such as DECLARE.
func (t *Table) ConfineRead(sql string) string { return t.confineRead(sql, false) }

// ConfineCount returns an expression for the result of query, which is one bigint.
func (t *Table) ConfineCount(query string) string {
	if t.IsConfined() {
		return "(" + t.confineRead(query, true) + ")"
	}
	if t.needsNameGuard() {
		query = "SELECT (" + query + ") WHERE " + t.formatNameGuard(t.OID)
	}
	return "(" + t.formatWithSearchPath(query, true) + ")"
}

// ConfineCondition returns an expression that is true if condition, which can query the table, is.
func (t *Table) ConfineCondition(condition string) string {
	if !t.IsConfined() && !t.hasCode && !t.needsNameGuard() {
		return condition
	}
	return "(" + t.ConfineCount("SELECT pg_catalog.count(*) WHERE "+condition) + " > 0)"
}

func (t *Table) confineRead(sql string, hasResult bool) string {
	if t.IsConfined() {
		sql = "SET LOCAL row_security = off; " + sql
	}
	return t.ConfineStatement(sql, hasResult)
}

// ShareRows returns the statements of listStatements, which must use ConfineStatement, with those that let them
// read sources. These are tables or parenthesized queries, and listStatements receives a replacement for each.
func (t *Table) ShareRows(listStatements func(sources ...string) []string, sources ...string) []string {
	if !t.IsConfined() {
		return listStatements(sources...)
	}
	namespace := "pg_temp"
	if !t.SharesRowsThroughTemporaryView() {
		namespace = pg.QuoteIdentifier(t.Source.Name.Namespace) // a prepared transaction cannot use a temporary view
	}
	var creation, removal string
	views := make([]string, len(sources))
	for index, source := range sources {
		views[index] = fmt.Sprintf("%s.pgfanout_rows_%d_%d", namespace, t.OID, index)
		creation += fmt.Sprintf("CREATE VIEW %s AS SELECT * FROM %s s; GRANT SELECT ON %[1]s TO %[3]s;", views[index], source, t.ownerRole)
		removal += "DROP VIEW " + views[index] + " CASCADE;"
	}
	return slices.Concat([]string{creation}, listStatements(views...), listTriggerFirings([]*executor{t.executor}, true), []string{removal})
}

// SharesRowsThroughTemporaryView reports whether ShareRows prevents PREPARE TRANSACTION.
func (t *Table) SharesRowsThroughTemporaryView() bool {
	return t.IsConfined() && !t.definition.relation.CanCreateInSchema
}

// ConfineBulkStatement combines ShareRows and ConfineStatement for one statement of pgfanout.execute_bulk.
func (t *Table) ConfineBulkStatement(formatStatement func(sources ...string) string, sources ...string) string {
	return strings.Join(t.ShareRows(func(shared ...string) []string {
		return []string{t.ConfineStatement(formatStatement(shared...), false)}
	}, sources...), ";")
}

// ConfineWrite is ConfineBulkStatement for a table whose columns may have yet to follow a schema change.
func ConfineWrite(ctx context.Context, conn *pgx.Conn, name schema.TableName, sql string) (string, error) {
	t, err := loadOwner(ctx, conn, name, accessRows, true)
	if t == nil {
		return sql, err
	}
	return t.ConfineBulkStatement(func(...string) string { return sql }), nil
}

// LoadOwner returns the subscriber's table without its columns, for the confinement of reads, or nil if it does not exist.
func LoadOwner(ctx context.Context, conn *pgx.Conn, name schema.TableName) (*Table, error) {
	return loadOwner(ctx, conn, name, accessRows, false)
}

// LoadOwnerForDDL is LoadOwner for statements that need the ownership of the table.
func LoadOwnerForDDL(ctx context.Context, conn *pgx.Conn, name schema.TableName) (*Table, error) {
	return loadOwner(ctx, conn, name, accessDefinition, false)
}

// LoadOwnerForTypes is LoadOwnerForDDL for a statement that gives columns of the table the types typeNames, which are SQL. It returns nil
// unless a less privileged role controls code of those types.
func LoadOwnerForTypes(ctx context.Context, conn *pgx.Conn, table pg.OID, name schema.TableName, typeNames []string) (*Table, error) {
	code, err := readTypeCode(ctx, conn, table, typeNames)
	if code = slices.DeleteFunc(code, func(row ownerCodeRow) bool { return row.IsTrusted }); len(code) == 0 || err != nil {
		return nil, err
	}
	return loadOwner(ctx, conn, name, accessDefinition, false, code...)
}

// FindTypeOwner returns the less privileged role that owns code of typeNames, because of which the table cannot be written, or "".
func FindTypeOwner(ctx context.Context, conn *pgx.Conn, table pg.OID, typeNames []string) (string, error) {
	code, err := readTypeCode(ctx, conn, table, typeNames)
	if index := slices.IndexFunc(code, func(row ownerCodeRow) bool { return row.OtherOwner != "" }); index >= 0 {
		return code[index].OtherOwner, err
	}
	return "", err
}

func readTypeCode(ctx context.Context, conn *pgx.Conn, table pg.OID, typeNames []string) (code []ownerCodeRow, err error) {
	err = readCatalog(ctx, conn, func() (err error) {
		rows, _ := conn.Query(ctx, typeCodeSQL, table, typeNames) // CollectRows returns the error
		code, err = pgx.CollectRows(rows, pgx.RowToStructByPos[ownerCodeRow])
		return err
	})
	return code, err
}

func loadOwner(ctx context.Context, conn *pgx.Conn, name schema.TableName, access tableAccess, evaluatesDefaults bool, addedCode ...ownerCodeRow) (*Table, error) {
	d, err := readDefinition(ctx, conn, name)
	if err != nil || d.relation.OID == 0 {
		return nil, err
	}
	d.ownerCode = slices.DeleteFunc(d.ownerCode, func(row ownerCodeRow) bool { return row.DefaultColumn != "" && !evaluatesDefaults })
	d.ownerCode = append(d.ownerCode, addedCode...)
	t := newTableBuilder(&schema.Table{Name: name}, &d.relation)
	t.definition = d
	if err := errors.Join(d.provideExecutor(ctx, conn, d.chooseExecutorRole(d.ownerCode, access)), t.confine(d.ownerCode, access)); err != nil {
		return nil, err
	}
	return t.Table, nil
}

// FormatColumnsWithoutDomains returns a select list of the published columns, for a table that must not evaluate the constraints of their domains.
func (t *Table) FormatColumnsWithoutDomains() string {
	return t.formatAllColumns("%[1]s::%[5]s AS %[1]s")
}

// GetRaiseSQL is like the function of that name, for a statement that ConfineStatement receives.
func (t *Table) GetRaiseSQL(cause *failure.Error) string {
	if !t.IsConfined() {
		return GetRaiseSQL(cause)
	}
	return formatInvalidCast(encodeFailure(cause))
}

// listTriggerFirings returns the statements that fire all deferred triggers. hasPrivilegedEvents reports that statements
// outside the executors can have left events too. The last executor fires those that belong to none of the roles.
func listTriggerFirings(executors []*executor, hasPrivilegedEvents bool) (statements []string) {
	var ownerOIDs []string
	for _, e := range executors {
		ownerOIDs = append(ownerOIDs, fmt.Sprint(e.ownerOID))
	}
	owners := "'{" + strings.Join(ownerOIDs, ",") + "}'"
	if len(executors) > 1 {
		statements = append(statements, "SELECT pgfanout.require_known_trigger_owners("+owners+")")
	}
	if len(executors) > 1 || hasPrivilegedEvents {
		for _, e := range executors {
			statements = append(statements, e.formatCall(fmt.Sprintf("pgfanout.format_trigger_firing('%d', %s)", e.ownerOID, owners), false))
		}
	}
	if hasPrivilegedEvents {
		statements = append(statements, "SELECT pgfanout.execute_with_user_search_path(pgfanout.format_trigger_firing(NULL, NULL), false)")
	}
	return append(statements, executors[len(executors)-1].formatTriggerFiring())
}

// fireConfinedTriggers fires the deferred triggers if an executor can have left events.
func (w *Writer) fireConfinedTriggers(hasPrivilegedEvents bool) {
	if len(w.usedExecutors) == 0 {
		return
	}
	if len(w.usedExecutors) > 1 || hasPrivilegedEvents || !w.addTriggerFiring(w.usedExecutors[0]) {
		for _, sql := range listTriggerFirings(w.usedExecutors, hasPrivilegedEvents) {
			w.Conn.Queue(sql)
		}
	}
	w.usedExecutors = w.usedExecutors[:0]
}

func (w *Writer) useExecutor(e *executor) {
	if index := slices.IndexFunc(w.usedExecutors, func(used *executor) bool { return used.ownerOID == e.ownerOID }); index < 0 {
		w.usedExecutors = append(w.usedExecutors, e)
	} else if e.hasCode {
		w.usedExecutors[index] = e
	}
}
