package alter

import (
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// requireNoShiftedColumn refuses to use the unverified records of table, which may be nil, if they contradict the names of version.
func requireNoShiftedColumn(table *ddl.Table, version *schema.Table) error {
	column := table.FindShiftedColumn(version)
	if column == nil {
		return nil
	}
	return failure.New(failure.CodeSubscriberSchema, "an earlier release has recorded another column as the counterpart of the publisher's, as after a dump and restore; "+
		"discard the table's records, or if the subscriber was never restored, run instead: %s", store.GetMarkerRemovalSQL(table.OID, store.MarkerUnverified)).
		WithTable(table.Name).WithColumn(column.Name).WithRepairSQL(store.GetUnbindingSQL(table.OID))
}

// requireNoRepeatedRename refuses to rename a column that an object reads, if an operator may have made that rename before an adoption,
// or in a table that a restore has left unbound. A copy corrects the rows after a repeated rename, but no view.
func (e columnEditor) requireNoRepeatedRename(change *schema.TableChange, table *ddl.Table) error {
	if table == nil {
		return nil
	}
	cause := "the subscriber's columns were renamed or replaced around its dump and restore"
	var removals []string
	for _, oid := range table.ReorderedOIDs {
		removals = append(removals, store.GetMarkerRemovalSQL(oid, store.MarkerReordered))
	}
	formerNames := ddl.ListRenamedColumns(change)
	// A subscriber that had made the renames would lack each former name that the publisher has not used again.
	if table.HasAdoptedRecords && !slices.ContainsFunc(formerNames, func(name string) bool { return change.After.Table.FindColumn(name) < 0 }) {
		if isAmbiguous, err := e.hasAmbiguousRenames(change, table); err != nil {
			return err
		} else if isAmbiguous {
			cause = "the subscriber may have exchanged the same names before its adoption"
			removals = append(removals, store.GetMarkerRemovalSQL(table.OID, store.MarkerAdopted))
		}
	}
	if len(removals) == 0 {
		return nil
	}
	name, readers, err := e.findReadColumn(table, formerNames)
	if name == "" {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has renamed it, %s, and these objects read it: %s; "+
		"undo the renames that the subscription has yet to apply, and then run: %s; %s",
		cause, strings.Join(readers, ", "), e.Store.ID.GetColumnResetSQL(table.OID), strings.Join(removals, "; ")).WithTable(table.Name).WithColumn(name)
}
