package compat

import (
	"context"
	"fmt"
)

const besideStepCount = 3

// copyBesideStream causes a copy that does not pause the stream, or narrows the filter, and then changes rows, prepares a transaction, runs DDL and
// kills daemons while that copy may be running. The notes of the rows that stay must survive.
func (r *copyRound) copyBesideStream(ctx context.Context) {
	subscriber := r.subscriber.Database
	r.executeSQL(ctx, subscriber, "UPDATE $name SET note = token; DROP TABLE IF EXISTS noted; CREATE TABLE noted AS SELECT token FROM $name")
	isWidened := false
	switch {
	case r.filter == "" && drawPercent(r.random, 60):
		r.narrowFilter(ctx)
	case drawPercent(r.random, 20):
		r.executeSQL(ctx, r.top.Publisher, "ALTER PUBLICATION $publication DROP TABLE $name")
		r.runStep("-- wait for the removal", func() error { return r.top.WaitUntilApplied(ctx) })
		r.executeSQL(ctx, subscriber, "TRUNCATE $name, noted")
		r.executeSQL(ctx, r.top.Publisher, "ALTER PUBLICATION $publication ADD TABLE $name "+r.filter)
	case r.filter != "" && drawPercent(r.random, 70):
		// A switch of the publications could follow the moves, whose rows would then leave the slice.
		if r.filter, isWidened = "", drawPercent(r.random, 60); isWidened {
			r.executeSQL(ctx, r.top.Publisher, "ALTER PUBLICATION $publication SET TABLE $name")
		} else {
			r.setFilter(ctx)
		}
	default:
		// A later change of a deleted row is a conflict, which pauses the copy.
		r.executeSQL(ctx, subscriber, chooseItem(r.random, "UPDATE $name SET amount = -1 WHERE token % 7 = 0",
			"WITH deleted AS (DELETE FROM $name WHERE token % 2 = 0 RETURNING token) DELETE FROM noted WHERE token IN (TABLE deleted)"))
		r.runStep("-- resync --table", func() error { return r.requestResync(ctx, "--table", r.replacer.Replace("public.$name")) })
	}
	isPrepared := drawPercent(r.random, 50)
	if isPrepared {
		r.executeSQL(ctx, r.top.Publisher, "BEGIN; INSERT INTO $name VALUES (1, nextval('unused_id'), 101 * nextval('unused_id') + 1e8); PREPARE TRANSACTION 'beside'")
	}
	for range 1 + r.random.IntN(8) {
		if r.changeRows(ctx); isWidened && r.layout.key == "" { // a move between partitions is a DELETE and an INSERT
			r.moveRows(ctx)
		}
		switch r.random.IntN(16) {
		case 0:
			r.runStep("-- kill the applier", func() error { r.subscriber.Applier.Kill(); return r.subscriber.Applier.Start() })
		case 1:
			r.runStep("-- kill the relay", func() error { r.top.Relays[0].Kill(); return r.top.Relays[0].Start() })
		case 2:
			r.executeSQL(ctx, r.top.Publisher, "CREATE TABLE $name_unpublished (); DROP TABLE $name_unpublished")
		case 3:
			if !isPrepared {
				r.executeSQL(ctx, r.top.Publisher, "ALTER TABLE $name ADD transient int; ALTER TABLE $name DROP transient")
			}
		}
	}
	if isPrepared {
		r.executeSQL(ctx, r.top.Publisher, chooseItem(r.random, "COMMIT", "ROLLBACK")+" PREPARED 'beside'")
	}
	r.runStep("-- comparison", func() error { return r.compareSubscriber(ctx, false) })
	r.executeSQL(ctx, subscriber, checkNotesSQL)
}

// narrowFilter changes the filter between the PREPARE and the verdict of a transaction that writes rows on both sides.
func (r *copyRound) narrowFilter(ctx context.Context) {
	r.filter = chooseItem(r.random, "WHERE (region = 1)", "WHERE (region IN (1, 2))", "WHERE (region > 0 AND id <> 7)", "WHERE (region < 1 OR region >= 2)")
	r.executeSQL(ctx, r.top.Publisher, `BEGIN; INSERT INTO $name SELECT g % 3, nextval('unused_id'), nextval('unused_id') FROM generate_series(1, 3) g;
		UPDATE $name SET amount = 7 WHERE token % 50 = 0; PREPARE TRANSACTION 'narrowed'`)
	r.setFilter(ctx)
	r.executeSQL(ctx, r.top.Publisher, chooseItem(r.random, "COMMIT", "ROLLBACK")+" PREPARED 'narrowed'")
}

// moveRows moves some of the same rows to other regions at each call, in an ordinary or a prepared transaction.
func (r *copyRound) moveRows(ctx context.Context) {
	sql := fmt.Sprintf("UPDATE $name SET region = (region + %d) %% 3, id = nextval('unused_id') WHERE token %% 100 = %d", 1+r.random.IntN(2), r.random.IntN(3))
	if drawPercent(r.random, 70) {
		r.executeSQL(ctx, r.top.Publisher, sql)
		return
	}
	r.executeSQL(ctx, r.top.Publisher, "BEGIN; "+sql+"; PREPARE TRANSACTION 'moved'")
	r.executeSQL(ctx, r.top.Publisher, chooseItem(r.random, "COMMIT", "COMMIT", "ROLLBACK")+" PREPARED 'moved'")
}
