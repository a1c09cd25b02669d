package cli_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/verify"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// startLoad repeats each statement on its own connection until the test ends.
func startLoad(t *testing.T, database topology.Database, statements ...string) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	for _, statement := range statements {
		conn := database.ConnectForTest(t)
		pgserver.MustExec(t, conn, statement)
		group.Go(func() {
			for ctx.Err() == nil {
				if _, err := conn.Exec(context.Background(), statement); err != nil {
					t.Errorf("%s: %v", statement, err)
					return
				}
			}
		})
	}
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func requireDifferences(t *testing.T, top *topology.Topology, expected ...string) {
	t.Helper()
	expectedCode := 0
	if len(expected) > 0 {
		expectedCode = 7
	}
	var actual []string
	for _, result := range decodeLines[verify.Result](t, requireCommand(t, top, "verify --json", expectedCode)) {
		for _, difference := range result.Differences {
			actual = append(actual, result.Table+" "+string(difference.Kind)+" "+difference.Key)
		}
		if result.UndecidedCount > 0 || result.IsSkipped {
			t.Errorf("expected a decision for every row, actual %+v", result)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Fatalf("differences: expected %q, actual %q", expected, actual)
	}
}

func TestVerifyUnderLoadFindsExactlyTheDifferences(t *testing.T) {
	t.Parallel()
	options := newOptions(`
		CREATE TABLE item (id int PRIMARY KEY, note text, counter bigint NOT NULL DEFAULT 0);
		CREATE TABLE hot (id int PRIMARY KEY, counter bigint NOT NULL DEFAULT 0, note text);
		CREATE TABLE queue (id int PRIMARY KEY);
		CREATE TABLE history (note text)`)
	options.PublisherSQL += `;
		INSERT INTO item SELECT id, 'note ' || id FROM generate_series(1, 5000) id;
		INSERT INTO hot SELECT generate_series(1, 3);
		INSERT INTO history VALUES ('twice'), ('twice')`
	top := topology.StartForTest(t, options)
	startLoad(t, top.Publisher,
		"UPDATE hot SET counter = counter + 1 WHERE id < 3; UPDATE hot SET counter = 1 - counter WHERE id = 3; SELECT pg_sleep(0.001)",
		"UPDATE item SET counter = counter + 1 WHERE id = (SELECT 100 + (random() * 4900)::int); INSERT INTO history VALUES (clock_timestamp()); SELECT pg_sleep(0.001)",
		"BEGIN; INSERT INTO queue VALUES (1); COMMIT; BEGIN; DELETE FROM queue; SELECT pg_sleep(0.001); COMMIT")
	for range 3 {
		requireDifferences(t, top)
	}
	top.Subscribers[0].MustExec(t, `
		DELETE FROM item WHERE id = 1; UPDATE item SET note = NULL WHERE id = 2; INSERT INTO item VALUES (0);
		INSERT INTO history VALUES ('twice');
		CREATE FUNCTION corrupt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note = 'wrong'; RETURN NEW; END $$`)
	top.Subscribers[0].MustExec(t, `
		CREATE TRIGGER corrupt BEFORE UPDATE ON hot FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION corrupt();
		ALTER TABLE hot ENABLE ALWAYS TRIGGER corrupt`)
	requireDifferences(t, top,
		"public.history different ", "public.hot different (id)=(2)",
		"public.item different (id)=(2)", "public.item extra (id)=(0)", "public.item missing (id)=(1)")
	requireCommand(t, top, "verify replica --table item --limit 2", 7, "3 differ, 5000 rows", `publisher:  (1,"note 1",0)`, "and 1 more")
}

func TestVerifyComparesOnlyTheSliceAcrossTypesAndEncodings(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		PublisherOptions:  pgserver.Options{InitdbArguments: []string{"--encoding=LATIN1"}, Settings: map[string]string{"TimeZone": "Asia/Tokyo"}},
		SubscriberOptions: pgserver.Options{Settings: map[string]string{"TimeZone": "America/Lima"}},
		PublisherSQL: `
			SET client_encoding = UTF8;
			CREATE EXTENSION citext;
			CREATE TABLE U&"Caf\00E9" (region int, name citext, ratio real, price numeric(6, 2), at timestamptz, local timestamp, secret text, PRIMARY KEY (name, region));
			INSERT INTO U&"Caf\00E9" SELECT region, U&'\00E9 "a",\\' || index, 0.1, 1.5, now(), now(), 'x' FROM generate_series(1, 2) region, generate_series(1, 9) index;
			CREATE PUBLICATION region_1 FOR TABLE U&"Caf\00E9" (region, name, ratio, price, at, local) WHERE (region = 1);
			CREATE TABLE archive (id int);
			CREATE PUBLICATION inserts FOR TABLE archive WITH (publish = 'insert')`,
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"region_1", "inserts"}, Schema: `
			CREATE EXTENSION citext;
			CREATE TABLE "Café" (own int DEFAULT 7, at timestamptz, local timestamp, price numeric(12, 4), ratio float8, name citext, region bigint, PRIMARY KEY (region, name));
			CREATE TABLE archive (id int)`}},
	})
	requireCommand(t, top, "verify", 0, "public.Café: equal, 9 rows", "public.archive: equal")
	top.Subscribers[0].MustExec(t, `UPDATE "Café" SET price = 1.5001 WHERE name LIKE '%3'`)
	requireCommand(t, top, "verify --table public.Café", 7, "1 differ", `different (region, name)=(1,"é ""a"",\\3")`)
	requireCommand(t, top, "resync replica --table Café", 0)
	requireCommand(t, top, "verify", 0)
	requireCommand(t, top, "resync replica --table cafe", 1, `table "cafe" is not in the subscription`)
}

func TestVerifyWaitsOnceForEqualTables(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (LIKE a); CREATE TABLE c (LIKE a)"))
	top.RequireConverged(t)
	cfg, err := config.Load(top.ConfigPath)
	topology.RequireNoError(t, err)
	waitCount := 0
	tableCount := 0
	options := verify.Options{Config: cfg, Subscription: &cfg.Subscriptions[0], WaitForLSN: func(context.Context, pg.LSN) error { waitCount++; return nil }}
	topology.RequireNoError(t, verify.Run(t.Context(), options, func(*verify.Result) error { tableCount++; return nil }))
	if waitCount != 1 || tableCount != 3 {
		t.Errorf("expected 1 wait for 3 tables, actual %d for %d", waitCount, tableCount)
	}
}

// The subscriber's lock keeps the comparison, and so its lock on the publisher, from ending.
func TestComparisonsYieldToDDLOnThePublisher(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int PRIMARY KEY, secret int)")
	options.PublisherSQL = `CREATE PUBLICATION everything FOR TABLE first, second (id);
		INSERT INTO first SELECT generate_series(1, 300000); INSERT INTO second SELECT generate_series(1, 10)`
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "UPDATE second SET secret = id")
	for _, test := range [][2]string{
		{"verify", "LOCK first"}, {"repair", "LOCK first"}, {"repair", "ALTER TABLE second ALTER secret TYPE bigint"},
	} {
		blocker := subscriber.ConnectForTest(t)
		pgserver.MustExec(t, blocker, "BEGIN; LOCK first")
		command := top.AddCommand(test[0], test[0], "replica")
		topology.RequireNoError(t, command.Start())
		waitForValue(t, subscriber.Database, "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'first'::regclass AND pid IN "+
			"(SELECT pid FROM pg_stat_activity WHERE query LIKE '%sha256%')", "1")
		top.Publisher.MustExec(t, "SET lock_timeout = '1min'; "+test[1])
		pgserver.MustExec(t, blocker, "COMMIT")
		if exitCode, err := command.Wait(t.Context()); exitCode != 0 {
			t.Fatalf("%s beside %s: exit code %d, error %v", test[0], test[1], exitCode, err)
		}
		top.RequireConverged(t)
		waitForValue(t, subscriber.Database, "SELECT count(secret) FROM second", "10")
	}
}

func TestVerifySucceedsOnlyIfEveryHotRowIsDecided(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE hot (id int PRIMARY KEY, counter bigint, large text); ALTER TABLE hot ALTER large SET STORAGE EXTERNAL")
	options.PublisherSQL += "; INSERT INTO hot VALUES (1, 0, repeat('x', 9000))"
	top := topology.StartForTest(t, options)
	startLoad(t, top.Publisher, "UPDATE hot SET counter = counter + 1; SELECT pg_sleep(0.001)")
	requireDifferences(t, top)
	top.Subscribers[0].MustExec(t, "UPDATE hot SET large = 'wrong'")
	if result, err := top.RunCommand(t.Context(), "verify"); err != nil || result.ExitCode == 0 {
		t.Fatalf("expected a nonzero exit code, actual %+v, error %v", result, err)
	}
}

func TestVerifyWithoutPublisherRecommendsNoFlag(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE item (id int PRIMARY KEY)", PublisherSQL: "CREATE PUBLICATION items FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"items"}}},
	})
	top.Publisher.Server.Kill()
	result, err := top.RunCommand(t.Context(), "verify")
	topology.RequireNoError(t, err)
	if !strings.Contains(result.Stderr, "connection refused") || strings.Contains(result.Stderr, "--lsn") {
		t.Fatalf("expected the connection's error without a recommendation of --lsn, actual %q", result.Stderr)
	}
}
