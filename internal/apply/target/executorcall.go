package target

import (
	"fmt"
	"slices"
	"strconv"

	"pgfanout/internal/base/pg"
)

const (
	// maxCallSize bounds the parameters of one call, which the backend holds at once.
	maxCallSize = 1 << 20
	// maxCommandsSize bounds the text of its commands, whose parse trees take about 30 times as much memory.
	maxCommandsSize = 256 << 10
)

// executorCall collects consecutive statements of one executor, because entering and leaving an executor costs as much as writing 30 rows.
// pipeline.Conn.Defer queues the call before any other statement.
type executorCall struct {
	executor          *executor // nil if no call is deferred
	commands          []byte
	size              int
	mayChangeSettings bool
	firesTriggers     bool
}

// addToCall makes the table's executor run the prepared statement sql with the arguments, which are SQL. The Writer's inputs have their values.
func (w *Writer) addToCall(t *Table, s *shape, sql string, arguments []byte, parameterTypes ...pg.OID) {
	e, size := w.chooseExecutor(t, s), w.getInputSize()
	w.useExecutor(e)
	// Code can change the settings by which the next statement's literals are read, and only the end of a call restores them.
	if pending := w.call.executor; pending != nil && (w.call.mayChangeSettings || *pending != *e || w.call.size+size > maxCallSize || len(w.call.commands) > maxCommandsSize) {
		w.Conn.QueueDeferred()
	}
	if w.call.executor == nil {
		w.call.executor = e
		w.Conn.Defer(w.queueCall)
	}
	w.call.size += size
	w.call.mayChangeSettings = t.executor.hasCode && (!t.hasOnlyProvenCode || !s.isBatched)
	w.call.commands = strconv.AppendQuote(append(w.call.commands, "EXECUTE "...), w.Conn.Prepare(sql, parameterTypes...))
	if len(arguments) > 0 {
		w.call.commands = append(append(append(w.call.commands, '('), arguments...), ')')
	}
	w.call.commands = append(w.call.commands, ';')
}

// chooseExecutor lets the tables without code share the calls of a table whose triggers are batched, if they have the same executor.
// The choice lasts for the connection, because the server plans a statement again whenever its search_path differs.
func (w *Writer) chooseExecutor(t *Table, s *shape) *executor {
	withCode := *t.executor
	withCode.hasCode = true
	index := slices.IndexFunc(w.batchedExecutors, func(batched *executor) bool { return *batched == withCode })
	if index >= 0 {
		return w.batchedExecutors[index]
	}
	if s.isBatched && t.executor.hasCode {
		w.batchedExecutors = append(w.batchedExecutors, t.executor)
	}
	return t.executor
}

// addTriggerFiring reports whether the deferred call is that of e, and then queues it with the effect of formatTriggerFiring.
func (w *Writer) addTriggerFiring(e *executor) bool {
	if w.call.executor == nil || *w.call.executor != *e {
		return false
	}
	w.call.firesTriggers = true
	w.Conn.QueueDeferred()
	return true
}

func (w *Writer) queueCall() {
	call := w.call
	w.call = executorCall{commands: call.commands[:0]}
	w.Conn.RecordStatementScan()
	w.Conn.StartStatement(call.executor.formatPreparedCall(call.firesTriggers), 1)
	w.Conn.AppendText(call.commands)
	w.Conn.FinishStatement()
}

// formatPreparedCall is formatCall for the commands $1, and can add the effect of formatTriggerFiring. It inlines
// pgfanout.enter_executor, so that the executor is checked once for each plan; see pgfanout.require_executor.
func (e *executor) formatPreparedCall(firesTriggers bool) string {
	settings := "pg_catalog.current_setting('search_path'), pg_catalog.current_setting('client_encoding'), " +
		"pg_catalog.current_setting('DateStyle'), pg_catalog.current_setting('session_replication_role')"
	if e.hasCode {
		settings += ", pgfanout.set_user_search_path()"
	}
	hasResult := "false"
	if firesTriggers {
		hasResult = "NULL"
	}
	return fmt.Sprintf("SELECT pgfanout.leave_executor(CASE WHEN pgfanout.require_executor('%d', '%s') THEN ARRAY[%s] END, %s($1::pg_catalog.text, %s))",
		e.oid, e.version, settings, e.name, hasResult)
}
