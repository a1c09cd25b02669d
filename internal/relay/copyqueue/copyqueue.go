// Package copyqueue orders the first copies of a relay's subscriptions. An applier asks for its turn in each report, so
// the queue needs no storage, and the turn of an applier that has ended expires.
package copyqueue

import (
	"slices"
	"sync"
	"time"

	"pgfanout/internal/protocol"
)

// requestTimeout is the time without a request after which a subscription leaves the queue.
const requestTimeout = 5 * time.Second

// Queue starts with the running copies. The zero value is empty. It is safe for concurrent use.
type Queue struct {
	mutex    sync.Mutex // guards requests
	requests []request
}

type request struct {
	subscription string
	lastTime     time.Time
}

// RequestTurn returns the position of a subscription among those that wait, from 1, or 0 if its copy may run.
func (q *Queue) RequestTurn(subscription string, now time.Time) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = slices.DeleteFunc(q.requests, func(r request) bool { return now.Sub(r.lastTime) > requestTimeout })
	index := slices.IndexFunc(q.requests, func(r request) bool { return r.subscription == subscription })
	if index < 0 {
		index = len(q.requests)
		q.requests = append(q.requests, request{subscription: subscription})
	}
	q.requests[index].lastTime = now
	return max(0, index+1-protocol.MaxFirstCopyCount)
}

// EndTurn removes a subscription from the queue, if it is there.
func (q *Queue) EndTurn(subscription string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = slices.DeleteFunc(q.requests, func(r request) bool { return r.subscription == subscription })
}
