package target

import (
	"strconv"

	"pgfanout/internal/base/pg"
)

// maxCallSize is the size of the parameters from which a call takes no further statement, because the backend parses all of its literals at once.
const maxCallSize = 1 << 20

// executorCall collects consecutive statements of one executor, because entering and leaving an executor costs as much as writing 30 rows.
// A statement with literals is a portal that returns its command. pipeline.Conn.Defer queues the call before any other statement.
type executorCall struct {
	executor          *executor // nil if no call is deferred
	portalCount       int64
	commands          string // that follow those of the portals
	size              int
	mayChangeSettings bool
	firesTriggers     bool
}

// joinCall makes w.call a call of the table's executor that takes a further statement, whose parameters have the given size.
func (w *Writer) joinCall(t *Table, s *shape, size int) {
	e := t.executor
	// Code can change the settings by which the next statement's literals are read, and only the end of a call restores them.
	if pending := w.call.executor; pending != nil && (w.call.mayChangeSettings || *pending != *e || w.call.size+size > maxCallSize) {
		w.Conn.QueueDeferred()
	}
	if w.call.executor == nil {
		w.call.executor = e
		w.Conn.Defer(w.queueCall)
	}
	w.call.size += size
	w.call.mayChangeSettings = e.hasCode && (!t.hasOnlyProvenCode || !s.isBatched)
}

// addToCall follows joinCall. It makes the call execute the value of the text expression, whose parameters are the Writer's inputs.
func (w *Writer) addToCall(expression string, rowCount int) {
	if w.call.commands != "" {
		w.startCommandPortal("SELECT $1::pg_catalog.text", 1)
		w.Conn.AppendText(w.call.commands)
		w.Conn.FinishPortal()
		w.call.commands = ""
	}
	w.startCommandPortal("SELECT "+expression, len(w.inputs), w.listInputTypes(rowCount)...)
	w.appendInputs(rowCount)
	w.Conn.FinishPortal()
}

func (w *Writer) startCommandPortal(query string, parameterCount int, parameterTypes ...pg.OID) {
	w.call.portalCount++
	w.Conn.StartPortal("pgfanout_"+strconv.FormatInt(w.call.portalCount, 10), query, parameterCount, parameterTypes...)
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
	w.call = executorCall{}
	w.Conn.RecordStatementScan()
	hasResult := "false"
	if call.firesTriggers {
		hasResult = "NULL"
	}
	w.Conn.StartStatement(call.executor.formatCallWith("pg_catalog.concat(CASE WHEN $1::pg_catalog.int8 > 0 THEN pgfanout.collect_commands($1) END, $2::pg_catalog.text)", hasResult), 2)
	w.Conn.AppendInt8(call.portalCount)
	w.Conn.AppendText(call.commands)
	w.Conn.FinishStatement()
}
