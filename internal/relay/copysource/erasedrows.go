package copysource

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// erasedTable is what the erased commits have done to one target.
type erasedTable struct {
	target *publication.Target // at the stream's position
	// columns identify a row. They are a key, or with isKeyless all published columns.
	columns   []schema.Column
	isKeyless bool
	// method is valid if isChanged. wholeReason is as in protocol.ErasedTable.
	isChanged   bool
	method      entry.RewindMethod
	wholeReason string
}

// erasedRowFinder reduces the erased changes of some targets to the rows that they have left on the subscriber.
type erasedRowFinder struct {
	tables      []*erasedTable
	indexes     map[schema.TableName]int // into tables
	descriptors map[schema.TableID]*schema.Table
	// changes sorts the changes by key, and then by time. An element has the index of the table, the texts of its columns, and changeSuffixSize bytes.
	changes     *keySet
	changeCount uint64
	commitCount int64
}

const (
	// changeSuffixSize covers the big-endian number of a change, and its entry.MessageKind.
	changeSuffixSize = 9
	// maxIdentifyingSize limits the values by which an erased row is identified.
	maxIdentifyingSize = 1 << 20
)

// findErasedRows reads the changes up to anchor. isSelected takes the targets at the position. The caller closes the result unless there is an error.
func (p *copyPlanner) findErasedRows(ctx context.Context, anchor pg.Anchor, directory string, isSelected func(schema.TableName) bool) (*erasedRowFinder, error) {
	state, err := p.ReadState(ctx, p.Position)
	if err != nil {
		return nil, err
	}
	targets, err := publication.ResolveSlice(state, p.Publications)
	if err != nil {
		return nil, p.newBlockedError(err)
	}
	f := &erasedRowFinder{indexes: map[schema.TableName]int{}, descriptors: map[schema.TableID]*schema.Table{}, changes: newKeySet(directory, maxKeySetSize)}
	var names []schema.TableName
	for index := range targets {
		if target := &targets[index]; isSelected(target.Table.Name) {
			f.indexes[target.Table.Name] = len(f.tables)
			table := &erasedTable{target: target, columns: listUniqueKey(target, state.Relations.Get(target.Table.OID).Definition)}
			if table.columns == nil {
				table.columns, table.isKeyless = target.Table.Columns, true
			}
			f.tables = append(f.tables, table)
			names = append(names, target.Table.Name)
		}
	}
	if err = p.readErasedChanges(ctx, anchor, names, f.observeMessage); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *erasedRowFinder) close() { f.changes.close() }

// listUniqueKey returns published columns whose values identify a row of target after every change, or nil. definition may be nil.
func listUniqueKey(target *publication.Target, definition *schema.Definition) (columns []schema.Column) {
	table := target.Table
	var numbers []int16
	if table.Identity == schema.IdentityKey {
		numbers = table.ListKeyNumbers()
	} else if definition != nil {
		for _, index := range definition.Indexes {
			if index.Has(schema.IndexPrimary) && !index.Has(schema.IndexDeferrable|schema.IndexTemporal) {
				numbers = index.Columns
			}
		}
	}
	for _, number := range numbers {
		index := table.FindColumnByNumber(number)
		if index < 0 {
			return nil
		}
		columns = append(columns, table.Columns[index])
	}
	if table.Identity == schema.IdentityKey && target.IsPartitioned && !target.IsKeyUnique(table) {
		return nil
	}
	return columns
}

// requireWholeCopy takes a table that has a change.
func (t *erasedTable) requireWholeCopy(reason string) {
	t.isChanged, t.method, t.wholeReason = true, entry.RewindWhole, cmp.Or(t.wholeReason, reason)
}

// findTable accepts a nil finder, and returns nil if there is no such table.
func (f *erasedRowFinder) findTable(name schema.TableName) *erasedTable {
	if f == nil {
		return nil
	}
	if index, exists := f.indexes[name]; exists {
		return f.tables[index]
	}
	return nil
}

func (f *erasedRowFinder) observeMessage(message entry.Message) error {
	const undecodableReason = "an erased transaction has a change that row messages do not describe"
	switch message.GetKind() {
	case entry.MessageBegin:
		var header entry.Header
		err := entry.ParseBegin(message, &header)
		if header.Kind == entry.Commit {
			f.commitCount++
		}
		return err
	case entry.MessageEnd:
		return nil
	case entry.MessageTable:
		descriptor, err := entry.ParseTable(message)
		if err == nil {
			f.descriptors[descriptor.ID] = descriptor
		}
		return err
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		return f.observeRow(message)
	case entry.MessageTruncate:
		truncate, err := entry.ParseTruncate(message)
		for _, id := range truncate.Tables {
			f.findTable(f.descriptors[id].Name).requireWholeCopy("an erased transaction has truncated it")
		}
		return err
	case entry.MessageSchemaChange: // the truncation of partitions
		changes, err := entry.ParseSchemaChange(message)
		for index := 0; err == nil && index < len(changes); index++ {
			err = f.requireWholeCopy(func(table *schema.Table) bool { return table.OID == changes[index].GetTableOID() }, "an erased transaction has truncated a partition")
		}
		return err
	case entry.MessageCopyRequired:
		required, err := entry.ParseCopyRequired(message)
		return cmp.Or(err, f.requireWholeCopy(func(table *schema.Table) bool { return table.Name == required.Table }, required.Reason))
	case entry.MessageFailure:
		failed, err := entry.ParseFailure(message)
		return cmp.Or(err, f.requireWholeCopy(func(table *schema.Table) bool { return table.OID == failed.Table }, undecodableReason))
	default:
		return fmt.Errorf("an erased transaction has an unexpected message of kind %q", message.GetKind())
	}
}

func (f *erasedRowFinder) requireWholeCopy(isMatch func(*schema.Table) bool, reason string) error {
	index := slices.IndexFunc(f.tables, func(table *erasedTable) bool { return isMatch(table.target.Table) })
	if index < 0 {
		return errors.New("an erased transaction has a change of an unknown table: " + reason)
	}
	f.tables[index].requireWholeCopy(reason)
	return nil
}

func (f *erasedRowFinder) observeRow(message entry.Message) error {
	kind := message.GetKind()
	descriptor := f.descriptors[entry.AppendTableIDs(make([]schema.TableID, 0, 1), message)[0]]
	table := f.findTable(descriptor.Name)
	if table.isChanged = true; kind != entry.MessageInsert {
		table.method = max(table.method, entry.RewindKeys)
	}
	if table.method == entry.RewindWhole {
		return nil
	}
	oldValues, newValues, err := splitVersions(message, descriptor)
	if err != nil {
		return err
	}
	oldKey, newKey := f.encodeKey(descriptor, kind, oldValues), f.encodeKey(descriptor, kind, newValues)
	switch {
	case oldKey == nil || newKey == nil:
		table.requireWholeCopy("it has no key that identifies the rows of its erased changes")
		return nil
	case slices.Equal(oldKey, newKey):
		return f.addChange(newKey, kind)
	default:
		return cmp.Or(f.addChange(oldKey, entry.MessageDelete), f.addChange(newKey, entry.MessageInsert))
	}
}

// encodeKey returns the prefix of an element of changes, or nil if a change of that kind does not show the key.
func (f *erasedRowFinder) encodeKey(descriptor *schema.Table, kind entry.MessageKind, values []entry.Value) []byte {
	table := f.findTable(descriptor.Name)
	var texts []entry.TextValue
	size := 0
	for _, column := range table.columns {
		index := descriptor.FindColumn(column.Name)
		if index < 0 || values[index].IsUnchanged() || kind != entry.MessageInsert && (table.isKeyless || !descriptor.Columns[index].IsKey) {
			return nil
		}
		if size += len(values[index]); size > maxIdentifyingSize {
			return nil
		}
		value := entry.TextValue{IsNull: values[index].IsNull()}
		if !value.IsNull {
			text, err := datum.AppendText(nil, descriptor.Columns[index].Type, values[index].GetData())
			if err != nil {
				return nil
			}
			value.Text = string(text)
		}
		texts = append(texts, value)
	}
	if texts == nil {
		return nil
	}
	return entry.AppendTextValues(codec.AppendInteger(nil, uint32(f.indexes[descriptor.Name])), texts)
}

func (f *erasedRowFinder) addChange(key []byte, kind entry.MessageKind) error {
	f.changeCount++
	return f.changes.addKey(append(binary.BigEndian.AppendUint64(key, f.changeCount), byte(kind)))
}

// visitRows passes the columns of each row whose last change is no deletion, grouped by table. It omits the tables with entry.RewindWhole.
// isInserted selects entry.ErasedDelete.
func (f *erasedRowFinder) visitRows(visit func(table *erasedTable, values []entry.TextValue, isInserted bool) error) error {
	var currentKey string
	var isInserted, exists bool
	finishKey := func() error {
		if !exists {
			return nil
		}
		reader := codec.NewReader([]byte(currentKey))
		if table := f.tables[codec.ReadInteger[uint32](reader)]; table.method != entry.RewindWhole {
			return visit(table, entry.ReadTextValues(reader), isInserted)
		}
		return nil
	}
	err := f.changes.visitChunks(1, func(changes []string) (err error) {
		key, kind := changes[0][:len(changes[0])-changeSuffixSize], entry.MessageKind(changes[0][len(changes[0])-1])
		if key != currentKey || exists && kind == entry.MessageInsert { // the latter is another row of a table without a key
			err = finishKey()
			currentKey, isInserted = key, false
		}
		isInserted, exists = isInserted || kind == entry.MessageInsert, kind != entry.MessageDelete
		return err
	})
	if err != nil {
		return err
	}
	return finishKey()
}

// openErasedPlanner returns a planner that reads the history which ends at anchor. The caller closes its Log.
func (p *copyPlanner) openErasedPlanner(ctx context.Context, anchor pg.Anchor) (*copyPlanner, error) {
	log, err := p.ErasedLogs.FindLog(ctx, anchor)
	if err != nil {
		return nil, err
	}
	sender := *p.Sender
	sender.Log, sender.OnCorruption = log.Log, func(error) {}
	return newCopyPlanner(&sender), nil
}

// errErasedLogUnusable reports that the relay cannot tell the changes of the erased commits.
var errErasedLogUnusable = errors.New("the erased transactions are unavailable")

// readErasedChanges passes to visit the commits from the position to anchor, with their changes of the named targets. A row may lack its TOAST values.
func (p *copyPlanner) readErasedChanges(ctx context.Context, anchor pg.Anchor, names []schema.TableName, visit func(entry.Message) error) error {
	erased, err := p.openErasedPlanner(ctx, anchor)
	if err != nil {
		return fmt.Errorf("%w: %w", errErasedLogUnusable, err)
	}
	defer erased.Log.Close()
	next := func(messages []byte) error { return entry.ForEachMessage(messages, visit) }
	state, err := erased.ReadState(ctx, p.Position)
	if err == nil {
		filter := publication.NewFixedFilter(p.Publications, state, names)
		filter.EntryReader = keyReader{erased.NewEntryReader(ctx, next)}
		changes := stream.NewMessageFilter(func(message entry.Message) (bool, error) {
			return message.GetKind() != entry.MessageAddedColumnValue, nil
		}, stream.NewFilterHandler(filter, next))
		err = stream.ReadRange(ctx, erased.GetLogSource(), p.Position, anchor.LSN, stream.NewResolver(ctx, erased.GetLogSource(), changes))
	}
	// The error of this log must not count as one of the slot.
	if _, isUnreadable := errors.AsType[*stream.ReadError](err); isUnreadable {
		return fmt.Errorf("%w: %s", errErasedLogUnusable, err.Error())
	}
	return err
}

// newPositionSnapshot returns a snapshot that lacks exactly the entries after the position.
func (p *copyPlanner) newPositionSnapshot() *protocol.CopySnapshot {
	return &protocol.CopySnapshot{OldestActiveLSN: p.Position, End: pg.Position{LSN: p.Position}}
}
