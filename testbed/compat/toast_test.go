package compat_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

const (
	movedOrderCount = 40
	// The orders have negative IDs, and destinations that are plain or compressed by either method.
	movedOrdersSQL = `CREATE FUNCTION get_destination(seed bigint) RETURNS text LANGUAGE sql
			RETURN (SELECT string_agg(repeat(md5(seed || '.' || part), 1 + seed::int % 2 * 7), '') FROM generate_series(1, 300) part);
		INSERT INTO orders (region, order_id, customer_id, amount, destination, updated_at) SELECT 1, -id, 1, 1, get_destination(id), now() FROM generate_series(1, 20) id;
		SET default_toast_compression = lz4;
		INSERT INTO orders (region, order_id, customer_id, amount, destination, updated_at) SELECT 2, -id, 1, 1, get_destination(id), now() FROM generate_series(21, 40) id`
	// Each transaction increments a counter, which identifies a prefix of the commit order.
	countTransactionSQL = "UPDATE dock_capacity SET reserved_count = reserved_count + 1 WHERE dock_id = 1 AND region = 2"
	readPrefixSQL       = `SELECT (SELECT reserved_count FROM dock_capacity WHERE dock_id = 1 AND region = 2),
		coalesce(string_agg(order_id || ':' || coalesce(md5(destination), 'NULL'), ' ' ORDER BY order_id), '') FROM orders WHERE order_id < 0 AND region = 2`
)

// prefix is the moved orders of region 2 after a number of transactions.
type prefix struct {
	transactionCount int64
	orders           string
}

// orderMover moves orders between two regions, and records each state of the publisher.
type orderMover struct {
	t        *testing.T
	conn     *pgx.Conn
	random   *rand.Rand
	prefixes map[prefix]bool
}

func readPrefix(ctx context.Context, conn *pgx.Conn) (current prefix, err error) {
	err = conn.QueryRow(ctx, readPrefixSQL).Scan(&current.transactionCount, &current.orders)
	return current, err
}

// runTransaction commits in one or two phases, or rolls back.
func (m *orderMover) runTransaction(statements ...string) {
	script := "BEGIN; " + countTransactionSQL + "; " + strings.Join(statements, "; ")
	if outcome := m.random.IntN(8); outcome < 3 {
		pgserver.MustExec(m.t, m.conn, script+"; PREPARE TRANSACTION 'move'")
		pgserver.MustExec(m.t, m.conn, []string{"ROLLBACK", "COMMIT", "COMMIT"}[outcome]+" PREPARED 'move'")
	} else {
		pgserver.MustExec(m.t, m.conn, script+"; COMMIT")
	}
	current, err := readPrefix(m.t.Context(), m.conn)
	topology.RequireNoError(m.t, err)
	m.prefixes[current] = true
}

// moveOrders replaces most destinations directly before or after their moves.
func (m *orderMover) moveOrders(count int) {
	for range count {
		id := -1 - m.random.IntN(movedOrderCount)
		move := fmt.Sprintf("UPDATE orders SET region = 3 - region WHERE order_id = %d", id)
		replace := fmt.Sprintf("UPDATE orders SET destination = get_destination((random() * 1e6)::bigint) WHERE order_id = %d", id)
		for _, statements := range [][][]string{{{move}}, {{move}, {replace}}, {{move, replace}}, {{replace, move, replace}}}[m.random.IntN(4)] {
			m.runTransaction(statements...)
		}
	}
}

// observePrefixes reads the subscriber until the result is called, which returns the distinct snapshots.
func observePrefixes(t *testing.T, subscriber *topology.Subscriber) func() map[prefix]bool {
	conn := subscriber.ConnectForTest(t)
	observed := map[prefix]bool{}
	stop, result := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			current, err := readPrefix(t.Context(), conn)
			observed[current] = true
			select {
			case <-stop:
			default:
				if err == nil {
					continue
				}
			}
			result <- err
			return
		}
	}()
	return func() map[prefix]bool {
		close(stop)
		topology.RequireNoError(t, <-result)
		return observed
	}
}

// countToastReads returns a relay's pgfanout_relay_toast_reads_total for one result.
func countToastReads(t *testing.T, address, result string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/metrics", nil)
	topology.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	topology.RequireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	topology.RequireNoError(t, errors.Join(err, response.Body.Close()))
	match := regexp.MustCompile(`pgfanout_relay_toast_reads_total\{result="` + result + `"\} (\d+)`).FindSubmatch(body)
	if match == nil {
		t.Fatalf("expected pgfanout_relay_toast_reads_total for result %q, actual metrics:\n%s", result, body)
	}
	count, err := strconv.Atoi(string(match[1]))
	topology.RequireNoError(t, err)
	return count
}

// TestReroutedOrdersKeepTheirToastValues compares each snapshot of a warehouse with the publisher's states.
func TestReroutedOrdersKeepTheirToastValues(t *testing.T) {
	pgserver.SkipIfShort(t)
	t.Parallel()
	freight, err := workload.Load("freight")
	topology.RequireNoError(t, err)
	options := topology.NewWorkloadOptions(freight, 0)
	options.PublisherSQL += ";" + movedOrdersSQL
	options.Subscriptions = []topology.Subscription{{Name: "copy", Publications: []string{"region_2"}}}
	s := &scenario{t: t, top: topology.CreateForTest(t, options), conns: map[string]*pgx.Conn{}}
	address, err := s.top.ReserveAddress()
	topology.RequireNoError(t, err)
	s.top.Relays[0].Keys["metrics_address"] = address
	topology.RequireNoError(t, s.top.WriteConfig())
	s.runSteps("start", "converge", "stop_relay", "start", "converge")

	mover := &orderMover{t: t, conn: s.getConn("p>"), random: rand.New(rand.NewPCG(1, 0)), prefixes: map[prefix]bool{}}
	first, err := readPrefix(t.Context(), mover.conn)
	topology.RequireNoError(t, err)
	mover.prefixes[first] = true
	// The relay renews both snapshots only after it has saved the values of all earlier WAL.
	waitForSnapshots := func() {
		startTime := s.top.Publisher.MustQueryText(t, "SELECT clock_timestamp()")
		topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
			const query = "SELECT count(backend_xmin) FROM pg_stat_activity WHERE application_name = 'pgfanout toast' AND xact_start > $1::text::timestamptz"
			_, err := s.top.MarkPosition(ctx)
			if count := s.top.Publisher.MustQueryText(t, query, startTime); count != "2" {
				return fmt.Errorf("expected 2 snapshots of the relay after %s, actual %s", startTime, count)
			}
			return err
		}))
	}
	requireNoCopy := func() {
		s.runSteps("converge", "absent TOAST", "absent blocked")
		if saved, unavailable := countToastReads(t, address, "saved"), countToastReads(t, address, "unavailable"); saved == 0 || unavailable > 0 {
			t.Fatalf("expected saved values and no unavailable ones, actual %d and %d", saved, unavailable)
		}
	}
	stopReader := observePrefixes(t, s.top.Subscribers[0])

	waitForSnapshots()
	mover.moveOrders(150)
	requireNoCopy()

	// The values of a backlog survive the relay's restart.
	s.runSteps("kill applier")
	mover.moveOrders(60)
	waitForSnapshots()
	s.runSteps("stop_relay", "p> VACUUM orders", "start")
	requireNoCopy()

	// Only a copy can replace the values that existed while no relay ran.
	s.runSteps("stop_relay")
	mover.moveOrders(30)
	s.runSteps("start")
	mover.moveOrders(60)
	s.runSteps("converge", "absent blocked")
	if log := s.top.Subscribers[0].Applier.ReadLog(); !strings.Contains(log, "TOAST") {
		t.Errorf("expected a copy for a TOAST value, actual log:\n%s", log)
	}

	for observed := range stopReader() {
		if !mover.prefixes[observed] {
			t.Fatalf("expected a state of the publisher after %d transactions, actual orders %s", observed.transactionCount, observed.orders)
		}
	}
}
