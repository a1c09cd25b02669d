package verify

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
)

const (
	// maxRepairedKeyCount limits the differences of one table. A copy is the better remedy for more.
	maxRepairedKeyCount = 100000
	repairBatchKeyCount = 5000
)

// repairSettings fire the triggers that the applier's writes fire. A prepared transaction can hold a row
// lock for as long as the applier is fenced.
const repairSettings = "SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = '5s'"

// tableRepair corrects the mismatches of one table.
type tableRepair struct {
	*tableBacklog
	omissions []store.Omission
}

func (b *backlog) repairTables(ctx context.Context, id store.ID) error {
	return pgx.BeginFunc(ctx, b.subscriber, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, repairSettings); err != nil {
			return err
		}
		return b.forEachTable(func(table *tableBacklog) error {
			r := &tableRepair{tableBacklog: table}
			if err := r.repairRows(ctx); err != nil {
				return fmt.Errorf("%w; nothing was changed, and `pgfanout resync --table` copies the table instead", err)
			}
			return id.AddOmissions(ctx, b.subscriber, r.omissions, b.endLSN)
		})
	})
}

// repairRows deletes first and inserts last, so that no surplus row blocks a unique value.
func (r *tableRepair) repairRows(ctx context.Context) error {
	var surplus, different, missing []mismatch
	err := r.findMismatches(ctx, func(found mismatch) error {
		if found.actualCount > found.expectedCount {
			surplus = append(surplus, found)
		}
		if found.actualCount < found.expectedCount {
			missing = append(missing, found)
		} else if found.expectedCount > 0 && !found.isChanged && r.publisherSide.hasKey() {
			different = append(different, found)
		}
		if len(surplus)+len(different)+len(missing) > maxRepairedKeyCount {
			return fmt.Errorf("more than %d rows differ", maxRepairedKeyCount)
		}
		return nil
	})
	runBatches := func(mismatches []mismatch, run func(context.Context, []mismatch) error) {
		for batch := range slices.Chunk(mismatches, repairBatchKeyCount) {
			if err == nil {
				err = run(ctx, batch)
			}
		}
	}
	runBatches(surplus, r.deleteRows)
	runBatches(different, r.updateRows)
	runBatches(missing, r.insertRows)
	return err
}

// rowLocation identifies a row of a table or of one of its partitions.
type rowLocation struct {
	tableOID uint32
	ctid     string
}

// locateRows returns the subscriber's rows of the mismatches, by key.
func (r *tableRepair) locateRows(ctx context.Context, mismatches []mismatch) (map[string][]rowLocation, error) {
	source, arguments := r.subscriberSide.buildLookup(listMismatchKeys(mismatches))
	rows, _ := r.subscriber.Query(ctx, "SELECT "+r.subscriberSide.buildKey()+", tableoid, ctid::text FROM "+source+" FOR UPDATE", arguments...)
	locations := map[string][]rowLocation{}
	var key []byte
	var location rowLocation
	_, err := pgx.ForEachRow(rows, []any{&key, &location.tableOID, &location.ctid}, func() error {
		locations[string(key)] = append(locations[string(key)], location)
		return nil
	})
	return locations, err
}

// readCurrentValues returns the publisher's rows of the mismatches as texts, by key.
func (r *tableRepair) readCurrentValues(ctx context.Context, mismatches []mismatch) (map[string][]*string, error) {
	var texts []string
	for _, column := range r.publisherSide.columns {
		texts = append(texts, fmt.Sprintf("CASE num_nulls(%s) WHEN 0 THEN format('%%s', %[1]s) END", pg.QuoteIdentifier(column.Name)))
	}
	source, arguments := r.publisherSide.buildLookup(listMismatchKeys(mismatches))
	rows, _ := r.publisher.Conn.Query(ctx, fmt.Sprintf("SELECT %s, ARRAY[%s]::text[] FROM %s", r.publisherSide.buildKey(), strings.Join(texts, ", "), source), arguments...)
	byKey := map[string][]*string{}
	var key []byte
	var values []*string
	_, err := pgx.ForEachRow(rows, []any{&key, &values}, func() error {
		byKey[string(key)] = values
		values = nil
		return nil
	})
	return byKey, err
}

const locationCondition = " WHERE tableoid = $1 AND ctid = $2::text::tid"

func (r *tableRepair) deleteRows(ctx context.Context, mismatches []mismatch) error {
	locations, err := r.locateRows(ctx, mismatches)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, found := range mismatches {
		for index, location := range locations[found.key] {
			if index >= found.expectedCount {
				batch.Queue("DELETE FROM "+r.subscriberTable+locationCondition, location.tableOID, location.ctid)
			}
		}
	}
	return r.subscriber.SendBatch(ctx, batch).Close()
}

// updateRows keeps the subscriber's own columns.
func (r *tableRepair) updateRows(ctx context.Context, mismatches []mismatch) error {
	locations, err := r.locateRows(ctx, mismatches)
	if err != nil {
		return err
	}
	current, err := r.readCurrentValues(ctx, mismatches)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, found := range mismatches {
		for _, location := range locations[found.key] {
			arguments := []any{location.tableOID, location.ctid}
			var assignments []string
			for index, value := range current[found.key] {
				if !slices.Contains(r.subscriberSide.keyIndexes, index) {
					arguments = append(arguments, value)
					assignments = append(assignments, r.subscriberSide.expressions[index]+" = "+r.buildParameter(len(arguments), index))
				}
			}
			batch.Queue("UPDATE "+r.subscriberTable+" SET "+strings.Join(assignments, ", ")+locationCondition, arguments...)
		}
	}
	return r.subscriber.SendBatch(ctx, batch).Close()
}

func (r *tableRepair) insertRows(ctx context.Context, mismatches []mismatch) error {
	current, err := r.readCurrentValues(ctx, mismatches)
	if err != nil {
		return err
	}
	var parameters []string
	for index := range r.subscriberSide.columns {
		parameters = append(parameters, r.buildParameter(index+2, index))
	}
	sql := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM generate_series(1, $1::int)",
		r.table.Name.Quote(), strings.Join(r.subscriberSide.expressions, ", "), strings.Join(parameters, ", "))
	batch := &pgx.Batch{}
	for _, found := range mismatches {
		if found.restoration != nil && found.restoration.omission != nil {
			r.omissions = append(r.omissions, *found.restoration.omission)
			continue
		}
		arguments := []any{found.expectedCount - found.actualCount}
		for _, value := range r.selectValues(found, current[found.key]) {
			arguments = append(arguments, value)
		}
		if len(arguments) == 1 {
			return fmt.Errorf("the publisher no longer has the values of the missing row %s", r.publisher.DecodeText(found.key))
		}
		batch.Queue(sql, arguments...)
	}
	return r.subscriber.SendBatch(ctx, batch).Close()
}

// selectValues returns the values of a missing row, or nil if they are unknown. Any value that differs from
// the one at the position is overwritten by a change in the backlog.
func (r *tableRepair) selectValues(found mismatch, current []*string) []*string {
	if found.restoration == nil || len(found.restoration.unchangedIndexes) > 0 && current == nil {
		return current
	}
	values := slices.Clone(found.restoration.values)
	for _, index := range found.restoration.unchangedIndexes {
		values[index] = current[index]
	}
	return values
}

// truncatingTypePattern matches the types to which an explicit cast truncates, where an assignment fails.
var truncatingTypePattern = regexp.MustCompile(`^(character|bit)(?: varying)?\(\d+\)`)

func (r *tableRepair) buildParameter(number, columnIndex int) string {
	return fmt.Sprintf("$%d::text::%s", number, truncatingTypePattern.ReplaceAllString(r.subscriberSide.columns[columnIndex].BaseType, "$1 varying"))
}
