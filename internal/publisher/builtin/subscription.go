package builtin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/schema"
)

// subscriptionsSQL is the text after FROM for the subscriptions of the current database.
const subscriptionsSQL = "pg_subscription s WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())"

// subscribedTablesSQL is the text after FROM for the tables of subscription $1. PostgreSQL 19 also lists sequences, whose
// srsublsn is that of their last synchronization, and can be ahead of the worker.
const subscribedTablesSQL = `pg_subscription_rel JOIN pg_class c ON c.oid = srrelid JOIN pg_namespace n ON n.oid = relnamespace
	WHERE srsubid = $1 AND relkind <> 'S'`

const workerPollInterval = 10 * time.Millisecond

// ErrNoSubscription reports that a database has no built-in subscription of some name.
var ErrNoSubscription = errors.New("the subscriber's database has no built-in subscription")

// ErrNoSlot reports that the publisher lacks the slot of a subscription.
var ErrNoSlot = errors.New("the publisher's database has no slot")

// Subscription is a row of pg_subscription. Its methods take a connection to the subscriber.
type Subscription struct {
	OID          pg.OID
	Name         string
	SlotName     string // empty if it has none
	Publications []string
	IsEnabled    bool
	// OmitsForeignChanges is true for origin = none, which omits the changes that the publisher received by replication.
	OmitsForeignChanges bool
	HasPendingSkip      bool
	// IsOwned and CanReadPosition tell whether the connection's role may call StopWorkers and ReadPosition.
	IsOwned, CanReadPosition bool
}

// ReadSubscription returns the subscription of the given name.
func ReadSubscription(ctx context.Context, conn *pgx.Conn, name string) (*Subscription, error) {
	// In version 15, which lacks the column, suborigin refers to the outer query.
	rows, _ := conn.Query(ctx, `SELECT found.* FROM (SELECT 'any' AS suborigin) defaults, LATERAL (
		SELECT oid, subname, coalesce(subslotname, ''), subpublications, subenabled, lower(suborigin) <> 'any', subskiplsn <> '0/0',
			pg_has_role(subowner, 'USAGE'), has_function_privilege('pg_replication_origin_progress(text, bool)', 'EXECUTE')
		FROM `+subscriptionsSQL+" AND subname = $1) found", name)
	subscription, err := pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByPos[Subscription])
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("%w named %q", ErrNoSubscription, name)
	}
	return subscription, err
}

// ListTables tells for each table of the subscription whether its initial copy has finished.
func (s *Subscription) ListTables(ctx context.Context, conn *pgx.Conn) (map[schema.TableName]bool, error) {
	rows, _ := conn.Query(ctx, "SELECT nspname, relname, srsubstate = 'r' FROM "+subscribedTablesSQL, s.OID)
	tables := map[schema.TableName]bool{}
	var name schema.TableName
	var isReady bool
	_, err := pgx.ForEachRow(rows, []any{&name.Namespace, &name.Name, &isReady}, func() error {
		tables[name] = isReady
		return nil
	})
	return tables, err
}

// Position is the state of a subscription and of the publisher's slot that has its slot name.
type Position struct {
	// AppliedLSN is what the subscriber itself has recorded: the later of the origin's progress and the ends of
	// the tables' initial copies, which the worker has passed if the tables are ready.
	AppliedLSN pg.LSN
	// ConfirmedLSN is the slot's. It also passes the transactions outside the publications, but any subscriber
	// that uses the slot advances it.
	ConfirmedLSN pg.LSN
	IsStreaming  bool // the subscription's worker has received a message
	IsSlotActive bool
}

// GetLSN returns the LSN after which the subscription would continue.
func (p Position) GetLSN() pg.LSN { return max(p.AppliedLSN, p.ConfirmedLSN) }

// ReadPosition returns the subscription's position, and makes the transactions up to it durable.
func (s *Subscription) ReadPosition(ctx context.Context, conn, publisherConn *pgx.Conn) (position Position, err error) {
	var confirmedLSN pg.LSN
	var isSlotActive bool
	err = publisherConn.QueryRow(ctx, "SELECT (confirmed_flush_lsn - '0/0')::int8, active FROM pg_replication_slots WHERE slot_name = $1 AND database = current_database()",
		s.SlotName).Scan(&confirmedLSN, &isSlotActive)
	if errors.Is(err, pgx.ErrNoRows) {
		return position, fmt.Errorf("%w %q, so built-in subscription %q does not replicate it", ErrNoSlot, s.SlotName, s.Name)
	} else if err != nil {
		return position, err
	}
	position, err = s.ReadLocalPosition(ctx, conn)
	position.ConfirmedLSN, position.IsSlotActive = confirmedLSN, isSlotActive
	return position, err
}

// ReadLocalPosition is ReadPosition without the fields of the slot.
func (s *Subscription) ReadLocalPosition(ctx context.Context, conn *pgx.Conn) (position Position, err error) {
	err = conn.QueryRow(ctx, `SELECT (greatest(pg_replication_origin_progress('pg_' || $1::oid, true), max(srsublsn), '0/0') - '0/0')::int8,
			EXISTS (SELECT FROM pg_stat_subscription WHERE subid = $1 AND relid IS NULL AND received_lsn IS NOT NULL)
		FROM `+subscribedTablesSQL+" AND srsubstate = 'r'", s.OID).Scan(&position.AppliedLSN, &position.IsStreaming)
	return position, err
}

// IsSlotConsumer reports whether this server has shown that it consumes the slot, which a restored backup merely
// names. It has if it runs the subscription's worker, or has applied a transaction since its start: an origin's
// local_lsn is 0/0 after a clean start, and no later than the end of recovery after any other.
func (s *Subscription) IsSlotConsumer(ctx context.Context, conn *pgx.Conn) (isConsumer bool, err error) {
	err = conn.QueryRow(ctx, "SELECT $1 AND current_setting('max_logical_replication_workers') <> '0'", s.IsEnabled).Scan(&isConsumer)
	if err != nil || isConsumer {
		return isConsumer, err
	}
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_replication_origin_status
		WHERE external_id = 'pg_' || $1::oid AND local_lsn > coalesce(pg_last_wal_replay_lsn(), '0/0'))`, s.OID).Scan(&isConsumer)
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return false, nil
	}
	return isConsumer, err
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

// DetachSlot makes Drop keep the slot.
func (s *Subscription) DetachSlot(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "ALTER SUBSCRIPTION "+pg.QuoteIdentifier(s.Name)+" SET (slot_name = NONE)")
	return err
}

// Drop drops the subscription, and through it its slot on the publisher. Its prepared transactions remain.
func (s *Subscription) Drop(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "DROP SUBSCRIPTION "+pg.QuoteIdentifier(s.Name))
	return err
}
