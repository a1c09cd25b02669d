package slotstore

import (
	"testing"
	"time"

	"pgfanout/internal/publisher/slot"
)

func TestReplacedSlotEndsAdmission(t *testing.T) {
	previous := []slot.Slot{{Name: "copy", Generation: 1, State: slot.StateActive}}
	for name, test := range map[string]struct {
		slots    []slot.Slot
		expected bool
	}{
		"unchanged":           {slots: previous, expected: true},
		"lost":                {slots: []slot.Slot{previous[0].MarkLost("reason", 0)}, expected: true},
		"dropped":             {},
		"reset":               {slots: []slot.Slot{previous[0].Reset(time.Now())}},
		"dropped and created": {slots: []slot.Slot{{Name: "copy", Generation: 1, State: slot.StateCopying}}},
	} {
		store := Store{admissions: map[string]admission{"copy": {}}}
		store.revokeAdmissions(previous, test.slots)
		if _, actual := store.admissions["copy"]; actual != test.expected {
			t.Errorf("%s: expected admission %t, actual %t", name, test.expected, actual)
		}
	}
}
