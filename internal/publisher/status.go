package publisher

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// LSNs travel as bigint, the distance from 0/0, which pgx converts to and from pg.LSN.
const flushLSNExpression = `(pg_current_wal_flush_lsn() - '0/0')::int8`

// HostStatus is the role and the position of a host.
type HostStatus struct {
	SystemID     pg.SystemID
	Database     pg.OID
	StartTime    pg.Timestamp
	SegmentSize  int64
	MajorVersion int
	IsPrimary    bool
	Epoch        pg.PublisherEpoch
	Timeline     pg.TimelineID // 0 on a standby
	FlushLSN     pg.LSN        // 0 on a standby
	// ReplayLSN is the end of the WAL that the host has replayed. It stays constant after a promotion.
	ReplayLSN pg.LSN
	// RedoLSN is that of the last checkpoint, or on a standby of the last restartpoint.
	RedoLSN                 pg.LSN
	HasSlotLimit            bool  // max_slot_wal_keep_size is set
	SlotLimit               int64 // its value in bytes
	HasIdleSlotTimeout      bool  // idle_replication_slot_timeout is set
	SynchronousStandbyNames string
}

// GetIncarnation returns the incarnation of a primary.
func (s HostStatus) GetIncarnation() pg.Incarnation {
	return pg.Incarnation{SystemID: s.SystemID, Timeline: s.Timeline, StartTime: s.StartTime}
}

// GetRank returns the rank of a primary.
func (s HostStatus) GetRank() pg.PrimaryRank {
	return pg.PrimaryRank{Epoch: s.Epoch, Timeline: s.Timeline}
}

// ReadHostStatus returns the status of conn's server.
func ReadHostStatus(ctx context.Context, conn *pgx.Conn) (HostStatus, error) {
	const query = `
		SELECT (SELECT system_identifier FROM pg_control_system()), (SELECT oid::int8 FROM pg_database WHERE datname = current_database()),
			NOT is_standby, CASE WHEN is_standby THEN 0 ELSE ` + sqlconn.TimelineExpression + ` END,
			CASE WHEN is_standby THEN 0 ELSE ` + flushLSNExpression + ` END, coalesce(pg_last_wal_replay_lsn() - '0/0', 0)::int8,
			(SELECT redo_lsn - '0/0' FROM pg_control_checkpoint())::int8,
			current_setting('max_slot_wal_keep_size') <> '-1', current_setting('synchronous_standby_names'),
			coalesce(current_setting('idle_replication_slot_timeout', true), '0') <> '0', pg_postmaster_start_time(),
			pg_size_bytes(current_setting('wal_segment_size')), current_setting('server_version_num')::int / 10000,
			pg_size_bytes(current_setting('max_slot_wal_keep_size')), ` + epochExpression + `
		FROM pg_is_in_recovery() is_standby`
	var status HostStatus
	var systemID int64 // negative from 2038 on
	var startTime time.Time
	err := conn.QueryRow(ctx, query).Scan(&systemID, &status.Database, &status.IsPrimary, &status.Timeline,
		&status.FlushLSN, &status.ReplayLSN, &status.RedoLSN, &status.HasSlotLimit, &status.SynchronousStandbyNames,
		&status.HasIdleSlotTimeout, &startTime, &status.SegmentSize, &status.MajorVersion, &status.SlotLimit, &status.Epoch)
	if err != nil {
		return HostStatus{}, fmt.Errorf("read the server's status: %w", err)
	}
	status.SystemID = pg.SystemID(systemID)
	status.StartTime = pg.NewTimestamp(startTime)
	return status, nil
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
