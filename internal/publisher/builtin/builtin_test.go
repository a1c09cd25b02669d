package builtin

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
	"pgfanout/testbed/pgserver"
)

// startSubscription returns two databases of one server, with the disabled subscription "reports" between them.
func startSubscription(t *testing.T) (publisherConn, subscriberConn *pgx.Conn) {
	t.Helper()
	server := pgserver.StartForTest(t, pgserver.Options{})
	publisherConn = server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, publisherConn, "CREATE DATABASE subscriber")
	pgserver.MustExec(t, publisherConn, "CREATE PUBLICATION everything FOR ALL TABLES")
	pgserver.MustExec(t, publisherConn, "SELECT pg_create_logical_replication_slot('reports', 'pgoutput')")
	subscriberConn = server.ConnectForTest(t, "subscriber")
	pgserver.MustExec(t, subscriberConn,
		"CREATE SUBSCRIPTION reports CONNECTION "+pg.QuoteLiteral(server.GetDSN("postgres"))+" PUBLICATION everything WITH (connect = false)")
	return publisherConn, subscriberConn
}

func TestPlaceholdersLastAsLongAsTheSubscription(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	publisherConn, subscriberConn := startSubscription(t)
	requirePlaceholders := func(step string, stepErr error, expected bool) {
		t.Helper()
		actual, err := publisher.HasTables(ctx, subscriberConn)
		if err := errors.Join(stepErr, err); err != nil || actual != expected {
			t.Fatalf("%s: expected %t, actual %t, error %v", step, expected, actual, err)
		}
	}
	if err := ProtectSubscriptions(ctx, &config.Config{}, publisherConn); err == nil || !strings.Contains(err.Error(), "slots reports") {
		t.Errorf("subscriber without a DSN: error %v", err)
	}
	requirePlaceholders("ignored slot", ProtectSubscriptions(ctx, &config.Config{IgnoredLogicalSlots: []string{"reports"}}, publisherConn), false)

	cfg := &config.Config{Subscriptions: []config.Subscription{{Name: "reports", DSN: subscriberConn.Config().ConnString()}}}
	requirePlaceholders("check", CheckSubscriptions(ctx, cfg, publisherConn), false)
	requirePlaceholders("protect", ProtectSubscriptions(ctx, cfg, publisherConn), true)
	requirePlaceholders("drop while in use", DropPlaceholders(ctx, subscriberConn), true)
	pgserver.MustExec(t, subscriberConn, "DROP SUBSCRIPTION reports")
	requirePlaceholders("drop when unused", DropPlaceholders(ctx, subscriberConn), false)
}

func TestPositionIsTheLaterOfSlotAndOrigin(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	publisherConn, subscriberConn := startSubscription(t)
	if _, err := ReadSubscription(ctx, publisherConn, "reports"); !errors.Is(err, ErrNoSubscription) {
		t.Errorf("subscription of another database: error %v", err)
	}
	subscription, err := ReadSubscription(ctx, subscriberConn, "reports")
	if err != nil {
		t.Fatal(err)
	}
	slotLSN := pgserver.MustQueryValue[pg.LSN](t, publisherConn, "SELECT (confirmed_flush_lsn - '0/0')::int8 FROM pg_replication_slots").String()
	for originLSN, expected := range map[string]string{"0/10": slotLSN, "5/10": "5/10"} {
		pgserver.MustExec(t, subscriberConn, "SELECT pg_replication_origin_advance('pg_' || $1::oid, $2::text::pg_lsn)", subscription.OID, originLSN)
		if actual, err := subscription.ReadPosition(ctx, subscriberConn, publisherConn); err != nil || actual.GetLSN().String() != expected {
			t.Errorf("origin at %s: expected %s, actual %s, error %v", originLSN, expected, actual.GetLSN(), err)
		}
	}
	if _, err := subscription.ReadPosition(ctx, subscriberConn, subscriberConn); err == nil || !strings.Contains(err.Error(), "has no slot") {
		t.Errorf("another publisher: error %v", err)
	}
}

// The rows are those that PostgreSQL 19 has after REFRESH SEQUENCES.
func TestPositionIgnoresSynchronizedSequences(t *testing.T) {
	t.Parallel()
	_, conn := startSubscription(t)
	pgserver.MustExec(t, conn, `CREATE TABLE orders (id serial); INSERT INTO pg_subscription_rel SELECT oid, relation::regclass, 'r', lsn::pg_lsn
		FROM pg_subscription, (VALUES ('orders', '5/10'), ('orders_id_seq', '6/10')) states (relation, lsn)`)
	subscription, err := ReadSubscription(t.Context(), conn, "reports")
	if err != nil {
		t.Fatal(err)
	}
	if position, err := subscription.ReadLocalPosition(t.Context(), conn); err != nil || position.AppliedLSN.String() != "5/10" {
		t.Errorf("expected the table's LSN 5/10, actual %s, error %v", position.AppliedLSN, err)
	}
}
