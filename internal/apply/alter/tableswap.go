package alter

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/failure"
)

// A view follows its table to a new name. If another table then takes the old name, as in a blue-green swap, the view
// was most likely written for that name, and would silently return outdated rows.

// recordFormerNames precedes the renames of tables and schemas.
func (e tableNamer) recordFormerNames() error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	for _, change := range e.changes {
		if !change.IsRenamed() {
			continue
		}
		table := e.catalog.Tables[change.Before.Table.Name]
		if !table.Follows(change.GetTableOID()) || table.Ownership.State == store.ObjectLocal {
			continue
		}
		usage, err := e.readUsage(table.OID)
		if usage.Reader != "" {
			err = e.Store.RecordFormerName(e.SessionContext, table.OID, store.Ownership{State: table.Ownership.State, PublisherOID: change.GetTableOID()}, table.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireNoStaleReaders follows the renames. It refuses a name under which a view reads another table.
func (e tableNamer) requireNoStaleReaders() error {
	var refusal *failure.Error
	repair := slices.Clone(e.executedStatements)
	for _, change := range e.changes {
		if change.Before != nil && !change.IsRenamed() {
			continue
		}
		name := change.After.Table.Name
		holders, err := e.Store.ListFormerHolders(e.SessionContext, name, change.GetTableOID())
		if err != nil {
			return err
		}
		for _, holder := range holders {
			usage, err := e.readUsage(holder)
			if err != nil {
				return err
			}
			if usage.Reader != "" {
				repair = append(repair, ddl.Statement{SQL: e.Store.ID.GetFormerNameResetSQL(name)})
				refusal = cmp.Or(refusal, newFollowingDependentError(name, usage.Reader))
			}
		}
	}
	if refusal == nil {
		return nil
	}
	return refusal.WithRepairSQL(ddl.FormatScript(repair))
}
