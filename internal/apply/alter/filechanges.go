package alter

import (
	"pgfanout/internal/base/pg"
)

// acceptReleasedNames keeps the fileChecker from reporting the tables that the publisher has dropped or renamed.
func (e tableNamer) acceptReleasedNames() error {
	err := e.readCatalog()
	for _, change := range e.changes {
		if err != nil || change.Before == nil || change.After != nil && change.After.Table.Name == change.Before.Table.Name {
			continue
		}
		if table := e.catalog.Tables[change.Before.Table.Name]; table != nil {
			err = e.Store.RecordRelease(e.SessionContext, table.OID)
		}
	}
	return err
}

// recordFileChanges is store.Store.RecordFileChanges. table is 0 if run changes no file.
func (e *ddlRunner) recordFileChanges(table pg.OID, run func() error) error {
	if table == 0 {
		return run()
	}
	return e.Store.RecordFileChanges(e.SessionContext, table, run)
}
