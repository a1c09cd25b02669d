package slot

import (
	"fmt"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

func switchAt(t *testing.T, current Slot, lsn, position pg.LSN, publications ...string) Slot {
	t.Helper()
	next, err := current.Switch(publications, Switch{SwitchID: entry.SwitchID{LSN: lsn, Time: pg.Timestamp(lsn)}}, position)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestSwitchReplacesOnlyUnappliedSwitches(t *testing.T) {
	t.Parallel()
	first := switchAt(t, Slot{Publications: []string{"a"}}, 100, 100, "b")
	if withdrawn := switchAt(t, first, 108, 100, "a"); len(withdrawn.Switches) != 0 {
		t.Errorf("expected no switch, actual %v", withdrawn.Switches)
	}
	replaced, added := switchAt(t, first, 108, 100, "c"), switchAt(t, first, 108, 101, "c")
	for _, test := range []struct {
		slot     Slot
		lsn      pg.LSN
		expected string
	}{{replaced, 104, "a"}, {replaced, 109, "c"}, {added, 100, "a"}, {added, 101, "b"}, {added, 108, "b"}, {added, 109, "c"}} {
		if actual := test.slot.GetPublicationsAt(test.lsn); !slices.Equal(actual, []string{test.expected}) {
			t.Errorf("publications at %d of %v: expected %s, actual %v", test.lsn, test.slot.Switches, test.expected, actual)
		}
	}
}

func TestCheckSwitchesComparesAppliedSwitches(t *testing.T) {
	t.Parallel()
	original := Slot{Publications: []string{"a"}}
	switched := switchAt(t, original, 100, 100, "b")
	for name, test := range map[string]struct {
		slot, known Slot
		lsn         pg.LSN
		isLost      bool
	}{
		"backup from before":      {switched, original, 100, false},
		"passed without an entry": {switched, original, 101, true},
		"applied":                 {switched, switched, 200, false},
		"erased and not applied":  {original, switched, 100, false},
		"erased and applied":      {original, switched, 101, true},
	} {
		if err := test.slot.CheckSwitches(test.known.ListSwitchIDs(), test.lsn); (err != nil) != test.isLost {
			t.Errorf("%s: expected a loss: %t, actual %v", name, test.isLost, err)
		}
	}
}

func TestSwitchRemovesOnlySwitchesBelowRestartLSN(t *testing.T) {
	t.Parallel()
	current := Slot{Publications: []string{"0"}, RestartLSN: 200}
	for lsn := pg.LSN(100); len(current.Switches) < MaxSwitchCount; lsn += 100 {
		current = switchAt(t, current, lsn, lsn, fmt.Sprint(lsn))
	}
	if _, err := current.Switch([]string{"last"}, Switch{SwitchID: entry.SwitchID{LSN: 1000}}, 1000); err == nil {
		t.Error("expected a refusal while the slot retains the log before its second switch")
	}
	current.RestartLSN = 201
	next := switchAt(t, current, 1000, 1000, "last")
	if len(next.Switches) != MaxSwitchCount || next.CheckSwitches(current.ListSwitchIDs(), 201) != nil || next.CheckSwitches(nil, 50) == nil {
		t.Errorf("expected %d switches that admit only positions after the second one, actual %v", MaxSwitchCount, next.Switches)
	}
}
