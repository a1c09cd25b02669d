package copysource

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// maxKeySetSize limits the memory of one keySet.
	maxKeySetSize = 16 << 20
	// maxLookupKeyCount is the number of keys in one query.
	maxLookupKeyCount = 5000
	// refreshCostFactor is the number of rows of a range that cost as much as the refresh of one key.
	refreshCostFactor = 4
	// minReloadKeyCount is the number of keys below which a refresh is always fast enough.
	minReloadKeyCount = 100_000
)

// isReloadCheaper reports whether reading all rows costs less than the refresh of keyCount keys.
func (t *copiedTable) isReloadCheaper(keyCount int64) bool {
	return !t.isPreinstalled && keyCount >= minReloadKeyCount && keyCount*refreshCostFactor > t.estimatedRowCount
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

// isInIdentity reports whether an UPDATE or DELETE under the extractor's descriptor shows the old key.
func (e *keyExtractor) isInIdentity() bool {
	return !slices.ContainsFunc(e.columns, func(index int) bool { return !e.table.Columns[index].IsKey })
}

// convertTo returns the extractor of the same columns for another descriptor of the table.
func (e *keyExtractor) convertTo(table *schema.Table) (*keyExtractor, error) {
	converted := &keyExtractor{table: table, values: make([]entry.Value, len(table.Columns))}
	for _, index := range e.columns {
		converted.columns = append(converted.columns, table.FindColumnByNumber(e.table.Columns[index].Number))
	}
	if slices.Contains(converted.columns, -1) {
		return nil, errNotRefreshable
	}
	return converted, nil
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
	names := make([]string, len(e.columns))
	for position, index := range e.columns {
		columnType := e.table.Columns[index].Type.GetBaseType()
		value := pg.QuoteIdentifier(e.table.Columns[index].Name)
		if columnType.Kind == schema.KindEnum { // a domain over it has no operators
			value += "::" + columnType.GetName().Quote()
		}
		names[position] = fmt.Sprint("pgfanout_key_", position)
		items[position] = value + " " + findEqualityOperator(columnType) + " " + names[position]
	}
	return fmt.Sprintf("EXISTS (SELECT FROM (VALUES (%s)) pgfanout_keys (%s) WHERE %s)", strings.Join(rows, "), ("), strings.Join(names, ", "), strings.Join(items, " AND ")), nil
}

// findEqualityOperator returns the operator by which buildCondition compares keys of a base type, or "".
func findEqualityOperator(t *schema.Type) string {
	switch {
	case t.OID < pg.FirstNormalOID, t.Kind == schema.KindEnum:
		return "OPERATOR(pg_catalog.=)"
	case t.Kind == schema.KindBase && (t.Name == "citext" || t.Name == "ltree"):
		return "OPERATOR(" + pg.QuoteIdentifier(t.Namespace) + ".=)"
	default:
		return ""
	}
}

var (
	errNotRefreshable = protocol.NewError(protocol.CodeNotRefreshable, "a change since the snapshot of its staged rows has no usable key")
	errTooManyChanges = protocol.NewError(protocol.CodeNotRefreshable, "reading all rows again costs less than reading those that have changed")
)

// sendChangedRows performs step 3. All Delete messages precede the first Insert, so that no row meets an
// outdated one in a unique index.
func (r *rangeReader) sendChangedRows(ctx context.Context, keyColumns []int, isKeyed bool) error {
	table := r.table.target.Table
	identityColumns := r.table.listIdentityColumns()
	if isKeyed && r.table.erasedAnchor.LSN == 0 || !isKeyed && r.table.staged == nil || len(keyColumns) > len(identityColumns) ||
		slices.ContainsFunc(keyColumns, func(index int) bool { return !slices.Contains(identityColumns, index) }) {
		return protocol.NewError(protocol.CodeBlocked, "invalid range request: expected valid staged rows, and key_columns among %v", identityColumns)
	}
	extractor := &keyExtractor{table: table, columns: keyColumns, values: make([]entry.Value, len(table.Columns))}
	changed := newKeySet(r.snapshot.connections.resources.temporaryDirectory, maxKeySetSize)
	defer changed.close()
	err := r.readChangedKeys(ctx, extractor, isKeyed, func(key entry.Tuple) error {
		if r.table.isReloadCheaper(changed.spilledCount + int64(len(changed.keys))) {
			return errTooManyChanges
		}
		return changed.addKey(key)
	})
	if err != nil {
		return err
	}
	var message []byte
	err = changed.visitChunks(1, func(keys []string) error {
		message = entry.FinishMessage(append(entry.StartRow(message[:0], entry.MessageDelete, table.ID), keys[0]...), 0)
		return r.output.Write(message)
	})
	if err != nil {
		return err
	}
	return changed.visitChunks(maxLookupKeyCount, func(keys []string) error { return r.sendRowsByKey(ctx, extractor, keys) })
}

// readChangedKeys visits the old and the new key of each change between two snapshots, or of those that a keyed copy needs.
func (r *rangeReader) readChangedKeys(ctx context.Context, extractor *keyExtractor, isKeyed bool, visit func(entry.Tuple) error) error {
	visitMessage := extractor.newKeyVisitor(visit)
	if isKeyed {
		return r.readKeyedChanges(ctx, extractor, visitMessage)
	}
	s := r.snapshot
	return s.planner.readMissingKeys(ctx, r.table.staged.snapshot, s.Plan.Snapshot.End.LSN, s.state, extractor.table.Name,
		func(messages []byte) error { return entry.ForEachMessage(messages, visitMessage) })
}

// newKeyVisitor returns a function that visits the old and the new key of a change.
func (e *keyExtractor) newKeyVisitor(visit func(entry.Tuple) error) func(entry.Message) error {
	extractors := map[schema.TableID]*keyExtractor{} // a change lacks the columns that were added later
	return func(message entry.Message) error {
		switch message.GetKind() {
		case entry.MessageTable:
			table, err := entry.ParseTable(message)
			if err == nil {
				extractors[table.ID], err = e.convertTo(table)
			}
			return err
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		default:
			return errNotRefreshable
		}
		row, err := entry.ParseRow(message)
		if err == nil && message.GetKind() != entry.MessageInsert && !extractors[row.Table].isInIdentity() {
			return errNotRefreshable
		}
		for _, tuple := range [...]entry.Tuple{row.Old, row.New} {
			if err != nil || len(tuple) == 0 {
				continue
			}
			if tuple, err = extractors[row.Table].extractKey(tuple); err == nil {
				err = visit(tuple)
			}
		}
		return err
	}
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
		return r.output.Write(message)
	}
	for _, scan := range r.table.scans {
		if err := r.readRows(ctx, scan, condition, sendMatch); sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
			// Only condition needs USAGE on the schemas of the key's types.
			return protocol.NewError(protocol.CodeNotRefreshable, "the relay's role cannot read rows by their keys: %s", r.snapshot.planner.decodeText(err.Error()))
		} else if err != nil {
			return err
		}
	}
	return nil
}
