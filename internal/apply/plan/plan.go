// Package plan turns a sequence of row changes into few set-based statements, and tells which of
// them must wait for an earlier batch. It is a deterministic state machine without I/O.
//
// Each operation gets a dependency and a round. The dependency is the latest schedule.CommitIndex that wrote one of
// its keys. The round orders it within the batch: a statement cannot affect a row twice, so a second
// change of a row goes into a later round, unless it is merged into the first.
//
// Merging and reordering never hide a conflict:
//
//   - A change is merged only into the preceding one of its row, which still shows whether the row existed,
//     and only if the replaced version cannot violate a constraint or is validated separately.
//   - Deferrable keys are counted for the end of each transaction before the first of them is written.
//   - In a table with a second unique index, WAL does not tell which values an operation releases,
//     so one that can release a value follows all earlier ones that can acquire it.
//   - Keys that the subscriber can equate have the same hash, so their operations stay in stream order.
//   - A change that fires a trigger is a barrier, so the trigger reads every table as the stream has left it. Its
//     transaction fills the batch, which the caller must have started with that transaction. trigger.go has the exception.
//
// They can invent a conflict, for example when a unique value moves between rows of two batches. The
// caller replays a failed batch row by row before it reports anything.
package plan

import (
	"bytes"
	"hash/maphash"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

var seed = maphash.MakeSeed()

// Planner adds operations to one batch after another.
type Planner struct {
	UniqueOrder UniqueOrder
	// Earlier, if not nil, has planned the batches that precede all of this planner's, which are
	// prepared transactions.
	Earlier *Planner
	// IsPrepared reports that the batches are the parts of one prepared transaction.
	IsPrepared bool

	tracker           tracker
	rowValues         rowValues                       // only with UniqueOrderByValue
	truncationIndexes map[pg.OID]schedule.CommitIndex // of each table's last TRUNCATE
	tables            map[*target.Table]bool          // that have had a change
	transaction       openTransaction
	releaseKeys       []Key // for TakeReleases

	oldValues, newValues, mergedValues []entry.Value
	valueKeys, awaitedBounds           []Key
	keyBuffer                          []byte
}

// Add adds a row change to batch, which must be the planner's latest. The batch retains the tuples.
func (p *Planner) Add(batch *Batch, table *target.Table, operation target.Operation) error {
	if err := p.splitTuples(table, &operation); err != nil {
		return err
	}
	operation.IsPrepared = p.IsPrepared || p.Earlier != nil
	next := step{Operation: operation, table: table, dependency: max(p.tracker.barrier, p.getTruncationDependency(batch, table))}
	if operation.TimeOffset != 0 { // its time must follow those of the previous batch
		next.dependency = max(next.dependency, schedule.GetCommitIndex(batch.commitIndex.GetSequence()-1))
	}
	batch.orderAfterBarrier(&next)
	batch.orderAfterTriggers(&next)
	p.addTable(table)
	isBarrier := batch.needsBarrier(&next)
	if isBarrier {
		p.SplitTransaction(batch)
	}
	p.transaction.addChange(&next)
	switch {
	case len(table.DeferrableKeys) == 0:
	case !isBarrier && p.UniqueOrder == UniqueOrderNone && next.Kind == target.Update && len(next.Old) == 0:
		next.KeepsDeferrableKeys = true
	case !isBarrier && (!operation.IsPrepared || !table.IsPartitioned()): // a count locks all partitions
		if err := p.countKeys(batch, &next); err != nil {
			return err
		}
	case next.Kind != target.Delete:
		p.transaction.deferVerification(table, p.newValues)
	}
	if table.HasIdentity() {
		p.addIdentifiedStep(batch, next)
		return nil
	}
	if table.HasOtherUniqueIndex {
		p.orderUniqueValues(batch, &next, 0, 0)
	}
	batch.addStep(next)
	return nil
}

func (p *Planner) addTable(table *target.Table) {
	if p.tables == nil {
		p.tables = map[*target.Table]bool{}
	}
	if !p.tables[table] {
		p.tables[table] = true
	}
}

// GetTableCount returns the number of tables for which the planner has had a change.
func (p *Planner) GetTableCount() int { return len(p.tables) }

// addIdentifiedStep merges next into the last write of its row, or orders it after that.
func (p *Planner) addIdentifiedStep(batch *Batch, next step) {
	table := next.table
	oldKey, newKey := p.getKeys(table, &next.Operation)
	last, _ := p.tracker.get(oldKey)
	written := write{commitIndex: batch.commitIndex, uniqueHash: p.getUniqueHash(table, &next.Operation)}
	if holders := batch.valueHolders[table]; holders != nil && next.Kind != target.Delete {
		p.addHolder(holders, table, p.newValues)
	}
	if index, isMerged := p.mergeStep(batch, last, &next, oldKey, newKey); isMerged {
		written.index = index
		if written != last || newKey != oldKey {
			p.tracker.set(newKey, written)
		}
		return
	}
	isNeutral := !table.HasOtherUniqueIndex || next.Kind == target.Update && len(next.Old) == 0 &&
		written.uniqueHash != 0 && written.uniqueHash == p.findUniqueHash(oldKey)
	batch.orderAfter(&next, last)
	batch.addVersion(&next, last)
	if newKey != oldKey {
		last, _ = p.tracker.get(newKey)
		batch.orderAfter(&next, last)
	}
	if p.Earlier != nil {
		next.dependency = max(next.dependency, p.Earlier.GetDependency([]Key{oldKey, newKey}))
	}
	if !isNeutral {
		p.allowSkipping(batch, &next)
		p.orderUniqueValues(batch, &next, oldKey, newKey)
	}
	written.index = int32(len(batch.steps))
	batch.addStep(next)
	p.tracker.set(newKey, written)
	if newKey != oldKey {
		written.uniqueHash = 0
		p.tracker.set(oldKey, written)
	}
}

func resizeValues(values []entry.Value, count int) []entry.Value {
	return slices.Grow(values[:0], count)[:count]
}

// splitTuples sets oldValues and newValues. It takes the unchanged TOAST values of keys from the old tuple
// where that has them, and drops an old tuple that adds nothing to the new one.
func (p *Planner) splitTuples(table *target.Table, operation *target.Operation) error {
	p.oldValues = resizeValues(p.oldValues, len(table.Columns))
	p.newValues = resizeValues(p.newValues, len(table.Columns))
	hasOld := len(operation.Old) > 0
	if hasOld {
		if err := operation.Old.Split(p.oldValues); err != nil {
			return err
		}
	}
	if operation.Kind == target.Delete {
		return nil
	}
	if err := operation.New.Split(p.newValues); err != nil {
		return err
	}
	isModified := false
	for index, value := range p.newValues {
		switch {
		case !value.IsUnchanged():
		case hasOld && table.Source.Columns[index].IsKey &&
			(table.Source.Identity == schema.IdentityKey || table.Columns[index].IsUnique || slices.Contains(table.Key, index)):
			p.newValues[index] = p.oldValues[index]
			isModified = true
		default:
			operation.HasUnchanged = true
		}
	}
	if isModified {
		operation.New = joinValues(p.newValues)
	}
	if hasOld && table.Key != nil && areEqual(p.oldValues, p.newValues, table.GetMatchColumns()) {
		operation.Old = nil
	}
	return nil
}

// resolveValue returns value, or previous if value is unchanged.
func resolveValue(value, previous entry.Value) entry.Value {
	if value.IsUnchanged() {
		return previous
	}
	return value
}

func joinValues(values []entry.Value) entry.Tuple { return entry.Tuple(slices.Concat(values...)) }

func areEqual(left, right []entry.Value, columns []int) bool {
	for _, index := range columns {
		if !bytes.Equal(left[index], right[index]) {
			return false
		}
	}
	return true
}

func (p *Planner) getKeys(table *target.Table, operation *target.Operation) (oldKey, newKey Key) {
	if table.Key == nil {
		return p.getColumnKeys(table, table.GetMatchColumns(), operation)
	}
	return p.getColumnKeys(table, table.Key, operation)
}

func (p *Planner) getColumnKeys(table *target.Table, columns []int, operation *target.Operation) (oldKey, newKey Key) {
	if operation.Kind == target.Delete {
		oldKey = p.getKey(table, columns, p.oldValues)
		return oldKey, oldKey
	}
	newKey = p.getKey(table, columns, p.newValues)
	if len(operation.Old) == 0 {
		return newKey, newKey
	}
	return p.getKey(table, columns, p.oldValues), newKey
}

func (p *Planner) getKey(table *target.Table, columns []int, values []entry.Value) Key {
	p.keyBuffer = p.keyBuffer[:0]
	for _, index := range columns {
		p.keyBuffer = table.Columns[index].AppendHashInput(p.keyBuffer, resolveValue(values[index], p.oldValues[index]))
	}
	return hashKey(p.keyBuffer) + Key(table.OID)*0x9e3779b97f4a7c15
}

// getUniqueHash hashes the new values of the key and of the columns of other unique indexes. It returns 0
// if the row has none afterwards, or no key identifies it.
func (p *Planner) getUniqueHash(table *target.Table, operation *target.Operation) uint64 {
	if !table.HasOtherUniqueIndex || table.Key == nil || operation.Kind == target.Delete {
		return 0
	}
	p.keyBuffer = p.keyBuffer[:0]
	for index, value := range p.newValues {
		if table.Columns[index].IsUnique || slices.Contains(table.Key, index) {
			p.keyBuffer = append(p.keyBuffer, value...)
		}
	}
	return maphash.Bytes(seed, p.keyBuffer) | 1
}

// findUniqueHash returns the uniqueHash of the last write of key, or 0.
func (p *Planner) findUniqueHash(key Key) uint64 {
	last, isWritten := p.tracker.get(key)
	switch {
	case !isWritten && p.Earlier != nil:
		return p.Earlier.findUniqueHash(key)
	case last.commitIndex <= p.tracker.barrier:
		return 0
	}
	return last.uniqueHash
}

// GetDependency returns the latest commit index that wrote one of keys.
func (p *Planner) GetDependency(keys []Key) schedule.CommitIndex {
	dependency := p.tracker.barrier
	for _, key := range keys {
		last, _ := p.tracker.get(key)
		dependency = max(dependency, last.commitIndex)
	}
	return dependency
}

// AddVerdict records that the keys from another planner's TakeKeys are released at
// commit index. If the keys are unknown, which nil denotes, every later operation depends on commit index.
func (p *Planner) AddVerdict(keys []Key, commitIndex schedule.CommitIndex) {
	if keys == nil {
		p.tracker.barrier = commitIndex
		p.rowValues = nil
	}
	for _, key := range keys {
		p.tracker.set(key, write{commitIndex: commitIndex, uniqueHash: p.findUniqueHash(key)})
	}
}

// Forget allows the planner to discard what it knows about the commit indexes up to and including completedIndex.
func (p *Planner) Forget(completedIndex schedule.CommitIndex) {
	p.tracker.pruneCompleted(completedIndex)
}

// TakeKeys appends every key that the planner has seen, and resets it. Earlier keeps only the unique values
// that a row has after either verdict.
func (p *Planner) TakeKeys(dst []Key) []Key { return p.tracker.takeKeys(dst, &p.Earlier.tracker) }

// TakeReleases appends the further keys for AddVerdict: those that later operations await, but the PREPARE need not.
func (p *Planner) TakeReleases(dst []Key) []Key {
	dst = append(dst, slices.Compact(p.releaseKeys)...)
	p.releaseKeys = nil
	return dst
}
