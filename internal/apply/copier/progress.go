package copier

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// rateWindow is the shortest time over which Status.RowsPerSecond is measured, once the copy is that old.
const rateWindow = 10 * time.Second

// Status describes a running copy.
type Status struct {
	Phase protocol.CopyPhase
	// PauseReason tells why PauseTable makes protocol.CopyPhaseInstalling longer, or is empty.
	PauseReason string
	PauseTable  schema.TableName

	Table             schema.TableName // that received rows or an index last
	RowCount          int64            // staged, including those of earlier attempts, or inserted or compared in those phases
	EstimatedRowCount int64
	RowsPerSecond     float64
	RemainingTime     time.Duration // of the phase; 0 if unknown
	// WaitReason tells why the copy has made no progress for WaitDuration, or is empty.
	WaitReason   string
	WaitDuration time.Duration
	// LastRestart is zero unless the copy has discarded the staged rows of a table.
	LastRestart Restart
	// Standby and Fallback are as in protocol.CopyRate.
	Standby, Fallback string
}

// Restart describes the times that the copy of one table has restarted.
type Restart struct {
	Table  schema.TableName // zero for a restart of the switch alone
	Reason string           // of the last
	Count  int

	firstTime, lastTime time.Time
}

// Describe takes a function that converts a table's name to UTF-8.
func (r *Restart) Describe(convertName func(string) string) string {
	subject := "the copy"
	if r.Table != (schema.TableName{}) {
		subject += " of table " + convertName(r.Table.String())
	}
	return fmt.Sprintf("restart %d of %s: %s", r.Count, subject, r.Reason)
}

// A table's copy restarts periodically once it has done so minRestartCount times, over minRestartDuration.
const (
	minRestartCount    = 3
	minRestartDuration = 5 * time.Second
)

// IsPeriodic reports whether the copy cannot be expected to end while the cause recurs. That lasts for two periods.
func (r *Restart) IsPeriodic(now time.Time) bool {
	duration := r.lastTime.Sub(r.firstTime)
	return r.Count >= minRestartCount && duration >= minRestartDuration && now.Sub(r.lastTime) < 2*duration/time.Duration(r.Count-1)
}

// maxReadDuration is the time without rows after which the requests of a copy count as waiting.
const maxReadDuration = 8 * time.Second

type rateSample struct {
	time     time.Time
	rowCount int64
}

// Progress collects the Status of one copy. It is safe for concurrent use.
type Progress struct {
	mutex          sync.Mutex
	status         Status
	earlier, later rateSample
	waitStartTime  time.Time
	restarts       map[schema.TableName]Restart
	// readCount is the number of requests that await rows, and lastReadTime the time at which that number last changed.
	readCount    int
	lastReadTime time.Time
}

// ForgetRestarts precedes a new copy.
func (p *Progress) ForgetRestarts() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.restarts = nil
	p.status.LastRestart = Restart{}
	p.status.Standby, p.status.Fallback = "", ""
}

func (p *Progress) recordSource(result protocol.RangeResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.Standby, p.status.Fallback = cmp.Or(result.Standby, p.status.Standby), cmp.Or(result.Fallback, p.status.Fallback)
}

// recordRestart returns the table's Restart.Count.
func (p *Progress) recordRestart(now time.Time, table schema.TableName, reason string) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.restarts == nil {
		p.restarts = map[schema.TableName]Restart{}
	}
	previous := p.restarts[table]
	p.status.LastRestart = Restart{Table: table, Reason: reason, Count: previous.Count + 1, firstTime: cmp.Or(previous.firstTime, now), lastTime: now}
	p.restarts[table] = p.status.LastRestart
	return previous.Count + 1
}

// GetStatus returns the status at the time now.
func (p *Progress) GetStatus(now time.Time) Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.status
	if status.WaitReason != "" {
		status.WaitDuration = now.Sub(p.waitStartTime)
	} else if duration := now.Sub(p.lastReadTime); p.readCount > 0 && duration >= maxReadDuration {
		status.WaitReason, status.WaitDuration = "the publisher sends no rows; see its pg_stat_activity", duration
	}
	if p.earlier.time.IsZero() {
		return status
	}
	if now.Sub(p.later.time) >= rateWindow {
		p.earlier = p.later
		p.later = rateSample{time: now, rowCount: status.RowCount}
	}
	if elapsed := now.Sub(p.earlier.time); elapsed > 0 && status.RowCount > p.earlier.rowCount {
		status.RowsPerSecond = float64(status.RowCount-p.earlier.rowCount) / elapsed.Seconds()
		remainingSeconds := float64(max(0, status.EstimatedRowCount-status.RowCount)) / status.RowsPerSecond
		status.RemainingTime = time.Duration(remainingSeconds * float64(time.Second))
	}
	return status
}

// SetPhase starts a phase that counts no rows.
func (p *Progress) SetPhase(phase protocol.CopyPhase) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.Phase = phase
	p.earlier = rateSample{}
}

func (p *Progress) recordPause(table schema.TableName, reason string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.PauseTable, p.status.PauseReason = table, reason
}

func (p *Progress) startPhase(now time.Time, phase protocol.CopyPhase, table schema.TableName, rowCount, estimatedRowCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.Phase, p.status.Table, p.status.PauseReason = phase, table, ""
	p.status.RowCount = rowCount
	p.status.EstimatedRowCount = estimatedRowCount
	p.earlier = rateSample{time: now, rowCount: rowCount}
	p.later = p.earlier
}

// startRead records that a request awaits rows, until the result is called.
func (p *Progress) startRead(now time.Time) (finishRead func()) {
	addReads := func(now time.Time, count int) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.readCount += count
		p.lastReadTime = now
	}
	addReads(now, 1)
	return func() { addReads(time.Now(), -1) }
}

// addRows takes a negative rowCount for a range that was rolled back.
func (p *Progress) addRows(table schema.TableName, rowCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.Table = table
	p.status.RowCount += rowCount
	if rowCount > 0 {
		p.status.WaitReason = ""
	}
}

// recordWait reports whether the reason differs from the previous one.
func (p *Progress) recordWait(now time.Time, reason string) (isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.status.WaitReason == "" {
		p.waitStartTime = now
	}
	isNew = reason != p.status.WaitReason
	p.status.WaitReason = reason
	return isNew
}
