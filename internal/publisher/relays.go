package publisher

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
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

// ListRelays returns the registered relays that are running, or else those that are not.
func ListRelays(ctx context.Context, conn *pgx.Conn, isRunning bool) ([]string, error) {
	var names []string
	const query = `SELECT ARRAY(SELECT name FROM pgfanout.relays WHERE (seen_at >= now() - $1::interval) = $2)`
	if err := conn.QueryRow(ctx, query, relayLease, isRunning).Scan(&names); err != nil {
		return nil, fmt.Errorf("read pgfanout.relays: %w", err)
	}
	return names, nil
}
