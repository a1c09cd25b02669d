// Package gate withholds the WAL that a failover of the publisher could erase. The primary streams WAL to a relay
// and to its standbys at the same time, and a subscriber that has an erased transaction needs a new copy.
//
// Three settings each give a position that their standbys have flushed, and WAL is released up to the lowest:
//
//	synchronous_standby_names    the quorum's position, according to the primary
//	synchronized_standby_slots   the lowest restart_lsn of those slots
//	wait_for_standbys            the quorum's position, according to the hosts of publisher.dsn themselves
//
// The wait for a setting is suspended, with a warning and until its standbys catch up, if the withheld WAL
// endangers the relay's own physical slot. The default of wait_for_standbys also has a timeout. Both conditions are
// measured by successful polls of the primary, so the death of the primary releases nothing.
package gate

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/relay/hosts"
)

const (
	// stallDelay is how long WAL is withheld before that is reported.
	stallDelay = 3 * time.Second
	// maxObservationGap is the longest time between two polls of the primary that counts as uptime.
	maxObservationGap = 2 * time.Second
)

// setting is an index of Gate.requirements.
type setting int

const (
	settingSynchronous setting = iota
	settingSlots
	settingHosts
	settingCount
)

// Gate holds the state that outlasts a connection to the primary, so that a timeout passes only once.
type Gate struct {
	hosts     *hosts.Monitor
	getConfig func() config.Publisher
	logger    *slog.Logger
	warning   atomic.Pointer[string]

	mutex        sync.Mutex // guards the fields below, and those of the session
	config       config.Publisher
	quorum       config.StandbyQuorum // of config
	incarnation  pg.Incarnation
	observedAt   time.Time // of latest
	latest       flushSample
	requirements [settingCount]requirement
	suspensions  [settingCount]suspension // that warning describes
}

// New returns a gate. getConfig returns a validated configuration, in which only wait_for_standbys may change.
func New(monitor *hosts.Monitor, getConfig func() config.Publisher, logger *slog.Logger) *Gate {
	g := &Gate{hosts: monitor, getConfig: getConfig, logger: logger}
	g.warning.Store(new(string))
	return g
}

// GetWarning returns why WAL is released that the standbys lack, as the predicate of a sentence about the relay, or "".
func (g *Gate) GetWarning() string { return *g.warning.Load() }

// observePrimary advances the uptime. It requires the mutex.
func (g *Gate) observePrimary(primary hosts.Primary) {
	if incarnation := primary.Status.GetIncarnation(); incarnation != g.incarnation {
		g.incarnation, g.observedAt = incarnation, time.Time{}
		// The standbys get the whole timeout to connect to the new process, but one that has exceeded it does not get another.
		for index, previous := range g.requirements {
			g.requirements[index] = requirement{suspension: previous.suspension, resumeLSN: primary.Status.FlushLSN}
		}
	}
	if gap := primary.ObservedAt.Sub(g.observedAt); gap > 0 {
		g.observedAt = primary.ObservedAt
		g.latest = flushSample{lsn: primary.Status.FlushLSN, time: g.latest.time + uptime(min(gap, maxObservationGap))}
	}
	if current := g.getConfig(); current != g.config {
		g.config = current
		g.requirements[settingHosts] = requirement{}
		g.quorum, _ = current.GetStandbyQuorum() // RequireRelayKeys has validated it
	}
}

// Session is the gate for one connection to a primary.
type Session struct {
	gate         *Gate
	primary      hosts.Primary
	onStall      func(cause error)
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	pollers      []*poller     // in the order of publisher.dsn
	primaryIndex int           // in pollers
	polled       chan struct{} // receives after each poll

	// These fields are guarded by gate.mutex.
	current      hosts.Primary // the last observation of primary
	observations []hosts.Observation
	results      []pollResult // of pollers
	members      memberSet
	releasedLSN  pg.LSN // the start of the last request; unlimitedLSN before the first, because no WAL is withheld
}

// StartSession starts to poll the hosts. onStall is called by WaitForRelease: with the cause when WAL has been withheld for
// seconds, and with nil afterwards. The previous session must be closed.
func (g *Gate) StartSession(ctx context.Context, primary hosts.Primary, onStall func(cause error)) *Session {
	s := &Session{gate: g, primary: primary, current: primary, onStall: onStall, polled: make(chan struct{}, 1), releasedLSN: unlimitedLSN}
	ctx, s.cancel = context.WithCancel(ctx)
	for index, observation := range g.hosts.AppendObservations(nil) {
		if observation.Host == primary.Host {
			s.primaryIndex = index
		}
		s.pollers = append(s.pollers, newPoller(s, index, observation.Host))
		s.results = append(s.results, pollResult{})
	}
	for _, p := range s.pollers {
		s.goroutines.Go(func() { p.run(ctx) })
	}
	return s
}

// Close closes the session's connections.
func (s *Session) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// WaitForRelease waits until some of the size bytes at start may be decoded, and returns their count.
func (s *Session) WaitForRelease(ctx context.Context, start pg.LSN, size int) (int, error) {
	startedAt := time.Now()
	isStalled := false
	defer func() {
		if isStalled {
			s.onStall(nil)
		}
	}()
	for {
		limit, blocker, err := s.requestRelease(start)
		if limit > start {
			return int(min(limit-start, pg.LSN(size))), nil
		}
		if err == nil && time.Since(startedAt) > stallDelay {
			// A standby cannot confirm the last WAL of a dead primary, whose failure is the cause to report.
			if _, err = s.gate.hosts.GetPrimary(); err == nil && !isStalled {
				isStalled = true
				s.onStall(s.newStallError(blocker, start))
			}
		}
		if err != nil {
			return 0, err
		}
		select {
		case <-s.polled:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// requestRelease returns the lowest limit and its setting, and has the hosts polled that withhold the WAL at start.
func (s *Session) requestRelease(start pg.LSN) (limit pg.LSN, blocker setting, err error) {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.releasedLSN = start
	if !s.updateRequirements() {
		return 0, 0, s.gate.hosts.CheckPrimary(s.primary)
	}
	limit = unlimitedLSN
	for index := range settingCount {
		current := s.gate.requirements[index].getLimit()
		if current < limit {
			limit, blocker = current, index
		}
		switch {
		case current > start:
		case index == settingHosts:
			for _, member := range s.members.members {
				s.pollers[member.index].requestPoll()
			}
		default:
			s.pollers[s.primaryIndex].requestPoll()
			err = s.results[s.primaryIndex].err
		}
	}
	return limit, blocker, err
}

// updateRequirements returns false if the primary has been replaced. It requires the mutex.
func (s *Session) updateRequirements() bool {
	g := s.gate
	// In the other order, a promotion between the two calls would leave the former primary without a member, and suspend the wait.
	s.observations = g.hosts.AppendObservations(s.observations[:0])
	primary := g.hosts.GetLastPrimary()
	if primary.Status.GetIncarnation() != s.primary.Status.GetIncarnation() {
		return false
	}
	s.current = primary
	g.observePrimary(primary)
	s.members.selectMembers(g.quorum, s.primary, s.observations, s.results)
	var suspensions [settingCount]suspension
	for index := range settingCount {
		current := &g.requirements[index]
		current.update(requirementInput{
			confirmedLSN: s.getConfirmedLSN(index), latest: g.latest, releasedLSN: s.releasedLSN, slotLimit: primary.Status.SlotLimit,
			hasTimeout: index == settingHosts && g.quorum.IsDefault, hasNoMember: index == settingHosts && s.members.hasNoMember,
			isDisconnected: s.members.isDisconnected(),
		})
		suspensions[index] = current.suspension
	}
	if suspensions != g.suspensions {
		g.suspensions = suspensions
		s.updateWarning()
	}
	return true
}

func (s *Session) updateWarning() {
	var causes []string
	for index := range settingCount {
		if reason := s.gate.requirements[index].suspension; reason != notSuspended {
			causes = append(causes, fmt.Sprintf("%s, because %s", s.describeStandbys(index), reason))
		}
	}
	if len(causes) == 0 {
		s.gate.warning.Store(new(string))
		s.gate.logger.Info("waiting for the publisher's standbys again")
		return
	}
	cause := strings.Join(causes, ", nor for ")
	s.gate.warning.Store(new("does not wait for " + cause + "; until they catch up, a failover of the publisher can lose subscriptions"))
	s.gate.logger.Warn("not waiting for the publisher's standbys", "standbys", cause)
}
