package publisher

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
)

// relayLease is the time after its last RegisterRelay for which a relay counts as running. It is
// measured by the publisher's clock.
const relayLease = 10 * time.Second

// RegisterRelay records that a relay is running. It always writes, so when it returns the publisher
// has flushed all WAL that existed at the call.
func RegisterRelay(ctx context.Context, conn *pgx.Conn, name string) error {
	const query = `INSERT INTO pgfanout.relays VALUES ($1, now()) ON CONFLICT (name) DO UPDATE SET seen_at = now()`
	if _, err := conn.Exec(ctx, query, name); err != nil {
		return fmt.Errorf("register relay %q: %w", name, err)
	}
	return nil
}

// applicationNamePrefix precedes a relay's name in the application_name of the connections that poll the hosts.
const applicationNamePrefix = "pgfanout relay "

// GetPollSettings returns the settings of the connection with which a relay polls a host.
func GetPollSettings(relayName string) sqlconn.Settings {
	return sqlconn.Settings{"application_name": applicationNamePrefix + relayName}
}

// ListRelays returns the registered relays that are running, or else those that are not, without the excluded
// ones. A relay is running if it has recently registered or polled, or has had no time to reconnect.
func ListRelays(ctx context.Context, conn *pgx.Conn, isRunning bool, excluded ...string) ([]string, error) {
	var names []string
	// state_change is null for the connections of another role.
	const query = `
		SELECT ARRAY(SELECT name FROM pgfanout.relays WHERE CASE WHEN name = ANY ($3) THEN false ELSE $2 = (
			seen_at >= now() - $1::interval OR pg_postmaster_start_time() >= now() - interval '2s' OR EXISTS (
				SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = ($4 || name)::name
					AND (state_change >= now() - $1::interval) IS NOT FALSE)) END)`
	if err := conn.QueryRow(ctx, query, relayLease, isRunning, excluded, applicationNamePrefix).Scan(&names); err != nil {
		return nil, fmt.Errorf("read pgfanout.relays: %w", err)
	}
	return names, nil
}

// CountRelayProcesses returns the number of connections with which relays of that name have recently polled conn's database.
func CountRelayProcesses(ctx context.Context, conn *pgx.Conn, name string) (count int, err error) {
	const query = `SELECT count(*) FROM pg_stat_activity
		WHERE datname = current_database() AND application_name = $1::text::name AND (state_change >= now() - $2::interval) IS NOT FALSE`
	err = conn.QueryRow(ctx, query, applicationNamePrefix+name, relayLease).Scan(&count)
	return count, err
}
