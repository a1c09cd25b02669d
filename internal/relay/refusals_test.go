package relay

import (
	"testing"
	"time"

	"pgfanout/internal/publisher/slot"
)

func TestOnlyPersistentRefusalIsLoss(t *testing.T) {
	refused := slot.Slot{Name: "copy", Generation: 2, State: slot.StateActive, ConfirmedLSN: 100}
	advanced := refused
	advanced.ConfirmedLSN++
	for name, test := range map[string]struct {
		duration, age time.Duration
		isTemporary   bool
		current       slot.Slot
		expected      string
	}{
		"brief, as during resync": {duration: refusalTimeout / 2, age: time.Hour, current: refused},
		"persistent":              {duration: refusalTimeout, age: time.Hour, current: refused, expected: "reason"},
		"two isolated ones":       {duration: time.Hour, current: refused},
		"slot has advanced":       {duration: refusalTimeout, current: advanced},
		"temporary and recent":    {duration: refusalTimeout, isTemporary: true, current: refused, expected: "reason"},
		"temporary and old":       {duration: refusalTimeout, age: maxTemporaryRefusalAge, isTemporary: true, current: refused},
	} {
		var registry refusalRegistry
		start := time.Now()
		registry.addRefusal(refused, "reason", test.isTemporary, start)
		registry.addRefusal(refused, "reason", test.isTemporary, start.Add(test.duration))
		if actual := registry.findLossReason(test.current, start.Add(test.duration+test.age)); actual != test.expected {
			t.Errorf("%s: expected %q, actual %q", name, test.expected, actual)
		}
	}
}
