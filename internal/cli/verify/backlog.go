package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publisher"
)

const (
	// maxBacklogSize limits the memory for the rows that a backlog changes.
	maxBacklogSize = 1 << 30
	// maxRetainedValueSize limits the memory for their values, which only the earliest changes keep.
	maxRetainedValueSize = 64 << 20
	changedRowOverhead   = 100
	valueOverhead        = 32
)

// changedRow is what the backlog shows about one key at the subscriber's position.
type changedRow struct {
	netCount int // inserted rows minus deleted rows
	// hasMovedValues tells that an UPDATE of the key has taken TOAST values, which the log omits, to another key.
	hasMovedValues bool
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
	// omission replaces values for a DELETE that has only the key.
	omission *store.Omission
}

// mergeValues returns the values of a row whose current ones are given, or nil if they are unknown. r may be nil.
func (r *restoration) mergeValues(current []*string) []*string {
	if r == nil || len(r.unchangedIndexes) > 0 && current == nil {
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
	lastingIndexes []int  // the unchanged TOAST columns, for the removal by an UPDATE that keeps the key
	rolledBackLSN  pg.LSN // that of its PREPARE, if the publisher has rolled the change back
}

// tableBacklog holds the changes of one table.
type tableBacklog struct {
	*comparison
	rows    map[string]changedRow
	unkeyed []loggedTuple // whose keys the publisher has yet to compute
	// rolledBackLSNs has, by key, a PREPARE that was rolled back and needs the row as it is at the position.
	rolledBackLSNs map[string]pg.LSN
}

// backlog is the set of commits that the publisher's snapshot has and the subscriber lacks.
type backlog struct {
	*session
	snapshot publisher.ExportedSnapshot
	// startLSN <= positionLSN <= endLSN. The transactions that are prepared at positionLSN follow startLSN.
	startLSN, positionLSN, endLSN pg.LSN

	tables            map[schema.TableName]*tableBacklog
	committedPrepares map[pg.LSN]bool // has those with a verdict after positionLSN, and is false for a rollback
	size, unkeyedSize int
}

// readChanges fills the tables. It reads the log twice, because a Prepare entry precedes its verdict.
func (b *backlog) readChanges(ctx context.Context) error {
	if err := b.readVerdicts(ctx); err != nil {
		return err
	}
	selected := relayset.LogRange{StartLSN: b.startLSN, EndLSN: b.endLSN}
	_, err := b.Relays.ReadSlice(ctx, b.Subscription.Publications, selected, func(reader *logreader.Reader, message entry.Message) error {
		isRemoval := message.GetKind() == entry.MessageUpdate || message.GetKind() == entry.MessageDelete
		if !b.includesEntry(&reader.Header) && (!isRemoval || !b.isRolledBack(&reader.Header)) {
			return nil
		}
		if err := b.addMessage(reader, message); err != nil || b.unkeyedSize < maxBatchSize {
			return err
		}
		return b.computeKeys(ctx)
	})
	if err != nil {
		return err
	}
	return b.computeKeys(ctx)
}

// readVerdicts sets committedPrepares, and skips the tables that the backlog changes other than by rows.
func (b *backlog) readVerdicts(ctx context.Context) error {
	b.startLSN = b.positionLSN
	b.committedPrepares = map[pg.LSN]bool{}
	return b.findDDL(ctx, relayset.LogRange{StartLSN: b.positionLSN, EndLSN: b.endLSN}, b.skipTable, func(header *entry.Header) {
		if header.Kind == entry.CommitPrepared && header.PrepareLSN != 0 {
			b.committedPrepares[header.PrepareLSN] = true
			b.startLSN = min(b.startLSN, header.PrepareLSN)
		} else if header.Kind == entry.RollbackPrepared && header.PrepareLSN >= b.positionLSN {
			b.committedPrepares[header.PrepareLSN] = false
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

func (b *backlog) isRolledBack(header *entry.Header) bool {
	isCommitted, hasVerdict := b.committedPrepares[header.LSN]
	return hasVerdict && !isCommitted
}

func (b *backlog) includesEntry(header *entry.Header) bool {
	if header.Kind == entry.Prepare {
		return b.committedPrepares[header.LSN] && b.snapshot.XIDs.HasEnded(header.XID)
	}
	return header.EndLSN > b.positionLSN && b.snapshot.XIDs.HasEnded(header.XID)
}

func (b *backlog) addMessage(reader *logreader.Reader, message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		row, source, err := reader.ParseRow(message)
		if err != nil || b.tables[source.Name] == nil {
			return err
		}
		b.unkeyedSize += len(message) + valueOverhead*len(source.Columns)
		table := b.tables[source.Name]
		index := len(table.unkeyed)
		err = table.addRow(source, message.GetKind(), row, func() *store.Omission {
			return &store.Omission{XID: reader.Header.XID, Digest: sha256.Sum256(message)}
		})
		if err == nil && b.isRolledBack(&reader.Header) {
			table.unkeyed = append(table.unkeyed[:index], loggedTuple{values: table.unkeyed[index].values, rolledBackLSN: reader.Header.LSN})
		}
		return err
	default:
		return b.reportDDL(reader, message, b.skipTable)
	}
}

// addRow records an UPDATE as the removal of one row and the addition of another.
func (t *tableBacklog) addRow(source *schema.Table, kind entry.MessageKind, row entry.Row, getOmission func() *store.Omission) error {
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
	if kind != entry.MessageInsert && !isOldComplete && !t.publisherSide.hasKey() {
		return fmt.Errorf("table %s has neither a key nor REPLICA IDENTITY FULL, so its pending changes identify no row", t.result.Table)
	}
	switch {
	case kind == entry.MessageInsert:
	case isOldComplete:
		t.unkeyed = append(t.unkeyed, loggedTuple{values: oldValues, count: -1, restoration: &restoration{values: oldValues, isExact: t.publisherSide.hasKey()}})
	case newValues == nil:
		t.unkeyed = append(t.unkeyed, loggedTuple{values: oldValues, count: -1, restoration: &restoration{omission: getOmission()}})
	default:
		previous := t.replaceKey(newValues, oldValues)
		removed := loggedTuple{values: previous, count: -1, restoration: &restoration{values: previous, unchangedIndexes: unchangedIndexes}}
		if reflect.DeepEqual(previous, newValues) {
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
		if len(table.unkeyed) == 0 {
			continue
		}
		rows := make([][]*string, len(table.unkeyed))
		for index, tuple := range table.unkeyed {
			rows[index] = tuple.values
		}
		err := table.publisherSide.hashValues(ctx, transposeRows(rows), func(hashed row) {
			if restored := table.unkeyed[0].restoration; restored != nil {
				restored.content = hashed.content
			}
			b.addTuple(table, hashed.key, table.unkeyed[0])
			table.unkeyed = table.unkeyed[1:]
		})
		if err != nil {
			return err
		}
		table.unkeyed = nil
	}
	if b.size > maxBacklogSize {
		return fmt.Errorf("the keys of the subscriber's pending changes exceed %d MiB; select fewer tables with --table", maxBacklogSize>>20)
	}
	return nil
}

func (b *backlog) addTuple(table *tableBacklog, key string, tuple loggedTuple) {
	changed, isKnown := table.rows[key]
	if !isKnown {
		b.size += len(key) + changedRowOverhead
	}
	if tuple.rolledBackLSN != 0 {
		if !isKnown {
			table.rolledBackLSNs[key] = cmp.Or(table.rolledBackLSNs[key], tuple.rolledBackLSN)
		}
		return
	}
	// Equal rows without a key are interchangeable, so any removal supplies the values.
	isFirst := !isKnown || !table.publisherSide.hasKey() && changed.restoration == nil
	if isFirst && tuple.restoration != nil && b.size < maxRetainedValueSize {
		changed.restoration = tuple.restoration
		b.size += estimateSize(tuple.values)
	}
	if !isKnown {
		changed.lastingIndexes = slices.Clone(tuple.lastingIndexes)
	} else if tuple.count < 0 {
		changed.lastingIndexes = slices.DeleteFunc(changed.lastingIndexes, func(index int) bool { return !slices.Contains(tuple.lastingIndexes, index) })
	}
	changed.hasMovedValues = changed.hasMovedValues || tuple.restoration != nil && len(tuple.restoration.unchangedIndexes) > len(tuple.lastingIndexes)
	changed.netCount += tuple.count
	table.rows[key] = changed
}

func estimateSize(values []*string) (size int) {
	for _, value := range values {
		if value != nil {
			size += len(*value) + valueOverhead
		}
	}
	return size
}
