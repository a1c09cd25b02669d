package wal

import (
	"encoding/binary"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
)

// CheckSegmentHeader returns an error unless page is the first of the cluster's segment at lsn.
func (c Cluster) CheckSegmentHeader(timeline pg.TimelineID, lsn pg.LSN, page []byte) error {
	reader, err := NewReader(c, Cursor{Timeline: timeline, LSN: lsn})
	if err != nil {
		return err
	}
	header := slices.Clone(page[:longPageHeaderSize])
	header[2] &^= pageIsContinuation // the previous segment is unknown
	return reader.checkPageHeader(lsn, header)
}

// SegmentStartSize is the size of the argument of IsFirstSegment.
const SegmentStartSize = longPageHeaderSize + recordHeaderSize

// IsFirstSegment reports whether a segment begins with a record that has no predecessor, as initdb and pg_resetwal write it.
func IsFirstSegment(start [SegmentStartSize]byte) bool {
	return start[2]&pageIsContinuation == 0 && binary.LittleEndian.Uint64(start[longPageHeaderSize+8:]) == 0
}

// ParseRestart returns the time of a record after which a copy of the data directory can have written other WAL: a shutdown
// checkpoint, which also ends crash recovery, or the end-of-recovery record of a promotion.
func (r *Record) ParseRestart() (restartTime time.Time, isRestart bool) {
	switch {
	case r.ResourceManager != ManagerXLOG:
	case r.GetOpcode() == OpcodeEndOfRecovery && len(r.MainData) >= 8:
		return pg.Timestamp(binary.LittleEndian.Uint64(r.MainData)).ToTime(), true
	case r.GetOpcode() == OpcodeShutdownCheckpoint && len(r.MainData) >= checkpointTailSize:
		return time.Unix(int64(binary.LittleEndian.Uint64(r.MainData[len(r.MainData)-checkpointTailSize:])), 0), true
	}
	return time.Time{}, false
}

// checkpointTailSize is the size of CheckPoint from its field time, which three XIDs and padding follow.
const checkpointTailSize = 24

// IsSwitch reports whether the record ends its segment early, as pg_switch_wal, archive_timeout and a base backup do.
func (r *Record) IsSwitch() bool {
	return r.ResourceManager == ManagerXLOG && r.GetOpcode() == opcodeSwitch
}

// IsLocalCommit reports whether the record commits a transaction without a replication origin. Only then is its time
// that of pg_xact_commit_timestamp.
func (r *Record) IsLocalCommit() bool {
	const sectionOrigin = 0x20
	if r.ResourceManager != ManagerTransaction || r.GetOpcode() != OpcodeCommit && r.GetOpcode() != OpcodeCommitPrepared {
		return false
	}
	return r.Info&outcomeHasSections == 0 || len(r.MainData) >= 12 && binary.LittleEndian.Uint32(r.MainData[8:])&sectionOrigin == 0
}
