package apply

import (
	"pgfanout/internal/apply/store"
	"pgfanout/internal/protocol"
)

func (p *statusTracker) setEpoch(epoch store.Epoch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.epoch = epoch
}

func (p *statusTracker) getFollowedEpoch() protocol.FollowedEpoch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.followedEpoch
}

func (p *statusTracker) setFollowedEpoch(followed protocol.FollowedEpoch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.followedEpoch = followed
}
