// Package idle lets the periodic tasks of an applier skip their work while nothing changes.
//
// The monitor runs one probe for all tasks: it compares the subscriber's snapshot with the previous one. A task repeats
// its queries only after a change, which is another snapshot or any activity, such as a received entry or a waiting command.
//
//	          no activity for entryDelay
//	active ------------------------------> idle
//	       <------------------------------
//	                   activity
//
// While the applier is active, each task keeps its own interval. While it is idle, no task has a timer: they all run
// after the monitor's probe, which follows every protocol.IdleReportInterval, and at once when activity resumes.
package idle

import (
	"context"
	"sync"
	"time"

	"pgfanout/internal/base/task"
)

const (
	// entryDelay exceeds the interval at which a waiting command or a standby applier repeats its request.
	entryDelay = 2 * time.Second
	// maxUnchangedAge limits the time without a change. The snapshot shows neither a deadline, nor the end of a
	// lock that has no XID, for which a task has skipped a table.
	maxUnchangedAge = time.Minute
)

// Detector is safe for concurrent use. Its zero value is active.
type Detector struct {
	mutex        sync.Mutex // guards the fields below
	changeCount  int64
	changeTime   time.Time
	activityTime time.Time
	snapshot     string
	// nextProbe is nil while the applier is active. It is closed at the next probe or activity.
	nextProbe chan struct{}
}

// Cursor is the last change that a task has taken. Its zero value precedes all changes.
type Cursor struct{ nextCount int64 }

// RecordActivity counts as a change, and ends the idle state.
func (d *Detector) RecordActivity() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.activityTime = time.Now()
	d.changeCount, d.changeTime = d.changeCount+1, d.activityTime
	d.wakeTasks()
}

// RecordProbe takes the subscriber's pg_current_snapshot(), at a time when the applier has nothing to apply, confirm or report.
func (d *Detector) RecordProbe(snapshot string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if snapshot != d.snapshot || now.Sub(d.changeTime) >= maxUnchangedAge {
		d.changeCount, d.changeTime, d.snapshot = d.changeCount+1, now, snapshot
	}
	if d.wakeTasks(); now.Sub(d.activityTime) >= entryDelay {
		d.nextProbe = make(chan struct{})
	}
}

// wakeTasks requires the mutex.
func (d *Detector) wakeTasks() {
	if d.nextProbe != nil {
		close(d.nextProbe)
		d.nextProbe = nil
	}
}

// TakeChange reports whether anything has changed since the last call with cursor. The caller's queries must follow the call.
func (d *Detector) TakeChange(cursor *Cursor) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	hasChanged := cursor.nextCount <= d.changeCount
	cursor.nextCount = d.changeCount + 1
	return hasChanged
}

// GetSignal returns nil while the applier is active, and otherwise a channel that is closed at the next probe or activity.
func (d *Detector) GetSignal() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.nextProbe
}

// IsIdle reports whether the applier is idle.
func (d *Detector) IsIdle() bool { return d.GetSignal() != nil }

// Sleep is task.Sleep that an idle applier extends to the next probe or activity.
func (d *Detector) Sleep(ctx context.Context, duration time.Duration) error {
	for deadline := time.Now().Add(duration); ; {
		signal := d.GetSignal()
		if signal == nil {
			return task.Sleep(ctx, time.Until(deadline))
		}
		select {
		case <-signal:
		case <-ctx.Done():
		}
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return ctx.Err()
		}
	}
}

// WaitForChange calls Sleep with interval, until TakeChange returns true or ctx is done.
func (d *Detector) WaitForChange(ctx context.Context, cursor *Cursor, interval time.Duration) error {
	for {
		if err := d.Sleep(ctx, interval); err != nil || d.TakeChange(cursor) {
			return err
		}
	}
}
