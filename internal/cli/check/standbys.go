package check

import (
	"context"
	"fmt"
	"net"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
)

// checkOtherHosts examines the hosts of publisher.dsn other than that of primary. ALTER SYSTEM and pg_hba.conf do not reach a standby.
func (c *checker) checkOtherHosts(ctx context.Context, primary *pgx.Conn) error {
	expected, err := publisher.ReadHostStatus(ctx, primary)
	if err != nil {
		return err
	}
	if err := c.checkSynchronizedSlots(ctx, primary, expected); err != nil {
		return err
	}
	hosts, err := publisher.ParseHosts(c.config.Publisher.DSN)
	for _, host := range hosts {
		if host.String() == net.JoinHostPort(primary.Config().Host, fmt.Sprint(primary.Config().Port)) {
			continue
		}
		start := len(c.findings)
		if err := c.checkOtherHost(ctx, host, expected); err != nil {
			c.addFinding(SeverityWarning, "it was not examined: "+err.Error(), "")
		}
		for index := start; index < len(c.findings); index++ {
			finding := &c.findings[index]
			finding.Message = fmt.Sprintf("host %s: %s", host, finding.Message)
			if finding.Fix != "" {
				finding.Fix = "on that host: " + finding.Fix
			}
		}
	}
	return err
}

func (c *checker) checkOtherHost(ctx context.Context, host *publisher.Host, primary publisher.HostStatus) error {
	conn, err := host.Connect(ctx, nil)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err != nil {
		return err
	}
	const remedy = "remove it from publisher.dsn, or make it a standby of the publisher"
	switch {
	case status.SystemID != primary.SystemID || status.Database != primary.Database:
		c.addFinding(SeverityError, fmt.Sprintf("it is another publisher: expected system identifier %d and database OID %d, actual %d and %d; %s",
			primary.SystemID, primary.Database, status.SystemID, status.Database, remedy), "")
		return nil
	case !status.IsPrimary:
		if err := c.checkStandbyWait(host, status, primary); err != nil {
			return err
		}
	case status.GetIncarnation() == primary.GetIncarnation():
	case status.GetRank() == primary.GetRank():
		c.addFinding(SeverityError, fmt.Sprintf("it is a second primary on timeline %d, and a relay may follow either; %s", status.Timeline, remedy), "")
	default:
		c.addFinding(SeverityWarning, fmt.Sprintf("it is a former primary on %s, whose commits are not replicated; %s", status.GetRank(), remedy), "")
	}
	findings, err := publisher.Check(ctx, conn)
	if err != nil {
		return err
	}
	for _, finding := range findings {
		if finding.IsSetting() {
			c.addFinding(SeverityError, finding.Problem, finding.Fix)
		}
	}
	return c.checkReplicationAccess(ctx, conn)
}

// checkForeignSlots reports the slots that show another configuration for the same database.
func (c *checker) checkForeignSlots(ctx context.Context, conn *pgx.Conn) {
	slots, _ := publisher.ReadSlots(ctx, conn) // the table is absent before the first start, and publisher.Check reports a missing privilege
	for _, current := range slots {
		if !current.IsConfigured(c.config) && current.IsRetainingLog() {
			c.addFinding(SeverityWarning, fmt.Sprintf("the database has slot %q, which is not in this file; a relay with an empty data_directory does not replace the relays that serve it", current.Name),
				fmt.Sprintf("use one file for all relays and subscriptions of a database, or run `pgfanout drop %s`", current.Name))
		}
	}
}
