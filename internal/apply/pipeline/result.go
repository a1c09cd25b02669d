package pipeline

import "sync"

// resultHandlers holds the functions that await a row, in the order of their statements.
type resultHandlers struct {
	mutex    sync.Mutex
	handlers []resultHandler
}

type resultHandler struct {
	statementIndex int64 // among all statements of the connection
	handleValue    func([]byte)
}

// QueueWithResult is Queue for a query that returns one row. The receiving goroutine passes the text of its first column to
// handleValue, which must not retain it.
func (c *Conn) QueueWithResult(sql string, handleValue func([]byte), parameters ...int64) {
	c.Queue(sql, parameters...)
	c.results.mutex.Lock()
	defer c.results.mutex.Unlock()
	c.results.handlers = append(c.results.handlers, resultHandler{statementIndex: c.totalStatementCount - 1, handleValue: handleValue})
}

// takeHandler returns nil unless QueueWithResult has queued the statement.
func (r *resultHandlers) takeHandler(statementIndex int64) (handleValue func([]byte)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.handlers) > 0 && r.handlers[0].statementIndex == statementIndex {
		handleValue = r.handlers[0].handleValue
		r.handlers[0] = resultHandler{}
		r.handlers = r.handlers[1:]
	}
	return handleValue
}
