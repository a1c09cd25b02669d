package entry

import (
	"encoding/binary"

	"pgfanout/internal/base/pg"
)

// Kind is the kind of an entry.
type Kind uint8

// The kinds of entry.
const (
	Commit           Kind = 'c'
	Prepare          Kind = 'p'
	CommitPrepared   Kind = 'k' // has no rows, but may change the schema
	RollbackPrepared Kind = 'r'
	// Heartbeat states that no other entry ends at or below EndLSN. Its EndLSN may equal that of the
	// preceding entry. Heartbeats are the only entries that differ between relays.
	Heartbeat Kind = 'h'
	// Gap states that changes are missing from WAL here, so no slot can pass it. A Failure message
	// gives the cause. It occurs only in the change log.
	Gap Kind = 'g'
	// Copy replaces the contents of tables with their state at EndLSN. It occurs only in a stream to
	// an applier, and its EndLSN may equal that of the preceding entry.
	Copy Kind = 'y'
)

// Header is the body of a Begin message:
//
//	kind u8 | timeline u32 | XID u32 | LSN u64 | EndLSN - LSN u32 | time i64 [| PrepareLSN u64 | GID]
type Header struct {
	Kind     Kind
	Timeline pg.TimelineID
	XID      pg.XID
	LSN      pg.LSN // start of the WAL record, which identifies the entry to users; EndLSN if there is none
	EndLSN   pg.LSN // the position after the entry
	Time     pg.Timestamp
	// PrepareLSN is, for a verdict, the LSN of its Prepare entry, or 0 if that precedes the log. For a
	// Heartbeat or Copy it is the LSN of the oldest unresolved Prepare entry, or 0 if there is none.
	PrepareLSN pg.LSN
	GID        string
	// IsResolved reports that the relay has the verdict of a Prepare entry. It occurs only in a stream to an applier,
	// and is encoded as a PrepareLSN of 1.
	IsResolved bool
	// Anchor is set in a Copy entry, in which it replaces the GID:
	//
	//	timeline u32 | XID u32 | LSN u64 | time i64
	//
	// It identifies the last entry of the change log that the copy contains.
	Anchor pg.Anchor
}

// AnnouncementXID is the XID of a Commit entry that has only the definitions which a relay has read after its upgrade.
// The logs of other relays lack that entry.
const AnnouncementXID pg.XID = 2

// MajorUpgradeXID is the XID of the Commit entries that join the schemas before and after pg_upgrade of the publisher. Every relay has them.
const MajorUpgradeXID pg.XID = 1

// SwitchXID is the XID of the Commit entry with which one subscription's stream changes its publications. No log has that entry.
const SwitchXID = AnnouncementXID

// SwitchID identifies such an entry.
type SwitchID struct {
	LSN  pg.LSN       `json:"lsn"`
	Time pg.Timestamp `json:"time,string"`
}

// IsVerdict reports whether the entry commits or rolls back a prepared transaction.
func (h *Header) IsVerdict() bool { return h.Kind == CommitPrepared || h.Kind == RollbackPrepared }

// GetAnchor returns the anchor of an entry other than a heartbeat.
func (h *Header) GetAnchor() pg.Anchor {
	if h.Kind == Copy {
		return h.Anchor
	}
	return pg.Anchor{Timeline: h.Timeline, LSN: h.EndLSN, XID: h.XID, Time: h.Time}
}

// GetEndPosition returns the position of a subscriber that was at previous and has applied the entry.
func (h *Header) GetEndPosition(previous pg.Position) pg.Position {
	next := pg.Position{SystemID: previous.SystemID, Timeline: h.Timeline, LSN: h.EndLSN, Anchor: h.GetAnchor()}
	if h.Kind == Heartbeat || h.Kind == Commit && h.XID == SwitchXID && h.EndLSN == h.LSN+1 {
		next.Anchor = previous.GetAnchor()
	}
	return next
}

const (
	fixedHeaderSize = 29
	anchorSize      = 24
)

// AppendBegin appends a Begin message.
func AppendBegin(dst []byte, header *Header) []byte {
	start := len(dst)
	dst = append(StartMessage(dst, MessageBegin), byte(header.Kind))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(header.Timeline))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(header.XID))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(header.LSN))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(header.EndLSN-header.LSN))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(header.Time))
	if header.Kind != Commit {
		dst = append(binary.LittleEndian.AppendUint64(dst, uint64(header.PrepareLSN)), header.GID...)
	}
	if header.IsResolved {
		MarkResolved(dst[start:])
	}
	if header.Kind == Copy {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(header.Anchor.Timeline))
		dst = binary.LittleEndian.AppendUint32(dst, uint32(header.Anchor.XID))
		dst = binary.LittleEndian.AppendUint64(dst, uint64(header.Anchor.LSN))
		dst = binary.LittleEndian.AppendUint64(dst, uint64(header.Anchor.Time))
	}
	return FinishMessage(dst, start)
}

// MarkResolved sets Header.IsResolved in the Begin message of a Prepare entry.
func MarkResolved(begin Message) { binary.LittleEndian.PutUint64(begin.GetBody()[fixedHeaderSize:], 1) }

// ParseBegin decodes a Begin message into header. It allocates only for a GID.
func ParseBegin(message Message, header *Header) error {
	body := message.GetBody()
	if len(body) < fixedHeaderSize || (Kind(body[0]) != Commit && len(body) < fixedHeaderSize+8) {
		return newMalformedError(message)
	}
	header.Kind = Kind(body[0])
	header.Timeline = pg.TimelineID(binary.LittleEndian.Uint32(body[1:]))
	header.XID = pg.XID(binary.LittleEndian.Uint32(body[5:]))
	header.LSN = pg.LSN(binary.LittleEndian.Uint64(body[9:]))
	header.EndLSN = header.LSN + pg.LSN(binary.LittleEndian.Uint32(body[17:]))
	header.Time = pg.Timestamp(binary.LittleEndian.Uint64(body[21:]))
	header.PrepareLSN = 0
	header.GID = ""
	header.IsResolved = false
	header.Anchor = pg.Anchor{}
	if header.Kind == Commit {
		return nil
	}
	header.PrepareLSN = pg.LSN(binary.LittleEndian.Uint64(body[fixedHeaderSize:]))
	if header.Kind == Prepare {
		header.IsResolved = header.PrepareLSN != 0
		header.PrepareLSN = 0
	}
	rest := body[fixedHeaderSize+8:]
	if header.Kind == Copy && len(rest) == anchorSize {
		header.Anchor.Timeline = pg.TimelineID(binary.LittleEndian.Uint32(rest))
		header.Anchor.XID = pg.XID(binary.LittleEndian.Uint32(rest[4:]))
		header.Anchor.LSN = pg.LSN(binary.LittleEndian.Uint64(rest[8:]))
		header.Anchor.Time = pg.Timestamp(binary.LittleEndian.Uint64(rest[16:]))
	} else {
		header.GID = string(rest)
	}
	return nil
}
