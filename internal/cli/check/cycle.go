package check

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/cycle"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/relay/slicequery"
)

// checkCycle reports a table that the publisher receives from the subscriber.
func (c *checker) checkCycle(ctx context.Context, conn *pgx.Conn, s *subscriber) error {
	tables := make([]slicequery.Table, len(s.targets))
	for index, target := range s.targets {
		tables[index] = slicequery.Table{OID: target.Table.OID, Name: strconv.QuoteToASCII(c.publisher.DecodeText(target.Table.Name.String()))}
	}
	origins, err := slicequery.ReadOrigins(ctx, c.publisher.Conn, tables)
	if err != nil {
		return err
	}
	if _, err := cycle.FindRoute(ctx, conn, origins); err != nil {
		c.addEncodedFinding(SeverityError, failure.DescribeError(err, s.Name), "")
	}
	return nil
}
