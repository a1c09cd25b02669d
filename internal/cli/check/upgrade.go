package check

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/publisher"
)

// checkMajorUpgrade reports the step that an upgrade of the publisher awaits.
func (c *checker) checkMajorUpgrade(ctx context.Context, conn *pgx.Conn) error {
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err != nil || status.Preparation == nil {
		return err
	}
	if status.IsUpgradePrepared() {
		c.addFinding(SeverityWarning, "a major upgrade is prepared, so the relays will decode the next clean shutdown without waiting for the standbys",
			"stop the publisher, and run `pgfanout upgrade-publisher confirm`; a restart cancels the preparation")
	} else if status.SystemID != status.Preparation.Incarnation.SystemID {
		// After a refused upgrade, relays with empty data directories start a new change log, and remove the record.
		c.addFinding(SeverityError, "its database comes from another cluster, whose major upgrade is not finished", "run `pgfanout upgrade-publisher finish`")
	}
	return nil
}
