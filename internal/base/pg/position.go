package pg

// Position is the end of a complete WAL record in the history of one cluster.
type Position struct {
	SystemID SystemID   `json:"system_id,string"`
	Timeline TimelineID `json:"timeline"`
	LSN      LSN        `json:"lsn"`
	// Anchor is set in a subscriber's position. The subscriber has received only heartbeats between the two.
	// Anchor.LSN exceeds LSN only for the verdict of an adopted transaction, which runs before the position passes it.
	Anchor Anchor `json:"anchor,omitzero"`
}

// Anchor identifies the last transaction record on which a subscriber's rows depend. A timeline and an
// LSN recur after a restore, or if two standbys are promoted in turn, but a record with the same end,
// XID and microsecond does not. Two histories that contain an anchor are equal up to it.
type Anchor struct {
	Timeline TimelineID `json:"timeline"`
	LSN      LSN        `json:"lsn"` // the end of the record
	XID      XID        `json:"xid"`
	Time     Timestamp  `json:"time,string"` // 0 if the record is unknown, so that only Timeline can be checked
}

// GetAnchor returns the anchor, or one with an unknown record at the position itself if there is none.
func (p Position) GetAnchor() Anchor {
	if p.Anchor.LSN == 0 {
		return Anchor{Timeline: p.Timeline, LSN: p.LSN}
	}
	return p.Anchor
}

// Incarnation identifies one uninterrupted run of a server as a primary. Its WAL only grows, so LSNs
// of one incarnation are comparable. The zero value is unknown.
type Incarnation struct {
	SystemID  SystemID   `json:"system_id,string"`
	Timeline  TimelineID `json:"timeline"`
	StartTime Timestamp  `json:"start_time,string"` // of the postmaster
}
