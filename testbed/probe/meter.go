package probe

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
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

// Row is a committed probe row.
type Row struct {
	ID         int64
	CommitTime time.Time
}

// Meter measures lag continuously.
type Meter struct {
	stopAll     context.CancelFunc
	isFinishing atomic.Bool
	group       *errgroup.Group

	mutex           sync.Mutex // guards the fields below
	changed         *sync.Cond // signals a new row or isWriterStopped
	rows            []Row
	isWriterStopped bool
	samples         Samples // len(samples[i]) <= len(rows)
}

// StartMeter starts committing and polling. Cancelling ctx aborts the measurement.
func StartMeter(ctx context.Context, publisherDSN string, subscriberDSNs []string) (*Meter, error) {
	conn, err := Connect(ctx, publisherDSN)
	if err != nil {
		return nil, err
	}
	m, err := startPolling(ctx, subscriberDSNs, func(ctx context.Context, m *Meter) error {
		defer conn.Close(context.Background())
		return m.commitRows(ctx, conn)
	})
	if err != nil {
		conn.Close(ctx)
	}
	return m, err
}

// MeasureRows measures the lag of existing rows, whose commit times may be in the future.
func MeasureRows(ctx context.Context, rows []Row, subscriberDSNs []string) (Samples, error) {
	m, err := startPolling(ctx, subscriberDSNs, func(ctx context.Context, m *Meter) error {
		for _, row := range rows {
			if err := task.Sleep(ctx, time.Until(row.CommitTime)); err != nil {
				return err
			}
			m.update(func() { m.rows = append(m.rows, row) })
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	defer m.Close()
	return m.Finish()
}

// startPolling polls the subscribers for the rows that addRows adds until it returns.
func startPolling(ctx context.Context, subscriberDSNs []string, addRows func(context.Context, *Meter) error) (*Meter, error) {
	var conns []*pgx.Conn
	for _, dsn := range subscriberDSNs {
		conn, err := Connect(ctx, dsn)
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
	m.group.Go(func() error {
		defer m.update(func() { m.isWriterStopped = true })
		return addRows(ctx, m)
	})
	for index, conn := range conns {
		m.group.Go(func() error {
			defer conn.Close(context.Background())
			return m.pollSubscriber(ctx, conn, index)
		})
	}
	return m, nil
}

// update calls change with the mutex held, and wakes the pollers.
func (m *Meter) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	m.changed.Broadcast()
}

// commitRows stops after the first commit that follows the call of Finish.
func (m *Meter) commitRows(ctx context.Context, conn *pgx.Conn) error {
	for {
		var id int64
		if err := conn.QueryRow(ctx, insertSQL).Scan(&id); err != nil {
			return err
		}
		m.update(func() { m.rows = append(m.rows, Row{ID: id, CommitTime: time.Now()}) })
		if m.isFinishing.Load() {
			return nil
		}
		if err := task.Sleep(ctx, commitInterval); err != nil {
			return err
		}
	}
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
	return m.rows[len(m.samples[index])].ID, true
}

func (m *Meter) pollSubscriber(ctx context.Context, conn *pgx.Conn, index int) error {
	for id, ok := m.waitForRow(index); ok; id, ok = m.waitForRow(index) {
		visibleID, err := pollUntilVisible(ctx, conn, id, time.Duration(min(len(m.samples), 10))*minPollInterval)
		if err != nil {
			return err
		}
		m.mutex.Lock()
		now := time.Now()
		for _, row := range m.rows[len(m.samples[index]):] {
			if row.ID > visibleID {
				break
			}
			m.samples[index] = append(m.samples[index], Sample{CommitTime: row.CommitTime, Lag: now.Sub(row.CommitTime)})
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
		lag = max(lag, time.Since(m.rows[seenCount].CommitTime))
	}
	return lag
}

// Finish commits a last row, waits until every subscriber has it, and returns all samples.
func (m *Meter) Finish() (Samples, error) {
	m.isFinishing.Store(true)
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
