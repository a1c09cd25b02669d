package gate

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/relay/hosts"
)

// member is a host that wait_for_standbys names, other than the primary.
type member struct {
	index     int // in publisher.dsn
	startTime pg.Timestamp
	// flushLSN is the end of the primary's WAL that the host has, or 0 if that is unknown.
	flushLSN    pg.LSN
	isStreaming bool
}

// memberSet evaluates wait_for_standbys. It has no I/O.
type memberSet struct {
	members      []member
	confirmedLSN pg.LSN
	// hasNoMember is true if a standby is expected, but no named host can be waited for.
	hasNoMember bool
}

// selectMembers evaluates quorum. observations and results have an element for each host of publisher.dsn.
//
// A promotion turns a named standby into the primary, and leaves a former primary that may never return. The quorum
// therefore shrinks to the other members, until the former primary runs as a standby. A host that has never answered
// may be such a former primary, so only an explicit setting waits for it.
func (m *memberSet) selectMembers(quorum config.StandbyQuorum, primary hosts.Primary, observations []hosts.Observation, results []pollResult) {
	m.members = m.members[:0]
	expectsStandby := quorum.Size > 0 && !quorum.IsDefault
	for _, address := range quorum.Addresses {
		index := slices.IndexFunc(observations, func(observation hosts.Observation) bool { return observation.Address == address })
		if index < 0 {
			continue // publisher.dsn has changed, so the relay is about to restart
		}
		status := &observations[index].Status
		if status.IsPrimary && status.GetIncarnation() == primary.Status.GetIncarnation() {
			continue
		}
		expectsStandby = true
		if status.IsPrimary || status.StartTime == 0 && quorum.IsDefault {
			continue
		}
		added := member{index: index, startTime: status.StartTime}
		if position := primary.Status.ConvertServerPosition(results[index].position); position.SystemID == primary.Status.SystemID {
			added.flushLSN = min(position.LSN, primary.History.GetEndLSN(position.Timeline))
			added.isStreaming = observations[index].IsReachable && status.HasWALReceiver
		}
		// Several addresses may lead to one server.
		if added.startTime == 0 || !slices.ContainsFunc(m.members, func(other member) bool { return other.startTime == added.startTime && other.flushLSN != 0 }) {
			m.members = append(m.members, added)
		}
	}
	m.hasNoMember = expectsStandby && len(m.members) == 0
	m.confirmedLSN = m.findQuorumLSN(min(quorum.Size, len(m.members)), quorum.IsOrdered)
}

// isDisconnected reports whether there are members, none of which streams WAL.
func (m *memberSet) isDisconnected() bool {
	return len(m.members) > 0 && !slices.ContainsFunc(m.members, func(current member) bool { return current.isStreaming })
}

// findQuorumLSN sorts the members, so that the first size of them form the quorum.
func (m *memberSet) findQuorumLSN(size int, isOrdered bool) pg.LSN {
	if m.hasNoMember {
		return 0
	}
	slices.SortStableFunc(m.members, func(a, b member) int {
		switch {
		case !isOrdered:
			return cmp.Compare(b.flushLSN, a.flushLSN)
		case a.isStreaming == b.isStreaming:
			return 0
		case a.isStreaming:
			return -1
		default:
			return 1
		}
	})
	lsn := unlimitedLSN
	for _, selected := range m.members[:size] {
		lsn = min(lsn, selected.flushLSN)
	}
	return lsn
}
