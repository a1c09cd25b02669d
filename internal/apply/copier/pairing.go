package copier

import (
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/failure"
)

// A merge gives each stored row's unpublished values to the new row with the same key. That is correct only if the subscriber has
// received every change of the keys, or if an operator has confirmed it. Otherwise a value of a local column stops the copy, and
// the other values, which the publisher has had until it dropped or unlisted their columns, move to pgfanout.saved_rows.

const pairingRemedy = "delete the subscriber's rows to discard these values, or request a copy, which pairs the rows by their keys"

// listLocalColumns returns the columns whose values the publisher has never had. It follows GetClaimSQL.
func (t *stagedTable) listLocalColumns() []string {
	return slices.DeleteFunc(slices.Clone(t.history.LocalColumns), func(name string) bool { return slices.Contains(t.sliceRemoval.SavedColumns, name) })
}

// checkPairing reports whether equal keys prove that a stored and a new row are versions of one row. If they do not, checkSQL is
// a statement that fails at a value of a local column, or "".
func (r *Result) checkPairing(table *stagedTable, generator target.CopyGenerator) (isProven bool, checkSQL string) {
	history := table.history
	switch keyColumns := target.ListTrackedColumns(table.source, parseDefinition(table.plan), generator.Table); {
	case r.policy.IsInitial && history.IsReplicated && !history.HasPairingConfirmation:
		return false, generator.GetLocalValueCheckSQL(failure.New(failure.CodeSubscriberSchema, "its rows have values in subscriber-only columns, and a resync "+
			"cannot tell whether their keys were changed or reused; repeat such changes on the subscriber, and then confirm that all tables pair their rows "+
			"by the present keys, as `resync --pair-by-key` does").WithRepairSQL(r.policy.StoreID.GetPairingConfirmationSQL()))
	case r.policy.IsRequested(table.source.Name):
	case table.isSuccessor:
		return false, generator.GetLocalValueCheckSQL(failure.New(failure.CodeCopyRequired, "another table of the publisher has taken its name, "+
			"and nothing shows to which of its rows the values of subscriber-only columns belong; "+pairingRemedy))
	case table.hasUnknownKeys, !history.IsRetired && r.tracksKeys && keyColumns != nil && !slices.Equal(keyColumns, table.trackedColumns):
		return false, generator.GetLocalValueCheckSQL(target.NewUnknownKeyError())
	case history.IsRetired || table.isRecreated:
		return false, generator.GetLocalValueCheckSQL(failure.New(failure.CodeCopyRequired, "it has been unpublished, so it has no key by which its rows could keep "+
			"the values of its subscriber-only columns; "+pairingRemedy))
	}
	return true, ""
}

// getKeptRowCheckSQL returns a statement that fails if a resync would delete a row which the subscription is meant to keep, or "".
// Any row that the slice lacks can be such a row, because the resync skips the removals.
func (r *Result) getKeptRowCheckSQL(table *stagedTable, generator target.CopyGenerator, rows string) string {
	history := table.history
	keepsRows := table.plan.OmitsDeletes || r.policy.KeepsPartitions && (history.HasRetainedRows || parseTableChange(table.plan).IsPartitioned)
	if !r.policy.IsInitial || !history.IsReplicated || history.HasRemovalConfirmation || !keepsRows {
		return ""
	}
	cause := failure.New(failure.CodeRetainedRows, "the resync would delete rows that the subscription has kept of removed partitions or unpublished deletes, "+
		"or that the publisher has removed since; `resync --remove-kept-rows` or the repair SQL lets it move them to pgfanout.saved_rows").
		WithTable(table.source.Name).WithRepairSQL(r.policy.StoreID.GetRemovalConfirmationSQL(generator.OID))
	return generator.GetLocalRowCheckSQL(rows, target.LocalRows{Conditions: []string{"true"}}, target.ReleasedRows{}, cause)
}
