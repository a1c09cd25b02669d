package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// The stream does not show whether a prepared transaction has created the schema or the type that its table needs. If two transactions are in
// doubt at the same time and need the same definition, neither has. It is then committed outside of them, so that both can be prepared.

// sharedCreation is the last creation with which a PREPARE has waited for other prepared transactions. It outlasts sessions.
type sharedCreation struct {
	sql          string // a ddl.Statement.CreationSQL
	waitingLSN   pg.LSN
	blockingLSNs []pg.LSN
}

// MarkCreationShared follows a wait for blockingLSNs. It reports whether that has revealed a further shared object.
func (e *Editor) MarkCreationShared(blockingLSNs []pg.LSN) bool {
	sql, shared := e.schema.failedCreationSQL, e.schema.sharedCreation
	if e.Header.Kind != entry.Prepare || sql == "" || shared.sql == sql && shared.waitingLSN == e.Header.LSN {
		return false
	}
	*shared = sharedCreation{sql: sql, waitingLSN: e.Header.LSN, blockingLSNs: blockingLSNs}
	return true
}

// commitSharedCreation returns a restart if it has created the object of statement outside the entry.
func (e *ddlRunner) commitSharedCreation(statement ddl.Statement) error {
	shared := e.schema.sharedCreation
	if statement.CreationSQL != shared.sql || !slices.Contains(shared.blockingLSNs, e.header.LSN) {
		return nil
	}
	shared.blockingLSNs = nil
	if err := (typeEditor{e}).commitSQL(shared.sql); err != nil && !isRefusal(err) { // it may depend on the entry's earlier statements
		return err
	}
	return order.NewRestart("an object that prepared transactions share has been created: %s", shared.sql)
}
