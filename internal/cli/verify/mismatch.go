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
	t.result.IsBehind = len(t.rows) > 0
	var printed, unchecked []mismatch
	addMismatch := func(found mismatch) error {
		if len(printed) < t.MaxDifferences {
			printed = append(printed, found)
		} else {
			t.result.DifferenceCount++
		}
		return visit(found)
	}
	compareRows := func(key string, current, actual version) error {
		changed, isChanged := t.rows[key]
		delete(t.rows, key)
		found := mismatch{key: key, expectedCount: current.count - changed.netCount, actualCount: actual.count, isChanged: isChanged, changedRow: changed}
		// An unpublished change may lie between the pending ones and the publisher's row.
		if isChanged && !t.target.IsFullyPublished && (t.publisherSide.hasKey() || found.expectedCount < changed.requiredCount) {
			found.expectedCount = changed.requiredCount
		}
		if first := changed.restoration; first != nil && first.omission != nil && t.storedOmissions[first.digest].XID == first.omission.XID {
			found.expectedCount = 0
		}
		found.isKept = actual.hasKeptRows(found.expectedCount)
		if found.isSatisfiedBy(current, actual) {
			if len(changed.lastingIndexes) > 0 {
				unchecked = append(unchecked, found)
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
	if err := t.mergeRows(ctx, compareRows); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(t.rows)) {
		if err := compareRows(key, version{}, version{}); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(unchecked, repairBatchKeyCount) {
		if err := t.compareLastingValues(ctx, batch, addMismatch); err != nil {
			return err
		}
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
