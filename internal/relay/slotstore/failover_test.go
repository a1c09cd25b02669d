package slotstore

import (
	"maps"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher/slot"
)

func TestErasedProgressIsRecoveredUpToTheFloor(t *testing.T) {
	const floor = 50
	newSlot := func(generation int64, restartLSN, confirmedLSN pg.LSN) slot.Slot {
		return slot.Slot{Generation: generation, State: slot.StateActive, RestartLSN: restartLSN, ConfirmedLSN: confirmedLSN}
	}
	erased := newSlot(2, 10, 20)
	lost := erased.MarkLost("reason", 0)
	for name, test := range map[string]struct{ current, former, expected slot.Slot }{
		"former value above the floor": {erased, newSlot(2, 70, 80), newSlot(2, floor, floor)},
		"former value below the floor": {erased, newSlot(2, 30, 40), newSlot(2, 30, 40)},
		"retained position":            {newSlot(2, floor, 60), newSlot(2, 70, 80), newSlot(2, floor, 60)},
		"another generation":           {erased, newSlot(1, 70, 80), erased},
		"lost":                         {lost, newSlot(2, 70, 80), lost},
	} {
		if actual := recoverErasedProgress(test.current, test.former, floor); !actual.IsEqual(test.expected) {
			t.Errorf("%s: expected %+v, actual %+v", name, test.expected, actual)
		}
	}
}

func TestFailoverRequiresCheckOfAnchorsAboveStoredPositions(t *testing.T) {
	confirmed := ConfirmedAnchor{Generation: 1, Anchor: pg.Anchor{LSN: 50}}
	local := localCopy{
		Slots: []slot.Slot{
			{Name: "behind", Generation: 1, State: slot.StateActive, RestartLSN: 10, ConfirmedLSN: 49},
			{Name: "stored", Generation: 1, State: slot.StateActive, RestartLSN: 10, ConfirmedLSN: 50},
			{Name: "reset", Generation: 2, State: slot.StateActive, RestartLSN: 10, ConfirmedLSN: 10},
			{Name: "lost", Generation: 1, State: slot.StateLost},
		},
		Anchors:          map[string]ConfirmedAnchor{"behind": confirmed, "stored": confirmed, "reset": confirmed, "lost": confirmed, "dropped": confirmed},
		UncheckedAnchors: map[string]ConfirmedAnchor{},
	}
	for index, step := range []struct {
		isNewIncarnation bool
		expected         []string
	}{{false, nil}, {true, []string{"behind"}}, {false, []string{"behind"}}} {
		local.updateAnchors(step.isNewIncarnation)
		if actual := slices.Sorted(maps.Keys(local.UncheckedAnchors)); !slices.Equal(actual, step.expected) || len(local.Anchors) != 2 {
			t.Errorf("step %d: expected unchecked anchors %v of 2, actual %v of %d", index, step.expected, actual, len(local.Anchors))
		}
	}
}

func TestErasedReleaseIsRecoveredWithItsProgress(t *testing.T) {
	current := slot.Slot{Generation: 1, State: slot.StateActive, RestartLSN: 10, ConfirmedLSN: 20}
	former := slot.Slot{Generation: 1, State: slot.StateActive, RestartLSN: 50, ConfirmedLSN: 80, ReleasedLSN: 50}
	if actual := recoverErasedProgress(current, former, 50); actual.ReleasedLSN != former.ReleasedLSN {
		t.Errorf("expected ReleasedLSN %s, actual %+v", former.ReleasedLSN, actual)
	}
}
