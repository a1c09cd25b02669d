package pg

// pg_upgrade continues a cluster's LSNs and XIDs, but assigns a new system identifier and restarts at timeline 1. Positions
// keep the first cluster's identifier, and count the new cluster's timelines after the old one's.

// Renumbering relates positions to the files and commands of an upgraded cluster. It is zero for any other cluster.
type Renumbering struct {
	ServerID       SystemID // the system identifier that the server itself has
	TimelineOffset TimelineID
}

// ToServerTimeline returns the number that the server uses for the timeline of a position.
func (r Renumbering) ToServerTimeline(timeline TimelineID) TimelineID {
	return timeline - r.TimelineOffset
}

// Shutdown is a clean shutdown of a primary, at which its WAL ends.
type Shutdown struct {
	Incarnation   Incarnation `json:"incarnation"`
	LSN           LSN         `json:"lsn"` // the end of the shutdown checkpoint
	NextXID       XID         `json:"next_xid"`
	PreparedCount int         `json:"prepared_count,omitzero"`
}
