package topology

import "strings"

// The messages with which `pgfanout apply --standby` logs its changes of role.
const (
	StandbyWaitMessage = "waiting as a standby"
	takeoverMessage    = "taking over the subscription"
)

// HasTakenOver reports whether the last change of role of a standby applier was a takeover.
func (d *Daemon) HasTakenOver() bool {
	log := d.ReadLog()
	return strings.LastIndex(log, takeoverMessage) > strings.LastIndex(log, StandbyWaitMessage)
}

// CountTakeovers returns the number of times that a standby applier has taken over.
func (d *Daemon) CountTakeovers() int { return strings.Count(d.ReadLog(), takeoverMessage) }
