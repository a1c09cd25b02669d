package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

// promotionCheckInterval is the interval at which the hosts of a subscriber's DSN are compared. `pgfanout wait` needs one comparison.
const promotionCheckInterval = time.Second

// primaryRequestTimeout limits the connection to each relay, and then the wait for its record of the subscriber's primary.
const primaryRequestTimeout = time.Second

var errUnknownPrimary = errors.New("no relay has named the subscriber's primary")

// Timeline keeps an applier from a former primary of its subscriber. It does nothing if the DSN has
// one host, which a restore may move to any timeline.
type Timeline struct {
	Config       *config.Config
	Subscription *config.Subscription
	identity     credential.Identity        // zero selects that of the subscription
	Latest       protocol.SubscriberPrimary // the last one that was accepted
}

// CheckConnection refuses a former primary, which is chosen only while its successor is unreachable. The relays
// know the successors that earlier appliers have written.
func (t *Timeline) CheckConnection(ctx context.Context, conn *pgx.Conn) error {
	if sqlconn.GetTimeline(conn) == 0 {
		return nil
	}
	actual, err := readPrimary(ctx, conn)
	if err != nil {
		return err
	}
	expected := t.Latest
	// A host is no former primary of itself, but a restore can move it to an earlier timeline.
	if !expected.Supersedes(actual) || expected.Address == actual.Address {
		if expected, err = t.recordPrimary(ctx, actual, ""); err != nil {
			return err
		}
	}
	// The record outlasts its server if that has been built again as a standby.
	if expected.Timeline > actual.Timeline && t.isStandbyOf(ctx, conn, expected.Address) {
		if expected, err = t.recordPrimary(ctx, actual, expected.Address); err != nil {
			return err
		}
	}
	if expected.Supersedes(actual) && expected.Timeline == actual.Timeline {
		return fmt.Errorf("the subscriber's hosts %s and %s were both promoted to timeline %d, and the applier has last written %[1]s; "+
			"stop the one that is a former primary, and if that is %[1]s, also remove it from dsn and restart the applier", expected.Address, actual.Address, actual.Timeline)
	}
	if expected.Supersedes(actual) {
		return fmt.Errorf("the subscriber's primary %s on timeline %d is unreachable, and %s is a former primary on timeline %d; "+
			"start %[1]s, or if it is permanently gone, remove it from dsn and restart the applier", expected.Address, expected.Timeline, actual.Address, actual.Timeline)
	}
	t.Latest = actual
	return nil
}

// standbyProofTimeout limits isStandbyOf.
const standbyProofTimeout = 3 * time.Second

// isStandbyOf reports whether the host with the given address is in recovery, has never had a later timeline than primary, and has
// received its current WAL. A host that is only demoted, or that replays an archive, can still return to a later timeline.
func (t *Timeline) isStandbyOf(ctx context.Context, primary *pgx.Conn, address string) bool {
	hosts, _ := listHosts(t.Subscription)
	index := slices.IndexFunc(hosts, func(host *pgx.ConnConfig) bool { return sqlconn.FormatHostAddress(host) == address })
	const positionSQL = "SELECT system_identifier::text, pg_catalog.pg_current_wal_flush_lsn()::text FROM pg_catalog.pg_control_system()"
	var systemID, startLSN, receivedLSN string
	if index < 0 || primary.QueryRow(ctx, positionSQL).Scan(&systemID, &startLSN) != nil {
		return false
	}
	standbyContext, cancel := context.WithTimeout(ctx, standbyProofTimeout)
	defer cancel()
	standby, err := sqlconn.ConnectSubscriberHost(standbyContext, hosts[index])
	if err != nil {
		return false
	}
	defer sqlconn.Close(standby)
	for {
		err = standby.QueryRow(standbyContext, `SELECT pg_catalog.pg_last_wal_receive_lsn()::text
			FROM pg_catalog.pg_control_system(), pg_catalog.pg_control_checkpoint(), pg_catalog.pg_control_recovery(), pg_catalog.pg_stat_wal_receiver
			WHERE pg_catalog.pg_is_in_recovery() AND system_identifier::text = $1 AND greatest(timeline_id, min_recovery_end_timeline) = $2::int8`,
			systemID, int64(sqlconn.GetTimeline(primary))).Scan(&receivedLSN)
		var hasStart, hasOtherWAL bool
		if err == nil {
			err = primary.QueryRow(ctx, "SELECT $1::text::pg_lsn >= $2::text::pg_lsn, $1::text::pg_lsn > pg_catalog.pg_current_wal_flush_lsn()",
				receivedLSN, startLSN).Scan(&hasStart, &hasOtherWAL)
		}
		if err != nil || hasStart || task.Sleep(standbyContext, connection.MinReconnectDelay) != nil {
			return err == nil && hasStart && !hasOtherWAL
		}
	}
}

func readPrimary(ctx context.Context, conn *pgx.Conn) (protocol.SubscriberPrimary, error) {
	primary := protocol.SubscriberPrimary{Address: sqlconn.FormatHostAddress(conn.Config()), Timeline: sqlconn.GetTimeline(conn)}
	var err error
	primary.TimelineID, err = store.ReadTimelineID(ctx, conn)
	return primary, err
}

// PinPrimary keeps all later connections of a command from a former primary of the subscriber, and fails if only
// such a host is reachable. Without an answer from a relay, every host must be reachable.
func PinPrimary(ctx context.Context, cfg *config.Config, subscription *config.Subscription, identity credential.Identity) error {
	if err := cfg.RequireSubscriberDSN(subscription); err != nil {
		return err
	}
	hosts, err := listHosts(subscription)
	if len(hosts) < 2 {
		return err
	}
	conn, err := connection.ConnectSubscriber(ctx, subscription)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	subscription.MinTimeline = sqlconn.GetTimeline(conn)
	subscription.PrimaryAddress = sqlconn.FormatHostAddress(conn.Config())
	timeline := Timeline{Config: cfg, Subscription: subscription, identity: identity}
	if err := timeline.CheckConnection(ctx, conn); !errors.Is(err, errUnknownPrimary) {
		return err
	}
	if err := RequireAllHosts(ctx, subscription); err != nil {
		return fmt.Errorf("%w, and %w", errUnknownPrimary, err)
	}
	return nil
}

// RequireAllHosts fails unless every host of the subscriber's DSN answers, since any other may have been promoted.
func RequireAllHosts(ctx context.Context, subscription *config.Subscription) error {
	hosts, err := listHosts(subscription)
	if len(hosts) < 2 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sqlconn.ConnectTimeout)
	defer cancel()
	for _, host := range hosts {
		other, err := pgx.ConnectConfig(ctx, host)
		if err != nil {
			return fmt.Errorf("%s may have been promoted; start that host, or remove it from dsn: %w", sqlconn.FormatHostAddress(host), err)
		}
		sqlconn.Close(other)
	}
	return nil
}

func listHosts(subscription *config.Subscription) ([]*pgx.ConnConfig, error) {
	connConfig, err := config.ParseDSN(subscription.DSN)
	if err != nil {
		return nil, err
	}
	return sqlconn.SplitHosts(connConfig), nil
}

// recordPrimary sends primary to all relays, and returns it unless an answer supersedes it. One relay must answer.
// A record of standbyAddress does not count.
func (t *Timeline) recordPrimary(ctx context.Context, primary protocol.SubscriberPrimary, standbyAddress string) (protocol.SubscriberPrimary, error) {
	hosts, err := listHosts(t.Subscription)
	if err != nil {
		return primary, err
	}
	request := protocol.PrimaryRequest{SlotRequest: protocol.SlotRequest{Subscription: t.Subscription.Name}, Primary: primary}
	for _, host := range hosts {
		if address := sqlconn.FormatHostAddress(host); address != standbyAddress {
			request.Addresses = append(request.Addresses, address)
		}
	}
	identity := cmp.Or(t.identity, credential.Identity{Role: credential.RoleSubscription, Name: t.Subscription.Name})
	clients := &protocol.ClientCache{Identity: identity}
	defer clients.Close()
	responses, err := SendPrimaryRequest(ctx, t.Config, clients, request)
	latest := primary
	for _, response := range responses {
		if response.Supersedes(primary) && response.Timeline >= latest.Timeline {
			latest = response.SubscriberPrimary
		}
	}
	return latest, err
}

// SendPrimaryRequest returns the response of each relay, which is zero if it has failed. One must answer.
func SendPrimaryRequest(ctx context.Context, cfg *config.Config, clients *protocol.ClientCache, request protocol.PrimaryRequest) ([]protocol.PrimaryResponse, error) {
	if current, err := cfg.Reload(); err == nil { // relays come and go
		cfg = current
	}
	responses := make([]protocol.PrimaryResponse, len(cfg.Relays))
	errs := make([]error, len(cfg.Relays))
	var group sync.WaitGroup
	for index := range cfg.Relays {
		group.Go(func() {
			defer isolation.ContainPanic(ctx)
			client, err := clients.GetClient(cfg, &cfg.Relays[index])
			if errs[index] = err; err == nil {
				responses[index], errs[index] = requestPrimary(ctx, client, request)
			}
		})
	}
	group.Wait()
	if !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("%w: %w", errUnknownPrimary, errors.Join(errs...))
	}
	return responses, nil
}

// requestPrimary restarts primaryRequestTimeout after the TLS handshake, which only a running relay completes.
func requestPrimary(ctx context.Context, client *protocol.Client, request protocol.PrimaryRequest) (protocol.PrimaryResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(primaryRequestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Reset(primaryRequestTimeout) }}
	return client.RecordPrimary(httptrace.WithClientTrace(ctx, trace), request)
}

// WatchPromotions returns a restart once another host of the subscriber has been promoted, or nil when
// ctx is done. The former primary may still accept the session's writes.
func (t *Timeline) WatchPromotions(ctx context.Context, progress *status.Tracker) error {
	for t.Latest.Timeline != 0 && progress.Idle.Sleep(ctx, promotionCheckInterval) == nil {
		progress.StartHostCheck()
		// The request also informs a relay that was down or has lost its disk.
		stored, relayErr := t.recordPrimary(ctx, t.Latest, "")
		if stored.Supersedes(t.Latest) {
			return order.NewRestart("a relay reports another primary of the subscriber")
		}
		conn, err := connection.ConnectSubscriber(ctx, t.Subscription)
		if err == nil {
			sqlconn.Close(conn)
			if sqlconn.GetTimeline(conn) > t.Latest.Timeline {
				return order.NewRestart("another host of the subscriber has been promoted")
			}
		}
		// After err no other primary is reachable, and the session's own connections detect a failure of its host.
		if relayErr == nil && ctx.Err() == nil {
			progress.FinishHostCheck()
		}
	}
	return nil
}
