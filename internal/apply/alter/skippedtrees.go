package alter

import (
	"slices"

	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A Copy entry contains the transactions that a held stream has skipped, and attaches partitions only after the last
// one, because the rows of a table that awaits the copy can violate its bound until then. This file carries the
// partition trees of earlier transactions through the later ones.

// updateTrees makes the remembered parents those after changes. The rename of a leaf includes no change of its parent.
func (s *schemaState) updateTrees(changes []*schema.TableChange) {
	earlierDetachedNames := slices.Clone(s.detachedNames)
	for _, change := range changes {
		oid := change.GetTableOID()
		if change.IsRenamed() {
			if parent, _ := s.findParent(oid); parent != nil {
				index := slices.IndexFunc(parent.partitions, func(partition schema.Partition) bool { return partition.OID == oid })
				parent.partitions[index].Name = change.After.Table.Name
			}
			if slices.Contains(earlierDetachedNames, change.Before.Table.Name) {
				s.detachedNames = append(s.detachedNames, change.After.Table.Name)
			}
		}
		switch {
		case change.After == nil:
			delete(s.parents, oid)
		case change.Parent != nil:
			s.trackParent(change)
		default:
			for _, member := range change.Partitions {
				delete(s.parents, member.OID)
			}
		}
	}
}

// attachKeptPartitions precedes updateTrees. It completes the trees whose partitions the subscriber keeps attached
// although no later state lists them: the message removes their parent from the slice, or them from an archive.
// It reports a refusal only for the latter; finishParents repeats the step for the trees that remain in the slice.
func (e partitionEditor) attachKeptPartitions() error {
	for _, change := range e.changes {
		earlier := e.schema.parents[change.GetTableOID()]
		if earlier == nil || change.Parent == nil {
			continue
		}
		if isArchive := !earlier.change.IsFullyPublished || e.keepsPartitions(); change.After != nil && (!isArchive || len(change.Parent.FormerPartitions) == 0) {
			continue
		}
		// A departing parent that the subscriber lacks has no readers.
		if table, err := e.readParent(earlier); err != nil {
			return err
		} else if table == nil && change.After == nil {
			continue
		}
		if ancestors := e.schema.listAncestors(change.GetTableOID()); len(ancestors) > 0 {
			earlier = ancestors[len(ancestors)-1]
		}
		err := e.completeTree(earlier, nil)
		if err != nil && (!e.isRepeatableRefusal(err) || slices.ContainsFunc(change.Parent.FormerPartitions, func(former schema.Partition) bool {
			return former.Name == failure.FromError(err, failure.CodeSubscriberSchema).Table
		})) {
			return err
		}
	}
	return nil
}
