package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/topology"
)

const (
	// A reader takes burstLength snapshots back to back, and then pausedLength at pauseInterval.
	burstLength   = 300
	pausedLength  = 100
	pauseInterval = time.Millisecond
	// checksumTimeRatio limits the share of a reader's time that is spent on checksums.
	checksumTimeRatio = 8
	sampleTimeout     = time.Minute
)

// sampleSQL selects the receipts of run $1 that a snapshot with xmax $2 and running xids $3 lacks.
const sampleSQL = `SELECT pg_current_snapshot()::text, array(
	SELECT key::bigint << 32 | xid::xid::text::bigint FROM (
		SELECT * FROM history.receipt WHERE xid >= $2::text::xid8
		UNION ALL SELECT * FROM history.receipt WHERE xid = ANY ($3::text::xid8[])) receipt
	WHERE run = $1), CASE WHEN $4 THEN history.list_copy_xids() END, `

// reader takes snapshots of one server.
type reader struct {
	session
	recorder    *Recorder
	checksumSQL string
	// snapshot is the text of the previous snapshot on the current connection, or empty. A server that
	// was restarted may have lost commits and reused their xids.
	snapshot string
	copyXIDs []pg.XID // of the last complete sample
}

func (r *Recorder) newReader(dsn string, subscriber Subscriber) *reader {
	settings := map[string]string{"plan_cache_mode": "force_generic_plan", "enable_seqscan": "off", "enable_bitmapscan": "off"}
	return &reader{session: session{dsn: dsn, settings: settings}, recorder: r, checksumSQL: buildChecksumSQL(subscriber)}
}

func (r *reader) takeSample(ctx context.Context, needsChecksums bool) (sample Sample, err error) {
	sql := sampleSQL + "NULL::bigint[]"
	xmax := "0"
	running := ""
	if needsChecksums {
		sql = sampleSQL + r.checksumSQL
	}
	if r.conn == nil {
		r.snapshot = ""
	}
	sample.IsComplete = r.snapshot == ""
	if !sample.IsComplete {
		fields := strings.Split(r.snapshot, ":")
		xmax = fields[1]
		running = fields[2]
	}
	needsCopyXIDs := sample.IsComplete || r.recorder.isErasing.Load()
	sample.StartTime = r.recorder.getTime()
	var snapshot string
	var packed, sums []int64
	err = r.run(ctx, sampleTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, sql, r.recorder.run, xmax, "{"+running+"}", needsCopyXIDs).Scan(&snapshot, &packed, &sample.CopyXIDs, &sums)
	})
	if err != nil {
		return sample, err
	}
	r.snapshot = snapshot
	switch {
	case sample.IsComplete:
		r.copyXIDs = sample.CopyXIDs
	case needsCopyXIDs && !slices.Equal(sample.CopyXIDs, r.copyXIDs):
		r.snapshot = "" // only a complete sample shows the erased receipts that the copy has deleted
		return r.takeSample(ctx, needsChecksums)
	default:
		sample.CopyXIDs = nil
	}
	if needsChecksums {
		sample.Checksums = (*Checksums)(sums)
	}
	sample.Time = r.recorder.getTime()
	sample.Receipts = make([]Receipt, len(packed))
	for index, value := range packed {
		sample.Receipts[index] = Receipt{Key: int32(value >> 32), XID: pg.XID(value)}
	}
	return sample, nil
}

// runSampling adds samples to the record until ctx ends.
func (r *reader) runSampling(ctx context.Context, subscriber *subscriberRecorder) {
	defer r.close()
	var nextChecksumTime time.Time
	for count := 0; ctx.Err() == nil; count++ {
		start := time.Now()
		needsChecksums := start.After(nextChecksumTime)
		sample, err := r.takeSample(ctx, needsChecksums)
		if err != nil {
			_ = task.Sleep(ctx, retryInterval) // the loop checks ctx
			continue
		}
		if needsChecksums {
			nextChecksumTime = start.Add(min(checksumTimeRatio*time.Since(start), time.Second))
		}
		subscriber.addSample(sample)
		if count%(burstLength+pausedLength) >= burstLength {
			time.Sleep(pauseInterval)
		}
	}
}

// readCompleteSample retries until the server answers.
func (r *Recorder) readCompleteSample(ctx context.Context, dsn string, subscriber Subscriber) (sample Sample, gids []string, err error) {
	reader := r.newReader(dsn, subscriber)
	defer reader.close()
	err = topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
		if gids, err = reader.listPreparedGIDs(ctx); err == nil {
			sample, err = reader.takeSample(ctx, true)
		}
		return err
	})
	if err != nil {
		err = fmt.Errorf("read all receipts: %w", err)
	}
	return sample, gids, err
}
