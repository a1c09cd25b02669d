// Package hosts watches every host of publisher.dsn. It finds the primary, shares one control
// connection to it, and keeps a relay's physical slot on each host, because a promoted standby does
// not inherit the slots of its former primary.
package hosts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/publisher"
)

// ErrNotContacted reports that the first poll of a host has not finished.
var ErrNotContacted = errors.New("not contacted yet")

// ErrShuttingDown reports a primary that refuses connections, as it does while it waits for its walsenders.
var ErrShuttingDown = errors.New("the publisher is shutting down or recovering")

const codeMissingDatabase = "3D000"

// refusedHostError is an error of Options.CheckStatus.
type refusedHostError struct{ error }

// unreadablePrimaryError reports a primary whose timeline history cannot be read.
type unreadablePrimaryError struct {
	error
	rank pg.PrimaryRank
}

// Options configures a Monitor. The functions are called from several goroutines.
type Options struct {
	DSN       string
	RelayName string
	Logger    *slog.Logger
	// CheckStatus returns an error for a host that the relay must not use.
	CheckStatus func(publisher.HostStatus) error
	Data        Data
}

// Data is the relay's data, as far as it determines the choice of a primary and the WAL to retain.
type Data interface {
	// RecordEpoch records the epoch of a primary.
	RecordEpoch(epoch pg.PublisherEpoch, incarnation pg.Incarnation)
	// IsFormerPrimary reports whether another primary has replaced primary.
	IsFormerPrimary(primary Primary) bool
	// IsFollowing reports whether the data has been checked against the WAL of primary.
	IsFollowing(primary Primary) bool
	// GetCheckpoints returns the ascending positions from which the relay can restart.
	GetCheckpoints() []pg.Position
	// GetWALStart returns the position from which a restart at a checkpoint reads WAL.
	GetWALStart(checkpointLSN pg.LSN) pg.LSN
}

// Primary is an observation of the host that accepts writes.
type Primary struct {
	Host       *publisher.Host
	Status     publisher.HostStatus
	History    publisher.History
	ObservedAt time.Time
}

// GetCluster returns the properties of the WAL of a host.
func GetCluster(status publisher.HostStatus) wal.Cluster {
	return wal.Cluster{SystemID: status.SystemID, MajorVersion: status.MajorVersion, SegmentSize: status.SegmentSize, Renumbering: status.Renumbering}
}

// StartWALStream is publisher.Host.StartWALStream for a timeline of History.
func (p Primary) StartWALStream(ctx context.Context, timeline pg.TimelineID, start pg.LSN) (*publisher.WALStream, error) {
	return p.Host.StartWALStream(ctx, p.Status.ToServerTimeline(timeline), start)
}

// Standby is the last observation of a host other than the primary.
type Standby struct {
	Host        string
	ReplayLSN   pg.LSN // 0 if unknown
	RedoLSN     pg.LSN // 0 if unknown
	IsFollowing bool   // reachable and in recovery
	WasPrimary  bool   // at its last observation
}

// Monitor watches the hosts. Its methods are safe for concurrent use.
type Monitor struct {
	options   Options
	watchers  []*watcher
	control   controlConnection
	createdAt time.Time

	mutex         sync.Mutex // guards the fields below and the observation of each watcher
	removedRelays []string
	lastPrimary   Primary
	slotLocks     map[pg.Timestamp]*semaphore.Weighted // by the start time of a server
}

// NewMonitor returns a monitor that knows no primary until Run has found one.
func NewMonitor(options Options) (*Monitor, error) {
	hosts, err := publisher.ParseHosts(options.DSN)
	if err != nil {
		return nil, err
	}
	m := &Monitor{options: options, control: controlConnection{connection: newConnection(controlSettings)}, createdAt: time.Now()}
	m.slotLocks = map[pg.Timestamp]*semaphore.Weighted{}
	for _, host := range hosts {
		m.watchers = append(m.watchers, &watcher{monitor: m, host: host, address: host.String(), connection: newConnection(publisher.GetPollSettings(options.RelayName)), err: ErrNotContacted})
	}
	return m, nil
}

// Run polls the hosts until ctx is done.
func (m *Monitor) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	for _, w := range m.watchers {
		goroutines.Go(func() { w.run(ctx) })
	}
	goroutines.Wait()
}

// Close closes the control connection.
func (m *Monitor) Close() { m.control.close() }

// GetPrimary returns the reachable primary with the highest rank, unless that is a former primary.
func (m *Monitor) GetPrimary() (Primary, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.requireNoSuccessor(); err != nil {
		return Primary{}, err
	}
	var problems []error
	for _, w := range m.watchers {
		switch {
		case w.err != nil:
			problems = append(problems, fmt.Errorf("publisher %s: %w", w.host, w.err))
		case w.host == m.lastPrimary.Host && w.status.IsPrimary && w.status.GetIncarnation() == m.lastPrimary.Status.GetIncarnation():
			return m.lastPrimary, nil
		case w.status.IsPrimary:
			problems = append(problems, fmt.Errorf("publisher %s is a former primary on %s", w.host, w.status.GetRank()))
		default:
			problems = append(problems, fmt.Errorf("publisher %s is a standby; publisher.dsn must list the primary", w.host))
		}
	}
	return Primary{}, errors.Join(problems...)
}

// requireNoSuccessor returns an error for a host that has replaced lastPrimary but cannot be followed, or that has
// not been polled yet. It requires the mutex.
func (m *Monitor) requireNoSuccessor() error {
	for _, w := range m.watchers {
		unreadable, isUnreadable := errors.AsType[unreadablePrimaryError](w.err)
		if errors.Is(w.err, ErrNotContacted) || isUnreadable && unreadable.rank.IsAbove(m.lastPrimary.Status.GetRank()) {
			return fmt.Errorf("publisher %s: %w", w.host, w.err)
		}
	}
	return nil
}

// GetPrimaryCheckTime returns the last time at which the result of GetLastPrimary was known to have no successor: it was
// running, or it was down and every other host was a standby.
func (m *Monitor) GetPrimaryCheckTime() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastPrimary.Host == nil || m.requireNoSuccessor() != nil {
		return time.Time{}
	}
	var times []time.Time
	for _, w := range m.watchers {
		if w.host == m.lastPrimary.Host {
			times = append(times, w.downAt)
		} else {
			times = append(times, w.readOnlyAt)
		}
	}
	return slices.MaxFunc([]time.Time{m.lastPrimary.ObservedAt, slices.MinFunc(times, time.Time.Compare)}, time.Time.Compare)
}

// WaitForPrimary waits briefly for a primary, so that a request just after a restart succeeds.
func (m *Monitor) WaitForPrimary(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 4*pollInterval)
	defer cancel()
	for {
		if _, err := m.GetPrimary(); err == nil || task.Sleep(ctx, pollInterval/10) != nil {
			return err
		}
	}
}

// GetLastPrimary returns the latest observation of a primary, which is zero before the first.
func (m *Monitor) GetLastPrimary() Primary {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastPrimary
}

// CheckPrimary returns an error if the relay must stop receiving WAL from primary: another host has
// been promoted or chosen, or the host has restarted, is shutting down and waits for its walsenders, or no longer has
// the database. The WAL stream belongs to no database, and would outlast it.
func (m *Monitor) CheckPrimary(primary Primary) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastPrimary.Status.GetIncarnation() != primary.Status.GetIncarnation() {
		return fmt.Errorf("%w: publisher %s has started on timeline %d", errPrimaryChanged, m.lastPrimary.Host, m.lastPrimary.Status.Timeline)
	}
	err := m.findWatcher(primary.Host).err
	_, isRefused := errors.AsType[refusedHostError](err)
	_, isFormer := errors.AsType[*FormerPrimaryError](err)
	if isRefused || isFormer || sqlconn.HasErrorCode(err, codeMissingDatabase) {
		return err
	}
	if successorErr := m.requireNoSuccessor(); successorErr != nil || !sqlconn.HasErrorCode(err, sqlconn.CodeCannotConnectNow) {
		return successorErr
	}
	return fmt.Errorf("%w: %w", ErrShuttingDown, err)
}

// CheckSlot returns an error if the last poll could not advance the relay's physical slot on the primary.
func (m *Monitor) CheckSlot() error {
	primary, err := m.GetPrimary()
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.findWatcher(primary.Host).advanceErr
}

// CountAddresses returns the number of hosts that lead to the server of primary. Each has a connection that polls it.
func (m *Monitor) CountAddresses(primary Primary) (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, w := range m.watchers {
		if w.isPrimary() && w.status.GetIncarnation() == primary.Status.GetIncarnation() {
			count++
		}
	}
	return count
}

// ListStandbys returns the hosts other than primary.
func (m *Monitor) ListStandbys(primary Primary) []Standby {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var standbys []Standby
	for _, w := range m.watchers {
		if w.host != primary.Host {
			standbys = append(standbys, Standby{
				Host: w.host.String(), ReplayLSN: w.status.ReplayLSN, RedoLSN: w.status.RedoLSN, IsFollowing: w.err == nil && !w.status.IsPrimary, WasPrimary: w.status.IsPrimary,
			})
		}
	}
	return standbys
}

// Observation is the last successful poll of a host.
type Observation struct {
	Host        *publisher.Host
	Address     string               // Host.String()
	Status      publisher.HostStatus // zero before the first
	IsReachable bool                 // no poll has failed since
}

// AppendObservations appends an element for each host, in the order of publisher.dsn.
func (m *Monitor) AppendObservations(dst []Observation) []Observation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, w := range m.watchers {
		dst = append(dst, Observation{Host: w.host, Address: w.address, Status: w.status, IsReachable: w.err == nil})
	}
	return dst
}

// SetRemovedRelays names the relays whose physical slots are dropped from every host.
func (m *Monitor) SetRemovedRelays(names []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removedRelays = names
}

func (m *Monitor) findWatcher(host *publisher.Host) *watcher {
	index := 0
	for m.watchers[index].host != host {
		index++
	}
	return m.watchers[index]
}
