package status

import (
	"time"

	"pgfanout/internal/format/entry"
)

// ObserveBuffer looks for a heartbeat at the applied position, which a relay repeats while the publisher
// writes nothing. It shows that the subscriber is current without a write to it.
func (p *Tracker) ObserveBuffer(buffer []byte) {
	var header entry.Header
	message, _, err := entry.CutMessage(buffer)
	if err != nil || message.GetKind() != entry.MessageBegin || entry.ParseBegin(message, &header) != nil || header.Kind != entry.Heartbeat {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if header.EndLSN != p.applied.Position.LSN {
		return
	}
	p.total.Time = max(p.total.Time, header.Time)
	if p.getMark() == p.confirmed {
		p.idleAt = time.Now()
	}
}

// IsIdle reports whether the applier has had nothing to apply or to confirm within maxAge.
func (p *Tracker) IsIdle(maxAge time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.idleAt) < maxAge && !p.applied.NeedsCopy()
}
