package pg

import "fmt"

// FormatSendExpression returns SQL for the binary format of value, as bytea. It depends neither on the value's type nor on its send
// function, so it needs no privilege on them. The first 12 bytes of a record are its column count and the column's type and length.
func FormatSendExpression(value string) string {
	return fmt.Sprintf("CASE pg_catalog.num_nulls(%s) WHEN 0 THEN pg_catalog.substr(pg_catalog.record_send(ROW(%[1]s)), 13) END", value)
}
