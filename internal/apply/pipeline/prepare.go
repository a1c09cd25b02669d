package pipeline

import (
	"strconv"

	"pgfanout/internal/base/pg"
)

// Prepare returns the name of a statement, which it prepares at its first use.
func (c *Conn) Prepare(sql string, parameterTypes ...pg.OID) string {
	name, isPrepared := c.statementNames[sql]
	if !isPrepared {
		name = strconv.Itoa(len(c.statementNames))
		c.statementNames[sql] = name
		c.appendParse(name, sql, parameterTypes)
	}
	return name
}
