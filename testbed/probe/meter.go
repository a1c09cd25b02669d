package probe

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
)

// commitInterval is the time between probe rows.
const commitInterval = 10 * time.Millisecond

// Sample is the lag of one probe row on one subscriber.
type Sample struct {
	CommitTime time.Time
	Lag        time.Duration
}

// Samples holds each subscriber's samples in commit order.
type Samples [][]Sample

type committedRow struct {
	id   int64
	time time.Time
}

// Meter measures lag continuously.
type Meter struct {
	stopWriter, stopAll context.CancelFunc
	group               *errgroup.Group

	mutex           sync.Mutex // guards the fields below
	changed         *sync.Cond // signals a new row or isWriterStopped
	rows            []committedRow
	isWriterStopped bool
	samples         Samples // len(samples[i]) <= len(rows)
}

// StartMeter starts committing and polling. Cancelling ctx aborts the measurement.
func StartMeter(ctx context.Context, publisherDSN string, subscriberDSNs []string) (*Meter, error) {
	var conns []*pgx.Conn
	for _, dsn := range append([]string{publisherDSN}, subscriberDSNs...) {
		conn, err := connect(ctx, dsn)
		if err != nil {
			for _, conn := range conns {
				conn.Close(ctx)
			}
			return nil, err
		}
		conns = append(conns, conn)
	}
	m := &Meter{samples: make(Samples, len(subscriberDSNs))}
	m.changed = sync.NewCond(&m.mutex)
	ctx, m.stopAll = context.WithCancel(ctx)
	m.group, ctx = errgroup.WithContext(ctx)
	writerCtx, stopWriter := context.WithCancel(ctx)
	m.stopWriter = stopWriter
	for index, conn := range conns {
		m.group.Go(func() error {
			defer conn.Close(context.Background())
			if index == 0 {
				return m.commitRows(ctx, writerCtx, conn)
			}
			return m.pollSubscriber(ctx, conn, index-1)
		})
	}
	return m, nil
}

// commitRows stops between two commits when writerCtx ends.
func (m *Meter) commitRows(ctx, writerCtx context.Context, conn *pgx.Conn) (err error) {
	for isStopped := false; !isStopped; {
		var id int64
		err = conn.QueryRow(ctx, insertSQL).Scan(&id)
		m.mutex.Lock()
		if err == nil {
			m.rows = append(m.rows, committedRow{id: id, time: time.Now()})
		}
		isStopped = err != nil || writerCtx.Err() != nil
		m.isWriterStopped = isStopped
		m.changed.Broadcast()
		m.mutex.Unlock()
		_ = task.Sleep(writerCtx, commitInterval)
	}
	return err
}

// waitForRow returns the key of the first row that a subscriber has not seen, or false if it has
// seen the last.
func (m *Meter) waitForRow(index int) (int64, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.samples[index]) == len(m.rows) {
		if m.isWriterStopped {
			return 0, false
		}
		m.changed.Wait()
	}
	return m.rows[len(m.samples[index])].id, true
}

func (m *Meter) pollSubscriber(ctx context.Context, conn *pgx.Conn, index int) error {
	for id, ok := m.waitForRow(index); ok; id, ok = m.waitForRow(index) {
		visibleID, err := pollUntilVisible(ctx, conn, id)
		if err != nil {
			return err
		}
		m.mutex.Lock()
		now := time.Now()
		for _, row := range m.rows[len(m.samples[index]):] {
			if row.id > visibleID {
				break
			}
			m.samples[index] = append(m.samples[index], Sample{CommitTime: row.time, Lag: now.Sub(row.time)})
		}
		m.mutex.Unlock()
	}
	return nil
}

// GetCurrentLag returns the lag of the last row that a subscriber has seen, or the age of the
// first that it has not if that is greater.
func (m *Meter) GetCurrentLag(index int) (lag time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seenCount := len(m.samples[index])
	if seenCount > 0 {
		lag = m.samples[index][seenCount-1].Lag
	}
	if seenCount < len(m.rows) {
		lag = max(lag, time.Since(m.rows[seenCount].time))
	}
	return lag
}

// Finish commits a last row, waits until every subscriber has it, and returns all samples.
func (m *Meter) Finish() (Samples, error) {
	m.stopWriter()
	err := m.group.Wait()
	if err == nil && len(m.samples) == 0 {
		err = errors.New("measure lag: no subscriber")
	}
	return m.samples, err
}

// Close aborts the measurement unless it has finished.
func (m *Meter) Close() {
	m.stopAll()
	_ = m.group.Wait() // Finish reports errors
}

// SelectInterval returns the samples of the rows that were committed in [start, end).
func (s Samples) SelectInterval(start, end time.Time) Samples {
	selected := make(Samples, len(s))
	for index, samples := range s {
		selected[index] = slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool {
			return sample.CommitTime.Before(start) || !sample.CommitTime.Before(end)
		})
	}
	return selected
}

// GetPercentile returns, in milliseconds, the highest of the subscribers' nearest-rank percentiles,
// or NaN if there is no sample.
func (s Samples) GetPercentile(percent float64) float64 {
	var percentiles []float64
	for _, samples := range s {
		lags := make([]float64, len(samples))
		for index, sample := range samples {
			lags[index] = sample.Lag.Seconds() * 1000
		}
		if slices.Sort(lags); len(lags) > 0 {
			percentiles = append(percentiles, lags[max(0, int(math.Ceil(percent*float64(len(lags))/100))-1)])
		}
	}
	if len(percentiles) == 0 {
		return math.NaN()
	}
	return slices.Max(percentiles)
}
