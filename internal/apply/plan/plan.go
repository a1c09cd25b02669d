// Package plan turns a sequence of row changes into few set-based statements, and tells which of
// them must wait for an earlier batch. It is a deterministic state machine without I/O.
//
// Each operation gets a dependency and a round. The dependency is the latest Point that wrote one of
// its keys. The round orders it within the batch: a statement cannot affect a row twice, so a second
// change of a row goes into a later round, unless it is merged into the first.
//
// Merging and reordering never hide a conflict:
//
//   - Only an UPDATE that keeps its key is merged, into the preceding INSERT or UPDATE of that row,
//     and only if the replaced version cannot violate a constraint or is validated separately.
//   - In a table with a second unique index, WAL does not tell which values an operation releases,
//     so operations that can acquire or release one stay in stream order.
//   - From the first change to a table with triggers, the whole batch stays in stream order.
//
// They can invent a conflict, for example between keys that are equal but not identical. The caller
// replays a failed batch exactly before it reports anything.
package plan

import (
	"bytes"
	"hash/maphash"
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// Point is a moment in the subscriber's commit order. Point 0 has always passed.
type Point uint64

// GetCommitPoint returns the point at which the batch with the given sequence number commits.
func GetCommitPoint(sequence int64) Point { return Point(2 * sequence) }

// GetVerdictPoint returns the point at which that batch and the verdict after it, if any, are done.
func GetVerdictPoint(sequence int64) Point { return Point(2*sequence + 1) }

// GetSequence returns the sequence number of the point's batch.
func (p Point) GetSequence() int64 { return int64(p / 2) }

// IsVerdict reports whether the point is a verdict point.
func (p Point) IsVerdict() bool { return p%2 == 1 }

// Key is a hash of a table's key. A collision only adds a dependency.
type Key uint64

var seed = maphash.MakeSeed()

// GetGIDKey returns the key that orders the successive uses of one GID.
func GetGIDKey(gid string) Key { return Key(maphash.String(seed, gid)) }

// maxDeferredCount is the number of rows above which deferrable constraints are verified on the
// whole table.
const maxDeferredCount = 10000

// maxMergedIndexRowSize bounds the indexed values of a row version that is left unwritten. A B-tree
// accepts 2,704 bytes, but the stored form of jsonb can be several times as large as its send format.
const maxMergedIndexRowSize = 400

// Planner adds operations to one batch after another.
type Planner struct {
	UniqueOrder UniqueOrder
	// Earlier, if not nil, has planned the batches that precede all of this planner's, which are
	// prepared transactions.
	Earlier *Planner

	tracker     tracker
	rowValues   rowValues       // only with UniqueOrderByValue
	deferred    []step          // VerifyUnique operations for the end of the transaction
	wholeTables []*target.Table // tables to verify entirely at the end of the transaction

	oldValues, newValues, mergedValues []entry.Value
	keyBuffer                          []byte
}

// Add adds a row change to batch, which must be the planner's latest. The batch retains the tuples.
func (p *Planner) Add(batch *Batch, table *target.Table, operation target.Operation) error {
	if err := p.splitTuples(table, &operation); err != nil {
		return err
	}
	next := step{Operation: operation, table: table, dependency: p.tracker.barrier}
	if len(table.DeferrableKeys) > 0 && operation.Kind != target.Delete {
		p.deferVerification(&next)
	}
	batch.isSequential = batch.isSequential || table.IsSequential
	var oldKey, newKey Key
	var uniqueHash uint32
	isNeutral := !table.HasOtherUniqueIndex
	if table.Key != nil {
		oldKey, newKey = p.getKeys(table, &operation)
		uniqueHash = p.getUniqueHash(table, &operation)
		last, isTracked := p.tracker.get(oldKey)
		keepsKey := operation.Kind == target.Update && oldKey == newKey
		if isTracked && keepsKey && last.point == batch.point && !batch.isSequential && p.mergeUpdate(batch, &batch.steps[last.index], &next) {
			return nil
		}
		isNeutral = isNeutral || last.point > p.tracker.barrier && keepsKey && last.uniqueHash == uniqueHash && uniqueHash != 0
		batch.orderAfter(&next, last)
		if newKey != oldKey {
			last, _ = p.tracker.get(newKey)
			batch.orderAfter(&next, last)
		}
		if p.Earlier != nil {
			next.dependency = max(next.dependency, p.Earlier.GetDependency([]Key{oldKey, newKey}))
		}
	}
	switch {
	case isNeutral, p.UniqueOrder == UniqueOrderNone:
	case p.UniqueOrder == UniqueOrderByValue && table.Key != nil && !table.HasOpaqueUniqueIndex:
		p.orderByValue(batch, &next, oldKey, newKey)
	default:
		next.dependency = batch.getHead()
	}
	batch.add(next, isNeutral)
	if table.Key != nil {
		write := write{point: batch.point, index: int32(len(batch.steps) - 1), uniqueHash: uniqueHash}
		p.tracker.set(newKey, write)
		if newKey != oldKey {
			write.uniqueHash = 0
			p.tracker.set(oldKey, write)
		}
	}
	return nil
}

func resizeValues(values []entry.Value, count int) []entry.Value {
	return slices.Grow(values[:0], count)[:count]
}

// splitTuples sets oldValues and newValues. It takes unchanged TOAST values from the old tuple where
// that has them, and drops an old tuple that adds nothing to the new one.
func (p *Planner) splitTuples(table *target.Table, operation *target.Operation) error {
	p.oldValues, p.newValues = resizeValues(p.oldValues, len(table.Columns)), resizeValues(p.newValues, len(table.Columns))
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
		case hasOld && table.Source.Columns[index].IsKey:
			p.newValues[index], isModified = p.oldValues[index], true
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
	if operation.Kind == target.Delete {
		oldKey = p.getKey(table, table.Key, p.oldValues)
		return oldKey, oldKey
	}
	newKey = p.getKey(table, table.Key, p.newValues)
	if len(operation.Old) == 0 {
		return newKey, newKey
	}
	return p.getKey(table, table.Key, p.oldValues), newKey
}

func (p *Planner) getKey(table *target.Table, columns []int, values []entry.Value) Key {
	p.keyBuffer = p.keyBuffer[:0]
	for _, index := range columns {
		p.keyBuffer = append(p.keyBuffer, values[index]...)
	}
	return Key(maphash.Bytes(seed, p.keyBuffer) + uint64(table.OID)*0x9e3779b97f4a7c15)
}

// getUniqueHash hashes the new values of the columns of other unique indexes. It returns 0 if the
// row has none afterwards or they are unknown.
func (p *Planner) getUniqueHash(table *target.Table, operation *target.Operation) uint32 {
	if !table.HasOtherUniqueIndex || operation.Kind == target.Delete {
		return 0
	}
	p.keyBuffer = p.keyBuffer[:0]
	for index, value := range p.newValues {
		if table.Columns[index].IsUnique {
			p.keyBuffer = append(p.keyBuffer, value...)
		}
	}
	return uint32(maphash.Bytes(seed, p.keyBuffer)) | 1
}

// mergeUpdate replaces the row version that last writes with that of next, if that hides no conflict.
func (p *Planner) mergeUpdate(batch *Batch, last, next *step) bool {
	table := next.table
	if last.table != table || last.Kind == target.Delete || len(next.Old) > 0 {
		return false
	}
	p.mergedValues = resizeValues(p.mergedValues, len(table.Columns))
	values := p.mergedValues
	if last.New.Split(values) != nil || !areEqual(values, p.newValues, table.GetMatchColumns()) {
		return false
	}
	needsValidation, hasUnchanged := false, false
	for index, value := range p.newValues {
		column := &table.Columns[index]
		if value.IsUnchanged() || bytes.Equal(value, values[index]) {
			hasUnchanged = hasUnchanged || values[index].IsUnchanged()
			continue
		}
		if column.IsRestricted || column.IsNotNull && values[index].IsNull() || column.IsChecked && last.HasUnchanged ||
			column.IsInIndexRow && mayExceedIndexRow(last, values) {
			return false
		}
		needsValidation = needsValidation || column.IsChecked
		values[index] = value
	}
	replaced := last.New
	last.New, last.HasUnchanged = next.New, hasUnchanged
	if next.HasUnchanged {
		last.New = joinValues(values)
	}
	if needsValidation {
		batch.steps = append(batch.steps, step{Operation: target.Operation{Kind: target.Validate, New: replaced}, table: table})
	}
	return true
}

// mayExceedIndexRow reports whether an index may reject the row version that s writes with values.
func mayExceedIndexRow(s *step, values []entry.Value) bool {
	if len(s.New) <= maxMergedIndexRowSize && !s.HasUnchanged {
		return false
	}
	size := 0
	for index, value := range values {
		if s.table.Columns[index].IsInIndexRow {
			if size += len(value); size > maxMergedIndexRowSize || value.IsUnchanged() {
				return true
			}
		}
	}
	return false
}

func (p *Planner) deferVerification(change *step) {
	if slices.Contains(p.wholeTables, change.table) {
		return
	}
	verification := step{Operation: target.Operation{Kind: target.VerifyUnique, New: change.New}, table: change.table}
	isUnchanged := func(index int) bool { return p.newValues[index].IsUnchanged() }
	if len(p.deferred) >= maxDeferredCount || slices.ContainsFunc(change.table.DeferrableKeys,
		func(key target.UniqueKey) bool { return slices.ContainsFunc(key.Columns, isUnchanged) }) {
		p.wholeTables, verification.New = append(p.wholeTables, change.table), nil
	} else {
		verification.New = p.copyDeferrableKeys(change.table)
	}
	p.deferred = append(p.deferred, verification)
}

// copyDeferrableKeys returns the new tuple with only its deferrable keys, so that a long transaction
// does not retain its buffers.
func (p *Planner) copyDeferrableKeys(table *target.Table) (tuple entry.Tuple) {
	for index, value := range p.newValues {
		if slices.ContainsFunc(table.DeferrableKeys, func(key target.UniqueKey) bool { return slices.Contains(key.Columns, index) }) {
			tuple = append(tuple, value...)
		} else {
			tuple = entry.AppendNull(tuple)
		}
	}
	return tuple
}

// FinishTransaction adds the checks that belong at the end of a publisher's transaction.
func (p *Planner) FinishTransaction(batch *Batch) {
	for _, verification := range p.deferred {
		batch.isSequential = true
		batch.add(verification, true)
	}
	p.deferred, p.wholeTables = nil, nil
}

// GetDependency returns the latest point that wrote one of keys.
func (p *Planner) GetDependency(keys []Key) Point {
	dependency := p.tracker.barrier
	for _, key := range keys {
		last, _ := p.tracker.get(key)
		dependency = max(dependency, last.point)
	}
	return dependency
}

// AddVerdict records that the keys of a transaction that the planner has not seen are released at
// point. If the keys are unknown, which nil denotes, every later operation depends on point.
func (p *Planner) AddVerdict(keys []Key, point Point) {
	if keys == nil {
		p.tracker.barrier, p.rowValues = point, nil
	}
	for _, key := range keys {
		p.tracker.set(key, write{point: point})
	}
}

// Forget allows the planner to discard what it knows about the points up to and including passed.
func (p *Planner) Forget(passed Point) { p.tracker.forget(passed) }

// TakeKeys appends every key that the planner has seen, and resets it.
func (p *Planner) TakeKeys(dst []Key) []Key { return p.tracker.takeKeys(dst) }
