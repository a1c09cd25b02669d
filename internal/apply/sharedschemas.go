package apply

import (
	"cmp"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// The stream does not show whether a prepared transaction has created the schema of its new table. If two transactions are in doubt
// at the same time and both need the schema, neither has. The schema is then committed outside of them, so that both can be prepared.

// markNamespaceShared follows a wait for a prepared transaction. It reports whether that has revealed a further shared schema.
func (w *entryWriter) markNamespaceShared() bool {
	name := w.schema.failedNamespace
	if w.header.Kind != entry.Prepare || name == "" || *w.schema.sharedNamespace == name {
		return false
	}
	*w.schema.sharedNamespace = name
	return true
}

// commitSharedNamespace returns errRestart once it has created the schema.
func (e *ddlRunner) commitSharedNamespace() error {
	err := typeEditor{e}.commitSQL("CREATE SCHEMA IF NOT EXISTS " + pg.QuoteIdentifier(*e.schema.sharedNamespace))
	if err == nil {
		*e.schema.sharedNamespace = ""
	}
	return cmp.Or(err, errRestart)
}
