package compat

import (
	"context"
	"errors"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/writefence"
	"pgfanout/testbed/topology"
)

var backlogDDL = []string{
	"ALTER TABLE @ ALTER note TYPE varchar(40) USING trim(note)", "ALTER TABLE @ ALTER code TYPE text USING upper(code)",
	"ALTER TABLE @ ADD weight int DEFAULT 3", "TRUNCATE @",
}

// checkRepair claims that repair never writes a row that was correct, and that after exit code 0 the subscriber
// catches up and equals its slice.
func (r *commandRound) checkRepair(ctx context.Context) {
	r.runStep(func() error { return r.top.StartDaemons(ctx) })
	var retainedRowsSQL, undamagedSQL string
	for _, t := range r.tables {
		if t.isPartitioned && r.isViaRoot {
			r.executeSQL(ctx, r.top.Publisher, t.expandSQL("DROP TABLE @_old"))
			retainedRowsSQL += t.expandSQL("DELETE FROM @ WHERE day = 0; ")
		}
		undamagedSQL += t.expandSQL("SELECT concat_ws(' ', '@', id, xmin) FROM @ WHERE local_note = 'undamaged' UNION ALL ")
	}
	undamagedSQL = "SELECT concat(count(*), ' rows with hash ', sum(hashtext(version))) FROM (" + undamagedSQL + "SELECT '' WHERE false) versions (version)"
	_, commitInDoubt := r.prepareInDoubt(ctx)
	r.runStep(func() error { return errors.Join(r.top.WaitUntilApplied(ctx), r.subscriber.Applier.Stop(ctx)) })
	for _, t := range r.tables {
		r.executeSQL(ctx, r.subscriber.Database, t.expandSQL("UPDATE @ SET local_note = 'undamaged'; "+r.generateDamage()+r.generateDamage()))
	}
	expected := r.queryText(ctx, r.subscriber.Database, undamagedSQL)
	r.writeRows(ctx)
	hasDDL := drawPercent(r.random, 40)
	if hasDDL {
		r.executeSQL(ctx, r.top.Publisher, chooseItem(r.random, r.tables...).expandSQL(chooseItem(r.random, backlogDDL...)))
	}
	r.executeSQL(ctx, r.top.Publisher, r.tables[0].expandSQL(chooseItem(r.random, "VACUUM FULL @", "CREATE INDEX ON @ (amount)", "ANALYZE @")))
	r.writeRows(ctx)

	result := r.runCommand(ctx, "repair", "--limit", "2")
	actual := r.queryText(ctx, r.subscriber.Database, undamagedSQL)
	r.requireClaim(actual == expected, "repair wrote correct rows: expected %s, actual %s", expected, actual)
	r.requireClaim(result.ExitCode == 0 || hasDDL, "repair refused without a cause")
	if commitInDoubt(); result.ExitCode == 0 {
		r.executeSQL(ctx, r.subscriber.Database, retainedRowsSQL)
		r.requireEqualSlice(ctx, "repair exited with 0")
	}
}

func (r *commandRound) generateDamage() string {
	return chooseItem(r.random, "", "DELETE FROM @"+r.generateCondition()+"; ", "UPDATE @ SET amount = 999, local_note = NULL"+r.generateCondition()+"; ",
		"INSERT INTO @ (id, day, amount, note) OVERRIDING SYSTEM VALUE SELECT max(id) + 1, 1, 999, 'extra' FROM @; ")
}

// checkAdopt claims that after exit code 0 the subscriber catches up without a copy and equals its slice, that it is
// the only writer of its tables, and that a refusal leaves the built-in subscription and its slot as they were.
func (r *commandRound) checkAdopt(ctx context.Context) {
	const sourceSQL = "SELECT concat(subenabled, subslotname) FROM pg_subscription WHERE subname = 'builtin'"
	connection := " CONNECTION " + pg.QuoteLiteral(r.top.Publisher.GetDSN())
	r.executeSQL(ctx, r.subscriber.Database, fmt.Sprintf("CREATE SUBSCRIPTION builtin%s PUBLICATION everything WITH (two_phase = %t)", connection, r.subscriber.Keys["two_phase"]))
	r.waitForCondition(ctx, r.subscriber.Database, "SELECT bool_and(srsubstate = 'r' AND subtwophasestate <> 'p') FROM pg_subscription_rel, pg_subscription")
	r.runStep(r.top.Relays[0].Start)
	r.runStep(func() error {
		return topology.WaitUntil(ctx, func(ctx context.Context) error {
			if result, err := r.top.RunCommand(ctx, "dump"); err != nil || result.ExitCode != 0 {
				return errors.Join(err, errors.New(result.Stderr))
			}
			return nil
		})
	})
	situation := chooseItem(r.random, "running", "disabled", "slot used by another subscriber", "shared table")
	if situation == "shared table" {
		r.executeSQL(ctx, r.top.Publisher, "CREATE PUBLICATION other FOR TABLE carriers WHERE (id < 0)")
		r.executeSQL(ctx, r.subscriber.Database, "CREATE SUBSCRIPTION other"+connection+" PUBLICATION other WITH (copy_data = false)")
	}
	if drawPercent(r.random, 60) {
		r.writeRows(ctx)
	}
	_, commitInDoubt := r.prepareInDoubt(ctx)
	lsn := r.queryText(ctx, r.top.Publisher, "SELECT pg_logical_emit_message(true, 'test', '')")
	r.waitForCondition(ctx, r.top.Publisher, "SELECT confirmed_flush_lsn >= '"+lsn+"' FROM pg_replication_slots WHERE slot_name = 'builtin'")

	if situation == "disabled" || situation == "slot used by another subscriber" {
		r.executeSQL(ctx, r.subscriber.Database, "ALTER SUBSCRIPTION builtin DISABLE")
		r.waitForCondition(ctx, r.top.Publisher, "SELECT NOT active FROM pg_replication_slots WHERE slot_name = 'builtin'")
	}
	if r.writeRows(ctx); situation == "slot used by another subscriber" {
		r.executeSQL(ctx, r.top.Publisher, "SELECT pg_replication_slot_advance('builtin', pg_current_wal_lsn())")
	}
	expected := r.queryText(ctx, r.subscriber.Database, sourceSQL)

	result := r.runCommand(ctx, "adopt", "--from-subscription", "builtin")
	hasSlot := r.queryText(ctx, r.top.Publisher, "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'builtin'") == "1"
	r.requireClaim(hasSlot == (result.ExitCode != 0), "adopt exited with %d, and the existence of the built-in slot is %t", result.ExitCode, hasSlot)
	if result.ExitCode != 0 {
		r.requireClaim(situation != "running" && situation != "disabled", "adopt refused a %s subscription", situation)
		r.requireClaim(r.queryText(ctx, r.subscriber.Database, sourceSQL) == expected, "adopt refused, but changed the built-in subscription")
		return
	}
	r.requireClaim(r.queryText(ctx, r.subscriber.Database, "SELECT count(*) FROM pg_subscription_rel") == "0", "adopt exited with 0, but another subscription writes its tables")
	commitInDoubt()
	r.writeRows(ctx)
	r.requireEqualSlice(ctx, "adopt exited with 0")
	r.requireClaim(r.queryText(ctx, r.subscriber.Database, "SELECT count(*) FROM pgfanout.copies") == "0", "adopt exited with 0, but the applier copied tables")
}

// probeValues are the values of INSERTs after the key, which depend on every default and constraint.
var probeValues = []string{
	"1, DEFAULT, DEFAULT, NULL, NULL", "0, DEFAULT, 'note', NULL, NULL", "1, 1, NULL, NULL, NULL", "1, -1, 'note', NULL, NULL", "1, 1, 'note', NULL, -5",
	"1, 1, 'note', 'code', NULL", "1, 1, 'note', 'code', NULL", "1, 1, 'note', 'CODE', NULL",
}

// checkPromote claims that after exit code 0 the subscriber has every row that the publisher has or may commit, that
// an application's writes have the same results on both without the write fence, and that resync does not erase them. The remedies of a
// refusal must lead to exit code 0.
func (r *commandRound) checkPromote(ctx context.Context) {
	r.runStep(func() error { return r.top.StartDaemons(ctx) })
	r.writeRows(ctx)
	isInDoubt, commitInDoubt := r.prepareInDoubt(ctx)
	if r.runCommand(ctx, "promote").ExitCode == 0 {
		r.requireClaim(!isInDoubt, "promote exited with 0, but a transaction is in doubt")
	} else {
		commitInDoubt()
		comparison := r.runCommand(ctx, "verify", "--schema")
		r.requireClaim(isInDoubt || comparison.ExitCode != 0, "promote refused without a cause")
		r.executeSQL(ctx, r.subscriber.Database, comparison.Stdout)
		r.writeRows(ctx)
		r.requireClaim(r.runCommand(ctx, "promote").ExitCode == 0, "promote refused after its remedies")
	}
	r.runStep(func() error { return r.top.CompareSlices(ctx) })
	for _, t := range r.tables {
		err := r.top.Publisher.Exec(ctx, "DELETE FROM "+t.name)
		r.requireClaim(sqlconn.GetErrorCode(err) == "25006", "promote exited with 0, but DELETE FROM %s: expected the write fence, actual error %v", t.name, err)
	}
	r.executeSQL(ctx, r.top.Publisher, writefence.Name(r.subscriber.Name).GetDropSQL())
	for _, t := range r.tables {
		for _, values := range probeValues {
			sql := t.expandSQL("INSERT INTO @ (id, day, amount, note, code, carrier) VALUES (" + t.keyValue + ", " + values + ") RETURNING ROW(id, amount, note)::text")
			expected, actual := r.runProbe(ctx, r.top.Publisher, sql), r.runProbe(ctx, r.subscriber.Database, sql)
			r.requireClaim(actual == expected, "promote exited with 0, but %s: expected %s, actual %s", sql, expected, actual)
		}
	}
	r.requireClaim(r.runCommand(ctx, "resync").ExitCode != 0, "resync accepted the promoted subscriber")
	r.requireClaim(r.runCommand(ctx, "repair").ExitCode != 0, "repair accepted the promoted subscriber")
}

// runProbe returns the result of a statement as the role application, or its SQLSTATE.
func (r *commandRound) runProbe(ctx context.Context, database topology.Database, sql string) string {
	result, err := topology.QueryValue[string](ctx, database.GetDSN()+" role=application", sql)
	code := sqlconn.GetErrorCode(err)
	r.requireClaim(err == nil || code != "" && code[:2] != "22", "%s: %v", sql, err)
	return result + code
}
