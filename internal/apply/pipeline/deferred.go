package pipeline

import "pgfanout/internal/base/pg"

// Defer calls queue just before the next statement, mark or send. Until then, the caller can add work to the statement that queue will queue.
func (c *Conn) Defer(queue func()) { c.queueDeferred = queue }

// QueueDeferred calls the function of Defer, if there is one.
func (c *Conn) QueueDeferred() {
	if queue := c.queueDeferred; queue != nil {
		c.queueDeferred = nil
		queue()
	}
}

// StartPortal is like StartStatement for a query that is not executed. FinishPortal leaves it as a cursor of the transaction, which
// a later statement fetches. The portal is not a statement of the sequence, so it does not queue a deferred one.
func (c *Conn) StartPortal(name, sql string, parameterCount int, parameterTypes ...pg.OID) {
	c.startBind(name, c.Prepare(sql, parameterTypes...), parameterCount)
}

// FinishPortal follows the parameters of StartPortal.
func (c *Conn) FinishPortal() {
	c.Buffer = append(c.Buffer, 0, 0)
	c.finishMessage()
}
