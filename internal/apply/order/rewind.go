package order

import (
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// Rewind moves the state back to position, the last one that the publisher's history shares. unresolvedLSNs has the Prepare entries below that
// whose verdicts are erased. tables has those that an erased commit has changed.
//
// A transaction that was prepared after position then counts as prepared ahead, and so is rolled back.
func (s *State) Rewind(generation entry.Generation, position pg.Position, unresolvedLSNs []pg.LSN, tables []entry.RewoundTable) {
	isErased := func(lsn pg.LSN) bool { return lsn >= position.LSN }
	s.Generation, s.Position = generation, position
	maps.DeleteFunc(s.Prepared, func(lsn pg.LSN, _ Prepared) bool { return isErased(lsn) })
	maps.DeleteFunc(s.Deferred, func(lsn pg.LSN, _ bool) bool { return isErased(lsn) })
	s.Preempted = slices.DeleteFunc(slices.Clone(s.Preempted), isErased)
	s.Skipped = slices.DeleteFunc(slices.Clone(s.Skipped), func(skipped SkippedPrepare) bool { return isErased(skipped.LSN) })
	s.PreparesToResend = slices.DeleteFunc(slices.Clone(s.PreparesToResend), isErased)
	if s.IsTwoPhase {
		s.PreparesToResend = slices.Compact(slices.Sorted(slices.Values(append(s.PreparesToResend, unresolvedLSNs...))))
	}
	s.CopyTables = slices.Clone(s.CopyTables)
	for index := range s.CopyTables {
		s.CopyTables[index].LSN = min(s.CopyTables[index].LSN, position.LSN)
	}
	s.RewoundTables = slices.Clone(s.RewoundTables)
	for _, added := range tables {
		isOmitted := func(pending entry.PendingCopy) bool {
			return pending.Table == added.Table && pending.Mode == entry.CopyModeOmit
		}
		// The anchor of an earlier rewind ends a history that continues this one.
		if index := slices.IndexFunc(s.RewoundTables, func(earlier entry.RewoundTable) bool { return earlier.Table == added.Table }); index >= 0 {
			s.RewoundTables[index].Method = max(s.RewoundTables[index].Method, added.Method)
		} else if !slices.ContainsFunc(s.CopyTables, isOmitted) {
			s.RewoundTables = append(s.RewoundTables, added)
		}
	}
	if len(s.RewoundTables) > 0 {
		s.AddPendingCopy(entry.PendingCopy{Mode: entry.CopyModePause}) // the relay selects the tables
	}
}
