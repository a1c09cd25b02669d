package stream

import (
	"context"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// maxKeySetSize limits the memory of one keySet, in which a key occupies keyOverhead more than its length.
	maxKeySetSize = 16 << 20
	keyOverhead   = 40
	// maxLookupKeyCount is the number of keys in one query.
	maxLookupKeyCount = 5000
)

// keySet holds the distinct keys whose hashes lie in an interval. It narrows the interval to stay within maxSize.
type keySet struct {
	seed                maphash.Seed
	firstHash, lastHash uint64
	keys                map[string]bool
	size, maxSize       int
}

func newKeySet(maxSize int) *keySet {
	return &keySet{seed: maphash.MakeSeed(), lastHash: math.MaxUint64, keys: map[string]bool{}, maxSize: maxSize}
}

func (s *keySet) addKey(key entry.Tuple) {
	if hash := maphash.Bytes(s.seed, key); hash < s.firstHash || hash > s.lastHash || s.keys[string(key)] {
		return
	}
	s.keys[string(key)] = true
	s.size += len(key) + keyOverhead
	for s.size > s.maxSize && len(s.keys) > 1 && s.firstHash < s.lastHash {
		s.lastHash = s.firstHash + (s.lastHash-s.firstHash)/2
		for key := range s.keys {
			if maphash.String(s.seed, key) > s.lastHash {
				delete(s.keys, key)
				s.size -= len(key) + keyOverhead
			}
		}
	}
}

// startNextInterval empties the set. It returns false if the last interval ended with the largest hash.
func (s *keySet) startNextInterval() bool {
	clear(s.keys)
	s.size = 0
	s.firstHash = s.lastHash + 1
	s.lastHash = math.MaxUint64
	return s.firstHash != 0
}

// keyExtractor selects the key columns of a table's tuples.
type keyExtractor struct {
	table   *schema.Table
	columns []int
	values  []entry.Value
	key     entry.Tuple
}

// extractKey returns a tuple that is valid until the next call.
func (e *keyExtractor) extractKey(tuple entry.Tuple) (entry.Tuple, error) {
	if err := tuple.Split(e.values); err != nil {
		return nil, err
	}
	e.key = e.key[:0]
	for _, index := range e.columns {
		if e.values[index].IsUnchanged() {
			return nil, errNotRefreshable
		}
		e.key = append(e.key, e.values[index]...)
	}
	return e.key, nil
}

// buildCondition returns SQL that selects at least the rows with the given keys.
func (e *keyExtractor) buildCondition(keys []string) (string, error) {
	values := e.values[:len(e.columns)]
	items := make([]string, len(e.columns))
	rows := make([]string, len(keys))
	for keyIndex, key := range keys {
		if err := entry.Tuple(key).Split(values); err != nil {
			return "", err
		}
		for position, index := range e.columns {
			if values[position].IsNull() {
				return "", errNotRefreshable
			}
			columnType := e.table.Columns[index].Type.GetBaseType()
			text, err := datum.AppendText(nil, columnType, values[position].GetData())
			if err != nil {
				return "", err
			}
			items[position] = pg.QuoteLiteral(string(text)) + "::" + pg.QuoteIdentifier(columnType.Namespace, columnType.Name)
		}
		rows[keyIndex] = strings.Join(items, ", ")
	}
	for position, index := range e.columns {
		items[position] = pg.QuoteIdentifier(e.table.Columns[index].Name)
	}
	return "(" + strings.Join(items, ", ") + ") IN (VALUES (" + strings.Join(rows, "), (") + "))", nil
}

var errNotRefreshable = protocol.NewError(protocol.CodeCopyOutdated, "a change since the earlier snapshot has no usable key")

// sendChangedRows performs step 3. All Delete messages precede the first Insert, so that no row meets an
// outdated one in a unique index. The log is read once for each set of keys that fits in memory.
func (r *rangeReader) sendChangedRows(ctx context.Context, keyColumns []int) error {
	table := r.table.target.Table
	identityColumns := r.table.listIdentityColumns()
	if r.table.staged == nil || len(keyColumns) > len(identityColumns) ||
		slices.ContainsFunc(keyColumns, func(index int) bool { return !slices.Contains(identityColumns, index) }) {
		return protocol.NewError(protocol.CodeBlocked, "invalid range request: expected valid staged rows, and key_columns among %v", identityColumns)
	}
	extractor := &keyExtractor{table: table, columns: keyColumns, values: make([]entry.Value, len(table.Columns))}
	changed := newKeySet(maxKeySetSize)
	var message []byte
	for hasInterval := true; hasInterval; hasInterval = changed.startNextInterval() {
		err := r.readChangedKeys(ctx, extractor, func(key entry.Tuple) error {
			isSent := changed.firstHash > 0 || changed.keys[string(key)]
			changed.addKey(key)
			if isSent {
				return nil
			}
			message = entry.FinishMessage(append(entry.StartRow(message[:0], entry.MessageDelete, table.ID), key...), 0)
			return r.output.write(message)
		})
		if err != nil {
			return err
		}
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(changed.keys)), maxLookupKeyCount) {
			if err := r.sendRowsByKey(ctx, extractor, keys); err != nil {
				return err
			}
		}
	}
	return nil
}

// readChangedKeys visits the old and the new key of each change between two snapshots.
func (r *rangeReader) readChangedKeys(ctx context.Context, extractor *keyExtractor, visit func(entry.Tuple) error) error {
	visitMessage := func(message entry.Message) error {
		switch message.GetKind() {
		case entry.MessageTable:
			return nil
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		default:
			return errNotRefreshable
		}
		row, err := entry.ParseRow(message)
		for _, tuple := range [...]entry.Tuple{row.Old, row.New} {
			if err != nil || len(tuple) == 0 {
				continue
			}
			if tuple, err = extractor.extractKey(tuple); err == nil {
				err = visit(tuple)
			}
		}
		return err
	}
	s := r.snapshot
	return s.options.readMissingChanges(ctx, r.table.staged.snapshot, s.Plan.Snapshot.End.LSN, s.state, []schema.TableName{extractor.table.Name},
		func(messages []byte) error { return entry.ForEachMessage(messages, visitMessage) })
}

// sendRowsByKey compares keys as bytes, because the operator = can match one row to keys of two calls.
func (r *rangeReader) sendRowsByKey(ctx context.Context, extractor *keyExtractor, sortedKeys []string) error {
	condition, err := extractor.buildCondition(sortedKeys)
	if err != nil {
		return err
	}
	sendMatch := func(message []byte) error {
		key, err := extractor.extractKey(entry.Message(message).GetBody()[entry.TableIDSize:])
		if _, isMatch := slices.BinarySearch(sortedKeys, string(key)); err != nil || !isMatch {
			return err
		}
		return r.output.write(message)
	}
	for _, scan := range r.table.scans {
		if err := r.readRows(ctx, scan, condition, sendMatch); err != nil {
			return err
		}
	}
	return nil
}
