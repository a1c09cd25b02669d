// Package firstcopy has the tables and the checks for tests of a first copy that swaps tables.
//
// The tables account and booking of one schema are large enough for a swap. On the subscriber an ordinary role owns them, and they have
// foreign keys, a trigger, a policy and views. Each transaction keeps their row counts, and the sums of their amounts equal.
// A reader must therefore find both tables empty, or both complete with equal sums.
package firstcopy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/topology"
)

// RowCount is the number of rows of each table.
const RowCount = 8000

// Tables is the name of the schema, of its owner on the subscriber, and of the publication.
type Tables string

// FormatSQL replaces $name in sql.
func (t Tables) FormatSQL(sql string) string { return strings.ReplaceAll(sql, "$name", string(t)) }

const schemaSQL = `CREATE SCHEMA $name; CREATE TYPE $name.state AS ENUM ('open', 'closed');
	CREATE TABLE $name.account (id int PRIMARY KEY, dropped text, amount int NOT NULL, state $name.state, note text); ALTER TABLE $name.account DROP dropped;
	CREATE TABLE $name.booking (id int NOT NULL, amount int NOT NULL, account_id int, previous_id int, note text);
	CREATE UNIQUE INDEX booking_id ON $name.booking (id); ALTER TABLE $name.booking REPLICA IDENTITY USING INDEX booking_id;`

// GetPublisherSQL returns the statements that create the tables, their rows and the publication.
func (t Tables) GetPublisherSQL() string {
	return t.FormatSQL(schemaSQL + fmt.Sprintf(`INSERT INTO $name.account SELECT g, 0, 'open', repeat(md5(g::text), 9) FROM generate_series(1, %d) g;
		INSERT INTO $name.booking SELECT id, 0, id, nullif(id - 1, 0), note FROM $name.account; CREATE PUBLICATION $name FOR TABLE $name.account, $name.booking;`, RowCount))
}

// GetSubscriberSQL returns the statements that create the empty tables and the objects that depend on them.
func (t Tables) GetSubscriberSQL() string {
	return t.FormatSQL(schemaSQL + `CREATE ROLE $name; GRANT USAGE ON SCHEMA $name TO PUBLIC;
		ALTER TABLE $name.account OWNER TO $name, CLUSTER ON account_pkey; ALTER TABLE $name.booking OWNER TO $name;
		ALTER TABLE $name.booking ADD CONSTRAINT "owner's" FOREIGN KEY (account_id) REFERENCES $name.account ON DELETE CASCADE DEFERRABLE,
			ADD FOREIGN KEY (previous_id) REFERENCES $name.booking (id) NOT VALID;
		CREATE TABLE $name.local (account_id int REFERENCES $name.account); ALTER TABLE $name.local OWNER TO $name;
		CREATE FUNCTION $name.reject() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''the trigger has fired''; END';
		ALTER FUNCTION $name.reject() OWNER TO $name;
		CREATE TRIGGER reject BEFORE INSERT OR UPDATE OF amount ON $name.account FOR EACH ROW WHEN (NEW.amount >= 0) EXECUTE FUNCTION $name.reject('it''s');
		CREATE TRIGGER disabled AFTER DELETE ON $name.booking EXECUTE FUNCTION $name.reject(); ALTER TABLE $name.booking DISABLE TRIGGER disabled;
		CREATE POLICY "if open" ON $name.local AS RESTRICTIVE FOR UPDATE TO $name USING (account_id IN (SELECT id FROM $name.account)) WITH CHECK (account_id > 0);
		CREATE POLICY positive ON $name.booking USING (amount > 0);
		CREATE VIEW $name.open_account WITH (security_barrier, check_option = local) AS SELECT id, amount, note::varchar(5) COLLATE "C" FROM $name.account WHERE state = 'open';
		CREATE VIEW $name.booked AS SELECT a.id, a.note, count(*) FROM $name.account a JOIN $name.booking ON account_id = a.id GROUP BY a.id;
		CREATE VIEW $name.total AS SELECT count(*), sum(amount) FROM $name.open_account; GRANT SELECT ON $name.open_account TO PUBLIC;
		ALTER VIEW $name.booked OWNER TO $name; COMMENT ON VIEW $name.booked IS 'view'; COMMENT ON CONSTRAINT "owner's" ON $name.booking IS 'it''s';
		COMMENT ON TRIGGER reject ON $name.account IS 'trigger'; COMMENT ON POLICY positive ON $name.booking IS 'policy';
		COMMENT ON INDEX $name.booking_id IS 'index'; COMMENT ON CONSTRAINT account_pkey ON $name.account IS 'key';`)
}

// GetWriteSQL returns statements for one transaction of the publisher. Different values of id, from 1 to RowCount, select different rows.
func (t Tables) GetWriteSQL(id int) string {
	return t.FormatSQL(fmt.Sprintf("UPDATE $name.account SET amount = amount + 1 WHERE id = %d; UPDATE $name.booking SET amount = amount + 1 WHERE id = %[1]d", id))
}

// StepMessages has what an applier logs when it starts to transfer the rows, to finish the indexes, and to install the tables.
var StepMessages = []string{"staging tables", "all rows are staged", "copying tables"}

// RequireMessage returns an error unless an applier's log has message.
func RequireMessage(log, message string) error {
	if !strings.Contains(log, message) {
		return fmt.Errorf("the applier has not logged %q", message)
	}
	return nil
}

// Definition is the schema on the subscriber.
type Definition struct {
	// Dump is the output of pg_dump.
	Dump      string
	TableOIDs string
}

// ReadDefinition reads the schema of a subscriber.
func (t Tables) ReadDefinition(ctx context.Context, subscriber topology.Database) (definition Definition, err error) {
	dump, err := subscriber.Server.RunProgram(ctx, "pg_dump", "--schema-only", "--schema", string(t), subscriber.GetDSN())
	if err != nil {
		return definition, err
	}
	for line := range strings.Lines(dump) {
		if !strings.HasPrefix(line, `\`) { // \restrict has a random key
			definition.Dump += line
		}
	}
	definition.TableOIDs, err = topology.QueryValue[string](ctx, subscriber.GetDSN(), t.FormatSQL("SELECT concat('$name.account'::regclass::oid, '$name.booking'::regclass::oid)"))
	return definition, err
}

// CompareDefinition returns an error unless a subscriber has the schema that it had before a copy.
func (t Tables) CompareDefinition(ctx context.Context, subscriber topology.Database, expected Definition) (isSwapped bool, err error) {
	actual, err := t.ReadDefinition(ctx, subscriber)
	if err == nil && actual.Dump != expected.Dump {
		err = fmt.Errorf("schema %s after the copy: expected\n%s\nactual\n%s", t, expected.Dump, actual.Dump)
	}
	return actual.TableOIDs != expected.TableOIDs, err
}

// readSQL takes its snapshot before its first lock on a table.
const readSQL = `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.02);
	SELECT concat_ws(' ', total.count, bookings.count, total.sum - bookings.sum) FROM $name.total, (SELECT count(*), sum(amount) FROM $name.booking) bookings; COMMIT`

// reconnectDelay follows a failed read.
const reconnectDelay = 50 * time.Millisecond

// StartReaders reads the tables of each database, which may be a standby, until stop is called. stop waits until each has shown
// all rows, and returns an error if a snapshot has had only a part of the copy. A failed read, as after a recovery conflict, is repeated.
func (t Tables) StartReaders(ctx context.Context, dsns ...string) (stop func() error) {
	var isStopped atomic.Bool
	var readers errgroup.Group
	for _, dsn := range dsns {
		readers.Go(func() error {
			for {
				err := t.readSnapshots(ctx, dsn, &isStopped)
				if err == nil || errors.Is(err, errPartialCopy) || task.Sleep(ctx, reconnectDelay) != nil {
					return err
				}
			}
		})
	}
	return func() error {
		isStopped.Store(true)
		return readers.Wait()
	}
}

var errPartialCopy = errors.New("a reader has seen a part of the copy")

func (t Tables) readSnapshots(ctx context.Context, dsn string, isStopped *atomic.Bool) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	complete := fmt.Sprintf("%d %[1]d 0", RowCount)
	for {
		results, err := conn.PgConn().Exec(ctx, t.FormatSQL(readSQL)).ReadAll()
		if err != nil {
			return err
		}
		switch actual := string(results[2].Rows[0][0]); {
		case actual == complete && isStopped.Load():
			return nil
		case actual != complete && actual != "0 0":
			return fmt.Errorf("%w: the row counts and the difference of the sums: expected %q or none, actual %q", errPartialCopy, complete, actual)
		}
	}
}
