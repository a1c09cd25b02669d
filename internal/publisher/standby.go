package publisher

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// IsRequiredStandby reports whether commits would wait without end if the consumer of a slot disconnected.
func IsRequiredStandby(ctx context.Context, conn *pgx.Conn, slotName string) (bool, error) {
	const query = `
		SELECT current_setting('synchronous_standby_names'), count(*) FILTER (WHERE is_consumer) > 0, count(*) FILTER (WHERE NOT is_consumer AND flush_lsn IS NOT NULL)
		FROM pg_stat_get_wal_senders(), LATERAL (SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND active_pid = pid)) slot (is_consumer)
		WHERE sync_priority > 0`
	var names string
	var isStandby bool
	var otherCount int
	err := conn.QueryRow(ctx, query, slotName).Scan(&names, &isStandby, &otherCount)
	return isStandby && otherCount < parseQuorumSize(names), err
}

// ReadQuorumLSN returns the position up to which enough synchronous standbys have flushed WAL for a
// commit to be acknowledged. It is 0 if too few are connected, and the primary's flush position if
// none is required.
func ReadQuorumLSN(ctx context.Context, conn *pgx.Conn) (pg.LSN, error) {
	// The view pg_stat_replication would also copy the status of every backend.
	const query = `
		SELECT current_setting('synchronous_standby_names'), pg_has_role('pg_read_all_stats', 'USAGE'), ` + flushLSNExpression + `, ARRAY(
			SELECT (flush_lsn - '0/0')::int8 FROM pg_stat_get_wal_senders()
			WHERE sync_state IN ('sync', 'quorum') AND flush_lsn IS NOT NULL ORDER BY 1 DESC)`
	var names string
	var canRead bool
	var flushLSN pg.LSN
	var standbyLSNs []int64
	if err := conn.QueryRow(ctx, query).Scan(&names, &canRead, &flushLSN, &standbyLSNs); err != nil {
		return 0, fmt.Errorf("read the positions of the synchronous standbys: %w", err)
	}
	switch quorumSize := parseQuorumSize(names); {
	case quorumSize == 0:
		return flushLSN, nil
	case !canRead:
		return 0, fmt.Errorf("read the positions of the synchronous standbys: the role lacks pg_read_all_stats")
	case len(standbyLSNs) < quorumSize:
		return 0, nil
	default:
		return pg.LSN(standbyLSNs[quorumSize-1]), nil
	}
}

var quorumSizePattern = regexp.MustCompile(`(?i)^\s*(?:(?:any|first)\s+)?(\d{1,9})\s*\(`)

// parseQuorumSize returns the number of standbys that a value of synchronous_standby_names requires.
func parseQuorumSize(names string) int {
	if names == "" {
		return 0
	}
	match := quorumSizePattern.FindStringSubmatch(names)
	if match == nil {
		return 1
	}
	size, _ := strconv.Atoi(match[1]) // the pattern matches at most 9 digits
	return size
}

// synchronizedSlotsExpression is empty before PostgreSQL 17.
const synchronizedSlotsExpression = `coalesce(current_setting('synchronized_standby_slots', true), '')`

// SynchronizedSlot is a name in synchronized_standby_slots.
type SynchronizedSlot struct {
	Name string
	// RestartLSN is the position that its standby has flushed, or 0 if there is no valid physical slot of that name.
	RestartLSN pg.LSN
	IsActive   bool
}

// ListSynchronizedSlots returns the slots of synchronized_standby_slots.
func ListSynchronizedSlots(ctx context.Context, conn *pgx.Conn) ([]SynchronizedSlot, error) {
	// The setting is a list of identifiers, and the pattern has every character that the name of a slot can have.
	const query = `
		SELECT names[1], coalesce(restart_lsn - '0/0', 0)::int8, coalesce(active, false)
		FROM regexp_matches(lower(` + synchronizedSlotsExpression + ` COLLATE "C"), '[a-z0-9_]+', 'g') names
		LEFT JOIN pg_get_replication_slots() ON slot_name = names[1] AND slot_type = 'physical' AND wal_status <> 'lost'`
	rows, _ := conn.Query(ctx, query) // CollectRows returns the error
	slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[SynchronizedSlot])
	if err != nil {
		return nil, fmt.Errorf("read the slots of synchronized_standby_slots: %w", err)
	}
	return slots, nil
}

// FlushReader reads the end of the WAL that a host has flushed. It uses a replication connection, because SQL shows the
// timeline of that position only to a member of pg_read_all_stats.
type FlushReader struct{ conn *pgconn.PgConn }

// ConnectFlushReader occupies one of the host's max_wal_senders until Close.
func (h *Host) ConnectFlushReader(ctx context.Context) (*FlushReader, error) {
	conn, err := h.connectForReplication(ctx)
	if err != nil {
		return nil, err
	}
	return &FlushReader{conn: conn}, nil
}

// ReadPosition returns the position up to which the host would recover if it were promoted now.
func (r *FlushReader) ReadPosition(ctx context.Context) (pg.Position, error) {
	results, err := r.conn.Exec(ctx, "IDENTIFY_SYSTEM").ReadAll()
	if err != nil {
		return pg.Position{}, err
	}
	if len(results) != 1 || len(results[0].Rows) != 1 || len(results[0].Rows[0]) < 3 {
		return pg.Position{}, errors.New("IDENTIFY_SYSTEM: expected one row of at least three columns")
	}
	row := results[0].Rows[0]
	systemID, systemErr := strconv.ParseUint(string(row[0]), 10, 64)
	timeline, timelineErr := strconv.ParseUint(string(row[1]), 10, 32)
	lsn, lsnErr := pg.ParseLSN(string(row[2]))
	return pg.Position{SystemID: pg.SystemID(systemID), Timeline: pg.TimelineID(timeline), LSN: lsn}, errors.Join(systemErr, timelineErr, lsnErr)
}

// Close closes the connection.
func (r *FlushReader) Close() { sqlconn.Close(r.conn) }
