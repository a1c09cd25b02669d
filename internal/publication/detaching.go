package publication

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// DETACH PARTITION CONCURRENTLY hides a partition from its ancestors in a first transaction. The second one waits for the
// transactions that may still write it through them, and may never run. WAL does not tell their rows from direct writes.
// A subscriber that keeps the partition's rows, in its root or in a target that leaves the slice, needs those, and so follows the
// second transaction. Any other follows the first. A target that leaves the slice is already detached from its parent by the first.

// ViewState returns a state of the log as it is in force for a subscription, whose filters and slices must start from it.
func ViewState(state *schema.State, publications []string, keepsPartitions bool) *schema.State {
	if keepsPartitions {
		return state
	}
	return state.DetachPending(func(logged *schema.State, partition schema.Relation) schema.DetachStage {
		selected, _ := selectPublications(logged, publications)
		parent := logged.Relations.Get(partition.Parent)
		actions := collectTreeActions(logged, selected, parent)
		partition.Parent = 0
		staysPublished := actions&^collectTreeActions(logged, selected, partition) == 0
		isBelowTarget := len(resolveMembership(logged, selected, parent).publications) > 0
		switch {
		case actions != 0 && actions&schema.ActionDelete == 0:
			return schema.DetachStageAttached
		case isBelowTarget || staysPublished:
			return schema.DetachStageDetached
		default:
			return schema.DetachStageHidden
		}
	})
}

// checkDetachedWrites ends a CommitPrepared entry. If the subscriber may have prepared rows of a partition in a root that it has left
// since, it holds the stream as checkVerdict does.
func (f *Filter) checkDetachedWrites(dst []byte) ([]byte, error) {
	oids := slices.DeleteFunc(slices.Clone(f.details.changedTables), func(oid pg.OID) bool {
		return !findRoot(f.state, f.state.Relations.Get(oid)).IsDetachPending
	})
	if len(oids) == 0 || f.details.hasFailed {
		return dst, nil
	}
	hasLeftRoot := func(earlier *schema.State) bool {
		return slices.ContainsFunc(oids, func(oid pg.OID) bool {
			before, after := resolveRules(earlier, f.publications, oid), resolveRules(f.state, f.publications, oid)
			return before != nil && before.IsPartitioned && (after == nil || after.Table.OID != before.Table.OID)
		})
	}
	isOutdated := false
	isComplete, err := f.VisitStates(f.getHeader().PrepareLSN, f.stableLSN, func(state *schema.State) { isOutdated = isOutdated || hasLeftRoot(state) })
	if isOutdated || !isComplete && hasLeftRoot(f.state.GetLogged()) {
		dst = f.appendHold(dst, schema.TableName{}, "a transaction was prepared before one of its partitions was detached")
	}
	return dst, err
}
