package direct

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
		"restart":                        {order.NewRestart("test"), false, CopySwitching},
		"failed batch":                   {&sessionerror.Replay{Cause: io.EOF}, false, CopySwitching},
		"lock timeout":                   {&locks.TimeoutError{}, false, CopySwitching},
		"restart at the Copy entry":      {order.NewRestart("test"), true, copyRefreshing},
		"lock timeout of the Copy entry": {&locks.TimeoutError{}, true, copyRefreshing},
		"failed connection":              {io.EOF, false, copyRefreshing},
		"held stream":                    {sessionerror.ErrStreamPaused, false, copyReloading},
		"outdated table":                 {protocol.NewError(protocol.CodeCopyOutdated, "DDL"), false, copyRepairing},
		"lost rows":                      {copier.ErrStagingLost, true, copyRepairing},
	} {
		attempt := CopyAttempt{Phase: CopySwitching}
		attempt.Settings.Generation = 1
		if attempt.FinishSession(test.cause, test.hasReachedCopyEntry) == nil || attempt.Phase != test.expected {
			t.Errorf("%s: expected an error and phase %d, actual phase %d", name, test.expected, attempt.Phase)
		}
	}
}
