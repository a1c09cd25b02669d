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
	names := map[string]string{} // the query's parameter is JSON, which cannot have text in the publisher's encoding
	for index, target := range s.targets {
		tables[index] = slicequery.Table{OID: target.Table.OID, Name: strconv.Itoa(index)}
		names[tables[index].Name] = target.Table.Name.Quote()
	}
	origins, err := slicequery.ReadOrigins(ctx, c.publisher.Conn, tables)
	if err != nil {
		return err
	}
	for index := range origins {
		origins[index].Table = names[origins[index].Table]
	}
	route, cycleErr := cycle.FindRoute(ctx, conn, origins)
	if cycleErr == nil {
		cycleErr = route.RequireAccepted(ctx, conn, origins)
	}
	if cycleErr == nil {
		return nil
	}
	// The applier creates the table that the remedy needs, and accepts the cascades of an earlier release.
	canAccept, err := cycle.HasAcceptedCascades(ctx, conn)
	if !canAccept && failure.HasCode(cycleErr, failure.CodePossibleCycle) {
		c.addEncodedFinding(SeverityWarning, cycleErr.Error(), "drop a subscription of the cycle if there is one; otherwise start the applier, and run the SQL that it prints if it stops")
	} else {
		c.addEncodedFinding(SeverityError, failure.DescribeError(cycleErr, s.Name), "")
	}
	return err
}
