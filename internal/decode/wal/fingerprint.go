package wal

import "pgfanout/internal/base/pg"

const (
	// maxFingerprintDistance bounds the WAL before the last record of a fingerprint.
	maxFingerprintDistance = 1 << 20
	// fingerprintMultiplier is the 64-bit FNV prime.
	fingerprintMultiplier = 0x100000001b3
)

// Fingerprint identifies the WAL up to EndLSN by the checksums of its last records. They start at the
// last commit record, whose timestamp no other history has, unless that is more than
// maxFingerprintDistance behind. The zero value is empty.
type Fingerprint struct {
	StartLSN pg.LSN `json:"start_lsn"`
	EndLSN   pg.LSN `json:"end_lsn"`
	Sum      uint64 `json:"sum,string"`
}

// IsEmpty reports whether the fingerprint covers no record.
func (f *Fingerprint) IsEmpty() bool { return f.StartLSN == f.EndLSN }

// AddRecords advances the fingerprint over the records that follow it. Adding the records from StartLSN
// to EndLSN to a zero fingerprint reproduces the result.
func (f *Fingerprint) AddRecords(records []Record) {
	first := max(len(records)-1, 0)
	for first > 0 && !records[first].isCommit() {
		first--
	}
	for index := first; index < len(records); index++ {
		record := &records[index]
		if f.IsEmpty() || record.isCommit() || record.LSN-f.StartLSN > maxFingerprintDistance {
			*f = Fingerprint{StartLSN: record.LSN}
		}
		f.EndLSN = record.EndLSN
		f.Sum = (f.Sum ^ uint64(record.checksum)) * fingerprintMultiplier
	}
}

func (r *Record) isCommit() bool {
	return r.ResourceManager == ManagerTransaction && r.GetOpcode() == OpcodeCommit
}
