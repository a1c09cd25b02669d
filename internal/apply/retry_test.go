package apply

import (
	"testing"
	"time"

	"pgfanout/internal/protocol"
)

// failRepeatedly records equal failures of sessions that take no time, each after the policy's delay.
func failRepeatedly(outcome failedSession, sessionCount int) *retryPolicy {
	policy := &retryPolicy{}
	now := time.Unix(1e9, 0)
	for range sessionCount {
		outcome.startTime = now
		outcome.endTime = now
		policy.recordFailure(outcome)
		now = now.Add(policy.getDelay())
	}
	return policy
}

func TestRetryPolicy(t *testing.T) {
	for name, test := range map[string]struct {
		outcome       failedSession
		sessionCount  int
		expectedDelay time.Duration
		isLooping     bool
	}{
		"new outage":            {failedSession{state: protocol.StateDisconnected}, 3, minReconnectDelay, false},
		"long outage":           {failedSession{state: protocol.StateDisconnected}, 100, maxReconnectDelay, false},
		"new conflict":          {failedSession{state: protocol.StateConflict, hadStream: true}, 3, minStopRetryDelay, false},
		"old conflict":          {failedSession{state: protocol.StateConflict, hadStream: true}, 100, maxStopRetryDelay, false},
		"error in each stream":  {failedSession{state: protocol.StateDisconnected, hadStream: true}, 30, minStopRetryDelay, true},
		"burst of errors":       {failedSession{state: protocol.StateDisconnected, hadStream: true}, 3, minReconnectDelay, false},
		"copy without a source": {failedSession{state: protocol.StateDisconnected, hadStream: true, isSourceUnavailable: true}, 100, maxReconnectDelay, false},
		"errors with progress":  {failedSession{state: protocol.StateDisconnected, hadStream: true, hasAdvanced: true}, 100, minReconnectDelay, false},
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
	policy.recordFailure(failedSession{state: protocol.StateDisconnected, hadStream: true, hasAdvanced: true, startTime: now.Add(-time.Minute), endTime: now})
	if actual := policy.getDelay(); actual != 0 {
		t.Errorf("delay: expected 0, actual %s", actual)
	}
}
