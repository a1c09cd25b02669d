package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	relayPollInterval = 20 * time.Millisecond
	relayTimeout      = 30 * time.Second
)

// Outcome is the result of a comparison at the subscriber's position.
type Outcome struct {
	LSN     pg.LSN
	Results []*Result
}

// IsConclusive reports whether a row differs, or else no change is pending.
func (o *Outcome) IsConclusive() bool {
	return slices.ContainsFunc(o.Results, func(result *Result) bool { return result.DifferenceCount > 0 }) ||
		!slices.ContainsFunc(o.Results, func(result *Result) bool { return result.IsBehind })
}

// CompareStopped compares a subscriber with the state that the publisher had at the subscriber's position.
// The applier is fenced meanwhile.
func CompareStopped(ctx context.Context, options Options) (*Outcome, error) {
	return compareAtPosition(ctx, options, false)
}

// Repair is CompareStopped that also corrects the rows that differ, in one transaction.
func Repair(ctx context.Context, options Options) (*Outcome, error) {
	return compareAtPosition(ctx, options, true)
}

func compareAtPosition(ctx context.Context, options Options, shouldRepair bool) (*Outcome, error) {
	s, err := openSession(ctx, options)
	if err != nil {
		return nil, err
	}
	defer s.close()
	maintenance, err := apply.StartMaintenance(ctx, options.Subscription)
	if err != nil {
		return nil, err
	}
	defer maintenance.Close()
	if maintenance.State.Generation == 0 {
		return nil, errors.New("the subscription has not finished its initial copy")
	}
	b := &backlog{session: s, positionLSN: maintenance.State.Position.LSN, tables: map[schema.TableName]*tableBacklog{}}
	outcome := &Outcome{LSN: b.positionLSN, Results: b.addTables(ctx)}
	for _, pending := range maintenance.State.CopyTables {
		b.skipTable(pending.Table, "it awaits a copy")
	}
	if err := b.takeSnapshot(ctx); err != nil {
		return nil, err
	}
	if err := b.readChanges(ctx); err != nil {
		return nil, fmt.Errorf("read the subscriber's pending changes: %w", err)
	}
	if shouldRepair {
		return outcome, b.repairTables(ctx, maintenance.Store.ID)
	}
	return outcome, b.forEachTable(func(table *tableBacklog) error {
		return table.findMismatches(ctx, func(mismatch) error { return nil })
	})
}

// addTables returns a result for each target. A table or column that the subscriber lacks may be the very
// cause of its stop, so that skips only the one table.
func (b *backlog) addTables(ctx context.Context) (results []*Result) {
	for index := range b.targets {
		target := &b.targets[index]
		result := b.newResult(target)
		results = append(results, result)
		if result.IsSkipped {
			continue
		}
		table := &tableBacklog{comparison: &comparison{result: result}, rows: map[string]changedRow{}}
		b.tables[target.Table.Name] = table
		if created, err := b.newComparison(ctx, target, result); err != nil {
			b.skipTable(target.Table.Name, b.publisher.DecodeText(err.Error()))
		} else {
			table.comparison = created
		}
	}
	return results
}

func (b *backlog) forEachTable(visit func(*tableBacklog) error) error {
	for _, target := range b.targets {
		if table := b.tables[target.Table.Name]; table != nil {
			if err := visit(table); err != nil {
				return fmt.Errorf("table %s: %w", table.result.Table, err)
			}
		}
	}
	return nil
}

// takeSnapshot starts the publisher's transaction, and waits until a relay has all commits that it sees.
func (b *backlog) takeSnapshot(ctx context.Context) error {
	results, err := b.publisher.Conn.PgConn().Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_current_snapshot()").ReadAll()
	if err != nil {
		return err
	}
	b.snapshot, err = pg.ParseSnapshot(string(results[1].Rows[0][0]))
	if err != nil {
		return err
	}
	conn, err := published.Connect(ctx, b.Config)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	b.endLSN, err = published.ReadCurrentLSN(ctx, conn)
	if err != nil {
		return err
	}
	return b.waitForRelay(ctx)
}

// waitForRelay refuses a lost slot, whose position may belong to another history.
func (b *backlog) waitForRelay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	isLost := func(slot protocol.SlotStatus) bool {
		return slot.Name == b.Subscription.Name && slot.State == protocol.StateLost
	}
	for {
		statuses, errs := b.Relays.GetStatuses(ctx)
		for _, status := range statuses {
			if status != nil && slices.ContainsFunc(status.Slots, isLost) {
				return fmt.Errorf("the slot is lost; run `pgfanout resync %s`", b.Subscription.Name)
			} else if status != nil && status.Relay.EndLSN >= b.endLSN {
				return nil
			}
		}
		if !slices.Contains(errs, nil) || task.Sleep(ctx, relayPollInterval) != nil {
			return errors.Join(fmt.Errorf("no relay has reached the publisher's position %s", b.endLSN), errors.Join(errs...))
		}
	}
}

// mismatch is a key whose rows differ at the subscriber's position.
type mismatch struct {
	key                        string
	expectedCount, actualCount int
	isChanged                  bool // by the backlog, so that the publisher's current values do not apply
	restoration                *restoration
}

// findMismatches completes the table's result. If the backlog changes a row that has a key, its values at
// the position are unknown, so only its existence is compared.
func (t *tableBacklog) findMismatches(ctx context.Context, visit func(mismatch) error) error {
	t.result.IsBehind = len(t.rows) > 0
	var printed []mismatch
	compareRows := func(key string, current, actual version) error {
		changed, isChanged := t.rows[key]
		delete(t.rows, key)
		found := mismatch{key, current.count - changed.netCount, actual.count, isChanged, changed.restoration}
		if isChanged && found.expectedCount == actual.count || !isChanged && current.content == actual.content {
			return nil
		}
		if len(printed) < t.MaxDifferences {
			printed = append(printed, found)
		} else {
			t.result.DifferenceCount++
		}
		return visit(found)
	}
	if err := t.mergeRows(ctx, compareRows); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(t.rows)) {
		if err := compareRows(key, version{}, version{}); err != nil {
			return err
		}
	}
	return t.addMismatches(ctx, printed)
}

func listMismatchKeys(mismatches []mismatch) []string {
	keys := make([]string, len(mismatches))
	for index, found := range mismatches {
		keys[index] = found.key
	}
	return keys
}

func (t *tableBacklog) addMismatches(ctx context.Context, mismatches []mismatch) error {
	if len(mismatches) == 0 {
		return nil
	}
	keys := listMismatchKeys(mismatches)
	current, publisherErr := t.publisherSide.readVersions(ctx, keys)
	actual, subscriberErr := t.subscriberSide.readVersions(ctx, keys)
	for _, found := range mismatches {
		row := &candidate{key: found.key, actual: actual[found.key]}
		row.expected.count = found.expectedCount
		if found.expectedCount > 0 {
			row.expected.text = cmp.Or(current[found.key].text, "(deleted later)")
		}
		t.addDifference(row)
	}
	return errors.Join(publisherErr, subscriberErr)
}
