package status

import (
	"pgfanout/internal/apply/store"
	"pgfanout/internal/protocol"
)

func (p *Tracker) SetEpoch(epoch store.Epoch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.epoch = epoch
}

func (p *Tracker) GetFollowedEpoch() protocol.FollowedEpoch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.followedEpoch
}

func (p *Tracker) SetFollowedEpoch(followed protocol.FollowedEpoch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.followedEpoch = followed
}

// GetEpoch returns 0 until SetEpoch.
func (p *Tracker) GetEpoch() store.Epoch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.epoch
}
