package apply

import (
	"testing"
	"time"

	"pgfanout/internal/apply/plan"
)

func TestUniqueOrderRisesWithEachFailureAndExpires(t *testing.T) {
	var policy replayPolicy
	now := time.Unix(1, 0)
	for _, expected := range []plan.UniqueOrder{plan.UniqueOrderNone, plan.UniqueOrderByValue, plan.UniqueOrderByStream, plan.UniqueOrderByStream} {
		now = now.Add(uniqueOrderDuration / 2)
		if actual := policy.getUniqueOrder(now); actual != expected {
			t.Fatalf("order: expected %d, actual %d", expected, actual)
		}
		policy.recordFailure(&replayError{}, now)
	}
	if actual := policy.getUniqueOrder(now.Add(2 * uniqueOrderDuration)); actual != plan.UniqueOrderNone {
		t.Fatalf("order after its duration: expected %d, actual %d", plan.UniqueOrderNone, actual)
	}
}
