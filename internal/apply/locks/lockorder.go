package locks

import (
	"slices"
	"sync"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/schema"
)

// Order makes an entry that locks several tables exclusively follow the order of the subscriber's queries.
//
// In another order, a query holds one table and waits for a second that the entry has locked. If such queries
// run constantly, every attempt ends in that deadlock. The next attempt therefore locks the query's table first, together with
// all others that it is known to alter, each of which could otherwise cost another attempt.
type Order struct {
	mutex sync.Mutex
	// next has the first tables of the next attempt, and taken those of the current one.
	next, taken []schema.TableName
}

// recordTimeout precedes the end of the attempt that has the given wait.
func (o *Order) recordTimeout(graph *waitGraph, wait *store.LockWait) {
	if !wait.ExcludesReaders() {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.next = o.taken
	if graph.isInTableDeadlock(wait) && wait.Table != (schema.TableName{}) {
		others := slices.DeleteFunc(slices.Clone(o.taken), func(name schema.TableName) bool { return name == wait.Table })
		o.next = slices.Insert(others, 0, wait.Table)
	}
}

func (o *Order) TakeTables() []schema.TableName {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.taken, o.next = o.next, nil
	return o.taken
}
