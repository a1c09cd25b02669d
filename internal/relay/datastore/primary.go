package datastore

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/hosts"
)

const maxFormerPrimaryCount = 32

// PrimaryID identifies a primary across its restarts, until it is promoted again.
type PrimaryID = protocol.PrimaryID

func newPrimaryID(primary hosts.Primary) PrimaryID {
	return PrimaryID{Host: primary.Host.String(), Timeline: primary.Status.Timeline, StartLSN: primary.History.GetStartLSN()}
}

// IsFollowing reports whether the data has been checked against the WAL of primary.
func (s *Store) IsFollowing(primary hosts.Primary) bool {
	return primary.Status.IsPrimary && s.GetMetadata().Incarnation == primary.Status.GetIncarnation()
}

// IsFormerPrimary reports whether another primary has replaced primary. Following it would erase that
// one's commits, so only an operator can choose it.
func (s *Store) IsFormerPrimary(primary hosts.Primary) bool {
	m := s.GetMetadata()
	if incarnation := primary.Status.GetIncarnation(); incarnation == m.Incarnation || incarnation == m.AcceptedIncarnation {
		return false
	}
	return primary.Status.Timeline < m.History.GetTimeline() || slices.Contains(m.FormerPrimaries, newPrimaryID(primary))
}

// AcceptFormerPrimary durably permits the relay to follow a former primary.
func (s *Store) AcceptFormerPrimary(incarnation pg.Incarnation) error {
	return s.updateMetadata(func(metadata *Metadata) { metadata.AcceptedIncarnation = incarnation })
}

// AddFormerPrimaries durably takes over what a peer that follows primary knows about the others.
func (s *Store) AddFormerPrimaries(primary hosts.Primary, ids []PrimaryID, accepted pg.Incarnation) error {
	if len(ids) == 0 {
		return nil
	}
	return s.updateMetadata(func(metadata *Metadata) {
		for _, id := range ids {
			if id != newPrimaryID(primary) && !slices.Contains(metadata.FormerPrimaries, id) {
				metadata.FormerPrimaries = append(slices.Clip(metadata.FormerPrimaries), id)
			}
		}
		if accepted == primary.Status.GetIncarnation() {
			metadata.AcceptedIncarnation = accepted
		}
	})
}

// setPrimary makes primary the source of the data. hasErased is true if it lacks WAL of the previous one.
func (m *Metadata) setPrimary(primary hosts.Primary, hasErased bool) {
	previous := PrimaryID{Host: m.Host, Timeline: m.History.GetTimeline(), StartLSN: m.History.GetStartLSN()}
	next := newPrimaryID(primary)
	incarnation := primary.Status.GetIncarnation()
	former := slices.Clone(m.FormerPrimaries)
	if m.Host != "" && (hasErased || !slices.Equal(m.History, primary.History)) {
		former = append(former[max(0, len(former)+1-maxFormerPrimaryCount):], previous)
	}
	m.FormerPrimaries = slices.DeleteFunc(former, func(id PrimaryID) bool { return id == next })
	switch {
	case previous == next && m.AcceptedIncarnation != pg.Incarnation{}:
		m.AcceptedIncarnation = incarnation // a peer that was down still learns of the choice
	case m.AcceptedIncarnation != incarnation:
		m.AcceptedIncarnation = pg.Incarnation{}
	}
	m.History = primary.History
	m.Incarnation = incarnation
	m.Host = next.Host
}
