package faults

import (
	"context"
	"time"

	"pgfanout/testbed/pgserver"
)

// maintenanceStatements change the publisher's catalogs and files, but no published value.
var maintenanceStatements = []string{
	"CHECKPOINT", "SELECT pg_switch_wal()", "ANALYZE history.account",
	"VACUUM FULL pg_class", "VACUUM FULL pg_attribute", "VACUUM FULL pg_publication_rel",
	"VACUUM FULL history.counter", "VACUUM FULL history.document",
	"DROP TABLE IF EXISTS unpublished; CREATE TABLE unpublished AS SELECT repeat(md5(id::text), 100) FROM generate_series(1, 100) id",
	"ALTER TABLE history.tag ADD unused integer DEFAULT 1; ALTER TABLE history.tag ALTER unused TYPE bigint; ROLLBACK",
}

// runMaintenance exposes the relays' catalog mirror to the round's faults.
func (a *actor) runMaintenance() {
	ctx, cancel := context.WithTimeout(a.ctx, 5*time.Second)
	defer cancel()
	a.sleepUpTo(maxFaultDelay)
	sql := choose(a, maintenanceStatements)
	if a.execOnPublisher(ctx, sql) == nil { // a fault or a prepared transaction's lock may prevent it
		a.logf("  %s: %.40s", a.name, sql)
		a.countEffect("maintenance statement ran")
	}
}

func (c *cluster) execOnPublisher(ctx context.Context, sql string) error {
	return pgserver.ExecuteSQL(ctx, c.publisherDSN+" lock_timeout=200ms", sql)
}
