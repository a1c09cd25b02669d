package slots

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/pgoutput/wire"
)

const (
	// handoverTimeout is the time for which a request waits for a holder, whose client may just have disconnected.
	handoverTimeout = time.Second
	retryInterval   = 50 * time.Millisecond
)

// Lease is one connection's exclusive use of a slot. Its methods must not be called concurrently.
type Lease struct {
	manager  *Manager
	name     string
	holder   slot.Holder
	revoke   func(cause error)
	isStored atomic.Bool // the row has named holder, and the lease has not begun to give it up
	// slot is the row after the lease's last change. The store may since have advanced its positions.
	slot        slot.Slot
	isTemporary bool // the row of a lost slot no longer tells
}

// Request asks for a lease.
type Request struct {
	Name string // see slot.JoinConsumerSlotName
	// ShouldWait waits for another holder until the context is done.
	ShouldWait bool
	// Revoke is called, possibly repeatedly, if the slot is lost, dropped or taken over during the lease.
	Revoke func(cause error)
	// keepsPeerHolder fails with errOtherHolder if the row names another relay, whether or not that relay answers.
	keepsPeerHolder bool
}

// Acquire returns a lease of an existing slot, which may be lost.
func (m *Manager) Acquire(ctx context.Context, request Request) (*Lease, error) {
	return m.acquireLease(ctx, request, func(current slot.Slot) (slot.Slot, error) {
		if current.Generation == 0 {
			return current, newAbsentError(current.Name)
		}
		return current, nil
	})
}

// Create returns the lease of a new slot, which retains the log from the result of findRestartLSN. The slot is temporary until
// Activate. findRestartLSN is called after the slots have been read.
func (m *Manager) Create(ctx context.Context, request Request, consumer *config.Consumer, findRestartLSN func() (pg.LSN, error)) (*Lease, error) {
	lease, err := m.acquireLease(ctx, request, func(current slot.Slot) (slot.Slot, error) {
		if current.Generation != 0 {
			return current, newDuplicateError(current.Name)
		}
		if count := len(m.ListSlots(consumer.Name)); count >= consumer.GetMaxSlots() {
			err := wire.NewError(wire.CodeLimitExceeded, "consumer %q already has %d replication slots", consumer.Name, count)
			err.Hint = "Drop a slot, or raise max_slots of the [[consumer]]."
			return current, err
		}
		restartLSN, err := findRestartLSN()
		if err != nil {
			return current, err
		}
		created, err := current.StartCopy(consumer.Publications, restartLSN, time.Now())
		created.Consumer.IsTemporary = true
		return created, err
	})
	if sqlconn.HasErrorCode(err, wire.CodeObjectInUse) {
		return nil, newDuplicateError(request.Name)
	}
	return lease, err
}

func getClientName(name string) string {
	_, slotName, _ := slot.SplitConsumerSlotName(name)
	return slotName
}

func newAbsentError(name string) error {
	return wire.NewError(sqlconn.CodeUndefinedObject, "replication slot %q does not exist", getClientName(name))
}

func newDuplicateError(name string) error {
	return wire.NewError(wire.CodeDuplicateObject, "replication slot %q already exists", getClientName(name))
}

func newActiveError(name, relayName string) error {
	return wire.NewError(wire.CodeObjectInUse, "replication slot %q is active for a connection to relay %s", getClientName(name), relayName)
}

func newLostError(lost slot.Slot) error {
	err := wire.NewError(wire.CodeNotInRequiredState, "replication slot %q is lost: %s", getClientName(lost.Name), lost.LostReason)
	err.Hint = "Drop the slot, create it again, and copy the tables from its snapshot."
	return err
}

func (m *Manager) acquireLease(ctx context.Context, request Request, transition func(slot.Slot) (slot.Slot, error)) (*Lease, error) {
	lease := &Lease{manager: m, name: request.Name, holder: slot.Holder{Relay: m.relayName, LeaseID: slot.LeaseID(rand.Uint64())}, revoke: request.Revoke}
	for deadline := time.Now().Add(handoverTimeout); ; {
		err := newActiveError(request.Name, m.relayName)
		if lease.register() {
			if err = lease.storeHolder(ctx, request, transition); err == nil {
				return lease, nil
			}
			lease.unregister()
		}
		if !sqlconn.HasErrorCode(err, wire.CodeObjectInUse) || !request.ShouldWait && time.Now().After(deadline) {
			return nil, err
		}
		if err := task.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

func (l *Lease) register() bool {
	l.manager.mutex.Lock()
	defer l.manager.mutex.Unlock()
	if l.manager.leases[l.name] != nil {
		return false
	}
	l.manager.leases[l.name] = l
	return true
}

func (l *Lease) unregister() {
	l.manager.mutex.Lock()
	defer l.manager.mutex.Unlock()
	delete(l.manager.leases, l.name)
}

var errOtherHolder = errors.New("the slot names another holder")

// storeHolder applies transition to the row, and makes it name the lease. A lost slot has no holder.
func (l *Lease) storeHolder(ctx context.Context, request Request, transition func(slot.Slot) (slot.Slot, error)) error {
	m := l.manager
	var observed slot.Slot
	var endedHolder slot.Holder
	for {
		err := l.updateRow(ctx, func(current slot.Slot) (next slot.Slot, err error) {
			switch observed = current; current.Consumer.Holder {
			case l.holder: // the write is being repeated
				return current, nil
			case slot.Holder{}, endedHolder:
			default:
				return current, errOtherHolder
			}
			if next = current; !current.Consumer.IsTemporary {
				next, err = transition(current)
			}
			if next.State != slot.StateLost {
				next.Consumer.Holder = l.holder
			}
			return next, err
		})
		switch holder := observed.Consumer.Holder; {
		case errors.Is(err, errOtherHolder) && holder.Relay != m.relayName && request.keepsPeerHolder:
			return err
		case errors.Is(err, errOtherHolder) && holder.Relay != m.relayName && m.relay.IsHeldByPeer(ctx, observed):
			return newActiveError(l.name, holder.Relay)
		case errors.Is(err, errOtherHolder):
			endedHolder = holder
		case err == nil && observed.Consumer.IsTemporary && holder != l.holder:
			if err := m.store.Drop(context.WithoutCancel(ctx), l.name); err != nil {
				return err
			}
			l.isTemporary = false
		default:
			l.isStored.Store(err == nil && l.slot.State != slot.StateLost)
			return err
		}
	}
}

// updateRow ignores the end of ctx, which would close the relay's shared connection.
func (l *Lease) updateRow(ctx context.Context, transition func(slot.Slot) (slot.Slot, error)) error {
	next, err := l.manager.store.Update(context.WithoutCancel(ctx), l.name, transition)
	if err != nil {
		return err
	}
	if l.slot = next; next.Consumer.Holder == l.holder {
		l.isTemporary = next.Consumer.IsTemporary
	}
	return nil
}

// checkHolder returns an error unless the row still belongs to the lease.
func (l *Lease) checkHolder(current slot.Slot) error {
	switch {
	case current.State == slot.StateLost:
		return newLostError(current)
	case current.Generation == 0:
		return newAbsentError(l.name)
	case current.Consumer.Holder != l.holder:
		return wire.NewError(wire.CodeObjectInUse, "replication slot %q has been taken over by another connection, or reset by a failover", getClientName(l.name))
	default:
		return nil
	}
}

// changeSlot durably applies change, unless the slot is lost or has another holder.
func (l *Lease) changeSlot(ctx context.Context, change func(*slot.Slot)) error {
	return l.updateRow(ctx, func(current slot.Slot) (slot.Slot, error) {
		err := l.checkHolder(current)
		change(&current)
		return current, err
	})
}

// IsTemporary reports whether Release drops the slot.
func (l *Lease) IsTemporary() bool { return l.isTemporary }

// GetSlot returns the row after the lease's last change.
func (l *Lease) GetSlot() slot.Slot { return l.slot }

// Activate completes a slot of Create, whose stream starts at position.
func (l *Lease) Activate(ctx context.Context, position pg.Position, isTemporary, isTwoPhase bool) error {
	return l.changeSlot(ctx, func(current *slot.Slot) {
		current.State, current.ConfirmedLSN = slot.StateActive, position.LSN
		current.Consumer = slot.ConsumerState{Holder: l.holder, IsTemporary: isTemporary, IsTwoPhase: isTwoPhase, Timeline: position.Timeline}
		if isTwoPhase {
			current.Consumer.TwoPhaseLSN = position.LSN
		}
	})
}

// SetTwoPhase takes effect at the start of the next stream, because only that tells which PREPAREs the client has passed.
func (l *Lease) SetTwoPhase(ctx context.Context, isTwoPhase bool) error {
	return l.changeSlot(ctx, func(current *slot.Slot) {
		if current.Consumer.IsTwoPhase = isTwoPhase; !isTwoPhase {
			current.Consumer.TwoPhaseLSN = 0
		}
	})
}

// Drop removes the slot, and ends the lease.
func (l *Lease) Drop(ctx context.Context) error {
	l.isStored.Store(false)
	defer l.unregister()
	return l.manager.store.Drop(context.WithoutCancel(ctx), l.name)
}

// Release ends the lease, and drops a temporary slot. After an error the row still names the lease, which prevents nothing.
func (l *Lease) Release(ctx context.Context) error {
	l.isStored.Store(false)
	defer l.unregister()
	isOwned := false
	err := l.updateRow(ctx, func(current slot.Slot) (slot.Slot, error) {
		isOwned = current.Generation == l.slot.Generation && (current.Consumer.Holder == l.holder || current.State == slot.StateLost)
		if isOwned && !current.Consumer.IsTemporary {
			current = l.addProgress(current)
			current.Consumer.Holder = slot.Holder{}
		}
		return current, nil
	})
	if err == nil && isOwned && l.isTemporary {
		return l.manager.store.Drop(context.WithoutCancel(ctx), l.name)
	}
	return err
}
