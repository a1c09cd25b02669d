package pg

import (
	"cmp"
	"fmt"
)

// PublisherEpoch increases whenever an operator abandons a promoted publisher for a former primary. The chosen primary
// stores it in its database, so every server that descends from that choice has it, and no abandoned server does.
type PublisherEpoch int64

// PrimaryRank orders the primaries of one cluster. The primary with the highest rank has replaced the others.
type PrimaryRank struct {
	Epoch    PublisherEpoch `json:"epoch,omitzero"` // 0 on a subscriber
	Timeline TimelineID     `json:"timeline"`
}

// Compare orders by epoch, and then by timeline.
func (r PrimaryRank) Compare(other PrimaryRank) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Timeline, other.Timeline))
}

// IsAbove reports whether a primary of rank r has replaced one of rank other.
func (r PrimaryRank) IsAbove(other PrimaryRank) bool { return r.Compare(other) > 0 }

func (r PrimaryRank) String() string {
	if r.Epoch == 0 {
		return fmt.Sprintf("timeline %d", r.Timeline)
	}
	return fmt.Sprintf("timeline %d of epoch %d", r.Timeline, r.Epoch)
}
