package check

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publisher"
)

// addMissingGrants adds the finding for a *publisher.MissingGrantsError, unless the subject has one with the same fix. It returns any other error.
func (c *checker) addMissingGrants(severity Severity, consequence, server string, err error) error {
	refusal, isRefused := errors.AsType[*publisher.MissingGrantsError](err)
	if !isRefused {
		return err
	}
	fix := c.publisher.DecodeText("on the " + server + ": " + refusal.RemedySQL + ";")
	for _, finding := range c.findings {
		if finding.Subject == c.subject && finding.Fix == fix {
			return nil
		}
	}
	c.addFinding(severity, consequence+": "+c.publisher.DecodeText(refusal.Cause), fix)
	return nil
}

// checkComparisonGrants reports the grants that only verify and repair need for a table of the server.
func (c *checker) checkComparisonGrants(ctx context.Context, conn *pgx.Conn, server string, table pg.OID) error {
	_, err := publisher.ChooseConfinement(ctx, conn, table)
	return c.addMissingGrants(SeverityWarning, "verify and repair will fail", server, err)
}

func (c *checker) checkSubscriberComparison(ctx context.Context, conn *pgx.Conn, name schema.TableName) error {
	oid, _, err := published.FindSubscriberTable(ctx, conn, name)
	if err != nil {
		return err
	}
	return c.checkComparisonGrants(ctx, conn, "subscriber", oid)
}

func (c *checker) checkConfinedFunctions(ctx context.Context, conn *pgx.Conn, tables []*schema.Table) error {
	warnings, err := admin.ListConfinementWarnings(ctx, conn, tables)
	for _, warning := range warnings {
		c.addEncodedFinding(SeverityWarning, warning, "give the table, its partitions and its types the same owner")
	}
	return err
}
