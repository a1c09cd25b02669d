package verify

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
)

// mismatch is a key whose rows differ at the subscriber's position.
type mismatch struct {
	key                        string
	expectedCount, actualCount int
	isChanged                  bool // by the backlog, so that the publisher's current values do not apply
	isKept                     bool // the subscriber's row is not the subscription's to delete
	changedRow
}

// isExact reports whether the backlog has the values that a row with a key had at the position.
func (m *mismatch) isExact() bool {
	return m.restoration != nil && m.restoration.isExact && m.expectedCount == 1
}

// isSatisfiedBy reports whether the subscriber's version of the key is correct, given the publisher's current one.
func (m *mismatch) isSatisfiedBy(current, actual version) bool {
	switch {
	case !m.isChanged:
		return actual.content == current.content
	case m.isExact():
		return actual.content == m.restoration.content
	default:
		return actual.count == m.expectedCount
	}
}

// findMismatches completes the table's result. If the backlog changes a row that has a key, its values at
// the position are known only with REPLICA IDENTITY FULL. Otherwise only its existence and the values that
// the backlog does not overwrite are compared.
func (t *tableBacklog) findMismatches(ctx context.Context, visit func(mismatch) error) error {
	t.result.IsBehind = len(t.rows) > 0 || t.hasSpilledRows
	var printed []mismatch
	var unchecked mismatchQueue
	defer unchecked.close()
	addMismatch := func(found mismatch) error {
		if len(printed) < t.MaxDifferences {
			printed = append(printed, found)
		} else {
			t.result.DifferenceCount++
		}
		return visit(found)
	}
	compareRows := func(key string, current, actual version, changed changedRow, isChanged bool) error {
		found := mismatch{key: key, expectedCount: current.count - changed.netCount, actualCount: actual.count, isChanged: isChanged, changedRow: changed}
		// An unpublished change may lie between the pending ones and the publisher's row.
		if isChanged && !t.target.IsFullyPublished && (t.publisherSide.hasKey() || found.expectedCount < changed.requiredCount) {
			found.expectedCount = changed.requiredCount
		}
		if t.hasStoredOmission(changed.restoration) {
			found.expectedCount = 0
		}
		found.isKept = actual.hasKeptRows(found.expectedCount)
		if found.isSatisfiedBy(current, actual) {
			if len(changed.lastingIndexes) > 0 {
				return unchecked.add(found)
			}
			return nil
		}
		// A kept row is a difference only if a pending change needs its key.
		if found.isKept && (!isChanged || !t.publisherSide.hasKey()) {
			t.result.KeptCount += int64(actual.count - found.expectedCount)
			return nil
		}
		isRequired := isChanged && (t.publisherSide.hasKey() || actual.count < changed.requiredCount)
		if !isRequired && (t.acceptUnpublished(found.expectedCount, actual.count) || t.acceptUndecided(found.expectedCount, actual.count)) {
			return nil
		}
		return addMismatch(found)
	}
	compareAbsent := func(key string, changed changedRow) error {
		return compareRows(key, version{}, version{}, changed, true)
	}
	err := t.mergeSelectedRows(ctx, func(key string, current, actual version) error {
		if err := t.visitSpilledRows(key, compareAbsent); err != nil {
			return err
		}
		changed, isChanged, err := t.takeChangedRow(key)
		if err != nil {
			return err
		}
		return compareRows(key, current, actual, changed, isChanged)
	})
	if err == nil {
		err = t.visitSpilledRows("", compareAbsent)
	}
	for _, key := range slices.Sorted(maps.Keys(t.rows)) {
		if err == nil {
			err = compareAbsent(key, t.rows[key])
		}
	}
	if err == nil {
		err = unchecked.forEachBatch(func(batch []mismatch) error { return t.compareLastingValues(ctx, batch, addMismatch) })
	}
	if err != nil {
		return err
	}
	return t.addMismatches(ctx, printed)
}

// compareLastingValues visits the changed rows that differ in a value which no pending change overwrites.
func (t *tableBacklog) compareLastingValues(ctx context.Context, rows []mismatch, visit func(mismatch) error) error {
	current, publisherErr := t.publisherSide.readValueHashes(ctx, listMismatchKeys(rows))
	actual, subscriberErr := t.subscriberSide.readValueHashes(ctx, listMismatchKeys(rows))
	err := errors.Join(publisherErr, subscriberErr)
	for _, found := range rows {
		isDifferent := func(index int) bool {
			return t.publisherSide.columns[index].BaseType == t.subscriberSide.columns[index].BaseType &&
				!reflect.DeepEqual(current[found.key][index], actual[found.key][index])
		}
		if err == nil && current[found.key] != nil && actual[found.key] != nil && slices.ContainsFunc(found.lastingIndexes, isDifferent) {
			err = visit(found)
		}
	}
	return err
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
