package publication

import (
	"cmp"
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
	case entry.MessageTruncate:
		return f.processTruncate(dst, message)
	case entry.MessageFill:
		return f.processFill(dst, message)
	case entry.MessageCopyRequired:
		return f.processCopyRequired(dst, message)
	case entry.MessageFailure:
		return f.processFailure(dst, message)
	case entry.MessageOmitted:
		return dst, nil
	default:
		return dst, newUnexpectedError(message)
	}
}

// transition is the effect of a Schema message on the slice.
type transition struct {
	replaced *slice   // the earlier versions of targets, and the targets that left the slice
	targets  []Target // those that the message may affect, sorted by name
}

func (f *Filter) applySchema(message entry.Message) (change *schema.Change, effect transition, err error) {
	if change, err = entry.ParseSchema(message); err != nil {
		return nil, effect, err
	}
	clear(f.tables)
	f.discardRoutes()
	if !f.isFixed {
		previous := f.state
		f.state = previous.Apply(change)
		effect.replaced, effect.targets = f.slice.applyChange(previous, f.state, change, f.publications)
	}
	return change, effect, nil
}

func (f *Filter) processSchema(dst []byte, message entry.Message) ([]byte, error) {
	change, effect, err := f.applySchema(message)
	if err != nil || f.isFixed {
		return dst, err
	}
	f.details.isUsed, f.details.change = true, change
	for index := range effect.targets {
		target := &effect.targets[index]
		previous := effect.replaced.findPredecessor(target)
		switch reason := cmp.Or(findCopyReason(previous, target, change), f.findWideningConflict(previous, target, change)); {
		case reason != "":
			dst = f.requireCopyInMode(dst, target, reason, previous == nil || (previous.IsExact && target.IsExact), f.chooseCopyMode(previous, target, change))
		case f.excluded[target.Table.Name]:
		case previous == nil:
			dst = entry.AppendCreated(f.startEntry(dst), entry.Created{Table: target.Table.Name, IsExact: target.IsExact})
		default:
			dst = f.appendAddedColumns(f.appendRenamedColumns(dst, previous, target), previous, target)
		}
	}
	return dst, nil
}

// appendRenamedColumns lets the applier check that the subscriber has renamed the columns too.
func (f *Filter) appendRenamedColumns(dst []byte, previous, target *Target) []byte {
	for _, column := range target.Table.Columns {
		index := findColumnByNumber(previous.Table, column.Number)
		if index < 0 || previous.Table.Columns[index].Name == column.Name {
			continue
		}
		// The applier cannot wait for the subscriber's DDL before a verdict: the prepared transaction
		// may hold a lock that blocks it.
		if f.getEntryKind() != entry.Commit {
			return f.requireCopy(dst, target, "a prepared transaction renamed one of its columns", target.IsExact)
		}
		dst = entry.AppendRenamed(entry.AppendTable(f.startEntry(dst), target.Table), entry.Renamed{
			Table: target.Table.ID, OldName: previous.Table.Columns[index].Name, NewName: column.Name, IsExact: target.IsExact,
		})
	}
	return dst
}

// appendAddedColumns gives the applier the attnums of the columns that had provisional numbers in the
// Prepare entry.
func (f *Filter) appendAddedColumns(dst []byte, previous, target *Target) []byte {
	if !target.IsPartitioned || f.getEntryKind() != entry.CommitPrepared {
		return dst
	}
	for index, column := range target.Table.Columns {
		if findColumnByNumber(previous.Table, column.Number) < 0 {
			dst = entry.AppendAdded(entry.AppendTable(dst, target.Table), entry.Added{Table: target.Table.ID, ColumnIndex: uint16(index)})
		}
	}
	return dst
}

// requireCopy excludes the target until it is copied. A copy is not safe if the subscriber's table
// may hold rows that the publisher no longer has; then the operator decides.
func (f *Filter) requireCopy(dst []byte, target *Target, reason string, isSafe bool) []byte {
	return f.requireCopyInMode(dst, target, reason, isSafe, entry.CopyModeHold)
}

func (f *Filter) requireCopyInMode(dst []byte, target *Target, reason string, isSafe bool, mode entry.CopyMode) []byte {
	name := target.Table.Name
	if f.excluded[name] {
		return dst
	}
	dst = f.startEntry(dst)
	if !isSafe {
		cause := failure.New(failure.CodeCopyRequired, "it differs from its publication because %s; it is not copied automatically, "+
			"because not all of its changes were published and a copy would remove the rows that only the subscriber has", reason)
		return entry.AppendFailure(dst, entry.Failure{Table: target.Table.OID, Error: cause.WithTable(name)})
	}
	if mode != entry.CopyModeWiden {
		f.excluded[name] = true
	}
	f.discardRoutes()
	return entry.AppendCopyRequired(dst, entry.CopyRequired{Table: name, Reason: reason, Mode: mode})
}

// processCopyRequired excludes the target of a table that a prepared transaction has rewritten. A target
// that is not copied automatically stops the subscription at the verdict instead.
func (f *Filter) processCopyRequired(dst []byte, message entry.Message) ([]byte, error) {
	required, err := entry.ParseCopyRequired(message)
	if err != nil || f.isFixed {
		return dst, err
	}
	for _, member := range f.slice.bySource {
		if member.source.Table.Name == required.Table && member.target.IsExact {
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
	hasExcluded := false
	for _, id := range truncate.Tables {
		r, err := f.getRoute(id)
		switch {
		case err != nil:
			return dst, err
		case r.target == nil && r.insert.err != nil:
			dst = f.failChange(dst, r, r.insert.err)
		case r.target == nil:
			member, isPublished := f.slice.bySource[r.input.OID]
			hasExcluded = hasExcluded || isPublished && !f.isFixed && f.excluded[member.target.Table.Name]
		case r.source.Actions&schema.ActionTruncate == 0:
		case sourceOIDs[r.target] == nil:
			routes, sourceOIDs[r.target] = append(routes, r), map[pg.OID]bool{r.input.OID: true}
		default:
			sourceOIDs[r.target][r.input.OID] = true
		}
	}
	truncate.Tables = nil
	for _, r := range routes {
		switch {
		case len(sourceOIDs[r.target]) < len(r.target.Sources):
			dst = f.requireCopy(dst, r.target, "only some of its partitions were truncated", r.target.IsExact)
		case hasExcluded && r.target.IsExact:
			// TRUNCATE without the excluded table fails if that has a foreign key to this one.
			dst = f.requireCopy(dst, r.target, "it was truncated together with a table that awaits its copy", true)
		case r.columnErr != nil:
			dst = f.failChange(dst, r, r.columnErr)
		default:
			dst, truncate.Tables = f.defineOutput(dst, r), append(truncate.Tables, r.output.ID)
		}
	}
	if len(truncate.Tables) > 0 {
		dst = entry.AppendTruncate(dst, truncate)
	}
	return dst, nil
}

type fillKey struct {
	target *Target
	column string
}

// processFill passes the Fill of a published column. Every partition of a target has its own Fill,
// but the applier assigns the value to the whole target, so only the first is passed.
func (f *Filter) processFill(dst []byte, message entry.Message) ([]byte, error) {
	fill, err := entry.ParseFill(message)
	if err != nil {
		return dst, err
	}
	r, err := f.getRoute(fill.Table)
	if err != nil {
		return dst, err
	}
	index := slices.Index(r.inputIndexes, int(fill.ColumnIndex))
	if index < 0 {
		return dst, nil
	}
	if r.columnErr != nil {
		return f.failChange(dst, r, r.columnErr), nil
	}
	if r.target.IsPartitioned {
		key := fillKey{r.target, r.output.Columns[index].Name}
		sentValue, isSent := f.details.fills[key]
		// A table that this transaction created may have gained the column before it was attached.
		isCreated := f.details.change != nil && slices.Contains(f.details.change.Created, r.input.OID)
		if isSent && sentValue == string(fill.Value) {
			return dst, nil
		}
		if isSent || isCreated {
			return f.requireCopy(dst, r.target, "a column was added to one of its partitions separately", r.target.IsExact), nil
		}
		if f.details.fills == nil {
			f.details.isUsed, f.details.fills = true, map[fillKey]string{}
		}
		f.details.fills[key] = string(fill.Value)
	}
	return entry.AppendFill(f.defineOutput(dst, r), entry.Fill{Table: r.output.ID, ColumnIndex: uint16(index), Value: fill.Value}), nil
}

func (f *Filter) processFailure(dst []byte, message entry.Message) ([]byte, error) {
	failure, err := entry.ParseFailure(message)
	if err != nil {
		return dst, err
	}
	member, isPublished := f.slice.bySource[failure.Table]
	if failure.Table == 0 || (isPublished && !f.excluded[member.target.Table.Name]) {
		dst = append(f.startEntry(dst), message...)
	}
	return dst, nil
}
