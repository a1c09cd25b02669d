package gate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// getConfirmedLSN returns the position that the standbys of a setting have flushed. It requires the mutex.
func (s *Session) getConfirmedLSN(index setting) pg.LSN {
	status, result := &s.current.Status, &s.results[s.primaryIndex]
	switch {
	case index == settingHosts:
		return s.members.confirmedLSN
	case index == settingSynchronous && status.SynchronousStandbyNames != "":
		return result.quorumLSN
	case index == settingSlots && status.SynchronizedSlotNames != "":
		if len(result.slots) == 0 {
			return 0
		}
		lsn := unlimitedLSN
		for _, slot := range result.slots {
			lsn = min(lsn, slot.RestartLSN)
		}
		return lsn
	default:
		return unlimitedLSN
	}
}

// describeStandbys names a setting and those of its standbys that lack the WAL at releasedLSN. It requires the mutex.
func (s *Session) describeStandbys(index setting) string {
	var details []string
	switch index {
	case settingSynchronous:
		return fmt.Sprintf("the publisher's synchronous standbys (synchronous_standby_names = %q)", s.current.Status.SynchronousStandbyNames)
	case settingSlots:
		for _, slot := range s.results[s.primaryIndex].slots {
			if slot.RestartLSN == 0 {
				details = append(details, "slot "+slot.Name+" is missing, unused or invalidated")
			} else if slot.RestartLSN <= s.releasedLSN {
				details = append(details, fmt.Sprintf("slot %s is at %s", slot.Name, slot.RestartLSN))
			}
		}
		return fmt.Sprintf("the standbys of synchronized_standby_slots (%s)", cmp.Or(strings.Join(details, ", "), s.current.Status.SynchronizedSlotNames))
	}
	for hostIndex, observation := range s.observations {
		if hostIndex == s.primaryIndex || !slices.Contains(s.gate.quorum.Addresses, observation.Address) {
			continue
		}
		memberIndex := slices.IndexFunc(s.members.members, func(current member) bool { return current.index == hostIndex })
		switch err := s.results[hostIndex].err; {
		case memberIndex < 0:
			details = append(details, observation.Address)
		case err != nil:
			details = append(details, fmt.Sprintf("%s: %s", observation.Address, strings.Join(strings.Fields(err.Error()), " ")))
		case s.members.members[memberIndex].flushLSN <= s.releasedLSN:
			details = append(details, fmt.Sprintf("%s is at %s", observation.Address, s.members.members[memberIndex].flushLSN))
		}
	}
	if len(details) == 0 && s.members.hasNoMember {
		details = append(details, "it names only the primary")
	}
	return fmt.Sprintf("the standbys of wait_for_standbys (%s)", strings.Join(details, ", "))
}

func (s *Session) newStallError(blocker setting, lsn pg.LSN) error {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	cause := fmt.Sprintf("%s have not flushed the WAL at %s", s.describeStandbys(blocker), lsn)
	switch {
	case blocker == settingSynchronous:
		return failure.New(failure.CodeSynchronousStandby, "%s", cause).WithLSN(lsn)
	case blocker == settingHosts && s.gate.quorum.IsDefault:
		return fmt.Errorf("%s; the relay continues without them after %s", cause, defaultTimeout)
	default:
		return fmt.Errorf("%s; start the standby, or remove it from that setting", cause)
	}
}
