package wal

import "pgfanout/internal/base/pg"

const (
	// maxFingerprintDistance bounds the WAL before the last record of a fingerprint.
	maxFingerprintDistance = 1 << 20
	minSegmentSize         = 1 << 20
	// fingerprintMultiplier is the 64-bit FNV prime.
	fingerprintMultiplier = 0x100000001b3
)

// Fingerprint identifies the WAL up to EndLSN by the checksums of its last records. They start at the
// last commit record, whose timestamp no other history has, unless that is more than
// maxFingerprintDistance behind, or a checkpoint record follows in what may be a later segment: a base backup
// has no earlier segment, and that record has a timestamp too. The zero value is empty.
type Fingerprint struct {
	StartLSN pg.LSN `json:"start_lsn"`
	EndLSN   pg.LSN `json:"end_lsn"`
	Sum      uint64 `json:"sum,string"`
}

// IsEmpty reports whether the fingerprint covers no record.
func (f *Fingerprint) IsEmpty() bool { return f.StartLSN == f.EndLSN }

// AddRecords advances the fingerprint over the records that follow it, and moves its start.
func (f *Fingerprint) AddRecords(records []Record) {
	first := max(len(records)-1, 0)
	for first > 0 && !records[first].isCommit() {
		first--
	}
	for index := first; index < len(records); index++ {
		record := &records[index]
		mayStartBackup := record.isCheckpoint() && record.LSN/minSegmentSize != f.StartLSN/minSegmentSize
		if record.isCommit() || mayStartBackup || record.LSN-f.StartLSN > maxFingerprintDistance {
			*f = Fingerprint{}
		}
		f.ExtendOver(records[index : index+1])
	}
}

// ExtendOver advances the fingerprint and keeps its start. Extending a zero fingerprint over the records from
// StartLSN to EndLSN of another reproduces that.
func (f *Fingerprint) ExtendOver(records []Record) {
	for index := range records {
		record := &records[index]
		if f.IsEmpty() {
			*f = Fingerprint{StartLSN: record.LSN}
		}
		f.EndLSN = record.EndLSN
		f.Sum = (f.Sum ^ uint64(record.checksum)) * fingerprintMultiplier
	}
}

func (r *Record) isCheckpoint() bool {
	return r.ResourceManager == ManagerXLOG && (r.GetOpcode() == OpcodeShutdownCheckpoint || r.GetOpcode() == OpcodeOnlineCheckpoint)
}

func (r *Record) isCommit() bool {
	return r.ResourceManager == ManagerTransaction && r.GetOpcode() == OpcodeCommit
}
