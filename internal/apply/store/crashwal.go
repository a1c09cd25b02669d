package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/decode/wal"
)

const (
	// maxWALGapSize bounds the time of a recovery. A running applier leaves a gap of a fraction of a second.
	maxWALGapSize = 256 << 20
	walReadSize   = 1 << 20
)

// walGap is the subscriber's WAL from the last RecordCheckpoint to the end of the server's last recovery.
type walGap struct {
	cluster                    wal.Cluster
	startLSN, endLSN           pg.LSN
	startTimeline, endTimeline pg.TimelineID
	hasReplayedCommit          bool // as a standby
}

// hasNoIntermediateStart reports whether the WAL proves that neither this server nor its former primary has started as a
// primary between the applier's last session and the last recovery. Only such a start can damage a prepared transaction.
// The result is false if no transaction needs that proof, the role may not read files, or the WAL has been removed.
func (s *Store) hasNoIntermediateStart(ctx context.Context) (bool, error) {
	if s.hasWALProof {
		return true, nil
	}
	var gap walGap
	var startLSN, endLSN int64
	err := s.Conn.QueryRow(ctx, `SELECT (wal_lsn - '0/0')::int8, (pg_last_wal_replay_lsn() - '0/0')::int8, timeline, `+sqlconn.TimelineExpression+`,
			pg_last_xact_replay_timestamp() IS NOT NULL, current_setting('server_version_num')::int / 10000, pg_size_bytes(current_setting('wal_segment_size'))
		FROM pgfanout.checkpoints WHERE subscription_id = $1 AND `+hasCrashedSQL+` AND `+isRecordedHistorySQL+`
			AND pg_last_wal_replay_lsn() - wal_lsn BETWEEN 0 AND $2::int8 AND EXISTS (TABLE pg_prepared_xacts)
			AND `+canReadFilesSQL, s.ID, maxWALGapSize).
		Scan(&startLSN, &endLSN, &gap.startTimeline, &gap.endTimeline, &gap.hasReplayedCommit, &gap.cluster.MajorVersion, &gap.cluster.SegmentSize)
	if errors.Is(err, pgx.ErrNoRows) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	gap.startLSN, gap.endLSN = pg.LSN(startLSN), pg.LSN(endLSN)
	s.hasWALProof, err = gap.scanRecords(ctx, s.Conn)
	if _, isServerError := errors.AsType[*pgconn.PgError](err); isServerError || errors.Is(err, wal.ErrInvalid) {
		return false, nil
	}
	return s.hasWALProof, err
}

// scanRecords relies on the record that precedes each start as a primary: a shutdown checkpoint or an end of recovery. That of a
// switchover is the last record. No server with this data directory has started from it if the recovery has replayed an earlier commit.
func (g *walGap) scanRecords(ctx context.Context, conn *pgx.Conn) (isProven bool, err error) {
	var systemID int64
	if err = conn.QueryRow(ctx, "SELECT system_identifier FROM pg_control_system()").Scan(&systemID); err != nil {
		return false, err
	}
	g.cluster.SystemID = pg.SystemID(systemID)
	reader, err := wal.NewReader(g.cluster, wal.Cursor{Timeline: g.endTimeline, LSN: g.startLSN})
	if err != nil {
		return false, fmt.Errorf("%w: %w", wal.ErrInvalid, err)
	}
	var batch wal.Batch
	for lsn := g.startLSN; lsn < g.endLSN; {
		data, err := g.readBytes(ctx, conn, lsn)
		if err == nil {
			err = reader.ReadBatch(&batch, lsn, data)
		}
		if err != nil || len(data) == 0 {
			return false, err
		}
		lsn += pg.LSN(len(data))
		for _, record := range batch.Records {
			isProven = record.EndLSN == g.endLSN
			precedesStart := record.ResourceManager == wal.ManagerXLOG && (record.GetOpcode() == wal.OpcodeShutdownCheckpoint || record.GetOpcode() == wal.OpcodeEndOfRecovery)
			if precedesStart {
				return isProven && g.hasReplayedCommit, nil
			}
		}
	}
	return isProven, nil
}

// readBytes returns a part of the gap that starts at lsn, or nothing if its segment has been removed. A promotion
// copies the last segment to the new timeline.
func (g *walGap) readBytes(ctx context.Context, conn *pgx.Conn, lsn pg.LSN) (data []byte, err error) {
	segmentSize := uint64(g.cluster.SegmentSize)
	formatPath := func(timeline pg.TimelineID) string {
		return fmt.Sprintf("pg_wal/%08X%08X%08X", uint32(timeline), uint64(lsn)>>32, uint64(uint32(lsn))/segmentSize)
	}
	err = conn.QueryRow(ctx, "SELECT coalesce(pg_read_binary_file($1, $3, $4, true), pg_read_binary_file($2, $3, $4, true))",
		formatPath(g.endTimeline), formatPath(g.startTimeline), int64(uint64(lsn)%segmentSize), int64(min(g.endLSN-lsn, walReadSize))).Scan(&data)
	return data, err
}
