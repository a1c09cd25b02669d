package publication

import (
	"cmp"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A root can leave the slice while one of its leaves stays. The root still needs the leaf's earlier changes. It gets them through
// the leaf if that is its partition on the subscriber, and otherwise needs them itself. Only the applier knows the layout, and for a
// leaf that is being copied only at the end of the Copy entry. That entry therefore lists the leaves whose changes it omits from
// their roots, and the applier requests it again if one of those is a separate table.

// errSeveralTargets directs a row to processParts.
var errSeveralTargets = errors.New("the row belongs to a leaf and to its former root")

// errSeparateLeaf rejects the rows that a root could route into a partition that is in the slice.
var errSeparateLeaf = failure.New(failure.CodeCopyRequired, "it has left the publication, and a prepared transaction has rows of a published partition "+
	"that is a separate table on the subscriber, while others are attached; attach that table too, or a resync continues without those rows in the root")

// leafLayout is what a filter for a Copy entry knows and assumes about such leaves.
type leafLayout struct{ separateLeaves, omittedLeaves []entry.RemainingLeaf }

// SetSeparateLeaves takes protocol.StreamRequest.SeparateLeaves.
func (l *leafLayout) SetSeparateLeaves(leaves []entry.RemainingLeaf) { l.separateLeaves = leaves }

// ListOmittedLeaves returns entry.CopyStart.OmittedLeaves for the input so far.
func (l *leafLayout) ListOmittedLeaves() []entry.RemainingLeaf { return l.omittedLeaves }

// needsLeafChanges takes a source of root that has a change, and that the slice after the copy still has. It records an omission.
func (f *Filter) needsLeafChanges(root *Target, source pg.OID) bool {
	state := cmp.Or(f.copyState, f.state)
	target := resolveRules(state, f.publications, source)
	isRoot := func(ancestor schema.Relation) bool { return ancestor.Table.OID == root.Table.OID }
	if target == nil || !slices.ContainsFunc(listAncestors(state, state.Relations.Get(target.Table.OID))[1:], isRoot) {
		return false
	}
	leaf := entry.RemainingLeaf{Root: root.Table.OID, Target: target.Table.OID}
	isSeparate := slices.Contains(f.separateLeaves, leaf)
	if !isSeparate && !slices.Contains(f.omittedLeaves, leaf) {
		f.omittedLeaves = append(f.omittedLeaves, leaf)
	}
	return isSeparate
}

// addFormerRoots takes the route of a Prepare entry that is sent again. The result also delivers the rows to each root that has
// left the slice since, unless the subscriber has the route's target as a partition of that root. It rejects them if the root
// has other partitions that are in the slice.
func (f *Filter) addFormerRoots(r *route) (*route, error) {
	relation, exists := f.state.Relations.Find(r.target.Table.OID)
	if !exists || r.prepared != nil {
		return r, nil
	}
	parts := []*route{r}
	for _, ancestor := range listAncestors(f.state, relation)[1:] {
		root, sliceRemoval, err := f.findDepartedTarget(ancestor.Table.OID)
		if err != nil {
			return nil, err
		}
		source, isSource := root.findSource(r.input.OID)
		if !isSource || sliceRemoval.HasLayout && slices.Contains(sliceRemoval.AttachedTables, r.target.Table.OID) ||
			!sliceRemoval.HasLayout && !f.needsLeafChanges(root, r.input.OID) {
			continue
		}
		part, err := f.restorePreparedActions(root.newRoute(source, r.input, false), *root.state)
		if err != nil {
			return nil, err
		}
		if sliceRemoval.HasLayout && len(sliceRemoval.AttachedTables) > 0 {
			if f.isRequested[sliceRemoval.Name] {
				continue
			}
			part.rejectChanges(part.wrapError(errSeparateLeaf))
		}
		parts = append(parts, part)
	}
	if len(parts) == 1 {
		return r, nil
	}
	combined := *r
	combined.parts, combined.insert = parts, rule{isPublished: true, err: errSeveralTargets}
	combined.update, combined.delete = combined.insert, combined.insert
	return &combined, nil
}

// processParts passes a row through each part of a result of addFormerRoots.
func (f *Filter) processParts(dst []byte, r *route, message entry.Message) (_ []byte, err error) {
	for index := 0; err == nil && index < len(r.parts); index++ {
		f.recent[uint8(r.id)] = r.parts[index] // processRow takes its route from here
		dst, err = f.processRow(dst, message)
	}
	f.recent[uint8(r.id)] = nil
	return dst, err
}
