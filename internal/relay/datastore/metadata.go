package datastore

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/statefile"
)

const metadataFile = "metadata"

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
	// Fingerprints holds, in ascending order, those of the checkpoints, and one at or above the synced
	// end of the log.
	Fingerprints []wal.Fingerprint `json:"fingerprints"`
	// Incarnation and Host are those of the last primary whose WAL was found to contain the data.
	Incarnation pg.Incarnation `json:"incarnation"`
	Host        string         `json:"host"`
	// FormerPrimaries lists the primaries whose history the relay has left.
	FormerPrimaries []PrimaryID `json:"former_primaries"`
	// AcceptedIncarnation is that of a former primary which an operator has chosen, or zero.
	AcceptedIncarnation pg.Incarnation `json:"accepted_incarnation"`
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
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	isRaised := incarnation == s.metadata.Incarnation && bound.LSN > s.metadata.OldestActive.LSN
	if isRaised {
		s.metadata.OldestActive = bound
	}
	s.mutex.Unlock()
	if !isRaised {
		return nil
	}
	return statefile.Save(s.options.FS, s.getPath(metadataFile), s.GetMetadata())
}
