package apply

// setHasSeveralHosts decides whether a report depends on the comparison of the subscriber's hosts.
func (p *statusTracker) setHasSeveralHosts(hasSeveralHosts bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasSeveralHosts = hasSeveralHosts
}

// startHostCheck precedes a comparison of the subscriber's hosts.
func (p *statusTracker) startHostCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes.hostCheckStartedAfter = p.checkTimes.lastReceipt
}

// finishHostCheck records that the comparison after startHostCheck has found no later primary than the one whose
// positions the tracker has. In a new session it must follow startSession, since those may be of a former primary.
func (p *statusTracker) finishHostCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes.hostsCheckedAfter = p.checkTimes.hostCheckStartedAfter
}
