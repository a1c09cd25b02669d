package catalog

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// logChannel delivers each log line.
type logChannel chan string

func (c logChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

// TestLoadWaitsForOlderTransactions also starts DDL during the wait, which the snapshot lacks, and
// rewrites pg_class below it, which makes Load read again.
func TestLoadWaitsForOlderTransactions(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		p := startPublisher(t, pgserver.Options{Version: version})
		p.execSQL("BEGIN; CREATE TABLE first (id int); PREPARE TRANSACTION 'first'", "CHECKPOINT")
		startLSN := p.createSlot()
		lines := make(logChannel, 100)
		var bootstrap *Bootstrap
		var group errgroup.Group
		group.Go(func() (err error) {
			defer close(lines)
			bootstrap, err = Load(t.Context(), p.observer, startLSN, slog.New(slog.NewTextHandler(lines, nil)))
			return err
		})
		waitForLine := func(expected string) {
			for line := range lines {
				if strings.Contains(line, expected) {
					return
				}
			}
			t.Fatalf("Load returned %v without logging %q", group.Wait(), expected)
		}
		waitForLine("oldest_gids=[first]")
		p.execSQL("BEGIN; CREATE TABLE second (id int); PREPARE TRANSACTION 'second'", "VACUUM FULL pg_class", "COMMIT PREPARED 'first'")
		waitForLine("oldest_gids=[second]")
		p.execSQL("BEGIN; CREATE TABLE third (id int); PREPARE TRANSACTION 'third'", "CREATE TABLE fourth (id int)", "COMMIT PREPARED 'second'")
		p.requireSuccess(group.Wait())
		p.adoptBootstrap(bootstrap)
		requireEqual(t, "relation count", 3, p.state.Relations.Len())
		p.execSQL("COMMIT PREPARED 'third'")
		requireEqual(t, "effects", "define third, create third, commit", p.summarizeEffects())
		p.requireMirrored()
	})
}

func TestLoadDuringDDL(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		p := startPublisher(t, pgserver.Options{Version: version})
		var group errgroup.Group
		isLoaded := make(chan struct{})
		for index := range 2 {
			conn := p.server.ConnectForTest(t, "postgres")
			pgserver.MustExec(t, conn, fmt.Sprintf("SET synchronous_commit = off; CREATE TABLE t%d (c0 int)", index))
			group.Go(func() error {
				for count := 0; ; count++ {
					select {
					case <-isLoaded:
						return nil
					default:
					}
					sql := fmt.Sprintf("ALTER TABLE t%[1]d RENAME c%[2]d TO c%[3]d; TRUNCATE t%[1]d; SELECT pg_sleep(0.002)", index, count, count+1)
					if _, err := conn.Exec(t.Context(), sql); err != nil {
						return err
					}
				}
			})
		}
		p.startMirror()
		close(isLoaded)
		p.requireSuccess(group.Wait())
		isRecordEnd := false
		p.onRecord = func(record *wal.Record) { isRecordEnd = isRecordEnd || record.EndLSN == p.ConsistentLSN }
		p.requireMirrored()
		requireEqual(t, "ConsistentLSN is the end of a record", true, isRecordEnd)
	})
}

func TestLoadKeepsServerEncoding(t *testing.T) {
	t.Parallel()
	p := startPublisher(t, pgserver.Options{InitdbArguments: []string{"--encoding=LATIN1", "--wal-segsize=1"}})
	for _, sql := range []string{"SET client_encoding = 'UTF8'", "BEGIN ISOLATION LEVEL REPEATABLE READ"} {
		pgserver.MustExec(t, p.observer, sql)
	}
	state, err := LoadState(t.Context(), p.observer)
	p.requireSuccess(err)
	requireEqual(t, "encoding", "LATIN1", state.Database.Encoding)
	requireEqual(t, "transaction status", 'T', p.observer.PgConn().TxStatus())
	requireEqual(t, "client_encoding", "UTF8", pgserver.MustQueryValue[string](t, p.observer, "SHOW client_encoding"))
	pgserver.MustExec(t, p.observer, "COMMIT")

	p.execSQL("SET client_encoding = 'UTF8'", `CREATE TABLE "é" (id int); ALTER TABLE "é" ADD v text DEFAULT 'ü'`)
	p.startMirror()
	p.execSQL(`CREATE TABLE "ö" (id int)`)
	p.requireMirrored()
	requireEqual(t, "loaded name", schema.TableName{Namespace: "public", Name: "\xe9"}, p.resolveName("é").Table.Name)
	requireEqual(t, "mirrored name", "\xf6", p.resolveName("ö").Table.Name.Name)
	requireEqual(t, "missing value", []byte{0xfc}, p.resolveName("é").Attributes[1].Missing)
}

func TestLoadedMissingValuesFollowAlteredTypes(t *testing.T) {
	t.Parallel()
	p := startPublisher(t, pgserver.Options{})
	p.execSQL(`CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE moods AS RANGE (subtype = mood);
		CREATE TYPE price AS (amount int, tax int, mood mood); CREATE EXTENSION ltree VERSION '1.1'; CREATE TABLE a ();
		ALTER TABLE a ADD plain mood DEFAULT 'sad', ADD unsupported aclitem DEFAULT 'postgres=r/postgres', ADD unsendable ltree DEFAULT 'a',
			ADD labels mood[] DEFAULT '{sad,NULL,glad}', ADD spans moods_multirange DEFAULT '{[sad,glad]}',
			ADD fee price DEFAULT '(1,2,sad)', ADD fees price[] DEFAULT '{"(3,,glad)"}'`)
	p.startMirror()
	for _, statement := range []string{
		"ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'",
		"ALTER TYPE price ADD ATTRIBUTE discount int", "ALTER TYPE price DROP ATTRIBUTE amount",
	} {
		p.execSQL(statement)
		p.requireMirrored()
	}
	attributes := p.resolveName("a").Attributes
	requireEqual(t, "enum value", "blue", string(attributes[0].Missing))
	requireEqual(t, "unsupported value", []byte{}, attributes[1].Missing)
	requireEqual(t, "a value without a send function is unknown", true, attributes[2].MissingErr != nil)
}

func TestClearedMissingValueRewritesUsersOfRowType(t *testing.T) {
	t.Parallel()
	p := startPublisher(t, pgserver.Options{})
	p.execSQL("CREATE TABLE orders (); ALTER TABLE orders ADD currency text DEFAULT 'EUR'; CREATE TABLE order_history (old_rows orders[])")
	p.startMirror()
	p.execSQL("VACUUM FULL orders")
	p.replayWAL()
	requireEqual(t, "changes", 1, len(p.changes))
	requireEqual(t, "rewritten tables", []pg.OID{p.queryOID("order_history")}, p.changes[0].Rewritten)
}
