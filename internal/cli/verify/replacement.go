package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// WAL lacks the values that a row had before an UPDATE. A missing row therefore stays absent until the applier reaches
// its UPDATE, and inserts it in that transaction. A write of the new values now would show a part of the transaction.

// loggedUpdate is an Update message with its descriptor.
type loggedUpdate struct {
	message entry.Message
	source  *schema.Table
}

// buildReplacement returns the Insert message for the first pending change of a missing row, or nil if that is a DELETE.
func (r *tableRepair) buildReplacement(ctx context.Context, found mismatch) (entry.Message, error) {
	update := found.restoration.update
	if update == nil {
		return nil, nil
	}
	row, err := entry.ParseRow(update.message)
	values, oldValues := make([]entry.Value, len(update.source.Columns)), make([]entry.Value, len(update.source.Columns))
	if err = errors.Join(err, row.New.Split(values)); err == nil && len(row.Old) > 0 {
		err = row.Old.Split(oldValues)
	}
	if err != nil {
		return nil, err
	}
	var current []entry.Value
	message := entry.StartRow(nil, entry.MessageInsert, row.Table)
	for index, value := range values {
		if value.IsUnchanged() && oldValues[index] != nil && !oldValues[index].IsNull() {
			value = oldValues[index]
		} else if value.IsUnchanged() {
			if current == nil {
				if current, err = r.readEncodedRow(ctx, found.key); err != nil {
					return nil, err
				}
			}
			position := r.table.FindColumn(update.source.Columns[index].Name)
			if current == nil || !slices.Contains(found.lastingIndexes, position) {
				return nil, r.newUnknownValuesError(found)
			}
			value = current[position]
		}
		message = append(message, value...)
	}
	return entry.FinishMessage(message, 0), nil
}

// readEncodedRow returns the publisher's row of a key as a copy would send it, or nil.
func (r *tableRepair) readEncodedRow(ctx context.Context, key string) (values []entry.Value, err error) {
	query, err := r.target.BuildQuery(ctx, r.publisher.Conn)
	if err != nil {
		return nil, err
	}
	condition := strings.TrimPrefix(r.publisherSide.buildLookup([]string{key}), r.publisherSide.source)
	err = r.publisherSide.runQuery(ctx, query+condition, func(fields [][]byte) error {
		for _, data := range fields {
			if data == nil {
				values = append(values, entry.AppendNull(nil))
			} else {
				values = append(values, entry.AppendValue(nil, data))
			}
		}
		return nil
	})
	return values, err
}

func (r *tableRepair) newUnknownValuesError(found mismatch) error {
	return fmt.Errorf("%w: the publisher no longer has the values of the missing row %s", errRefused, r.publisher.DecodeText(found.key))
}

// readRestorations reads the log again for the missing rows whose first changes the backlog had no room for.
func (r *tableRepair) readRestorations(ctx context.Context, missing []mismatch) error {
	table := &tableBacklog{comparison: r.comparison, rows: map[string]changedRow{}, selectedKeys: map[string]bool{}}
	for _, found := range missing {
		if found.isChanged && found.restoration == nil {
			table.selectedKeys[found.key] = true
		}
	}
	if len(table.selectedKeys) == 0 {
		return nil
	}
	reader := *r.backlog
	reader.size, reader.tables = 0, map[schema.TableName]*tableBacklog{r.table.Name: table}
	err := reader.readChanges(ctx)
	for index, found := range missing {
		if table.selectedKeys[found.key] {
			missing[index].restoration = table.rows[found.key].restoration
		}
	}
	return err
}

// identifyRow lets the applier notice that an operator has restored the row of an omitted DELETE.
func (r *tableRepair) identifyRow(omission *store.Omission, key string) {
	columns, values := r.subscriberSide.listKeyColumns(), splitRecord(key)
	if omission.Replacement != nil || slices.Contains(values, nil) || slices.ContainsFunc(columns, func(column published.Column) bool { return !column.IsBuiltIn }) {
		return
	}
	omission.Table = r.table.Name
	for index, column := range columns {
		omission.KeyColumns, omission.KeyValues = append(omission.KeyColumns, column.Name), append(omission.KeyValues, *values[index])
	}
}
