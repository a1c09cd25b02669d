// Package slots manages the replication slots of consumers. Each is a row of pgfanout.slots named CONSUMER/SLOT, so the relays
// share it, and the retention, the limits and the loss of a subscription's slot apply to it.
//
// One connection at a time uses a slot, through a Lease. The row names that connection as its slot.Holder, by compare-and-set.
// Another connection replaces the holder only if the holder's relay does not report the lease, or does not answer. A lease
// whose row names another holder ends its connection.
//
// A client has no timeline. Two checks find out whether a failover has erased what it has received: its start position must
// be part of the timeline that the slot records, and the history must contain the last transaction that this relay has sent.
package slots

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/pgoutput/wire"
	"pgfanout/internal/relay/slotstore"
)

// Relay is what the slots need from their relay.
type Relay interface {
	// GetCurrentLog returns the change log if it has been checked against the WAL of the reachable primary.
	GetCurrentLog() (*changelog.Log, error)
	// GetHistory returns the timelines of the change log.
	GetHistory() publisher.History
	// IsHeldByPeer asks the relay of the slot's holder, and is false if that does not answer.
	IsHeldByPeer(ctx context.Context, current slot.Slot) bool
	// IsAnchorErased reports whether the history of log lacks a transaction that was sent at sentAt. An error means that this is unknown.
	IsAnchorErased(ctx context.Context, log *changelog.Log, anchor pg.Anchor, sentAt time.Time) (bool, error)
}

// Manager is safe for concurrent use.
type Manager struct {
	relayName string
	relay     Relay
	store     *slotstore.Store

	mutex  sync.Mutex // guards the fields below
	leases map[string]*Lease
	// streams has the latest stream of each slot on this relay, also after its end.
	streams map[string]*streamRecord
}

// streamRecord is the state of a stream.
type streamRecord struct {
	report protocol.Report
	// anchor is the last transaction that this stream or an earlier one has sent from log.
	anchor pg.Anchor
	log    *changelog.Log
	sentAt time.Time
}

// NewManager returns a manager whose Supervise must be called repeatedly.
func NewManager(relayName string, relay Relay, store *slotstore.Store) *Manager {
	return &Manager{relayName: relayName, relay: relay, store: store, leases: map[string]*Lease{}, streams: map[string]*streamRecord{}}
}

// IsHeld reports whether a connection to this relay holds the slot, or is acquiring it.
func (m *Manager) IsHeld(name string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leases[name] != nil
}

// ListSlots returns the local copy of a consumer's slots.
func (m *Manager) ListSlots(consumer string) (slots []slot.Slot) {
	for _, current := range m.store.ListSlots() {
		if owner, _, isConsumerSlot := slot.SplitConsumerSlotName(current.Name); isConsumerSlot && owner == consumer {
			slots = append(slots, current)
		}
	}
	return slots
}

// Supervise reports the streams' progress, ends the leases that have lost their slots, finds the transactions that a failover
// has erased, and releases the slots that an earlier process of this relay has held.
func (m *Manager) Supervise(ctx context.Context) (err error) {
	m.mutex.Lock()
	leases := slices.Collect(maps.Values(m.leases))
	names := slices.Collect(maps.Keys(m.streams))
	m.mutex.Unlock()
	for _, lease := range leases {
		if lease.isStored.Load() { // the second test excludes a row that the lease itself has changed meanwhile
			if cause := lease.checkHolder(m.store.GetSlot(lease.name)); cause != nil && lease.isStored.Load() {
				lease.revoke(cause)
			}
		}
	}
	for _, name := range names {
		m.reportStream(name)
	}
	log, logErr := m.relay.GetCurrentLog()
	if logErr != nil {
		return nil // the relay logs that
	}
	for _, name := range names {
		err = errors.Join(err, m.checkSentAnchor(ctx, name, log))
	}
	for _, current := range m.store.ListSlots() {
		if current.Consumer.Holder.Relay == m.relayName && !m.IsHeld(current.Name) {
			err = errors.Join(err, m.releaseAbandoned(ctx, current.Name))
		}
	}
	return err
}

// releaseAbandoned removes a holder that has ended from the row, unless the client has since moved to another relay.
// Acquire drops the slot if it is temporary.
func (m *Manager) releaseAbandoned(ctx context.Context, name string) error {
	lease, err := m.Acquire(ctx, Request{Name: name, Revoke: func(error) {}, keepsPeerHolder: true})
	if err == nil {
		return lease.Release(ctx)
	}
	if errors.Is(err, errOtherHolder) || sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedObject, wire.CodeObjectInUse) {
		return nil
	}
	return err
}

// reportStream passes the state of a running stream to the store. It repeats the error of an ended one until the slot moves.
func (m *Manager) reportStream(name string) {
	current := m.store.GetSlot(name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.streams[name]
	switch {
	case record == nil:
	case int64(record.report.Generation) != current.Generation && m.leases[name] == nil:
		delete(m.streams, name)
		m.store.DiscardReport(name)
	case record.report.State == protocol.StateBlocked && current.ConfirmedLSN <= record.report.ErrorLSN, record.report.State == protocol.StateStreaming:
		m.store.RecordReport(record.report)
	}
}

// checkSentAnchor marks a slot as lost if log, which is current, lacks the last transaction that this relay has sent. A log
// is opened again whenever entries are removed from its end.
func (m *Manager) checkSentAnchor(ctx context.Context, name string, log *changelog.Log) error {
	m.mutex.Lock()
	record := m.streams[name]
	var sent streamRecord
	if record != nil {
		sent = *record
	}
	m.mutex.Unlock()
	if sent.anchor.LSN == 0 || sent.log == log {
		return nil
	}
	isErased, err := m.relay.IsAnchorErased(ctx, log, sent.anchor, sent.sentAt)
	if isErased {
		reason := fmt.Sprintf("the client has received LSN %s of timeline %d, but a failover or a restore of the publisher erased it", sent.anchor.LSN, sent.anchor.Timeline)
		if err = m.store.MarkLost(context.WithoutCancel(ctx), name, int64(sent.report.Generation), reason, sent.anchor.LSN); errors.As(err, new(*slot.LostError)) {
			err = nil
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil && record.anchor == sent.anchor {
		record.log = log
	}
	return err
}
