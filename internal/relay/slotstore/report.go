package slotstore

import (
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
)

// maxPendingAge is the age above which a report is not written, because its applier may since have
// moved to another relay and to an earlier position.
const maxPendingAge = 5 * time.Second

// Report is the last report of an applier.
type Report struct {
	protocol.Report
	ReceivedAt time.Time
	isPending  bool // not yet written to the table
}

// isOverdue reports whether the next report should have arrived. maxAge applies to an applier that is not idle.
func (r *Report) isOverdue(maxAge time.Duration) bool {
	if r.IsIdle {
		maxAge = protocol.MaxIdleReportInterval
	}
	return time.Since(r.ReceivedAt) > maxAge
}

// admission records that the position of an applier's session is part of the history of a log. A log is
// opened again whenever entries are removed from its end.
type admission struct {
	sessionID protocol.SessionID
	log       *changelog.Log
}

// AdmitSession makes the positions in a session's reports valid for as long as log stays open.
func (s *Store) AdmitSession(name string, sessionID protocol.SessionID, log *changelog.Log) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admissions[name] = admission{sessionID: sessionID, log: log}
	if s.local.UncheckedAnchors[name].IsErased {
		s.local.removeAnchor(name)
	}
}

// HasAdmission reports whether a session of the subscription has been admitted to its current slot.
func (s *Store) HasAdmission(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.admissions[name].log != nil
}

// revokeAdmissions ends the admissions to slots that have been replaced, or that a failover has returned
// to their copy. It requires the mutex.
func (s *Store) revokeAdmissions(previousSlots, slots []slot.Slot) {
	findCurrent := newSlotFinder(slots)
	for _, previous := range previousSlots {
		current := findCurrent(previous.Name)
		if current.Generation != previous.Generation || (current.State == slot.StateCopying && previous.State != slot.StateCopying) {
			delete(s.admissions, previous.Name)
			delete(s.local.Anchors, previous.Name)
		}
	}
}

// isAdmitted requires the mutex.
func (s *Store) isAdmitted(report *Report) bool {
	found := s.admissions[report.Subscription]
	return found.log != nil && found == admission{sessionID: report.SessionID, log: s.data.GetLog()}
}

// RecordReport remembers a report, whose positions the next Synchronize writes.
func (s *Store) RecordReport(report protocol.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The applier of a replaced subscriber must not hide the current one.
	if last := s.reports[report.Subscription]; last != nil && report.Generation != 0 && report.Generation < last.Generation &&
		s.isAdmitted(last) && !last.isOverdue(time.Second) {
		return
	}
	s.reports[report.Subscription] = &Report{Report: report, ReceivedAt: time.Now(), isPending: true}
}

// GetReport returns the last report of a subscription. Its ReceivedAt is zero if there is none, and its
// positions are zero unless its session is admitted.
func (s *Store) GetReport(name string) Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := s.reports[name]
	if stored == nil {
		return Report{}
	}
	report := *stored
	if !s.isAdmitted(stored) {
		report.AppliedLSN = 0
		report.ConfirmedLSN = 0
		report.RestartLSN = 0
	}
	return report
}

// DiscardReport forgets the last report of a subscription.
func (s *Store) DiscardReport(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.reports, name)
}

// DiscardRestartLSN keeps the last report from advancing restart_lsn. The later ones of an applier
// that has a pending copy do not advance it either.
func (s *Store) DiscardRestartLSN(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if report := s.reports[name]; report != nil {
		report.RestartLSN = 0
	}
}

// takeProgress returns the slot advanced by its pending report. If the write fails, the applier's
// next report repeats the progress.
func (s *Store) takeProgress(current slot.Slot, policy slot.WritePolicy) slot.Slot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.reports[current.Name]
	if report == nil || !report.isPending || time.Since(report.ReceivedAt) > maxPendingAge || !current.IsRetainingLog() || !s.isAdmitted(report) {
		return current
	}
	if report.Anchor.LSN != 0 {
		s.local.Anchors[current.Name] = ConfirmedAnchor{Generation: int64(report.Generation), Anchor: report.Anchor}
	}
	confirmed := pg.Position{LSN: report.ConfirmedLSN, Anchor: report.Anchor}
	next, _ := current.Advance(int64(report.Generation), report.RestartLSN, confirmed) // a refused report changes nothing
	// The last report of a stopped applier is written in any case.
	policy.IsDue = policy.IsDue || report.isOverdue(maxPendingAge/2)
	if !policy.ShouldWrite(current, next) {
		return current
	}
	report.isPending = false
	return next
}
