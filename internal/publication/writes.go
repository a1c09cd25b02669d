package publication

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// Writes describes the statements on the publisher that can change a target's rows in the slice.
type Writes struct {
	// RowCondition is an SQL condition for the rows in the slice, printed under the settings of the connection.
	RowCondition string
	// TruncatedSources has the sources whose TRUNCATE is published and can remove such rows.
	TruncatedSources []*schema.Table
}

// DescribeWrites reads the target's row filters through conn, a connection to the publisher.
func (t *Table) DescribeWrites(ctx context.Context, conn *pgx.Conn) (writes Writes, err error) {
	for _, source := range t.Sources {
		if source.Actions&schema.ActionTruncate != 0 && !t.isOutsideSlice(source.Table.OID) {
			writes.TruncatedSources = append(writes.TruncatedSources, source.Table)
		}
	}
	writes.RowCondition, err = t.readCondition(ctx, conn)
	return writes, err
}
