package status

import (
	"slices"
	"time"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// ObserveBuffer looks for a heartbeat at the applied position, which a relay repeats while the publisher
// writes nothing. It shows that the subscriber is current without a write to it. Anything else is activity.
func (p *Tracker) ObserveBuffer(buffer []byte) {
	var header entry.Header
	message, rest, err := entry.CutMessage(buffer)
	isHeartbeat := err == nil && message.GetKind() == entry.MessageBegin && entry.ParseBegin(message, &header) == nil && header.Kind == entry.Heartbeat
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isCurrent = false
	if isHeartbeat && header.EndLSN == p.applied.Position.LSN {
		p.total.Time = max(p.total.Time, header.Time)
		if p.getMark() == p.confirmed {
			p.idleAt = time.Now()
			_, rest, _ = entry.CutMessage(rest) // the End message
			p.isCurrent = len(rest) == 0
		}
	}
	if !p.isCurrent {
		p.Idle.RecordActivity()
	}
}

// HasRecentHeartbeat reports whether the applier has had nothing to apply or to confirm within maxAge.
func (p *Tracker) HasRecentHeartbeat(maxAge time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.idleAt) < maxAge && !p.applied.NeedsCopy()
}

// HasPendingWork is false only if the subscriber durably has all that the relay has, and the report has nothing that time can change.
func (p *Tracker) HasPendingWork() bool {
	report := p.GetReport()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.isCurrent || time.Since(p.idleAt) > protocol.IdleReportInterval || p.getMark() != p.confirmed ||
		report.State != protocol.StateStreaming || report.Error != "" || report.Check.HasPendingCopy || report.PreparedCount > 0 || report.VerdictFlushShare > 0
}

// IsPeerReached implements protocol.ReportReceipt.ReachedPeers for the last report.
func (p *Tracker) IsPeerReached(name string) bool {
	names := p.reachedPeers.Load()
	return names != nil && slices.Contains(*names, name)
}
