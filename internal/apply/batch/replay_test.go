package batch

import (
	"testing"
	"time"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/base/pg"
)

func TestUniqueOrderRisesWithEachFailureAndExpires(t *testing.T) {
	var policy ReplayPolicy
	now := time.Unix(1, 0)
	for _, expected := range []plan.UniqueOrder{plan.UniqueOrderNone, plan.UniqueOrderByValue, plan.UniqueOrderByStream, plan.UniqueOrderByStream} {
		now = now.Add(uniqueOrderDuration / 2)
		if actual := policy.getUniqueOrder(now); actual != expected {
			t.Fatalf("order: expected %d, actual %d", expected, actual)
		}
		policy.RecordFailure(&sessionerror.Replay{}, now)
	}
	if actual := policy.getUniqueOrder(now.Add(2 * uniqueOrderDuration)); actual != plan.UniqueOrderNone {
		t.Fatalf("order after its duration: expected %d, actual %d", plan.UniqueOrderNone, actual)
	}
}

func TestOnlyRecurringFailuresEndMerging(t *testing.T) {
	for _, test := range []struct {
		lsnDistance pg.LSN
		interval    time.Duration
		expected    bool
	}{{10, time.Second, true}, {0, time.Second, false}, {10, 2 * recurrenceInterval, false}} {
		var policy ReplayPolicy
		now := time.Unix(1, 0)
		for index := range pg.LSN(maxRecurrenceCount) {
			now = now.Add(test.interval)
			policy.RecordFailure(&sessionerror.Replay{StartLSN: index * test.lsnDistance, EndLSN: index*test.lsnDistance + 10}, now)
		}
		if actual := policy.isRowByRow(now); actual != test.expected || policy.isRowByRow(now.Add(rowByRowDuration)) {
			t.Errorf("%+v: actual isRowByRow %t, until %s", test, actual, policy.rowByRowEndTime)
		}
	}
}
