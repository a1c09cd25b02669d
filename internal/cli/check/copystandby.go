package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/copystandby"
)

const readsPrimary = "copies and verify will read the primary"

// checkCopyHosts examines publisher.copy_dsn. It may list the primary too, which is a standby after a switchover.
func (c *checker) checkCopyHosts(ctx context.Context) error {
	if c.config.Publisher.CopyDSN == "" {
		return nil
	}
	hosts, err := publisher.ParseCopyHosts(c.config.Publisher.CopyDSN)
	if err != nil {
		return err
	}
	hasStandby := false
	for _, host := range hosts {
		switch conn, err := copystandby.ConnectStandby(ctx, host, c.publisher.State.Database, c.publisher.Conn); {
		case errors.Is(err, copystandby.ErrPrimary):
		case errors.Is(err, copystandby.ErrUnrelated):
			c.addEncodedFinding(SeverityError, fmt.Sprintf("host %s of copy_dsn: %v", host, err), "set copy_dsn to a standby of the publisher, with the user and dbname of dsn")
		case err != nil:
			c.addFinding(SeverityWarning, fmt.Sprintf("host %s of copy_dsn was not examined: %v", host, err), "")
		default:
			hasStandby = true
			err = c.checkCopyStandby(ctx, host, conn)
			sqlconn.Close(conn)
			if err != nil {
				return fmt.Errorf("host %s of copy_dsn: %w", host, err)
			}
		}
	}
	if !hasStandby {
		c.addFinding(SeverityWarning, readsPrimary+": no host of copy_dsn is an available standby of the publisher", "start a standby, or correct copy_dsn")
	}
	return nil
}

func (c *checker) checkCopyStandby(ctx context.Context, host *publisher.Host, conn *pgx.Conn) error {
	var isPaused, hasReceiver bool
	var delayMilliseconds int64
	err := conn.QueryRow(ctx, `SELECT pg_is_wal_replay_paused(), (pg_stat_get_wal_receiver()).pid IS NOT NULL,
		(SELECT setting::int8 FROM pg_settings WHERE name = 'recovery_min_apply_delay')`).Scan(&isPaused, &hasReceiver, &delayMilliseconds)
	warn := func(cause, fix string) {
		c.addFinding(SeverityWarning, fmt.Sprintf("%s after a wait of %s: host %s of copy_dsn %s", readsPrimary, copystandby.MaxLag, host, cause), "on that host: "+fix)
	}
	switch delay := time.Duration(delayMilliseconds) * time.Millisecond; {
	case err != nil:
	case isPaused:
		warn("has paused its replay", "SELECT pg_wal_replay_resume();")
	case delay >= copystandby.MaxLag:
		warn("has a recovery_min_apply_delay of "+delay.String(), "ALTER SYSTEM RESET recovery_min_apply_delay; SELECT pg_reload_conf();")
	case !hasReceiver:
		warn("streams no WAL", "correct primary_conninfo")
	}
	return err
}

// checkStandbyAccess reports a table that a standby of publisher.copy_dsn cannot deliver.
func (c *checker) checkStandbyAccess(ctx context.Context, target *publication.Target) error {
	if c.config.Publisher.CopyDSN == "" {
		return nil
	}
	conn := c.publisher.Conn
	confinement, err := publisher.ChooseCopyConfinement(ctx, conn, target.Table.OID)
	if err != nil {
		return err
	}
	cause, remedySQL, err := confinement.FindReaderObstacle(ctx, conn, target.Table.OID)
	if remedySQL != "" {
		remedySQL = "on the publisher: " + remedySQL + ";"
	}
	if cause != "" {
		c.addEncodedFinding(SeverityWarning, readsPrimary+" instead of copy_dsn: "+cause, remedySQL)
	}
	return err
}
