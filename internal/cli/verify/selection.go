package verify

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
)

// A repair of selected keys looks up their rows instead of scanning the tables, and keeps only their pending changes.

var errNotStopped = errors.New("the subscription is not stopped at a transaction, so --conflict selects no row")

func (o *Options) selectsKeys() bool { return len(o.Keys) > 0 || o.SelectsConflict }

// parseKey returns the value of each column of an element of Options.Keys.
func parseKey(text string) (map[string]*string, error) {
	values := map[string]*string{}
	if names, record, isPrinted := strings.Cut(text, ")=("); isPrinted && strings.HasPrefix(names, "(") {
		columns, fields := strings.Split(names[1:], ", "), splitRecord("("+record)
		if len(columns) != len(fields) {
			return nil, fmt.Errorf("expected %d values, actual %d", len(columns), len(fields))
		}
		for index, column := range columns {
			if len(column) > 1 && strings.HasPrefix(column, `"`) {
				column = strings.ReplaceAll(column[1:len(column)-1], `""`, `"`)
			}
			values[column] = fields[index]
		}
		return values, nil
	}
	reader := csv.NewReader(strings.NewReader(text))
	reader.LazyQuotes = true
	records, err := reader.ReadAll()
	if err != nil || len(records) != 1 {
		return nil, errors.New("expected one line of the form COLUMN=VALUE,COLUMN=VALUE")
	}
	for _, field := range records[0] {
		column, value, hasValue := strings.Cut(field, "=")
		if !hasValue || values[column] != nil {
			return nil, errors.New("expected COLUMN=VALUE once for each column of the key")
		}
		values[column] = &value
	}
	return values, nil
}

// selectTypedKey adds an element of Options.Keys. The publisher prints the key, so that any text of its values selects the row.
func (t *tableBacklog) selectTypedKey(ctx context.Context, text string) error {
	side := &t.publisherSide
	if !side.hasKey() {
		return fmt.Errorf("table %s has no key; omit --key", t.result.Table)
	}
	encoded, err := charset.FromUTF8(t.publisher.State.Database.Encoding, text)
	if err != nil {
		return err
	}
	typed, err := parseKey(string(encoded))
	if err != nil {
		return err
	}
	isTyped := func(column published.Column) bool { _, exists := typed[column.Name]; return exists }
	if keyColumns := side.listKeyColumns(); len(typed) != len(keyColumns) || slices.ContainsFunc(keyColumns, func(column published.Column) bool { return !isTyped(column) }) {
		return fmt.Errorf("expected the columns %s, which are the key of table %s", t.publisher.DecodeText(side.formatKeyNames()), t.result.Table)
	}
	values := make([]*string, len(side.columns))
	for _, index := range side.keyIndexes {
		values[index] = typed[side.columns[index].Name]
	}
	return side.hashValues(ctx, [][]*string{values}, func(hashed row) { t.selectedKeys[hashed.key] = true })
}

// selectKeys sets the selectedKeys of the tables. It follows readVerdicts.
func (b *backlog) selectKeys(ctx context.Context) error {
	if b.SelectsConflict {
		return b.selectConflictKeys(ctx)
	}
	for _, table := range b.tables {
		table.selectedKeys = map[string]bool{}
		for _, text := range b.Keys {
			if err := table.selectTypedKey(ctx, text); err != nil {
				return fmt.Errorf("--key %s: %w", text, err)
			}
		}
	}
	return nil
}

// readStopLSN sets b.stopLSN.
func (b *backlog) readStopLSN(ctx context.Context) (err error) {
	b.stopLSN, err = (&store.Store{Conn: b.subscriber, ID: b.storeID}).ReadStop(ctx)
	return err
}

// selectConflictKeys selects the keys that the transaction of the stop changes.
func (b *backlog) selectConflictKeys(ctx context.Context) error {
	lsn := b.stopLSN // of the entry with the rows
	if b.stopHeader.Kind == entry.CommitPrepared {
		lsn = b.stopHeader.PrepareLSN
	} else if b.stopHeader.EndLSN == 0 && !slices.Contains(b.state.ListUnprepared(), lsn) {
		return errNotStopped
	}
	keyCount := 0
	b.isInConflict = map[schema.TableName]bool{}
	for _, table := range b.tables {
		table.selectedKeys = map[string]bool{}
	}
	b.collectKey = func(table *tableBacklog, key string) error {
		if !table.selectedKeys[key] {
			table.selectedKeys[key] = true
			keyCount++
		}
		if keyCount > maxRepairedKeyCount {
			return fmt.Errorf("the transaction at LSN %s changes more than %d rows; omit --conflict, or use --key", b.stopLSN, maxRepairedKeyCount)
		}
		return nil
	}
	defer func() { b.collectKey = nil }()
	visit := b.newVisitor(ctx, func(header *entry.Header) bool { return header.LSN == lsn })
	var err error
	if lsn < b.positionLSN {
		err = b.Relays.ReadPrepares(ctx, b.Subscription, b.positionLSN, []pg.LSN{lsn}, visit)
	} else {
		_, err = b.Relays.ReadSubscription(ctx, b.Subscription, relayset.LogRange{StartLSN: b.positionLSN, EndLSN: b.stopHeader.EndLSN}, visit)
	}
	if err == nil {
		err = b.computeKeys(ctx)
	}
	maps.DeleteFunc(b.tables, func(name schema.TableName, _ *tableBacklog) bool { return !b.isInConflict[name] })
	return err
}

// selectResults takes the result of addTables, and omits the tables that Options.SelectsConflict does not select.
func (b *backlog) selectResults(all []*Result) (selected []*Result) {
	for index, result := range all {
		if !b.SelectsConflict || b.isInConflict[b.targets[index].Table.Name] {
			selected = append(selected, result)
		}
	}
	return selected
}

// newVisitor returns the function that adds the messages of the selected entries.
func (b *backlog) newVisitor(ctx context.Context, isSelected func(*entry.Header) bool) relayset.Visitor {
	return func(reader *logreader.Reader, message entry.Message) error {
		if !isSelected(&reader.Header) {
			return nil
		}
		if err := b.addMessage(reader, message); err != nil || b.unkeyedSize < maxBatchSize {
			return err
		}
		return b.computeKeys(ctx)
	}
}

// mergeSelectedRows is mergeRows for selectedKeys, unless that is nil.
func (t *tableBacklog) mergeSelectedRows(ctx context.Context, visit func(key string, expected, actual version) error) error {
	if t.selectedKeys == nil {
		return t.mergeRows(ctx, t.publisherSide.source, t.subscriberSide.source, visit)
	}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(t.selectedKeys)), repairBatchKeyCount) {
		err := t.mergeRows(ctx, t.publisherSide.buildLookup(keys), t.subscriberSide.buildLookup(keys), func(key string, expected, actual version) error {
			if _, isSelected := slices.BinarySearch(keys, key); !isSelected { // an equal key with another text
				return nil
			}
			return visit(key, expected, actual)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// plainKeyTypes are those whose text from datum.AppendText is the one that every server prints.
var plainKeyTypes = []pg.OID{datum.Int2OID, datum.Int4OID, datum.Int8OID, datum.UUIDOID, datum.TextOID, datum.VarcharOID}

// formatPlainKey returns the result of side.buildKey for logged values, or "" if only the publisher can compute it.
func (c *comparison) formatPlainKey(values []*string) string {
	if !c.publisherSide.canCompareKeyValues {
		return ""
	}
	// A record quotes its other characters, some of them by the server's locale.
	needsQuotes := func(character rune) bool {
		return character <= ' ' || character > '~' || strings.ContainsRune(`"\(),`, character)
	}
	fields := make([]string, len(c.publisherSide.keyIndexes))
	for position, index := range c.publisherSide.keyIndexes {
		value := values[index]
		if value == nil || *value == "" || strings.ContainsFunc(*value, needsQuotes) || !slices.Contains(plainKeyTypes, c.table.Columns[index].Type.GetBaseType().OID) {
			return ""
		}
		fields[position] = *value
	}
	return "(" + strings.Join(fields, ",") + ")"
}
