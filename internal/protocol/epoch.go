package protocol

import "pgfanout/internal/base/pg"

// FollowedEpoch is the highest epoch of a publisher from which a subscriber has had a stream. A relay whose
// primary has a lower one neither serves that subscriber nor declares its slot lost. Epoch 0 has no SystemID.
type FollowedEpoch struct {
	SystemID pg.SystemID       `json:"system_id,string"`
	Epoch    pg.PublisherEpoch `json:"epoch"`
}

// NewFollowedEpoch returns the zero value for epoch 0, so that an ordinary subscriber stores nothing.
func NewFollowedEpoch(systemID pg.SystemID, epoch pg.PublisherEpoch) FollowedEpoch {
	if epoch == 0 {
		return FollowedEpoch{}
	}
	return FollowedEpoch{SystemID: systemID, Epoch: epoch}
}

// GetRank returns the rank of the last primary of the cluster systemID that a subscriber at position has followed.
func (f FollowedEpoch) GetRank(systemID pg.SystemID, position pg.Position) (rank pg.PrimaryRank) {
	if f.SystemID == systemID {
		rank.Epoch = f.Epoch
	}
	if position.SystemID == systemID {
		rank.Timeline = max(position.Timeline, position.Anchor.Timeline)
	}
	return rank
}

// ResetRequest names the slot to reset, and describes the state that its subscriber is about to give up.
type ResetRequest struct {
	SlotRequest
	Position      pg.Position   `json:"position,omitzero"`
	FollowedEpoch FollowedEpoch `json:"followed_epoch,omitzero"`
}

// GetRank returns the rank of the primary from which the relay has its change log.
func (s *RelayStatus) GetRank() pg.PrimaryRank {
	return pg.PrimaryRank{Epoch: s.Epoch, Timeline: s.Timeline}
}

// GetIncarnationRank returns the rank of Incarnation.
func (s *RelayStatus) GetIncarnationRank() pg.PrimaryRank {
	return pg.PrimaryRank{Epoch: s.Epoch, Timeline: s.Incarnation.Timeline}
}

// GetPublisherRank returns the rank of PublisherIncarnation.
func (s *RelayStatus) GetPublisherRank() pg.PrimaryRank {
	return pg.PrimaryRank{Epoch: s.PublisherEpoch, Timeline: s.PublisherIncarnation.Timeline}
}
