package pipeline

import (
	"strconv"

	"pgfanout/internal/base/pg"
)

// maxIdleScanCount is the number of calls of RecordStatementScan after which an unused statement has cost as much as preparing it again.
const maxIdleScanCount = 512

type preparedStatement struct {
	name string
	// scanCount is Conn.scanCount at the statement's last use.
	scanCount int
}

// Prepare returns the name of a statement, which it prepares at its first use. The name is valid until the next Begin.
func (c *Conn) Prepare(sql string, parameterTypes ...pg.OID) string {
	statement := c.statements[sql]
	if statement == nil {
		statement = &preparedStatement{name: strconv.Itoa(c.preparedCount)}
		c.preparedCount++
		c.statements[sql] = statement
		c.appendParse(statement.name, sql, parameterTypes)
	}
	statement.scanCount = c.scanCount
	return statement.name
}

// RecordStatementScan reports that a queued statement reads pg_prepared_statements, which copies the text of every statement.
func (c *Conn) RecordStatementScan() { c.scanCount++ }

// deallocateStatements bounds the memory of the prepared statements, and the time that their scans take.
func (c *Conn) deallocateStatements() {
	if len(c.statements) > maxStatementCount {
		c.ParseUnnamed("DEALLOCATE ALL")
		c.QueueUnnamed()
		clear(c.statements)
		c.hasDeallocated = true
	}
	if c.scanCount < c.nextDeallocationScanCount {
		return
	}
	c.nextDeallocationScanCount = c.scanCount + maxIdleScanCount/2
	for sql, statement := range c.statements {
		if c.scanCount-statement.scanCount >= maxIdleScanCount {
			c.ParseUnnamed("DEALLOCATE " + pg.QuoteIdentifier(statement.name))
			c.QueueUnnamed()
			delete(c.statements, sql)
		}
	}
}
