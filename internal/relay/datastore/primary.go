package datastore

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/statefile"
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
	switch status := primary.Status; {
	case status.GetIncarnation() == m.Incarnation:
		return m.Epoch < m.MaxEpoch
	case status.Epoch < m.MaxEpoch:
		return true
	case status.Epoch > m.Epoch:
		return false
	default:
		return status.Timeline < m.History.GetTimeline() || slices.Contains(m.FormerPrimaries, newPrimaryID(primary))
	}
}

// RecordEpoch records that a server has epoch. incarnation is zero unless that server is known to be a primary.
// The epoch takes effect even if it cannot be written, because its server or a peer repeats it after a restart.
func (s *Store) RecordEpoch(epoch pg.PublisherEpoch, incarnation pg.Incarnation) {
	isNew := func(m Metadata) bool {
		return m.SystemID != 0 && (epoch > m.MaxEpoch || epoch > m.Epoch && incarnation == m.Incarnation && incarnation != pg.Incarnation{})
	}
	if !isNew(s.GetMetadata()) {
		return
	}
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	s.metadata.MaxEpoch = max(s.metadata.MaxEpoch, epoch)
	if isNew(s.metadata) {
		s.metadata.Epoch, s.metadata.FormerPrimaries = epoch, nil
	}
	s.mutex.Unlock()
	if err := statefile.Save(s.options.FS, s.getPath(metadataFile), s.GetMetadata()); err != nil {
		s.options.Logger.Error("cannot store the publisher's epoch; it is kept in memory", "epoch", epoch, "error", err)
	}
}

// AddFormerPrimaries durably takes over what a peer that follows primary knows about the others.
func (s *Store) AddFormerPrimaries(primary hosts.Primary, ids []PrimaryID) error {
	if len(ids) == 0 {
		return nil
	}
	return s.updateMetadata(func(metadata *Metadata) {
		for _, id := range ids {
			if id != newPrimaryID(primary) && !slices.Contains(metadata.FormerPrimaries, id) {
				metadata.FormerPrimaries = append(slices.Clip(metadata.FormerPrimaries), id)
			}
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
	if primary.Status.Epoch > m.Epoch {
		m.FormerPrimaries = nil // a later promotion can repeat the timeline of an abandoned server on its host
	}
	if primary.Status.Epoch > m.Epoch || incarnation != m.Incarnation {
		m.Epoch = primary.Status.Epoch
	}
	m.MaxEpoch = max(m.MaxEpoch, m.Epoch)
	m.History = primary.History
	m.Incarnation = incarnation
	m.Host = next.Host
}
