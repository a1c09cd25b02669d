package publisher

import (
	"context"
	"fmt"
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
	SynchronizedSlotNames   string // synchronized_standby_slots
	HasWALReceiver          bool
	// SystemID and Timeline are those of positions. They differ from the server's own if Upgrade is not nil.
	pg.Renumbering
	Upgrade     *Upgrade
	Preparation *Preparation // may be that of an earlier incarnation, or of the cluster before pg_upgrade
}

// GetIncarnation returns the incarnation of a primary.
func (s HostStatus) GetIncarnation() pg.Incarnation {
	return pg.Incarnation{SystemID: s.SystemID, Timeline: s.Timeline, StartTime: s.StartTime}
}

// IsUpgradePrepared reports whether the next shutdown of a primary precedes pg_upgrade.
func (s HostStatus) IsUpgradePrepared() bool {
	return s.Preparation != nil && s.Preparation.Incarnation == s.GetIncarnation()
}

// ConvertServerPosition takes a position with the server's own system identifier and timeline.
func (s HostStatus) ConvertServerPosition(position pg.Position) pg.Position {
	if s.Upgrade == nil {
		return position
	}
	if position.SystemID != s.ServerID {
		return pg.Position{} // even the earlier cluster has none of this one's WAL
	}
	return pg.Position{SystemID: s.SystemID, Timeline: position.Timeline + s.TimelineOffset, LSN: position.LSN}
}

// GetRank returns the rank of a primary.
func (s HostStatus) GetRank() pg.PrimaryRank {
	return pg.PrimaryRank{Epoch: s.Epoch, Timeline: s.Timeline}
}

// ReadHostStatus returns the status of conn's server.
func ReadHostStatus(ctx context.Context, conn *pgx.Conn) (HostStatus, error) {
	query := `
		SELECT (SELECT system_identifier FROM pg_control_system()), (SELECT oid::int8 FROM pg_database WHERE datname = current_database()),
			NOT is_standby, CASE WHEN is_standby THEN 0 ELSE ` + sqlconn.TimelineExpression + ` END,
			CASE WHEN is_standby THEN 0 ELSE ` + flushLSNExpression + ` END, coalesce(pg_last_wal_replay_lsn() - '0/0', 0)::int8,
			(SELECT redo_lsn - '0/0' FROM pg_control_checkpoint())::int8,
			current_setting('max_slot_wal_keep_size') <> '-1', current_setting('synchronous_standby_names'),
			coalesce(current_setting('idle_replication_slot_timeout', true), '0') <> '0', pg_postmaster_start_time(),
			pg_size_bytes(current_setting('wal_segment_size')), current_setting('server_version_num')::int / 10000,
			pg_size_bytes(current_setting('max_slot_wal_keep_size')), ` + epochExpression + `,
			` + synchronizedSlotsExpression + `, (pg_stat_get_wal_receiver()).pid IS NOT NULL,
			` + formatCommentExpression(upgradeTable) + `, ` + formatCommentExpression(preparationTable) + `
		FROM pg_is_in_recovery() is_standby`
	var status HostStatus
	var systemID int64 // negative from 2038 on
	var startTime time.Time
	var upgradeComment, preparationComment string
	err := conn.QueryRow(ctx, query).Scan(&systemID, &status.Database, &status.IsPrimary, &status.Timeline,
		&status.FlushLSN, &status.ReplayLSN, &status.RedoLSN, &status.HasSlotLimit, &status.SynchronousStandbyNames,
		&status.HasIdleSlotTimeout, &startTime, &status.SegmentSize, &status.MajorVersion, &status.SlotLimit, &status.Epoch,
		&status.SynchronizedSlotNames, &status.HasWALReceiver, &upgradeComment, &preparationComment)
	if err != nil {
		return HostStatus{}, fmt.Errorf("read the server's status: %w", err)
	}
	status.SystemID = pg.SystemID(systemID)
	status.StartTime = pg.NewTimestamp(startTime)
	status.Preparation = parseRecord[Preparation](preparationComment)
	if status.Upgrade = parseUpgrade(upgradeComment, status.SystemID); status.Upgrade != nil {
		status.Renumbering, status.SystemID = status.Upgrade.getRenumbering(), status.Upgrade.Shutdown.Incarnation.SystemID
		if status.IsPrimary {
			status.Timeline += status.TimelineOffset
		}
	}
	return status, nil
}
