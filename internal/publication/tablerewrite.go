package publication

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// A table rewrite replaces all rows of a source, so the filter announces the replacement at the start of the entry
// and omits the source's changes until its last table rewrite. The applier takes the inserts that follow, up to the
// first other change of the target, as the new rows.

var errInterleavedTableRewrite = errors.New("its rows were changed between the rewrites of two of its partitions")

// errAwaitsTableRewrite directs the changes that precede a table rewrite to processOmittedChange.
var errAwaitsTableRewrite = errors.New("a refill replaces the row")

func isRewritten(target *Target, change *schema.Change) bool {
	return slices.ContainsFunc(listExistingOIDs(target, change), func(oid pg.OID) bool { return slices.Contains(change.Rewritten, oid) })
}

func findTableRewrite(change *schema.Change, table pg.OID) (schema.TableRewrite, bool) {
	index := slices.IndexFunc(change.TableRewrites, func(tableRewrite schema.TableRewrite) bool { return tableRewrite.Table == table })
	if index < 0 {
		return schema.TableRewrite{}, false
	}
	return change.TableRewrites[index], true
}

func describeRewrite(target *Target, change *schema.Change) (rewrite schema.Rewrite) {
	for _, tableRewrite := range change.TableRewrites {
		if target.members[tableRewrite.Table].Table != nil && !target.isOutsideSlice(tableRewrite.Table) {
			rewrite.FileNode = max(rewrite.FileNode, tableRewrite.FileNode)
			rewrite.WasUnlogged = rewrite.WasUnlogged || slices.Contains(change.Relogged, tableRewrite.Table)
			rewrite.MayLackConversions = change.MayLackConversions
		}
	}
	for _, conversion := range change.Conversions {
		if rewrite.FileNode != 0 && conversion.Table == target.Table.OID && target.Table.FindColumnByNumber(conversion.Column) >= 0 {
			rewrite.ConvertedColumns = append(rewrite.ConvertedColumns, conversion.Column)
		}
	}
	return rewrite
}

// awaitTableRewrites omits the changes of the target's sources that the entry table rewrites, and returns those that existed before.
func (d *changeDescriber) awaitTableRewrites(target *Target) (existingOIDs []pg.OID) {
	change := d.details.change
	isReplaced := isRewritten(target, change)
	for _, oid := range target.GetSourceOIDs() {
		tableRewrite, hasNewRows := findTableRewrite(change, oid)
		isCreated := slices.Contains(change.Created, oid)
		if hasNewRows && (isReplaced || isCreated) {
			d.awaitTableRewrite(tableRewrite)
			if !isCreated {
				existingOIDs = append(existingOIDs, oid)
			}
		}
	}
	return existingOIDs
}

func (d *changeDescriber) awaitTableRewrite(tableRewrite schema.TableRewrite) {
	if d.details.awaitedTableRewrites == nil {
		d.details.awaitedTableRewrites = map[pg.OID]schema.TableRewrite{}
		d.details.omittedChanges = map[pg.OID]*omittedChanges{}
	}
	d.details.awaitedTableRewrites[tableRewrite.Table] = tableRewrite
	d.details.omittedChanges[tableRewrite.Table] = &omittedChanges{isUpdated: map[int16]bool{}}
}

// omitRows omits the changes of a target until the end of the entry, by awaiting table rewrites that no message has.
func (d *changeDescriber) omitRows(target *Target) {
	for _, oid := range target.GetSourceOIDs() {
		d.awaitTableRewrite(schema.TableRewrite{Table: oid, IsEmpty: true})
	}
}

// lacksRewrittenRows reports whether some of the rows that replace those of a target are still to come.
func (d *changeDescriber) lacksRewrittenRows(target *Target) bool {
	for oid, tableRewrite := range d.details.awaitedTableRewrites {
		if !tableRewrite.IsEmpty && target.members[oid].Table != nil && !slices.Contains(d.details.change.Created, oid) {
			return true
		}
	}
	return false
}

// isRowReplacementAnnounced reports whether the awaited table rewrite of a source replaces rows that the subscriber has.
func (d *changeDescriber) isRowReplacementAnnounced(target *Target, source pg.OID) bool {
	return !d.excluded[target.Table.Name] && d.details.awaitedTableRewrites[source].FileNode != 0 && !slices.Contains(d.details.change.Created, source)
}

// omittedChanges summarizes the changes of a source that precede its last table rewrite.
type omittedChanges struct {
	hasRemovedRows bool           // since the last TableRewrite message
	isUpdated      map[int16]bool // by the source's attnum, as in schema.TableChange.UpdatedColumns
}

// processOmittedChange reports the columns that a change before a table rewrite may have updated, because the applier pairs
// the previous rows with the new ones by their keys. An insert after a removal can reuse a key, as when rows move
// between partitions.
func (f *Filter) processOmittedChange(dst []byte, r *route, message entry.Message) ([]byte, error) {
	member := f.slice.bySource[r.input.OID]
	if message.GetKind() == entry.MessageInsert && f.needsInsertNotice(member.target, r.input) {
		dst = f.appendInsertNotice(dst, member.target)
	}
	omitted := f.details.omittedChanges[r.input.OID]
	reportedCount := len(omitted.isUpdated)
	switch kind := message.GetKind(); {
	case kind == entry.MessageDelete:
		omitted.hasRemovedRows = true
	case kind == entry.MessageUpdate:
		if err := omitted.addUpdate(r, message); err != nil {
			return dst, err
		}
	case omitted.hasRemovedRows:
		r.insert.isPublished = false
		for _, column := range r.input.Columns {
			omitted.isUpdated[column.Number] = true
		}
	}
	if len(omitted.isUpdated) == reportedCount {
		return dst, nil
	}
	change := newTableChange(member.target, member.target)
	for _, column := range member.target.Table.Columns {
		if index := member.source.Table.FindColumn(column.Name); index >= 0 && omitted.isUpdated[member.source.Table.Columns[index].Number] {
			change.UpdatedColumns = append(change.UpdatedColumns, column.Number)
		}
	}
	if change.UpdatedColumns == nil {
		return dst, nil
	}
	return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{change}), nil
}

// addUpdate marks all columns but those of the replica identity that have kept their values.
func (o *omittedChanges) addUpdate(r *route, message entry.Message) error {
	row, err := entry.ParseRow(message)
	if err == nil && len(row.Old) > 0 {
		err = row.Old.Split(r.values)
	}
	if err != nil {
		return err
	}
	for index, column := range r.input.Columns {
		var value entry.Value
		if value, row.New, err = row.New.CutValue(); err != nil {
			return err
		}
		if !column.IsKey || len(row.Old) > 0 && !value.IsUnchanged() && !bytes.Equal(value, r.values[index]) {
			o.isUpdated[column.Number] = true
		}
	}
	return nil
}

// errEndsTableRewrite directs an insert to appendTableRewriteEnd first.
var errEndsTableRewrite = errors.New("the insert follows the rows of the rewrite")

// endsTableRewrite reports whether an insert of a route is the first that follows the last table rewrite of its target.
func (d *changeDescriber) endsTableRewrite(r *route) bool {
	return slices.Contains(d.details.rewrittenTargets, r.target) && d.details.change.HasOrigins && r.input.Origin&schema.OriginTableRewrite == 0 && !d.lacksRewrittenRows(r.target)
}

func (f *Filter) appendTableRewriteEnd(dst []byte, target *Target) []byte {
	f.details.rewrittenTargets = slices.DeleteFunc(f.details.rewrittenTargets, func(other *Target) bool { return other == target })
	notice := newTableChange(target, target)
	notice.EndsTableRewrite = true
	return f.appendTableRewriteNotice(dst, notice)
}

// errNeedsInsertNotice directs an insert to appendInsertNotice first.
var errNeedsInsertNotice = errors.New("the inserted row is among the rows of the rewrite")

// needsInsertNotice reports whether an insert with the descriptor input may be the first that adds a row to the table rewrite of target.
func (d *changeDescriber) needsInsertNotice(target *Target, input *schema.Table) bool {
	return slices.Contains(d.details.rewrittenTargets, target) && !slices.Contains(d.details.insertedTargets, target) && input.Origin&schema.OriginTableRewrite == 0
}

func (f *Filter) appendInsertNotice(dst []byte, target *Target) []byte {
	f.details.insertedTargets = append(f.details.insertedTargets, target)
	notice := newTableChange(target, target)
	notice.HasInserts = true
	return f.appendTableRewriteNotice(dst, notice)
}

func (f *Filter) appendTableRewriteNotice(dst []byte, notice schema.TableChange) []byte {
	f.discardRoutes()
	if f.excluded[notice.After.Table.Name] || f.getEntryKind() == entry.CommitPrepared {
		return dst
	}
	return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{notice})
}

func (f *Filter) processTableRewrite(message entry.Message) error {
	tableRewrite, err := entry.ParseTableRewrite(message)
	if omitted := f.details.omittedChanges[tableRewrite.Table]; omitted != nil {
		omitted.hasRemovedRows = false // the inserts that follow are the rows that remain
	}
	if err == nil && f.details.awaitedTableRewrites[tableRewrite.Table] == tableRewrite {
		delete(f.details.awaitedTableRewrites, tableRewrite.Table)
		f.discardRoutes()
	}
	return err
}

// requireMissingTableRewrites handles a transaction whose Prepare entry was written by version 1, without table rewrites.
func (f *Filter) requireMissingTableRewrites(dst []byte) []byte {
	for _, oid := range slices.Sorted(maps.Keys(f.details.awaitedTableRewrites)) {
		if target := f.slice.bySource[oid].target; f.details.awaitedTableRewrites[oid].FileNode != 0 && f.getEntryKind() == entry.Commit {
			dst = f.requireCopy(dst, target, "the change log lacks the rows of its rewrite", target.IsFullyPublished)
		}
	}
	return dst
}
