package copysource

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// A bloomFilter with more than maxExactHashCount elements takes 16 MiB, and has about one false positive in 10^10 with a million elements.
const (
	bloomBitCount     = 1 << 27
	bloomProbeCount   = 8
	maxExactHashCount = 1 << 16
)

// bloomFilter is a set of hashes with false positives. The zero value is empty.
type bloomFilter struct {
	exactHashes map[uint64]struct{} // the first maxExactHashCount elements
	bits        []byte              // the others
}

func (f *bloomFilter) isEmpty() bool { return f.exactHashes == nil }

func getBloomBit(hash uint64, probe uint32) (index uint32, mask byte) {
	bit := (uint32(hash) + probe*uint32(hash>>32)) % bloomBitCount
	return bit / 8, 1 << (bit % 8)
}

func (f *bloomFilter) addHash(hash uint64) {
	if f.isEmpty() {
		f.exactHashes = map[uint64]struct{}{}
	}
	if _, exists := f.exactHashes[hash]; exists || len(f.exactHashes) < maxExactHashCount {
		f.exactHashes[hash] = struct{}{}
		return
	}
	if f.bits == nil {
		f.bits = make([]byte, bloomBitCount/8)
	}
	for probe := range uint32(bloomProbeCount) {
		index, mask := getBloomBit(hash, probe)
		f.bits[index] |= mask
	}
}

func (f *bloomFilter) mayContainHash(hash uint64) bool {
	if _, exists := f.exactHashes[hash]; exists {
		return true
	}
	for probe := range uint32(bloomProbeCount) {
		if index, mask := getBloomBit(hash, probe); f.bits == nil || f.bits[index]&mask == 0 {
			return false
		}
	}
	return true
}

// trackedTable is the state of a keyTracker for one table.
type trackedTable struct {
	target      *publication.Target
	definition  *schema.Definition // may be nil
	columnNames [][]byte
	storedNames []string // those of columnNames that existed at the stream's position
	// needsReleasedKeys is as in protocol.StagedTable.
	needsReleasedKeys bool
	// storesSlice reports that the row filter at the stream's position has passed every row that the last one passes.
	storesSlice bool
	// unboundedRemovalLSN is that of the first entry that truncates or removes a partition whose rows no condition selects, or 0.
	unboundedRemovalLSN pg.LSN
	isUnknown           bool // see entry.KeyUnknown
	// firstExitLSN is the first entry that updates a row out of the last row filter, and hasReentry reports a later update into it.
	firstExitLSN pg.LSN
	hasReentry   bool
}

func (t *trackedTable) addUnboundedRemoval(lsn pg.LSN) {
	t.unboundedRemovalLSN = min(cmp.Or(t.unboundedRemovalLSN, lsn), lsn)
}

func (t *trackedTable) followsUnboundedRemoval(lsn pg.LSN) bool {
	return t.unboundedRemovalLSN != 0 && t.unboundedRemovalLSN <= lsn
}

// findStoredNames takes the state at the stream's position.
func (t *trackedTable) findStoredNames(earlier *schema.State) {
	stored := earlier.Relations.Get(t.target.Table.OID).Table
	for _, name := range t.columnNames {
		index := t.target.Table.FindColumn(string(name))
		if index >= 0 && (stored == nil || stored.FindColumnByNumber(t.target.Table.Columns[index].Number) >= 0) {
			t.storedNames = append(t.storedNames, string(name))
		}
	}
}

// checkIdentity takes the descriptor of an UPDATE, which does not show whether a column outside its replica identity has changed.
func (t *trackedTable) checkIdentity(descriptor *schema.Table) {
	t.isUnknown = t.isUnknown || slices.ContainsFunc(t.storedNames, func(name string) bool {
		index := descriptor.FindColumn(name)
		return index >= 0 && !descriptor.Columns[index].IsKey && !hasSingleValue(descriptor.Bound, name)
	})
}

// hasSingleValue reports whether bound, which may be nil, permits only one value in a column.
func hasSingleValue(bound *schema.Bound, columnName string) bool {
	return bound != nil && slices.ContainsFunc(bound.Terms, func(term schema.BoundTerm) bool {
		return !term.IsNegated && len(term.Values.List) == 1 && term.Columns[0].Name == columnName
	})
}

// isKeyUnique reports whether the key and the Bound of a descriptor identify a row after every change. A key
// can be unique only in its partition, or only at the commit.
func (t *trackedTable) isKeyUnique(descriptor *schema.Table) bool {
	if t.definition == nil {
		return true
	}
	if descriptor.Identity != schema.IdentityKey {
		return !slices.ContainsFunc(t.definition.Indexes, func(index schema.Index) bool {
			return index.Has(schema.IndexPrimary) && index.Has(schema.IndexDeferrable)
		})
	}
	return !t.target.IsPartitioned || descriptor.Bound != nil || t.target.IsKeyUnique(descriptor)
}

// keyTracker finds the key changes in a filtered stream.
type keyTracker struct {
	tables      map[schema.TableName]*trackedTable
	descriptors map[schema.TableID]*schema.Table
	header      entry.Header // of the current entry
	isRejected  bool         // the current message follows publication.MessageRejected
	// hasFailedChange has the targets of the changes that the filter, which is of a later time, cannot evaluate.
	hasFailedChange map[pg.OID]bool
	// visit receives the deletion of a row only if its key is in reusedKeys, which takes a second pass.
	visit                   func(entry.KeyChange) error
	seed                    maphash.Seed
	deletedKeys, reusedKeys bloomFilter
	// writtenKeys has the hashes of the keys that the current pass has seen; see reportReplacedRow.
	writtenKeys map[uint64]struct{}
}

func newKeyTracker(selected *selection, allStaged []protocol.StagedTables) *keyTracker {
	stagedTables := map[schema.TableName]protocol.StagedTable{}
	for _, staged := range allStaged {
		for _, table := range staged.Tables {
			stagedTables[table.ToSchema()] = table
		}
	}
	tracker := &keyTracker{
		tables: map[schema.TableName]*trackedTable{}, descriptors: map[schema.TableID]*schema.Table{}, hasFailedChange: map[pg.OID]bool{}, seed: maphash.MakeSeed(),
	}
	for index := range selected.targets {
		target := &selected.targets[index]
		if staged := stagedTables[target.Table.Name]; len(staged.TrackedColumns) > 0 || staged.NeedsReleasedKeys {
			tracker.tables[target.Table.Name] = &trackedTable{
				target: target, definition: selected.state.Relations.Get(target.Table.OID).Definition, columnNames: staged.TrackedColumns, needsReleasedKeys: staged.NeedsReleasedKeys,
			}
		}
	}
	return tracker
}

func (t *keyTracker) observeMessage(message entry.Message) error {
	defer func() { t.isRejected = message.GetKind() == publication.MessageRejected }()
	switch kind := message.GetKind(); kind {
	case entry.MessageBegin:
		return entry.ParseBegin(message, &t.header)
	case entry.MessageTable:
		descriptor, err := entry.ParseTable(message)
		if err == nil {
			t.descriptors[descriptor.ID] = descriptor
		}
		return err
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		row, err := entry.ParseRow(message)
		if err != nil {
			return err
		}
		descriptor := t.descriptors[row.Table]
		if err = t.reportReplacedRow(kind, descriptor, row); err != nil {
			return err
		}
		if len(t.tables[descriptor.Name].columnNames) == 0 {
			return t.releasePartitionKey(kind, descriptor, row)
		}
		if kind == entry.MessageUpdate {
			t.tables[descriptor.Name].checkIdentity(descriptor)
			if len(row.Old) == 0 {
				return nil
			}
		}
		return t.observeRow(kind, row)
	case entry.MessageTruncate:
		truncate, err := entry.ParseTruncate(message)
		for index := 0; err == nil && index < len(truncate.Tables); index++ {
			err = t.visit(entry.KeyChange{Table: t.descriptors[truncate.Tables[index]].Name, Kind: entry.KeyDeleted})
		}
		return err
	case entry.MessageSchemaChange:
		changes, err := entry.ParseSchemaChange(message)
		for index := 0; err == nil && index < len(changes); index++ {
			err = t.observeRemovals(&changes[index])
		}
		return err
	case entry.MessageCopyRequired: // the filter omits the table's later changes
		required, err := entry.ParseCopyRequired(message)
		if table := t.tables[required.Table]; table != nil {
			table.isUnknown = true
		}
		return err
	case entry.MessageFailure:
		failed, err := entry.ParseFailure(message)
		t.hasFailedChange[failed.Table] = true
		return err
	default:
		return nil
	}
}

// releasePartitionKey takes a change of a root without a key. A merge pairs its rows by all their values, so every UPDATE releases one.
// The applier needs only the keys of the default partitions.
func (t *keyTracker) releasePartitionKey(kind entry.MessageKind, descriptor *schema.Table, row entry.Row) error {
	table, bound := t.tables[descriptor.Name], cmp.Or(descriptor.Bound, &schema.Bound{})
	mayBeDefault := len(bound.Terms) == 0 || slices.ContainsFunc(bound.Terms, func(term schema.BoundTerm) bool { return term.IsNegated })
	if kind == entry.MessageInsert || t.isRejected || !mayBeDefault || !table.isKeyUnique(descriptor) {
		return nil
	}
	if len(row.Old) == 0 {
		row.Old = row.New
	}
	row.New = row.Old
	columns, isComplete, err := table.formatKeys(descriptor, row)
	if len(columns) == 0 || !isComplete {
		return err
	}
	return t.visit(entry.KeyChange{Table: descriptor.Name, Kind: entry.KeyReleased, Bound: *bound, Columns: columns})
}

func (t *keyTracker) observeFilterCrossing(name schema.TableName, entryLSN pg.LSN, isEntering bool) {
	if table := t.tables[name]; isEntering {
		table.hasReentry = table.firstExitLSN != 0
	} else if table.firstExitLSN == 0 {
		table.firstExitLSN = entryLSN
	}
}

func (t *keyTracker) observeRemovals(change *schema.TableChange) error {
	for _, removal := range change.Removals {
		name := change.After.Table.Name
		if removal.Bound == nil {
			t.tables[name].addUnboundedRemoval(t.header.LSN)
		} else if err := t.visit(entry.KeyChange{Table: name, Kind: entry.KeyDeleted, Bound: *removal.Bound}); err != nil {
			return err
		}
	}
	return nil
}

func (t *keyTracker) observeRow(kind entry.MessageKind, row entry.Row) error {
	descriptor := t.descriptors[row.Table]
	table := t.tables[descriptor.Name]
	followsUnboundedRemoval := table.followsUnboundedRemoval(t.header.LSN)
	switch kind {
	case entry.MessageInsert:
		if t.deletedKeys.isEmpty() && !followsUnboundedRemoval {
			return nil
		}
		row.Old = row.New
	case entry.MessageDelete:
		row.New = row.Old
	default:
	}
	columns, isComplete, err := table.formatKeys(descriptor, row)
	if len(columns) == 0 {
		return err
	}
	change := entry.KeyChange{Table: descriptor.Name, Kind: entry.KeyUpdated, Columns: columns}
	switch {
	case kind == entry.MessageInsert && followsUnboundedRemoval:
		if change.Kind = entry.KeyDeleted; isComplete && !table.isKeyUnique(descriptor) {
			change.Kind = entry.KeyReused
			return t.visit(change)
		}
	case kind == entry.MessageInsert:
		if hash := t.hashOldKey(&change); t.deletedKeys.mayContainHash(hash) {
			t.reusedKeys.addHash(hash)
			table.isUnknown = table.isUnknown || !isComplete || !table.isKeyUnique(descriptor)
		}
		return nil
	case kind == entry.MessageUpdate && !slices.ContainsFunc(columns, func(column entry.KeyColumn) bool { return column.Old != column.New }):
		return nil
	case kind == entry.MessageDelete || t.isRejected:
		for index := range columns {
			columns[index].New = columns[index].Old // the new key may be outside the slice
		}
		hash := t.hashOldKey(&change)
		if t.deletedKeys.addHash(hash); !t.reusedKeys.mayContainHash(hash) {
			if !table.needsReleasedKeys || t.isRejected || !isComplete {
				return nil
			}
			change.Kind = entry.KeyReleased
			return t.visit(change)
		}
		change.Kind = entry.KeyDeleted
	}
	if !isComplete || !table.isKeyUnique(descriptor) {
		table.isUnknown = true
		return nil
	}
	if descriptor.Bound != nil {
		change.Bound = *descriptor.Bound
	}
	return t.visit(change)
}

func (t *keyTracker) hashOldKey(change *entry.KeyChange) uint64 {
	key := schema.AppendTableName(nil, change.Table)
	for _, column := range change.Columns {
		key = codec.AppendBytes(key, column.Old)
	}
	return maphash.Bytes(t.seed, key)
}

// listKeyColumns returns the indexes of the replica identity of descriptor if that is a key, and otherwise those of
// columnNames, with -1 for a missing column.
func (t *trackedTable) listKeyColumns(descriptor *schema.Table) (indexes []int) {
	if descriptor.Identity == schema.IdentityKey {
		for _, number := range descriptor.ListKeyNumbers() {
			indexes = append(indexes, descriptor.FindColumnByNumber(number))
		}
		return indexes
	}
	for _, name := range t.columnNames {
		indexes = append(indexes, descriptor.FindColumn(string(name)))
	}
	return indexes
}

// formatKeys returns the key columns that both tuples of row have. isComplete is false if one is missing, or if
// a value has no text and is returned as bytes.
func (t *trackedTable) formatKeys(descriptor *schema.Table, row entry.Row) (columns []entry.KeyColumn, isComplete bool, err error) {
	oldValues, newValues := make([]entry.Value, len(descriptor.Columns)), make([]entry.Value, len(descriptor.Columns))
	if err = errors.Join(row.Old.Split(oldValues), row.New.Split(newValues)); err != nil {
		return nil, false, err
	}
	isComplete = true
	for _, index := range t.listKeyColumns(descriptor) {
		if index < 0 || oldValues[index].IsNull() || oldValues[index].IsUnchanged() || newValues[index].IsNull() {
			isComplete = false
			continue
		}
		formatValue := func(value entry.Value) string {
			text, err := datum.AppendText(nil, descriptor.Columns[index].Type, value.GetData())
			if err != nil {
				isComplete = false
				return string(value)
			}
			return string(text)
		}
		column := entry.KeyColumn{Name: descriptor.Columns[index].Name, Old: formatValue(oldValues[index])}
		if column.New = column.Old; !newValues[index].IsUnchanged() && !bytes.Equal(oldValues[index], newValues[index]) {
			column.New = formatValue(newValues[index])
		}
		columns = append(columns, column)
	}
	return columns, isComplete, nil
}
