package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publisher"
)

const (
	// maxBacklogSize limits the memory for the rows that a backlog changes first, and for sorting the keys of the others (spill.go).
	maxBacklogSize     = 64 << 20
	changedRowOverhead = 100
	valueOverhead      = 32

	writeActions = schema.ActionInsert | schema.ActionUpdate
)

// changedRow is what the backlog shows about one key at the subscriber's position.
type changedRow struct {
	netCount int // inserted rows minus deleted rows
	// requiredCount is the number of rows without which a change would fail.
	requiredCount int
	// lastingIndexes are the TOAST columns that every change leaves as they are at the position.
	lastingIndexes []int
	// restoration is nil if the backlog does not start by updating or deleting the row, or has no room for it.
	restoration *restoration
}

// restoration lets the first change of a row succeed on a subscriber that lacks the row.
type restoration struct {
	values []*string // by column
	// isExact tells that values are those at the position, as with REPLICA IDENTITY FULL. content is then their hash.
	isExact bool
	content content
	// unchangedIndexes are the columns that the log omits. The publisher's current row supplies them.
	unchangedIndexes []int
	// omission is set if the log lacks the values. digest and update then describe the change's message.
	omission *store.Omission
	digest   store.MessageDigest
	update   *loggedUpdate // nil for a DELETE
}

// mergeValues returns the values of a row whose current ones are given, or nil if they are unknown. r may be nil.
func (r *restoration) mergeValues(current []*string) []*string {
	if r == nil || r.omission != nil || len(r.unchangedIndexes) > 0 && current == nil {
		return current
	}
	values := slices.Clone(r.values)
	for _, index := range r.unchangedIndexes {
		values[index] = current[index]
	}
	return values
}

// loggedTuple is a row that a change has added (count 1) or removed (count -1).
type loggedTuple struct {
	values         []*string
	count          int
	restoration    *restoration
	lastingIndexes []int // the unchanged TOAST columns, for the removal by an UPDATE that keeps the key
}

// tableBacklog holds the changes of one table.
type tableBacklog struct {
	*comparison
	rows          map[string]changedRow
	unkeyed       []loggedTuple   // whose keys the publisher has yet to compute
	selectedKeys  map[string]bool // nil selects all
	changeFilters map[schema.TableID]*changeFilter
	// storedOmissions are those of earlier repairs.
	storedOmissions store.Omissions
	// sorter has the keys that rows lacks, after spillPrefix.
	sorter         *tupleSorter
	spillPrefix    string
	hasSpilledRows bool
}

// backlog is the set of commits that the publisher's snapshot has and the subscriber lacks.
type backlog struct {
	*session
	snapshot            publisher.ExportedSnapshot
	state               *order.State
	positionLSN, endLSN pg.LSN
	hasPendingEntry     bool

	tables map[schema.TableName]*tableBacklog
	// commitEndLSNs has, by prepare LSN, the end of each COMMIT PREPARED after positionLSN.
	commitEndLSNs     map[pg.LSN]pg.LSN
	size, unkeyedSize int
	sorter            *tupleSorter
	// stopLSN is 0 without Options.SelectsConflict. stopHeader is that of its entry, unless that precedes the position.
	stopLSN    pg.LSN
	stopHeader entry.Header
	// collectKey, unless nil, receives the keys in place of the tables' rows.
	collectKey func(*tableBacklog, string) error
	// isInConflict has the tables that the transaction at stopLSN changes, also the skipped ones.
	isInConflict map[schema.TableName]bool
}

func (o *Options) getMaxBacklogSize() int { return cmp.Or(o.maxBacklogSize, maxBacklogSize) }

// readBacklog fills the tables. It reads the log twice, because a Prepare entry precedes its verdict.
func (b *backlog) readBacklog(ctx context.Context) error {
	err := b.readVerdicts(ctx)
	if err == nil && b.selectsKeys() {
		err = b.selectKeys(ctx)
	}
	if err != nil {
		return err
	}
	if err = cmp.Or(b.readChanges(ctx), b.sorter.finish()); err != nil {
		return fmt.Errorf("read the subscriber's pending changes: %w", err)
	}
	return nil
}

// readChanges follows readVerdicts.
func (b *backlog) readChanges(ctx context.Context) error {
	visit := b.newVisitor(ctx, b.includesEntry)
	earlierLSNs := slices.DeleteFunc(slices.Sorted(maps.Keys(b.commitEndLSNs)), func(lsn pg.LSN) bool { return lsn >= b.positionLSN })
	if err := b.Relays.ReadPrepares(ctx, b.Subscription, b.positionLSN, earlierLSNs, visit); err != nil {
		return err
	}
	if _, err := b.Relays.ReadSubscription(ctx, b.Subscription, relayset.LogRange{StartLSN: b.positionLSN, EndLSN: b.endLSN}, visit); err != nil {
		return err
	}
	return b.computeKeys(ctx)
}

// readVerdicts sets commitEndLSNs, and skips the tables that the backlog changes other than by rows.
func (b *backlog) readVerdicts(ctx context.Context) error {
	b.commitEndLSNs = map[pg.LSN]pg.LSN{}
	return b.findDDL(ctx, relayset.LogRange{StartLSN: b.positionLSN, EndLSN: b.endLSN}, b.skipTable, func(header *entry.Header) {
		if header.LSN == b.stopLSN && header.Kind != entry.Heartbeat {
			b.stopHeader = *header
		}
		_, isPrepared := b.state.Prepared[header.PrepareLSN]
		b.hasPendingEntry = b.hasPendingEntry || header.Kind == entry.Commit || header.Kind == entry.Prepare || header.IsVerdict() && isPrepared
		if header.Kind == entry.CommitPrepared && header.PrepareLSN != 0 {
			b.commitEndLSNs[header.PrepareLSN] = header.EndLSN
		}
	})
}

func (b *backlog) skipTable(name schema.TableName, reason string) {
	if table := b.tables[name]; table != nil {
		table.result.IsSkipped = true
		table.result.IsBehind = true
		table.result.Note = reason
		delete(b.tables, name)
	}
}

func (b *backlog) includesEntry(header *entry.Header) bool {
	if header.Kind == entry.Prepare {
		return b.commitEndLSNs[header.LSN] != 0 && b.snapshot.XIDs.HasEnded(header.XID)
	}
	return header.EndLSN > b.positionLSN && b.snapshot.XIDs.HasEnded(header.XID)
}

func (b *backlog) addMessage(reader *logreader.Reader, message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		row, source, err := reader.ParseRow(message)
		if err == nil && b.collectKey != nil {
			b.isInConflict[source.Name] = true
		}
		if err != nil || b.tables[source.Name] == nil {
			return err
		}
		table := b.tables[source.Name]
		if !b.admitChange(table, source, message.GetKind(), row) {
			return nil
		}
		b.unkeyedSize += len(message) + valueOverhead*len(source.Columns)
		return table.addRow(source, message.GetKind(), row, func() *restoration {
			endLSN := cmp.Or(b.commitEndLSNs[reader.Header.LSN], reader.Header.EndLSN)
			omitted := &restoration{omission: &store.Omission{XID: reader.Header.XID, EndLSN: endLSN}, digest: sha256.Sum256(message)}
			if message.GetKind() == entry.MessageUpdate {
				omitted.update = &loggedUpdate{message: slices.Clone(message), source: source}
			}
			return omitted
		})
	default:
		return b.reportDDL(reader, message, b.skipTable)
	}
}

// admitChange reports whether a change may concern a compared row of table. It skips the table if that cannot be known.
func (b *backlog) admitChange(table *tableBacklog, source *schema.Table, kind entry.MessageKind, row entry.Row) bool {
	filter := table.getChangeFilter(source, b.collectKey != nil)
	if kind != entry.MessageInsert && !filter.isKeyLogged {
		b.skipTable(source.Name, "the replica identity of one of its pending changes lacks the table's key")
		return false
	}
	return filter.mayBeSelected(row)
}

// isKeyLogged reports whether an UPDATE or DELETE of source shows the former key of the comparison. A partition can have its own replica identity.
func (t *tableBacklog) isKeyLogged(source *schema.Table) bool {
	return source.Identity == schema.IdentityFull || t.publisherSide.hasKey() && !slices.ContainsFunc(t.publisherSide.listKeyColumns(), func(key published.Column) bool {
		index := source.FindColumn(key.Name)
		return index < 0 || !source.Columns[index].IsKey
	})
}

// addRow records an UPDATE as the removal of one row and the addition of another.
func (t *tableBacklog) addRow(source *schema.Table, kind entry.MessageKind, row entry.Row, buildOmission func() *restoration) error {
	oldValues, _, oldErr := t.convertTuple(source, row.Old)
	newValues, unchangedIndexes, newErr := t.convertTuple(source, row.New)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	isOldComplete := source.Identity == schema.IdentityFull
	unchangedIndexes = slices.DeleteFunc(unchangedIndexes, func(index int) bool {
		if oldValues != nil {
			newValues[index] = oldValues[index]
		}
		return newValues[index] != nil
	})
	switch {
	case kind == entry.MessageInsert:
	case isOldComplete:
		t.unkeyed = append(t.unkeyed, loggedTuple{values: oldValues, count: -1, restoration: &restoration{values: oldValues, isExact: t.publisherSide.hasKey() && t.target.IsFullyPublished}})
	case newValues == nil:
		t.unkeyed = append(t.unkeyed, loggedTuple{values: oldValues, count: -1, restoration: buildOmission()})
	default:
		previous := t.replaceKey(newValues, oldValues)
		removed := loggedTuple{values: previous, count: -1, restoration: buildOmission()}
		if reflect.DeepEqual(previous, newValues) && t.target.GetCompleteActions()&writeActions == writeActions {
			removed.lastingIndexes = unchangedIndexes
		}
		t.unkeyed = append(t.unkeyed, removed)
	}
	if newValues != nil {
		t.unkeyed = append(t.unkeyed, loggedTuple{values: newValues, count: 1})
	}
	return nil
}

// replaceKey returns values with the key of keyValues, unless that is nil.
func (t *tableBacklog) replaceKey(values, keyValues []*string) []*string {
	if keyValues == nil {
		return values
	}
	values = slices.Clone(values)
	for _, index := range t.publisherSide.keyIndexes {
		values[index] = keyValues[index]
	}
	return values
}

// computeKeys moves the unkeyed tuples of all tables to their rows.
func (b *backlog) computeKeys(ctx context.Context) error {
	b.unkeyedSize = 0
	for _, table := range b.tables {
		keys := make([]string, len(table.unkeyed))
		var rows [][]*string // that need the publisher
		var indexes []int    // of rows in table.unkeyed
		for index, tuple := range table.unkeyed {
			keys[index] = table.formatPlainKey(tuple.values)
			if keys[index] == "" || tuple.restoration != nil && tuple.restoration.isExact && table.isSelected(keys[index]) {
				rows, indexes = append(rows, tuple.values), append(indexes, index)
			}
		}
		err := table.publisherSide.hashValues(ctx, rows, func(hashed row) {
			if restored := table.unkeyed[indexes[0]].restoration; restored != nil {
				restored.content = hashed.content
			}
			keys[indexes[0]], indexes = hashed.key, indexes[1:]
		})
		for index := 0; err == nil && index < len(keys); index++ {
			err = b.addTuple(table, keys[index], table.unkeyed[index])
		}
		if err != nil {
			return err
		}
		table.unkeyed = nil
	}
	return nil
}

func (t *tableBacklog) isSelected(key string) bool {
	return t.selectedKeys == nil || t.selectedKeys[key]
}

func (b *backlog) addTuple(table *tableBacklog, key string, tuple loggedTuple) error {
	if b.collectKey != nil {
		return b.collectKey(table, key)
	}
	if !table.isSelected(key) {
		return nil
	}
	changed, isKnown := table.rows[key]
	// findMismatches needs the restoration of a row that an earlier repair has left absent. Only the first change of a key has such an omission.
	hasRoom := b.size < b.getMaxBacklogSize() || table.selectedKeys != nil || table.publisherSide.hasKey() && table.hasStoredOmission(tuple.restoration)
	if !isKnown && !hasRoom {
		table.hasSpilledRows = true
		return table.sorter.addTuple(table.spillPrefix+key, tuple)
	}
	if !isKnown {
		b.size += len(key) + changedRowOverhead
	}
	// Equal rows without a key are interchangeable, so any removal supplies the values.
	isFirst := !isKnown || !table.publisherSide.hasKey() && changed.restoration == nil
	if isFirst && tuple.restoration != nil && hasRoom {
		changed.restoration = tuple.restoration
		b.size += changedRowOverhead + estimateSize(tuple.values)
	}
	changed.addTuple(tuple, isKnown)
	table.rows[key] = changed
	return nil
}

// hasStoredOmission reports whether an earlier repair has told the applier to omit the change of first, which may be nil.
func (t *tableBacklog) hasStoredOmission(first *restoration) bool {
	return first != nil && first.omission != nil && t.storedOmissions[first.digest].XID == first.omission.XID
}

// addTuple takes the next tuple of the row's key. isKnown reports that there was an earlier one.
func (r *changedRow) addTuple(tuple loggedTuple, isKnown bool) {
	if !isKnown {
		r.lastingIndexes = slices.Clone(tuple.lastingIndexes)
	} else if tuple.count < 0 {
		r.lastingIndexes = slices.DeleteFunc(r.lastingIndexes, func(index int) bool { return !slices.Contains(tuple.lastingIndexes, index) })
	}
	r.netCount += tuple.count
	r.requiredCount = max(r.requiredCount, -r.netCount)
	if r.requiredCount+r.netCount > 1 { // an unpublished change has removed the first row of the key
		r.lastingIndexes = nil
	}
}

func estimateSize(values []*string) (size int) {
	for _, value := range values {
		if value != nil {
			size += len(*value) + valueOverhead
		}
	}
	return size
}
