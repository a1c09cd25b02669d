package apply

import (
	"io"
	"testing"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/locks"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/protocol"
)

func TestRestartBeforeTheCopyEntryKeepsTheSnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		cause               error
		hasReachedCopyEntry bool
		expected            copyPhase
	}{
		"restart":                        {order.NewRestart("test"), false, copySwitching},
		"failed batch":                   {&sessionerror.Replay{Cause: io.EOF}, false, copySwitching},
		"lock timeout":                   {&locks.TimeoutError{}, false, copySwitching},
		"restart at the Copy entry":      {order.NewRestart("test"), true, copyRefreshing},
		"lock timeout of the Copy entry": {&locks.TimeoutError{}, true, copyRefreshing},
		"failed connection":              {io.EOF, false, copyRefreshing},
		"held stream":                    {sessionerror.ErrStreamHeld, false, copyReloading},
		"outdated table":                 {protocol.NewError(protocol.CodeCopyOutdated, "DDL"), false, copyRepairing},
		"lost rows":                      {copier.ErrStagingLost, true, copyRepairing},
	} {
		attempt := copyAttempt{phase: copySwitching}
		attempt.settings.Generation = 1
		if attempt.finishSession(test.cause, test.hasReachedCopyEntry) == nil || attempt.phase != test.expected {
			t.Errorf("%s: expected an error and phase %d, actual phase %d", name, test.expected, attempt.phase)
		}
	}
}
