package copyqueue

import (
	"fmt"
	"testing"
	"time"

	"pgfanout/internal/protocol"
)

func TestTurnsFollowTheOrderOfRequests(t *testing.T) {
	t.Parallel()
	var queue Queue
	now := time.Now()
	requirePosition := func(subscription string, expected int) {
		t.Helper()
		if actual := queue.RequestTurn(subscription, now); actual != expected {
			t.Fatalf("subscription %s: expected position %d, actual %d", subscription, expected, actual)
		}
	}
	for index := range protocol.MaxFirstCopyCount {
		requirePosition(fmt.Sprint(index), 0)
	}
	requirePosition("first", 1)
	requirePosition("second", 2)
	queue.EndTurn("3")
	now = now.Add(requestTimeout)
	requirePosition("second", 1)
	requirePosition("first", 0)
	requirePosition("3", 2)
	now = now.Add(time.Second) // the other running copies have sent no request
	requirePosition("3", 0)
}
