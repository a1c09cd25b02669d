package builtin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/schema"
)

// subscriptionsSQL is the text after FROM for the subscriptions of the current database.
const subscriptionsSQL = "pg_subscription s WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())"

const workerPollInterval = 10 * time.Millisecond

// ErrNoSubscription reports that a database has no built-in subscription of some name.
var ErrNoSubscription = errors.New("the subscriber's database has no built-in subscription")

// Subscription is a row of pg_subscription. Its methods take a connection to the subscriber.
type Subscription struct {
	OID          pg.OID
	Name         string
	SlotName     string // empty if it has none
	Publications []string
	IsEnabled    bool
}

// ReadSubscription returns the subscription of the given name.
func ReadSubscription(ctx context.Context, conn *pgx.Conn, name string) (*Subscription, error) {
	rows, _ := conn.Query(ctx, "SELECT oid, subname, coalesce(subslotname, ''), subpublications, subenabled FROM "+subscriptionsSQL+" AND subname = $1", name)
	subscription, err := pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByPos[Subscription])
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("%w named %q", ErrNoSubscription, name)
	}
	return subscription, err
}

// ListTables tells for each table of the subscription whether its initial copy has finished.
func (s *Subscription) ListTables(ctx context.Context, conn *pgx.Conn) (map[schema.TableName]bool, error) {
	rows, _ := conn.Query(ctx, `SELECT nspname, relname, srsubstate = 'r' FROM pg_subscription_rel
		JOIN pg_class c ON c.oid = srrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE srsubid = $1`, s.OID)
	tables := map[schema.TableName]bool{}
	var name schema.TableName
	var isReady bool
	_, err := pgx.ForEachRow(rows, []any{&name.Namespace, &name.Name, &isReady}, func() error {
		tables[name] = isReady
		return nil
	})
	return tables, err
}

// ReadPosition returns the LSN after which the subscription would continue, and makes the transactions up
// to it durable. As in the server, that is the later of the origin's progress and the slot's confirmed
// position, which also passes the transactions outside the publications. Both can still precede the end of
// a table's initial copy, which the worker has passed if the table is ready.
func (s *Subscription) ReadPosition(ctx context.Context, conn, publisherConn *pgx.Conn) (pg.LSN, error) {
	var text string
	err := publisherConn.QueryRow(ctx, "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = $1 AND database = current_database()",
		s.SlotName).Scan(&text)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, fmt.Errorf("the publisher's database has no slot %q, so built-in subscription %q does not replicate it", s.SlotName, s.Name)
	} else if err != nil {
		return 0, err
	}
	err = conn.QueryRow(ctx, `SELECT greatest(pg_replication_origin_progress('pg_' || $1::oid, true), $2::text::pg_lsn, max(srsublsn))::text
		FROM pg_subscription_rel WHERE srsubid = $1 AND srsubstate = 'r'`, s.OID, text).Scan(&text)
	if err != nil {
		return 0, err
	}
	return pg.ParseLSN(text)
}

// GetGIDPrefix returns what precedes the publisher's XID in the GIDs that the subscription prepares.
func (s *Subscription) GetGIDPrefix() string { return fmt.Sprintf("pg_gid_%d_", s.OID) }

// StopWorkers disables the subscription and waits until its workers have exited.
func (s *Subscription) StopWorkers(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "ALTER SUBSCRIPTION "+pg.QuoteIdentifier(s.Name)+" DISABLE")
	for err == nil {
		var hasWorker bool
		err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_subscription WHERE subid = $1 AND pid IS NOT NULL)", s.OID).Scan(&hasWorker)
		if !hasWorker {
			break
		}
		err = task.Sleep(ctx, workerPollInterval)
	}
	return err
}

// RestoreWorkers reverses StopWorkers.
func (s *Subscription) RestoreWorkers(ctx context.Context, conn *pgx.Conn) error {
	if !s.IsEnabled {
		return nil
	}
	_, err := conn.Exec(ctx, "ALTER SUBSCRIPTION "+pg.QuoteIdentifier(s.Name)+" ENABLE")
	return err
}

// DropWithSlot drops the subscription, and through it its slot on the publisher. Its prepared
// transactions remain.
func (s *Subscription) DropWithSlot(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "DROP SUBSCRIPTION "+pg.QuoteIdentifier(s.Name))
	return err
}
