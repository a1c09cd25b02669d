package apply

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

// failRepeatedly records equal failures of sessions that take no time, each after the policy's delay.
func failRepeatedly(outcome status.FailedSession, sessionCount int) *retryPolicy {
	policy := &retryPolicy{}
	now := time.Unix(1e9, 0)
	for range sessionCount {
		outcome.StartTime = now
		outcome.EndTime = now
		policy.recordFailure(outcome)
		now = now.Add(policy.getDelay())
	}
	return policy
}

func TestRetryPolicy(t *testing.T) {
	for name, test := range map[string]struct {
		outcome       status.FailedSession
		sessionCount  int
		expectedDelay time.Duration
		isLooping     bool
	}{
		"new outage":            {status.FailedSession{State: protocol.StateDisconnected}, 3, connection.MinReconnectDelay, false},
		"long outage":           {status.FailedSession{State: protocol.StateDisconnected}, 100, connection.MaxReconnectDelay, false},
		"new conflict":          {status.FailedSession{State: protocol.StateConflict, HadStream: true}, 3, minStopRetryDelay, false},
		"old conflict":          {status.FailedSession{State: protocol.StateConflict, HadStream: true}, 100, maxStopRetryDelay, false},
		"error in each stream":  {status.FailedSession{State: protocol.StateDisconnected, HadStream: true}, 30, minStopRetryDelay, true},
		"burst of errors":       {status.FailedSession{State: protocol.StateDisconnected, HadStream: true}, 3, connection.MinReconnectDelay, false},
		"copy without a source": {status.FailedSession{State: protocol.StateDisconnected, HadStream: true, IsSourceUnavailable: true}, 100, connection.MaxReconnectDelay, false},
		"errors with progress":  {status.FailedSession{State: protocol.StateDisconnected, HadStream: true, HasAdvanced: true}, 100, connection.MinReconnectDelay, false},
	} {
		policy := failRepeatedly(test.outcome, test.sessionCount)
		if policy.getDelay() != test.expectedDelay || policy.isLooping() != test.isLooping {
			t.Errorf("%s: expected delay %s and loop %t, actual %s and %t", name, test.expectedDelay, test.isLooping, policy.getDelay(), policy.isLooping())
		}
	}
}

func TestFirstDisconnectionHasNoDelay(t *testing.T) {
	var policy retryPolicy
	now := time.Now()
	policy.recordFailure(status.FailedSession{State: protocol.StateDisconnected, HadStream: true, HasAdvanced: true, StartTime: now.Add(-time.Minute), EndTime: now})
	if actual := policy.getDelay(); actual != 0 {
		t.Errorf("delay: expected 0, actual %s", actual)
	}
}

func TestRestartIsReportedOnlyIfItRecursWithoutProgress(t *testing.T) {
	const restartCount = 20
	for name, test := range map[string]struct {
		interval           time.Duration
		causeCount         int
		positionStep       pg.LSN
		wasIdle, isBounded bool
		expectedIndex      int // of the first restart that is reported, or restartCount
	}{
		"short sessions":     {interval: time.Second, causeCount: 1, expectedIndex: 5},
		"long sessions":      {interval: time.Minute, causeCount: 1, expectedIndex: 2},
		"alternating causes": {interval: time.Minute, causeCount: 2, expectedIndex: 4},
		"distinct causes":    {interval: time.Minute, causeCount: restartCount, expectedIndex: restartCount},
		"advancing position": {interval: time.Minute, causeCount: 1, positionStep: 8, expectedIndex: restartCount},
		"idle publisher":     {interval: time.Minute, causeCount: 1, wasIdle: true, expectedIndex: restartCount},
		"bounded restarts":   {interval: time.Minute, causeCount: 1, isBounded: true, expectedIndex: restartCount},
	} {
		var limiter restartLimiter
		for index := range restartCount {
			restart := &order.Restart{Cause: fmt.Sprint("cause ", index%test.causeCount), IsBounded: test.isBounded}
			err := limiter.recordRestart(restart, pg.LSN(index)*test.positionStep, test.wasIdle, time.Unix(0, 0).Add(time.Duration(index)*test.interval))
			if (err != nil) != (index >= test.expectedIndex) || err != nil && !strings.Contains(err.Error(), "cause 0") {
				t.Errorf("%s: restart %d returned %v, expected a report of cause 0 from restart %d", name, index, err, test.expectedIndex)
			}
		}
	}
}
