package publication

import (
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// processControl handles the messages inside an entry that are not rows.
func (f *Filter) processControl(dst []byte, message entry.Message) ([]byte, error) {
	switch message.GetKind() {
	case entry.MessageSchema:
		return f.processSchema(dst, message)
	case entry.MessagePreparedSchema:
		return f.processPreparedSchema(dst, message)
	case entry.MessageTableRewrite:
		return dst, f.processTableRewrite(message)
	case entry.MessageTruncate:
		return f.processTruncate(dst, message)
	case entry.MessageAddedColumnValue:
		return f.processAddedColumnValue(dst, message)
	case entry.MessageCopyRequired:
		return f.processCopyRequired(dst, message)
	case entry.MessageFailure:
		return f.processFailure(dst, message)
	case entry.MessageRowBlock:
		return f.processRowBlock(dst, message)
	case entry.MessageOmitted:
		return dst, nil
	default:
		return dst, newUnexpectedError(message)
	}
}

// requireCopy excludes the target until it is copied. A copy is not safe if the subscriber's table
// may hold rows that the publisher no longer has; then the operator decides.
func (f *Filter) requireCopy(dst []byte, target *Target, reason string, isSafe bool) []byte {
	return f.requireCopyInMode(dst, target, reason, isSafe, entry.CopyModePause)
}

func (f *Filter) requireCopyInMode(dst []byte, target *Target, reason string, isSafe bool, mode entry.CopyMode) []byte {
	name := target.Table.Name
	if f.excluded[name] || slices.Contains(f.details.unsafeCopies, name) {
		return dst
	}
	dst = f.startEntry(dst)
	if !isSafe {
		f.details.isUsed, f.details.hasFailed = true, true
		f.details.unsafeCopies = append(f.details.unsafeCopies, name)
		cause := failure.NewUnsafeCopy(reason)
		return entry.AppendFailure(dst, entry.Failure{Table: target.Table.OID, Error: cause.WithTable(name)})
	}
	if mode != entry.CopyModeWiden {
		f.excluded[name] = true
	}
	if f.getEntryKind() == entry.Prepare && !f.isFixed {
		f.details.isUsed = true
		f.details.preparedCopies = append(f.details.preparedCopies, name)
	}
	f.discardRoutes()
	return entry.AppendCopyRequired(dst, entry.CopyRequired{Table: name, Reason: reason, Mode: mode})
}

// appendHold holds the stream until the pending copies commit. name is that of one of them, or the zero value.
func (f *Filter) appendHold(dst []byte, name schema.TableName, reason string) []byte {
	return entry.AppendCopyRequired(f.startEntry(dst), entry.CopyRequired{Table: name, Reason: reason, Mode: entry.CopyModePause})
}

// processCopyRequired excludes the target of a table that a prepared transaction has rewritten. A target
// that is not copied automatically stops the subscription at the verdict instead.
func (f *Filter) processCopyRequired(dst []byte, message entry.Message) ([]byte, error) {
	required, err := entry.ParseCopyRequired(message)
	if err != nil || f.isFixed {
		return dst, err
	}
	f.slice.loadTargets()
	for _, member := range f.slice.bySource {
		if member.source.Table.Name == required.Table && member.target.IsFullyPublished {
			return f.requireCopy(dst, member.target, required.Reason, true), nil
		}
	}
	return dst, nil
}

func (f *Filter) processTruncate(dst []byte, message entry.Message) ([]byte, error) {
	truncate, err := entry.ParseTruncate(message)
	if err != nil {
		return dst, err
	}
	var routes []*route // the first of each target
	sourceOIDs := map[*Target]map[pg.OID]bool{}
	isTruncated := map[pg.OID]bool{} // for the tables that are no sources, such as partitioned ones
	hasExcluded := false
	for _, id := range truncate.Tables {
		r, err := f.getRoute(id)
		switch {
		case err != nil:
			return dst, err
		case errors.Is(r.insert.err, errAwaitsTableRewrite):
			f.details.omittedChanges[r.input.OID].hasRemovedRows = true
		case r.target == nil && r.insert.err != nil:
			dst = f.failChange(dst, r, r.insert.err)
		case r.target == nil:
			isTruncated[r.input.OID] = true
			member, isPublished := f.slice.findMember(r.input.OID)
			hasExcluded = hasExcluded || isPublished && !f.isFixed && f.excluded[member.target.Table.Name]
		case r.source.Actions&schema.ActionTruncate == 0:
		case sourceOIDs[r.target] == nil:
			routes = append(routes, r)
			sourceOIDs[r.target] = map[pg.OID]bool{r.input.OID: true}
		default:
			sourceOIDs[r.target][r.input.OID] = true
		}
	}
	truncate.Tables = nil
	for _, r := range routes {
		// Only a TRUNCATE that names the root removes the rows that a subscriber has kept of removed partitions.
		omitsRoot := r.target.IsPartitioned && !isTruncated[r.target.Table.OID] && f.canRemoveByBound(r.target)
		switch {
		case (hasExcluded || r.target.IsPartitioned && !isTruncated[r.target.Table.OID]) && f.markIncomplete(r.target):
		case len(sourceOIDs[r.target]) < len(r.target.Sources), omitsRoot:
			dst = f.appendPartialTruncate(dst, r.target, slices.Sorted(maps.Keys(sourceOIDs[r.target])))
		case hasExcluded && r.target.IsFullyPublished:
			// TRUNCATE without the excluded table fails if that has a foreign key to this one.
			dst = f.requireCopy(dst, r.target, "it was truncated together with a table that awaits its copy", true)
		case r.columnErr != nil:
			dst = f.failChange(dst, r, r.columnErr)
		default:
			dst = f.defineOutput(f.reportUnknownMoves(dst, r), r)
			truncate.Tables = append(truncate.Tables, r.output.ID)
		}
	}
	if len(truncate.Tables) > 0 {
		dst = entry.AppendTruncate(dst, truncate)
	}
	return dst, nil
}

func (f *Filter) canRemoveByBound(target *Target) bool {
	return (!f.isFixed || f.TracksRows) && !f.isAwaitingCopy(target) && !f.lacksRewrittenRows(target)
}

func (f *Filter) appendPartialTruncate(dst []byte, target *Target, sourceOIDs []pg.OID) []byte {
	if !f.canRemoveByBound(target) {
		return f.requireCopy(dst, target, "only some of its partitions were truncated", target.IsFullyPublished)
	}
	change := newTableChange(target, target)
	change.Removals = f.listRemovals(schema.RemovalTruncated, target, sourceOIDs)
	if len(change.Removals) == 0 {
		return dst
	}
	return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{change})
}

func (f *Filter) processFailure(dst []byte, message entry.Message) ([]byte, error) {
	failure, err := entry.ParseFailure(message)
	if err != nil {
		return dst, err
	}
	member, isPublished := f.slice.findMember(failure.Table)
	if failure.Table == 0 || (isPublished && !f.excluded[member.target.Table.Name]) {
		dst = append(f.startEntry(dst), message...)
	} else if isPublished {
		f.markIncomplete(f.newRoute(member.source.Table).target)
	}
	return dst, nil
}
