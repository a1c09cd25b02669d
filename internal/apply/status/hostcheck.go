package status

// SetHasSeveralHosts decides whether a report depends on the comparison of the subscriber's hosts.
func (p *Tracker) SetHasSeveralHosts(hasSeveralHosts bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasSeveralHosts = hasSeveralHosts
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
