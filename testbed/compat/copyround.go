package compat

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"

	"pgfanout/internal/format/failure"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const (
	copyStepCount = 5
	// copyRowCount gives the table of a case several ranges.
	copyRowCount   = 3000
	copyColumnsSQL = "region int NOT NULL, id int NOT NULL, token int, amount int, label text,"
	checkNotesSQL  = `DO $$ BEGIN ASSERT NOT EXISTS (SELECT FROM $name t LEFT JOIN noted USING (token)
		WHERE note IS DISTINCT FROM noted.token), 'a row has lost its note, or has that of another'; END $$`
)

// copyRound causes copies of a table whose key and columns differ on the subscriber, and edits the configuration or
// repeats DDL inside the first. The immutable column token identifies a row, and the subscriber's column note repeats it.
type copyRound struct {
	roundIdentity
	options    *Options
	statistics *Statistics

	top        *topology.Topology
	subscriber *topology.Subscriber
	standby    *pgserver.Server // that of copy_dsn in a round with an odd seed, and otherwise nil

	// The other fields describe the current case.
	random   *rand.Rand
	replacer *strings.Replacer
	log      []string
	err      error // the first; later steps do nothing

	layout         copyLayout
	identity       string
	filter         string
	partitionNames []string
	hasSuccessor   bool // the current step has replaced the table, which permits a stop
	hasResync      bool // in the current step, which permits a stop
}

func newCopyRound(seed uint64, options *Options, statistics *Statistics) *copyRound {
	return &copyRound{roundIdentity: newRoundIdentity(seed), options: options, statistics: statistics}
}

func (r *copyRound) run(ctx context.Context) (err error) {
	r.top, err = topology.Create(ctx, topology.Options{
		PublisherSQL: fmt.Sprint("CREATE SEQUENCE unused_id START ", copyRowCount+1), Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"none"}}},
		PublisherOptions: pgserver.Options{Version: r.versions[0]}, SubscriberOptions: pgserver.Options{Version: r.versions[1]},
	})
	if err != nil {
		return err
	}
	defer func() { err = r.top.CloseWithError(err) }()
	r.subscriber = r.top.Subscribers[0]
	if r.seed%2 == 1 {
		if r.standby, err = r.top.Publisher.Server.StartStandby(ctx, "standby", pgserver.Options{}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.standby.Close()) }()
		r.top.Keys["publisher"] = topology.Keys{"dsn": r.top.Publisher.GetDSN(), "copy_dsn": r.standby.GetDSN(r.top.Publisher.DatabaseName)}
	}
	for _, index := range r.options.listCaseIndexes() {
		if r.runCase(ctx, index); r.err != nil {
			return fmt.Errorf("%w\n-- to run this case alone: testbed compat --copies --seed %d --rounds 1 --case %d\n%s\n%s",
				r.err, r.seed, index, strings.Join(r.log, "\n"), r.subscriber.Applier.ReadLogTail())
		}
		r.statistics.CaseCount.Add(1)
	}
	r.statistics.countCopies(r.subscriber)
	r.statistics.StandbyCount.Add(int64(strings.Count(r.top.Relays[0].ReadLog(), "the copy reads a standby")))
	return nil
}

func (r *copyRound) runStep(description string, run func() error) {
	if r.err == nil {
		r.log = append(r.log, description)
		r.err = run()
	}
}

func (r *copyRound) executeSQL(ctx context.Context, database topology.Database, sql string) {
	sql = r.replacer.Replace(sql)
	r.statistics.StatementCount.Add(1)
	r.runStep(database.DatabaseName+"> "+sql, func() error { return database.Exec(ctx, sql) })
}

func (r *copyRound) runCase(ctx context.Context, index int) {
	name := fmt.Sprintf("case_%d", index)
	r.random = rand.New(rand.NewPCG(r.seed, uint64(index)+1))
	r.replacer = strings.NewReplacer("$name", name, "$publication", name)
	r.log = nil
	hasRecurringDDL := drawPercent(r.random, 25)
	r.createTables(ctx, !hasRecurringDDL && drawPercent(r.random, 50))
	r.runFirstCopy(ctx, name, hasRecurringDDL)
	r.filter = "WHERE (region = 1)"
	for range copyStepCount {
		r.executeSQL(ctx, r.subscriber.Database, "UPDATE $name SET note = token; DROP TABLE IF EXISTS noted; CREATE TABLE noted AS SELECT token FROM $name")
		if drawPercent(r.random, 50) {
			r.runStep("-- kill the applier", func() error { r.subscriber.Applier.Kill(); return nil })
		}
		r.changeRows(ctx)
		if drawPercent(r.random, 40) {
			r.replaceRows(ctx)
		}
		r.filter = chooseItem(r.random, "", "WHERE (region = 1)", "WHERE (region = 2)", "WHERE (region = 1 OR region = 2)", "WHERE (region <> 1)")
		r.setFilter(ctx)
		r.changeRows(ctx)
		if r.hasResync = !r.subscriber.Applier.IsRunning() && drawPercent(r.random, 40); r.hasResync {
			r.runStep("-- resync", func() error { return r.requestResync(ctx) })
		}
		r.runStep("-- comparison", func() error { return r.compareSubscriber(ctx, false) })
		r.executeSQL(ctx, r.subscriber.Database, checkNotesSQL)
		r.hasSuccessor, r.hasResync = false, false
	}
	for range besideStepCount {
		r.copyBesideStream(ctx)
	}
	r.copyWithSwap(ctx)
}

// setFilter puts r.filter in force, in the present publication or by a switch to a new one.
func (r *copyRound) setFilter(ctx context.Context) {
	if drawPercent(r.random, 60) {
		r.executeSQL(ctx, r.top.Publisher, "ALTER PUBLICATION $publication SET TABLE $name "+r.filter)
		return
	}
	name := r.replacer.Replace("$name")
	publication := fmt.Sprint(name, "_", len(r.log))
	r.replacer = strings.NewReplacer("$name", name, "$publication", publication)
	r.executeSQL(ctx, r.top.Publisher, "CREATE PUBLICATION $publication FOR TABLE $name "+r.filter+" WITH (publish_via_partition_root)")
	r.runStep("-- configure "+publication, func() error {
		r.subscriber.Publications = []string{publication}
		return r.top.WriteConfig()
	})
}

// createTables can give the subscriber a narrower key than the publisher's, which the rows of several regions may violate.
func (r *copyRound) createTables(ctx context.Context, sharesIDs bool) {
	r.layout = chooseItem(r.random, copyLayouts...)
	r.identity = chooseItem(r.random, "DEFAULT", "DEFAULT", "FULL")
	r.createPublisherTable(ctx, "$name")
	idSQL := "g"
	if sharesIDs {
		idSQL = "g / 3"
	}
	r.executeSQL(ctx, r.top.Publisher, fmt.Sprintf(`INSERT INTO $name SELECT g %% 3, %s, g, 0, repeat('x', 900) FROM generate_series(1, %d) g;
		CREATE PUBLICATION $name FOR TABLE $name WHERE (region = 1) WITH (publish_via_partition_root);
		CREATE PUBLICATION $name_mistaken FOR TABLE $name %s WITH (publish_via_partition_root)`,
		idSQL, copyRowCount, chooseItem(r.random, "WHERE (region = 2)", "WHERE (region = 1 AND id % 4 <> 0)")))
	r.executeSQL(ctx, r.subscriber.Database, "CREATE TABLE $name ("+copyColumnsSQL+" note int, "+
		chooseItem(r.random, "PRIMARY KEY (region, id)", "PRIMARY KEY (id)", "PRIMARY KEY (id)", "UNIQUE (id)")+chooseItem(r.random, "", "", ", UNIQUE (token)")+")")
}

// runFirstCopy starts a slow copy, and changes the configuration once it has staged rows.
func (r *copyRound) runFirstCopy(ctx context.Context, name string, hasRecurringDDL bool) {
	configure := func(publication string, keys topology.Keys, killed ...*topology.Daemon) {
		r.runStep(fmt.Sprintf("-- configure %s and %v, and kill %d daemons", publication, keys, len(killed)), func() error {
			for _, daemon := range killed {
				daemon.Kill()
			}
			r.subscriber.Publications = []string{publication}
			r.subscriber.Keys = keys
			return errors.Join(r.top.WriteConfig(), r.top.Relays[0].Start())
		})
	}
	daemons := []*topology.Daemon{r.subscriber.Applier, r.top.Relays[0].Daemon}
	publication := name
	slowKeys := topology.Keys{"max_copy_rate": "256KiB", "max_copy_connections": 2}
	if hasRecurringDDL {
		slowKeys = topology.Keys{"max_copy_rate": "128KiB", "max_copy_connections": 1}
	} else if drawPercent(r.random, 70) {
		publication += "_mistaken"
	}
	slowKeys["two_phase"] = drawPercent(r.random, 70)
	configure(publication, slowKeys, daemons...)
	r.runStep("-- resync", func() error { return errors.Join(r.requestResync(ctx), r.subscriber.Applier.Start()) })
	if hasRecurringDDL {
		r.repeatDDL(ctx)
	}
	r.runStep("-- wait for staged rows", func() error {
		return topology.WaitUntil(ctx, func(ctx context.Context) error {
			_, err := topology.QueryValue[int](ctx, r.subscriber.GetDSN(), r.replacer.Replace(`SELECT 1 FROM pgfanout.copy_ranges JOIN pgfanout.copy_tables USING (name)
				WHERE row_count > 0 AND snapshot_id <> 0 UNION ALL SELECT 1 FROM $name LIMIT 1`))
			return err
		})
	})
	isTwoPhase := drawPercent(r.random, 70)
	configure(name, topology.Keys{"two_phase": isTwoPhase}, daemons[:r.random.IntN(len(daemons)+1)]...)
	r.runStep("-- comparison", func() error {
		// Until a running relay has read the file, the subscription streams with the previous definition of its slot.
		return topology.WaitUntil(ctx, func(ctx context.Context) error {
			_, err := topology.QueryValue[int](ctx, r.top.Publisher.GetDSN(),
				fmt.Sprintf("SELECT 1 FROM pgfanout.slots WHERE publications = '{%s}' AND two_phase = %t", name, isTwoPhase))
			return errors.Join(err, r.compareSubscriber(ctx, true))
		})
	})
}

func (r *copyRound) requestResync(ctx context.Context, flags ...string) error {
	return r.repeatCommand(ctx, "resync", flags...)
}

// repeatCommand runs a command for the subscription until it exits with 0.
func (r *copyRound) repeatCommand(ctx context.Context, command string, flags ...string) error {
	return topology.WaitUntil(ctx, func(ctx context.Context) error {
		result, err := r.top.RunCommand(ctx, append([]string{command, "copy"}, flags...)...)
		if err == nil && result.ExitCode != 0 {
			err = fmt.Errorf("%s: exit code %d: %s", command, result.ExitCode, result.Stderr)
		}
		return err
	})
}

// disturbStandby can restart the standby, or pause its replay until the result is called. It leaves the sequence of r.random as it is.
func (r *copyRound) disturbStandby(ctx context.Context) (resume func()) {
	switch step := len(r.log); {
	case r.standby == nil:
	case step%8 == 0:
		r.runStep("-- kill the standby", func() error { r.standby.Kill(); return r.standby.Start(ctx) })
	case step%2 == 1:
		database := topology.Database{Server: r.standby, DatabaseName: "postgres"}
		r.executeSQL(ctx, database, "SELECT pg_wal_replay_pause()")
		return func() { r.executeSQL(ctx, database, "SELECT pg_wal_replay_resume()") }
	}
	return func() {}
}

// changeRows gives no id to a second region, so that the stream cannot violate the narrower one.
func (r *copyRound) changeRows(ctx context.Context) {
	defer r.disturbStandby(ctx)()
	for range r.random.IntN(4) {
		condition := fmt.Sprintf(" WHERE token %% 101 = %d", r.random.IntN(101))
		sql := chooseItem(r.random,
			"UPDATE $name SET amount = amount + 1"+condition, "UPDATE $name SET id = nextval('unused_id')"+condition, "DELETE FROM $name"+condition,
			"WITH deleted AS (DELETE FROM $name"+condition+" RETURNING region, id) INSERT INTO $name SELECT *, nextval('unused_id') FROM deleted",
			"INSERT INTO $name SELECT g % 3, nextval('unused_id'), nextval('unused_id') FROM generate_series(1, 9) g")
		r.executeSQL(ctx, r.top.Publisher, sql)
	}
}

// hasSwitched reports whether the subscriber has the configured publications.
func (r *copyRound) hasSwitched(ctx context.Context) bool {
	result, err := r.top.RunCommand(ctx, "wait", "copy", "--timeout", "1s")
	return err == nil && result.ExitCode == 0
}

// compareSubscriber follows the remedies for a duplicate key, for a replaced table, and with allowsResync for a copy that committed
// before the configuration changed. It confirms the pairing of a resync only for unchanged rows, whose notes cannot move.
func (r *copyRound) compareSubscriber(ctx context.Context, allowsResync bool) error {
	lsn, err := r.top.MarkPosition(ctx)
	if err = errors.Join(err, r.subscriber.Applier.Start()); err != nil {
		return err
	}
	isRepaired := map[failure.Code]bool{}
	var repairErr error
	err = topology.WaitUntil(ctx, func(ctx context.Context) error {
		status, err := r.top.GetStatus(ctx)
		if err != nil {
			return err
		}
		actual := status.GetSubscription("copy")
		code, isUnpaired := actual.Failure.Code, strings.Contains(actual.Failure.RepairSQL, "pairing_consents")
		if isUnpaired {
			code = failure.CodeCopyRequired
		}
		switch {
		case actual.State == "streaming" && actual.AppliedLSN >= lsn && r.hasSwitched(ctx), repairErr != nil:
			return nil
		case isRepaired[code]:
		case code == failure.CodeSubscriberSchema:
			r.log = append(r.log, "copy> "+actual.Failure.RepairSQL)
			repairErr = r.subscriber.Exec(ctx, actual.Failure.RepairSQL)
		case (code == failure.CodeCopyRejected || code == failure.CodeConflict) && narrowKeyPattern.MatchString(actual.Error):
			r.log = append(r.log, "-- drop the narrow key")
			repairErr = r.dropNarrowKey(ctx, narrowKeyPattern.FindStringSubmatch(actual.Error)[1])
		case isUnpaired && r.hasResync:
			r.log = append(r.log, "-- delete the subscriber's rows that differ and confirm the others, after: "+actual.Error)
			repairErr = errors.Join(r.deleteDifferingRows(ctx), r.subscriber.Exec(ctx, actual.Failure.RepairSQL))
		case !isUnpaired && code == failure.CodeCopyRequired && r.hasSuccessor:
			r.log = append(r.log, "-- delete the subscriber's rows that differ and request a copy, after: "+actual.Error)
			repairErr = errors.Join(r.deleteDifferingRows(ctx), r.requestResync(ctx, "--table", actual.Failure.Table.String()))
		case code == failure.CodeSlotDefinition && allowsResync:
			r.statistics.ResyncCount.Add(1)
			repairErr = r.requestResync(ctx)
		}
		isRepaired[code] = true
		return errors.Join(r.subscriber.Applier.Start(), fmt.Errorf("expected state streaming and applied_lsn >= %s, actual %+v", lsn, actual))
	})
	if err = errors.Join(err, repairErr); err == nil && isRepaired[failure.CodeCopyRequired] {
		// The applier's own retry can succeed before resync --table, and status then shows a report that precedes the request.
		// The requested copy must end before the next step, or it would pair the rows of the next successor too.
		err = r.repeatCommand(ctx, "wait", "--timeout", "10s")
	}
	if err != nil {
		return err
	}
	return r.top.CompareSlices(ctx)
}

// deleteDifferingRows ends a stop at rows that cannot be paired. The other rows stay, and must keep their notes.
func (r *copyRound) deleteDifferingRows(ctx context.Context) error {
	const rowSQL = "md5(ROW(region, id, token, amount, label)::text)"
	published, err := topology.QueryValue[[]string](ctx, r.top.Publisher.GetDSN(), r.replacer.Replace("SELECT ARRAY(SELECT "+rowSQL+" FROM $name "+r.filter+")"))
	if err = errors.Join(err, r.subscriber.Exec(ctx, r.replacer.Replace(checkNotesSQL))); err != nil {
		return err
	}
	r.statistics.RepairCount.Add(1)
	_, err = topology.QueryValue[int](ctx, r.subscriber.GetDSN(), r.replacer.Replace(`WITH deleted AS (DELETE FROM $name WHERE `+rowSQL+` <> ALL ($1) RETURNING token),
		unnoted AS (DELETE FROM noted WHERE token IN (TABLE deleted)) SELECT count(*) FROM deleted`), published)
	return err
}

// narrowKeyPattern matches the error of a copy into an empty table, which the unique index itself rejects.
var narrowKeyPattern = regexp.MustCompile(`^copy: .*duplicate key value violates unique constraint "(case_\d+_(?:pkey|id_key))"`)

// dropNarrowKey fails unless two rows of the slice have one id.
func (r *copyRound) dropNarrowKey(ctx context.Context, constraint string) error {
	err := r.top.Publisher.Exec(ctx, r.replacer.Replace("DO $$ BEGIN ASSERT EXISTS (SELECT FROM $name "+r.filter+" GROUP BY id HAVING count(*) > 1), 'the slice has no duplicate id'; END $$"))
	if err != nil {
		return err
	}
	return r.subscriber.Exec(ctx, r.replacer.Replace("ALTER TABLE $name DROP CONSTRAINT "+constraint+"; CREATE INDEX ON $name (id)"))
}
