package toast

import "context"

// priorityRead is the request of a waiting stream. The collector serves it between two batches, so that a bulk UPDATE of one
// table does not delay the streams of other tables. The request also stays in the queue, because the store is in LSN order.
type priorityRead struct {
	request
	result chan []byte // has a capacity of 1, and receives the stored form of the value, or nil
}

// waitForValue returns the stored form of a value that is queued behind the current batch, if the collector can read it now.
// Otherwise it returns nil and the result of waitForRecord. c may be nil.
func (c *Collector) waitForValue(ctx context.Context, requested request) (stored []byte, isHandled bool) {
	if stored = c.readWithPriority(ctx, requested); stored != nil {
		return stored, true
	}
	return nil, c.waitForRecord(ctx, requested.RecordLSN)
}

func (c *Collector) readWithPriority(ctx context.Context, requested request) []byte {
	if c == nil || requested.StoredSize > maxCollectedSize {
		return nil
	}
	if batch := c.peekBatch(); len(batch) == 0 || requested.RecordLSN <= batch[len(batch)-1].RecordLSN {
		return nil
	}
	read := priorityRead{request: requested, result: make(chan []byte, 1)}
	select {
	case c.priorityReads <- read:
	case <-c.done:
		return nil
	case <-ctx.Done():
		return nil
	}
	select {
	case stored := <-read.result:
		return stored
	case <-ctx.Done():
		return nil
	}
}

// servePriorityReads answers at most one batch of waiting streams, so that the queue keeps advancing.
func (c *Collector) servePriorityReads(ctx context.Context) {
	var batch []request
	var results []chan []byte
	for size, isWaiting := 0, true; isWaiting && size < maxBatchSize; {
		select {
		case read := <-c.priorityReads:
			batch, results, size = append(batch, read.request), append(results, read.result), size+read.StoredSize+recordHeaderSize
		default:
			isWaiting = false
		}
	}
	for index, stored := range c.readValues(ctx, batch) {
		results[index] <- stored
	}
}
