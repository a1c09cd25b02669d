package verify

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/copystandby"
)

// minStandbyTableSize is the size below which a scan costs the primary less than a snapshot of a standby does.
const minStandbyTableSize = 1 << 20

// findCandidates performs the scan, on a standby of publisher.copy_dsn if possible. That standby's snapshot has every commit before
// the call, as one of the primary would, and the later stages read the primary.
func (c *comparison) findCandidates(ctx context.Context) (*keyFile, error) {
	if c.Config.Publisher.CopyDSN == "" {
		return c.scanRows(ctx)
	}
	scan := publisher.Scan{Table: c.table, IsPartitioned: c.target.IsPartitioned, LeafOIDs: c.target.GetSourceOIDs()}
	var size int64
	err := c.publisher.Conn.QueryRow(ctx, "SELECT coalesce(sum(pg_table_size(leaf)), 0)::int8 FROM unnest($1::oid[]) leaf", scan.LeafOIDs).Scan(&size)
	if err != nil {
		return nil, err
	}
	if size < minStandbyTableSize {
		return c.scanRows(ctx)
	}
	initial := *c.result
	candidates, err := c.scanStandby(ctx, scan)
	if err == nil || ctx.Err() != nil {
		return candidates, err
	}
	*c.result, c.unpublishedCount = initial, 0
	c.result.Fallback = c.publisher.DecodeText(err.Error())
	return c.scanRows(ctx)
}

func (c *comparison) scanStandby(ctx context.Context, scan publisher.Scan) (candidates *keyFile, err error) {
	primary, confinement := c.publisher.Conn, c.publisherSide.confinement
	if c.standbyErr != nil {
		return nil, c.standbyErr
	}
	if cause, _, err := confinement.FindReaderObstacle(ctx, primary, c.table.OID); err != nil {
		return nil, err
	} else if cause != "" {
		return nil, errors.New(cause)
	}
	err = publisher.RunAndUnlock(ctx, primary, func() error {
		if _, err := primary.Exec(ctx, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT"); err != nil { // see copystandby
			return err
		}
		snapshot, err := copystandby.Open(ctx, copystandby.Options{
			DSN: c.Config.Publisher.CopyDSN, Database: c.publisher.State.Database, ConnectPrimary: c.connectPrimary, Confinements: []publisher.Confinement{confinement},
		})
		if err != nil {
			c.standbyErr = err
			return err
		}
		defer snapshot.Close()
		c.publisherSide.runElsewhere = func(ctx context.Context, query string, run queryRunner) error {
			return snapshot.UseSession(ctx, func(session *copystandby.Session) error { return session.RunQuery(ctx, confinement, scan, query, run) })
		}
		defer func() { c.publisherSide.runElsewhere = nil }()
		c.result.Standby = snapshot.GetAddress()
		candidates, err = c.scanRows(ctx)
		return err
	})
	if err != nil && candidates != nil {
		candidates.close()
	}
	return candidates, err
}

// connectPrimary opens a second connection to the session's publisher.
func (s *session) connectPrimary(ctx context.Context) (*pgx.Conn, error) {
	conn, err := pgx.ConnectConfig(ctx, s.publisher.Conn.Config())
	if err != nil {
		return nil, err
	}
	if err = sqlconn.SetEncoding(ctx, conn, s.publisher.State.Database.Encoding); err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}
