package status

import "pgfanout/internal/base/pg"

// SetSubscriberTimeline takes 0 if the subscriber has one host. Otherwise a report depends on the comparison of the hosts.
func (p *Tracker) SetSubscriberTimeline(timeline pg.TimelineID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timeline = timeline
}

// GetSubscriberTimeline returns 0 until SetSubscriberTimeline.
func (p *Tracker) GetSubscriberTimeline() pg.TimelineID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.timeline
}

// StartHostCheck precedes a comparison of the subscriber's hosts.
func (p *Tracker) StartHostCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes.hostCheckStartedAfter = p.checkTimes.lastReceipt
}

// FinishHostCheck records that the comparison after StartHostCheck has found no later primary than the one whose
// positions the tracker has. In a new session it must follow StartSession, since those may be of a former primary.
func (p *Tracker) FinishHostCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes.hostsCheckedAfter = p.checkTimes.hostCheckStartedAfter
}
