// Package slotstore connects the slot state machine to the table pgfanout.slots. The table is the
// only authority, and every change is a compare-and-set on it, so relays never disagree on a slot.
// Appliers' reports are collected in memory and written in batches. A local copy of the table, in the
// format of package statefile, lets appliers drain the log while the publisher is down.
package slotstore

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/statefile"
)

// saveInterval is the time after which the local copy is saved if only positions have changed.
const saveInterval = 2 * time.Second

// localCopy is the last contents read from the table.
type localCopy struct {
	Incarnation pg.Incarnation `json:"incarnation"`
	ReadLSN     pg.LSN         `json:"read_lsn"` // the publisher had flushed it before Slots was read
	Slots       []slot.Slot    `json:"slots"`
	// FormerSlots holds the slots of an earlier incarnation, until their progress is recovered.
	FormerSlots []slot.Slot `json:"former_slots"`
	// Anchors holds what appliers have confirmed to this relay. UncheckedAnchors holds those of earlier
	// incarnations, until they are found in the log.
	Anchors          map[string]ConfirmedAnchor `json:"anchors"`
	UncheckedAnchors map[string]ConfirmedAnchor `json:"unchecked_anchors"`
	// DroppedNames lists the absent slots that no failover or restore can have erased.
	DroppedNames []string `json:"dropped_names"`
}

// Store is safe for concurrent use.
type Store struct {
	hosts      *hosts.Monitor
	data       *datastore.Store
	filesystem vfs.FS
	path       string
	logger     *slog.Logger

	synchronizedAt time.Time            // when Synchronize last wrote small advances
	reader         publisher.SlotReader // for readTable, whose calls share one connection
	activityLSN    atomic.Uint64

	saveMutex    sync.Mutex // guards the next three fields
	savedAt      time.Time
	saved        localCopy
	saveFailures *task.FailureLog

	mutex      sync.Mutex // guards the fields below
	local      localCopy
	findLocal  func(name string) slot.Slot // in local.Slots
	reports    map[string]*Report
	admissions map[string]admission
}

// New returns a store that starts with the local copy at path.
func New(monitor *hosts.Monitor, data *datastore.Store, filesystem vfs.FS, path string, logger *slog.Logger) *Store {
	s := &Store{
		hosts: monitor, data: data, filesystem: filesystem, path: path, logger: logger, saveFailures: task.NewFailureLog(logger, "save the local copy of the slots"),
		reports: map[string]*Report{}, admissions: map[string]admission{},
		local: localCopy{Anchors: map[string]ConfirmedAnchor{}, UncheckedAnchors: map[string]ConfirmedAnchor{}},
	}
	if err := statefile.Load(filesystem, path, &s.local); err != nil {
		logger.Warn("slots are unavailable until the publisher is reached", "error", err)
	}
	s.saved, s.findLocal = s.local, newSlotFinder(s.local.Slots)
	return s
}

// ListSlots returns the local copy of all slots, which the caller must not modify.
func (s *Store) ListSlots() []slot.Slot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.local.Slots
}

// GetSlot returns the local copy of a slot, which has Generation 0 if the slot is absent.
func (s *Store) GetSlot(name string) slot.Slot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findLocal(name)
}

func findSlot(slots []slot.Slot, name string) slot.Slot {
	for index := range slots { // slices.IndexFunc would copy each slot
		if slots[index].Name == name {
			return slots[index]
		}
	}
	return slot.Slot{Name: name}
}

// newSlotFinder returns findSlot for many names.
func newSlotFinder(slots []slot.Slot) func(name string) slot.Slot {
	indexes := make(map[string]int, len(slots))
	for index := range slots {
		indexes[slots[index].Name] = index
	}
	return func(name string) slot.Slot {
		if index, isFound := indexes[name]; isFound {
			return slots[index]
		}
		return slot.Slot{Name: name}
	}
}

// Update reads a slot from the table and durably replaces it with the result of transition, which is
// called again if another relay has changed the slot meanwhile.
func (s *Store) Update(ctx context.Context, name string, transition func(slot.Slot) (slot.Slot, error)) (next slot.Slot, err error) {
	err = s.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		for isWritten := false; ; {
			if err := s.readTable(ctx, conn, primary); err != nil || isWritten {
				return err
			}
			previous := s.GetSlot(name)
			if next, err = transition(previous); err != nil || previous.IsEqual(next) {
				return err
			}
			appliedCount, err := publisher.WriteSlots(ctx, conn, []publisher.SlotChange{{Previous: previous, Next: next}})
			if err != nil {
				return err
			}
			isWritten = appliedCount == 1
		}
	})
	s.SaveLocalCopy(0)
	return next, err
}

// ReadSlots renews the local copy, and returns it.
func (s *Store) ReadSlots(ctx context.Context) ([]slot.Slot, error) {
	err := s.hosts.UsePrimary(ctx, s.readTable)
	return s.ListSlots(), err
}

// MarkLost durably marks a slot as lost, unless its generation has changed. It returns the slot's
// *slot.LostError, or the error that prevented the change.
func (s *Store) MarkLost(ctx context.Context, name string, generation int64, reason string, lsn pg.LSN) error {
	lost, err := s.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) {
		return current.MarkLost(reason, lsn), current.CheckGeneration(generation)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", reason, err)
	}
	return lost.CheckGeneration(generation)
}

// Drop removes a slot from the table.
func (s *Store) Drop(ctx context.Context, name string) error {
	defer s.SaveLocalCopy(0)
	return s.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		if err := publisher.DeleteSlot(ctx, conn, name); err != nil {
			return err
		}
		s.DiscardReport(name)
		return s.readTable(ctx, conn, primary)
	})
}

// RecordActivity sets slot.WritePolicy.ActivityLSN.
func (s *Store) RecordActivity(lsn pg.LSN) { s.activityLSN.Store(uint64(lsn)) }

// Synchronize writes the reported progress within the limits of slot.GetWriteLimits, and returns all slots as
// they are then stored. Calls must not overlap.
func (s *Store) Synchronize(ctx context.Context, interval time.Duration, distance pg.LSN) ([]slot.Slot, error) {
	policy := slot.WritePolicy{ActivityLSN: pg.LSN(s.activityLSN.Load()), IsDue: time.Since(s.synchronizedAt) >= interval, MinDistance: distance}
	if policy.IsDue {
		s.synchronizedAt = time.Now()
	}
	return s.writeBatch(ctx, func(current slot.Slot) slot.Slot { return s.takeProgress(current, policy) })
}

// WriteLosses stores slots as lost, except those that have changed since they were read.
func (s *Store) WriteLosses(ctx context.Context, losses []slot.Slot) error {
	_, err := s.writeBatch(ctx, func(current slot.Slot) slot.Slot {
		if lost := findSlot(losses, current.Name); lost.Generation == current.Generation && lost.RestartLSN == current.RestartLSN {
			return current.MarkLost(lost.LostReason, lost.LostLSN)
		}
		return current
	})
	return err
}

// WriteReleases raises restart_lsn, except in the slots that have changed since they were read.
func (s *Store) WriteReleases(ctx context.Context, releases []slot.Slot) error {
	_, err := s.writeBatch(ctx, func(current slot.Slot) slot.Slot {
		if released := findSlot(releases, current.Name); released.HasSameState(current) && released.RestartLSN <= current.ConfirmedLSN {
			current.RestartLSN = max(current.RestartLSN, released.RestartLSN)
			current.ReleasedLSN = max(current.ReleasedLSN, released.RestartLSN)
		}
		return current
	})
	return err
}

func (s *Store) writeBatch(ctx context.Context, transition func(slot.Slot) slot.Slot) (slots []slot.Slot, err error) {
	err = s.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		if err := s.readTable(ctx, conn, primary); err != nil {
			return err
		}
		if slots = s.ListSlots(); !s.data.IsFollowing(primary) {
			return nil // transition depends on a log that may be of another history
		}
		if slots, err = applyTransition(ctx, conn, slots, transition); err == nil {
			s.replaceLocalCopy(primary, slots, s.local.FormerSlots)
		}
		return err
	})
	return slots, err
}

// applyTransition writes the slots that transition changes, and returns the table's contents.
func applyTransition(ctx context.Context, conn *pgx.Conn, slots []slot.Slot, transition func(slot.Slot) slot.Slot) ([]slot.Slot, error) {
	var changes []publisher.SlotChange
	for _, previous := range slots {
		if next := transition(previous); !previous.IsEqual(next) {
			changes = append(changes, publisher.SlotChange{Previous: previous, Next: next})
		}
	}
	if len(changes) == 0 {
		return slots, nil
	}
	if _, err := publisher.WriteSlots(ctx, conn, changes); err != nil {
		return nil, err
	}
	return publisher.ReadSlots(ctx, conn)
}

func (s *Store) readTable(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
	slots, err := s.reader.ReadSlots(ctx, conn)
	if err != nil {
		return err
	}
	// Only this function's callers write these fields of s.local, so they may read them without the mutex.
	former := s.local.FormerSlots
	if former == nil && s.local.Incarnation != primary.Status.GetIncarnation() {
		former = s.local.Slots
	}
	isFollowing := s.data.IsFollowing(primary)
	log := s.data.GetLog()
	if former != nil && isFollowing && log != nil {
		slots, err = applyTransition(ctx, conn, slots, func(current slot.Slot) slot.Slot {
			return recoverErasedProgress(current, findSlot(former, current.Name), log.GetFloor())
		})
		if err != nil {
			return err
		}
		former = nil
	}
	s.replaceLocalCopy(primary, slots, former)
	return nil
}

func (s *Store) replaceLocalCopy(primary hosts.Primary, slots, former []slot.Slot) {
	findCurrent := newSlotFinder(slots)
	s.mutex.Lock()
	previous, findPrevious := s.local, s.findLocal
	s.findLocal = findCurrent
	s.local.Incarnation = primary.Status.GetIncarnation()
	s.local.ReadLSN = primary.Status.FlushLSN
	s.local.Slots = slots
	s.local.FormerSlots = former
	s.local.updateAnchors(previous.Incarnation != s.local.Incarnation)
	s.local.updateDroppedNames(&previous)
	s.revokeAdmissions(previous.Slots, slots)
	s.mutex.Unlock()
	for _, current := range slots {
		known := findPrevious(current.Name)
		if known.Generation != 0 && known.Generation != current.Generation {
			s.logger.Info("slot is replaced", "subscription", current.Name, "generation", current.Generation, "previous_generation", known.Generation)
		}
		if current.State == slot.StateLost && !current.HasSameState(known) {
			s.logger.Error("slot is lost", "subscription", current.Name, "reason", current.LostReason, "lsn", current.LostLSN)
		}
	}
}

// SaveLocalCopy writes the local copy if that is due, or if the saved one has a slot below nextFloor: after a failover,
// only this file shows the progress for which the log was deleted.
func (s *Store) SaveLocalCopy(nextFloor pg.LSN) {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	next := s.local
	next.Anchors = maps.Clone(next.Anchors)
	next.UncheckedAnchors = maps.Clone(next.UncheckedAnchors)
	s.mutex.Unlock()
	isSaved := slices.EqualFunc(s.saved.Slots, next.Slots, func(saved, current slot.Slot) bool {
		return saved.HasSameState(current) && saved.RestartLSN >= min(current.RestartLSN, nextFloor)
	})
	if !isSaved || s.saved.Incarnation != next.Incarnation || time.Since(s.savedAt) >= saveInterval && next.ReadLSN != s.saved.ReadLSN {
		s.savedAt = time.Now()
		s.saved = next
		s.saveFailures.Record(statefile.Save(s.filesystem, s.path, next))
	}
}
