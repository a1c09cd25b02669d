package datastore

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/statefile"
)

const metadataFile = "metadata"

// recentBoundCount is the number of former values of Metadata.OldestActive that are kept for the next checkpoint.
const recentBoundCount = 4

// OldestActiveBound is an LSN below which every transaction has ended. The zero value means unknown.
type OldestActiveBound struct {
	LSN pg.LSN `json:"lsn"`
	// EndedLSN is a position by which those transactions had ended. A failover that erases WAL below
	// it may make some of them prepared again.
	EndedLSN pg.LSN `json:"ended_lsn"`
}

// Metadata describes the origin of the data. The zero value describes an empty directory.
type Metadata struct {
	SystemID    pg.SystemID `json:"system_id,string"`
	Database    pg.OID      `json:"database"`
	BootstrapID int64       `json:"lineage,string"`
	// History contains the whole log, the checkpoints and the oldest active LSN.
	History      publisher.History `json:"history"`
	OldestActive OldestActiveBound `json:"horizon"`
	// EarlierOldestActive holds, in ascending order, the former values of OldestActive to which a failover may return.
	EarlierOldestActive []OldestActiveBound `json:"earlier_horizons"`
	// StandbyLSNs holds the replay position of each other host at the latest checkpoint.
	StandbyLSNs map[string]pg.LSN `json:"standby_lsns"`
	// Fingerprints holds, in ascending order, those of the checkpoints, and one at or above the synced
	// end of the log.
	Fingerprints []wal.Fingerprint `json:"fingerprints"`
	// Incarnation and Host are those of the last primary whose WAL was found to contain the data.
	Incarnation pg.Incarnation `json:"incarnation"`
	Host        string         `json:"host"`
	// FormerPrimaries lists the primaries of Epoch whose history the relay has left.
	FormerPrimaries []PrimaryID `json:"former_primaries"`
	// Epoch is that of Incarnation, and MaxEpoch the highest that any host or peer has had. Epoch <= MaxEpoch.
	Epoch    pg.PublisherEpoch `json:"epoch,omitzero"`
	MaxEpoch pg.PublisherEpoch `json:"max_epoch,omitzero"`
	// PreparedIncarnation is the last primary for which an operator has prepared a major upgrade.
	PreparedIncarnation pg.Incarnation `json:"prepared_incarnation,omitzero"`
}

// raiseOldestActive keeps the recent values, and the last one that is valid at each checkpoint.
func (m *Metadata) raiseOldestActive(bound OldestActiveBound, checkpoints []pg.Position) {
	earlier := append(slices.Clone(m.EarlierOldestActive), m.OldestActive)
	m.EarlierOldestActive = nil
	for index, candidate := range earlier {
		if index >= len(earlier)-recentBoundCount || slices.ContainsFunc(checkpoints, func(checkpoint pg.Position) bool {
			return candidate.EndedLSN <= checkpoint.LSN && checkpoint.LSN < earlier[index+1].EndedLSN
		}) {
			m.EarlierOldestActive = append(m.EarlierOldestActive, candidate)
		}
	}
	m.OldestActive = bound
}

// rewindOldestActive returns to the last value that the WAL up to sharedLSN proves.
func (m *Metadata) rewindOldestActive(sharedLSN pg.LSN) {
	for m.OldestActive.EndedLSN > sharedLSN {
		m.OldestActive = OldestActiveBound{}
		if count := len(m.EarlierOldestActive); count > 0 {
			m.OldestActive, m.EarlierOldestActive = m.EarlierOldestActive[count-1], m.EarlierOldestActive[:count-1]
		}
	}
}

// GetOldestActiveAt returns the oldest active LSN after a failover at forkLSN, or 0 if it is unknown.
func (s *Store) GetOldestActiveAt(forkLSN pg.LSN) pg.LSN {
	metadata := s.GetMetadata()
	metadata.rewindOldestActive(forkLSN)
	return metadata.OldestActive.LSN
}

// GetMetadata returns the metadata.
func (s *Store) GetMetadata() Metadata {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.metadata
}

// updateMetadata changes the metadata durably, or not at all.
func (s *Store) updateMetadata(update func(*Metadata)) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	metadata := s.GetMetadata()
	update(&metadata)
	if err := statefile.Save(s.options.FS, s.getPath(metadataFile), metadata); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.metadata = metadata
	return nil
}

// SaveOldestActiveLSN raises the oldest active LSN, unless it was observed on another primary than the store's. The
// oldest active LSN takes effect even if it cannot be written, so that a full disk does not prevent deletion.
func (s *Store) SaveOldestActiveLSN(incarnation pg.Incarnation, bound OldestActiveBound) error {
	checkpoints := s.GetCheckpoints()
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	isRaised := incarnation == s.metadata.Incarnation && bound.LSN > s.metadata.OldestActive.LSN
	if isRaised {
		s.metadata.raiseOldestActive(bound, checkpoints)
	}
	s.mutex.Unlock()
	if !isRaised {
		return nil
	}
	return statefile.Save(s.options.FS, s.getPath(metadataFile), s.GetMetadata())
}
