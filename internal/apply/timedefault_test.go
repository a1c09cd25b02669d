package apply_test

import (
	"fmt"
	"testing"

	"pgfanout/testbed/topology"
)

const timedTableSQL = "CREATE TABLE item (id int PRIMARY KEY, transaction_number int, code int)"

// formatTimedTransactions returns transactions that insert one to four rows each, and update a row of the previous one.
func formatTimedTransactions(first, last int) string {
	return fmt.Sprintf(`DO $$ BEGIN FOR number IN %d..%d LOOP
		INSERT INTO item SELECT 10 * number + i, number, 10 * number + i FROM generate_series(0, number %% 4) i;
		UPDATE item SET code = -code WHERE id = 10 * (number - 1);
		COMMIT; END LOOP; END $$`, first, last)
}

// requireTransactionTimes requires one loaded_at for each transaction, in commit order.
func requireTransactionTimes(t *testing.T, database topology.Database) {
	t.Helper()
	requireText(t, database, `SELECT count(*) FILTER (WHERE time_rank <> commit_rank) FROM (
		SELECT rank() OVER (ORDER BY loaded_at), rank() OVER (ORDER BY transaction_number) FROM item) ranks(time_rank, commit_rank)`, "0")
}

func TestTimeDefaultsShareBatchAndKeepTransactionBoundaries(t *testing.T) {
	const columnsSQL = `; ALTER TABLE item ADD loaded_at timestamptz NOT NULL DEFAULT now(), ADD "Keyword" timestamp DEFAULT CURRENT_TIMESTAMP,
		ADD local timestamp DEFAULT LOCALTIMESTAMP(3), ADD zoned timestamp DEFAULT (now() AT TIME ZONE 'UTC+5'),
		ADD called timestamp DEFAULT timezone('utc', transaction_timestamp())`
	for name, tableSQL := range map[string]string{
		"plain":        timedTableSQL,
		"unique index": timedTableSQL + "; CREATE UNIQUE INDEX ON item (code)",
		"partitioned":  timedTableSQL + " PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF item FOR VALUES FROM (0) TO (1000); CREATE TABLE high PARTITION OF item DEFAULT",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, timedTableSQL, tableSQL+columnsSQL)
			startTime := subscriber.MustQueryText(t, "SELECT now()")
			for first := 1; first <= 300; first += 60 {
				subscriber.Applier.Pause()
				top.Publisher.MustExec(t, formatTimedTransactions(first, first+59))
				topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
				subscriber.Applier.Resume()
				topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
			}
			requireTransactionTimes(t, subscriber.Database)
			requireText(t, subscriber.Database, "SELECT (count(DISTINCT xmin::text) < 100)::int FROM item", "1")
			requireText(t, subscriber.Database, `SELECT count(*) FROM item WHERE loaded_at BETWEEN '`+startTime+`' AND now()
				AND ("Keyword", local, zoned, called) = (loaded_at::timestamp, loaded_at::timestamp(3), loaded_at AT TIME ZONE 'UTC+5', timezone('utc', loaded_at))`, "750")

			subscriber.MustExec(t, "ALTER TABLE item ALTER loaded_at SET DEFAULT 'infinity'")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 301, 1)")
			topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
			requireText(t, subscriber.Database, "SELECT loaded_at FROM item WHERE id = 1", "infinity")
		})
	}
}

func TestTimeDefaultEqualsNowInTriggersAndChecks(t *testing.T) {
	for name, observerSQL := range map[string]string{
		"check": "ALTER TABLE item ADD CHECK (loaded_at <= now())",
		"trigger": `CREATE FUNCTION require_own_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				ASSERT EXISTS (SELECT FROM public.item WHERE loaded_at = now()); RETURN NULL; END $$;
			CREATE TRIGGER require_own_rows AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION require_own_rows();
			ALTER TABLE item ENABLE ALWAYS TRIGGER require_own_rows`,
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, timedTableSQL, timedTableSQL+"; ALTER TABLE item ADD loaded_at timestamptz DEFAULT now(); "+observerSQL)
			commitBacklog(t, top, formatTimedTransactions(1, 100))
			topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
			// Two workers can begin their transactions in the same microsecond, so the XID tells those apart.
			requireText(t, subscriber.Database, "SELECT concat_ws(' ', count(DISTINCT xmin::text), count(DISTINCT (loaded_at, transaction_number))) FROM item", "100 100")
		})
	}
}

func TestTimeDefaultPrecedesStatementTimeOfDomainDefault(t *testing.T) {
	top, subscriber := start(t, timedTableSQL, timedTableSQL+`; CREATE DOMAIN statement_time AS timestamptz DEFAULT statement_timestamp();
		ALTER TABLE item ADD loaded_at timestamptz DEFAULT now(), ADD written_at statement_time`)
	commitBacklog(t, top, formatTimedTransactions(1, 300))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT count(*) FROM item WHERE loaded_at <= written_at", "750")
	requireText(t, subscriber.Database, "SELECT count(DISTINCT xmin::text) FROM item", "300")
}
