package majorupgrade

import (
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// entrySize is the distance between the positions of the entries, which have no WAL records.
const entrySize = 8

// BuildPrologue returns the entries that lead from the state at shutdown to the start of bootstrap, and the published tables that need a copy
// because their rows or columns may have changed.
func BuildPrologue(shutdown pg.Shutdown, earlier *schema.State, bootstrap *catalog.Bootstrap, evidence Evidence, now pg.Timestamp) (prologue []byte, changedTables []schema.TableName) {
	mirror := bootstrap.Mirror
	later := mirror.GetState()
	renumbered := evidence.renumberState(earlier, later)
	difference := evidence.describeDifference(renumbered, later)
	for _, oid := range difference.Dropped {
		if _, err := mirror.ResolveOID(oid, 0); err == nil {
			difference.Withdrawn = append(difference.Withdrawn, oid)
		}
	}
	for _, oid := range difference.Rewritten {
		if mirror.IsPublished(oid) {
			changedTables = append(changedTables, later.Relations.Get(oid).Table.Name)
		}
	}
	header := entry.Header{Kind: entry.Commit, Timeline: shutdown.Incarnation.Timeline + 1, XID: entry.MajorUpgradeXID, EndLSN: shutdown.LSN, Time: now}
	for _, change := range []*schema.Change{renumbered.ToChange(), difference} {
		header.LSN, header.EndLSN = header.EndLSN, header.EndLSN+entrySize
		if prologue = entry.AppendSchema(entry.AppendBegin(prologue, &header), change); change == difference {
			for _, prefix := range slices.Sorted(maps.Keys(evidence.messagePrefixes)) { // which stop their consumers
				prologue = entry.AppendLogical(prologue, entry.LogicalMessage{Prefix: []byte(prefix)})
			}
		}
		prologue = entry.AppendEnd(prologue)
	}
	heartbeat := entry.Header{Kind: entry.Heartbeat, Timeline: bootstrap.Timeline, LSN: bootstrap.StartLSN, EndLSN: bootstrap.StartLSN, Time: now}
	return entry.AppendEnd(entry.AppendBegin(prologue, &heartbeat)), changedTables
}

// describeDifference returns the change from earlier to later. It lists every relation, because each may have another OID for its schema.
func (e Evidence) describeDifference(earlier, later *schema.State) *schema.Change {
	change := &schema.Change{Publications: later.Publications, Relations: later.ToChange().Relations, HasOrigins: true}
	for _, relation := range change.Relations {
		oid := relation.Table.OID
		predecessor := earlier.Relations.Get(oid).Table
		isChanged := predecessor == nil || predecessor.ID != relation.Table.ID
		if !relation.IsPartitioned && (isChanged || !e.UnchangedTables[oid]) {
			change.Rewritten = append(change.Rewritten, oid)
		}
		change.MayLackConversions = change.MayLackConversions || isChanged && predecessor != nil
	}
	change.Discarded = change.Rewritten
	for oid := range earlier.Relations.All() {
		if later.Relations.Get(oid).Table == nil {
			change.Dropped = append(change.Dropped, oid)
		}
	}
	slices.Sort(change.Dropped)
	return change
}
