package verify

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

const (
	// maxRepairedKeyCount limits the differences of one table. A copy is the better remedy for more.
	maxRepairedKeyCount = 100000
	repairBatchKeyCount = 5000
)

// repairSettings fire the triggers that the applier's writes fire.
const repairSettings = "SET LOCAL session_replication_role = replica"

// tableRepair corrects the mismatches of one table.
type tableRepair struct {
	*tableBacklog
	backlog    *backlog
	omissions  store.Omissions
	lockedKeys map[string]bool
	// expectedKeys has, by the key of a surplus row, the equal key of a missing one.
	expectedKeys map[string]string
}

// errRefused leaves one table unchanged. The others are still repaired.
var errRefused = errors.New("not repaired")

func (b *backlog) repairTables(ctx context.Context) error {
	return pgx.BeginFunc(ctx, b.subscriber, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, repairSettings); err != nil {
			return err
		}
		return b.forEachTable(ctx, func(table *tableBacklog) error {
			err := pgx.BeginFunc(ctx, tx, func(pgx.Tx) error {
				r := &tableRepair{tableBacklog: table, backlog: b, omissions: store.Omissions{}, lockedKeys: map[string]bool{}, expectedKeys: map[string]string{}}
				if err := r.repairRows(ctx); err != nil {
					return err
				}
				if len(b.Tables) > 0 && !b.SelectsConflict { // verify --table reports those rows
					table.markUnpublishedUndecided()
				}
				return b.storeID.AddOmissions(ctx, b.subscriber, r.omissions)
			})
			if cause := table.target.FindPathFailure(err); cause != nil {
				err = fmt.Errorf("%w: %s", errRefused, b.publisher.DecodeText(cause.Error()))
			} else if sqlconn.GetErrorCode(err) != "" && !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) && !b.subscriber.IsClosed() && !b.publisher.Conn.IsClosed() {
				err = fmt.Errorf("%w: %s", errRefused, b.publisher.DecodeText(err.Error()))
			}
			if errors.Is(err, errRefused) {
				b.skipTable(table.table.Name, err.Error())
			} else if err != nil {
				return fmt.Errorf("%w; nothing was changed, and `pgfanout resync --table` copies the table instead", err)
			}
			return nil
		})
	})
}

// repairRows deletes first and inserts last, so that no surplus row blocks a unique value.
func (r *tableRepair) repairRows(ctx context.Context) error {
	var surplus, different, missing []mismatch
	err := r.findMismatches(ctx, func(found mismatch) error {
		if found.isKept {
			return fmt.Errorf("%w: a pending change needs the key %s of a row that is kept on purpose or that another subscription wrote; move or delete that row",
				errRefused, r.publisher.DecodeText(found.key))
		}
		if found.expectedCount < 0 || found.expectedCount > 1 && r.publisherSide.hasKey() {
			return fmt.Errorf("%w: its pending changes do not lead to the publisher's rows; `pgfanout resync --table` copies it", errRefused)
		}
		if found.actualCount > found.expectedCount {
			surplus = append(surplus, found)
		}
		if found.actualCount < found.expectedCount {
			missing = append(missing, found)
		} else if found.expectedCount > 0 && (!found.isChanged || found.isExact() || len(found.lastingIndexes) > 0) && r.publisherSide.hasKey() {
			different = append(different, found)
		}
		if len(surplus)+len(different)+len(missing) > maxRepairedKeyCount {
			return fmt.Errorf("%w: more than %d rows differ", errRefused, maxRepairedKeyCount)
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
	runBatches(slices.Concat(surplus, different), r.findLockedKeys)
	isLocked := func(found mismatch) bool { return r.lockedKeys[found.key] }
	surplus = slices.DeleteFunc(surplus, isLocked)
	different = slices.DeleteFunc(different, isLocked)
	if err == nil {
		err = r.readRestorations(ctx, missing)
	}
	if err == nil {
		err = r.pairEqualKeys(ctx, surplus, missing)
	}
	paired, missing := r.separatePairedRows(missing)
	different = append(different, paired...)
	runBatches(surplus, r.removeKeys)
	runBatches(different, r.updateRows)
	runBatches(missing, r.insertRows)
	runBatches(slices.Concat(surplus, different, missing), r.checkRows)
	if err != nil || r.selectsKeys() { // the table may still lack rows that a local TRUNCATE has removed
		return err
	}
	return r.storeID.AcceptTable(ctx, r.subscriber, r.table.Name)
}

// findLockedKeys finds the rows that a prepared transaction has changed. Its verdict may follow the conflict
// that the correction of the other rows removes.
func (r *tableRepair) findLockedKeys(ctx context.Context, mismatches []mismatch) error {
	query := "SELECT DISTINCT key FROM (SELECT " + r.subscriberSide.buildKey() + ", xmax FROM " + r.subscriberSide.buildLookup(listMismatchKeys(mismatches)) +
		") found (key, xid) WHERE xid IN (SELECT transaction FROM pg_prepared_xacts)"
	return r.subscriberSide.runQuery(ctx, query, func(values [][]byte) error {
		r.lockedKeys[string(values[0])] = true
		r.skipRow("a prepared transaction locks a row that differs; run the command again after the applier has passed its verdict")
		return nil
	})
}

func (r *tableRepair) skipRow(reason string) {
	r.result.UnrepairedReasons = append(r.result.UnrepairedReasons, "table "+r.result.Table+": "+reason)
}

// isOmitted reports whether a missing row stays absent, because the applier omits its DELETE or replaces its UPDATE instead.
func (m *mismatch) isOmitted() bool {
	return m.actualCount < m.expectedCount && m.restoration != nil && m.restoration.omission != nil
}

// checkRows reads the corrected rows again, because a trigger or a conversion may have changed, moved or suppressed a write.
func (r *tableRepair) checkRows(ctx context.Context, mismatches []mismatch) error {
	keys := listMismatchKeys(mismatches)
	current, publisherErr := r.publisherSide.readVersions(ctx, keys)
	actual, subscriberErr := r.subscriberSide.readVersions(ctx, keys)
	if err := errors.Join(publisherErr, subscriberErr); err != nil {
		return err
	}
	for _, found := range mismatches {
		if !found.isSatisfiedBy(current[found.key], actual[found.key]) && !found.isOmitted() {
			return fmt.Errorf("%w: its rows still differ after they are written, as when a trigger on the subscriber changes them", errRefused)
		}
	}
	return nil
}

// rowLocation identifies a row of a table or of one of its partitions.
type rowLocation struct {
	tableOID uint32
	ctid     string
}

// locateRows returns the subscriber's rows of the mismatches, by key.
func (r *tableRepair) locateRows(ctx context.Context, mismatches []mismatch) (map[string][]rowLocation, error) {
	source := r.subscriberSide.buildLookup(listMismatchKeys(mismatches))
	lock := &pgx.Batch{}
	lock.Queue("SELECT FROM "+source+" OFFSET $1::int8 FOR UPDATE", 0) // a write needs a parameter
	if err := r.sendWrites(ctx, lock); err != nil {
		return nil, err
	}
	locations := map[string][]rowLocation{}
	return locations, r.subscriberSide.runQuery(ctx, "SELECT "+r.subscriberSide.buildKey()+", tableoid, ctid::text FROM "+source, func(values [][]byte) error {
		key := string(values[0])
		locations[key] = append(locations[key], rowLocation{tableOID: binary.BigEndian.Uint32(values[1]), ctid: string(values[2])})
		return nil
	})
}

// sendWrites lets the subscriber's triggers and defaults run with the role and the settings that the applier gives them.
func (r *tableRepair) sendWrites(ctx context.Context, writes *pgx.Batch) error {
	model, err := target.Load(ctx, r.subscriber, r.table)
	if missing, isMissing := errors.AsType[*target.MissingExecutorError](err); isMissing {
		if err = missing.CreateExecutor(ctx, r.subscriber); err == nil {
			model, err = target.Load(ctx, r.subscriber, r.table)
		}
	}
	if cause, isFailure := errors.AsType[*failure.Error](err); isFailure {
		return fmt.Errorf("%w: %s", errRefused, r.publisher.DecodeText(cause.Describe(r.Subscription.Name)))
	} else if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	batch.Queue("SELECT set_config('TimeZone', $1, true), set_config('search_path', $2, true)", r.timeZone, r.searchPath)
	model.QueueWrites(batch, writes)
	if err := r.subscriber.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	_, err = r.subscriber.Exec(ctx, sessionSettings)
	return err
}

const locationCondition = " WHERE tableoid = $1 AND ctid = $2::text::tid"

// removeKeys deletes the surplus rows, or updates their keys.
func (r *tableRepair) removeKeys(ctx context.Context, mismatches []mismatch) error {
	locations, err := r.locateRows(ctx, mismatches)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, found := range mismatches {
		for index, location := range locations[found.key] {
			if r.expectedKeys[found.key] != "" {
				sql, arguments := r.buildKeyUpdate(found.key, location)
				batch.Queue(sql, arguments...)
			} else if index >= found.expectedCount {
				batch.Queue("DELETE FROM "+r.subscriberTable+locationCondition, location.tableOID, location.ctid)
			}
		}
	}
	return r.sendWrites(ctx, batch)
}

// updateRows assigns only the published columns that differ. An identity column may refuse any assignment.
func (r *tableRepair) updateRows(ctx context.Context, mismatches []mismatch) error {
	locations, err := r.locateRows(ctx, mismatches)
	if err != nil {
		return err
	}
	current, err := r.publisherSide.readValues(ctx, listMismatchKeys(mismatches))
	if err != nil {
		return err
	}
	actual, err := r.subscriberSide.readValues(ctx, listMismatchKeys(mismatches))
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, found := range mismatches {
		for _, location := range locations[found.key] {
			arguments := []any{location.tableOID, location.ctid}
			var assignments []string
			for index, value := range found.restoration.mergeValues(current[found.key]) {
				isKnown := !found.isChanged || found.isExact() || slices.Contains(found.lastingIndexes, index)
				mayDiffer := r.hasInexactText(index) || !reflect.DeepEqual(value, actual[found.key][index])
				if isKnown && mayDiffer && !slices.Contains(r.subscriberSide.keyIndexes, index) {
					arguments = append(arguments, value)
					assignments = append(assignments, r.columnNames[index]+" = "+r.buildParameter(len(arguments), index))
				}
			}
			if len(assignments) > 0 {
				batch.Queue("UPDATE "+r.subscriberTable+" SET "+strings.Join(assignments, ", ")+locationCondition, arguments...)
			}
		}
	}
	return r.sendWrites(ctx, batch)
}

func (r *tableRepair) insertRows(ctx context.Context, mismatches []mismatch) error {
	current, err := r.publisherSide.readValues(ctx, listMismatchKeys(mismatches))
	if err != nil {
		return err
	}
	var parameters []string
	for index := range r.subscriberSide.columns {
		parameters = append(parameters, r.buildParameter(index+2, index))
	}
	sql := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM generate_series(1, $1::int)",
		r.table.Name.Quote(), strings.Join(r.columnNames, ", "), strings.Join(parameters, ", "))
	batch := &pgx.Batch{}
	for _, found := range mismatches {
		if found.isOmitted() {
			omission := *found.restoration.omission
			if omission.Replacement, err = r.buildReplacement(ctx, found); err != nil {
				return err
			}
			if omission.Replacement != nil && r.target.IsFullyPublished {
				omission.CopyRequest = entry.AppendCopyRequired(nil, entry.CopyRequired{
					Table: r.table.Name, Reason: "the transaction that was to restore a missing row was erased", Mode: entry.CopyModePause,
				})
			}
			r.identifyRow(&omission, found.key)
			r.omissions[found.restoration.digest] = omission
			continue
		}
		arguments := []any{found.expectedCount - found.actualCount}
		for _, value := range found.restoration.mergeValues(current[found.key]) {
			arguments = append(arguments, value)
		}
		if len(arguments) == 1 {
			return r.newUnknownValuesError(found)
		}
		batch.Queue(sql, arguments...)
	}
	return r.sendWrites(ctx, batch)
}

func (r *tableRepair) buildParameter(number, columnIndex int) string {
	return fmt.Sprintf("$%d::text::%s", number, published.RemoveLengthLimit(r.subscriberSide.columns[columnIndex].BaseType))
}
