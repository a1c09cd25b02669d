// Package appliers records which appliers of each subscription are running, so that a standby can tell whether it may take over.
// The records are only in memory, and no promise depends on them.
package appliers

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pgfanout/internal/protocol"
)

const (
	// MaxApplierCount limits the processes of one subscription that a Registry lists.
	MaxApplierCount = 64
	maxTextSize     = 1024
)

// Registry is safe for concurrent use.
type Registry struct {
	startTime time.Time

	mutex         sync.Mutex
	subscriptions map[string]*subscription
}

type subscription struct {
	epoch     int64
	hasLease  bool
	epochTime time.Time // of the last message with epoch
	// connectedTime is the time of the last report of an applier that was not disconnected.
	connectedTime time.Time
	processes     map[protocol.ApplierID]process
}

type process struct {
	protocol.Applier
	epoch       int64 // see protocol.ApplierRequest
	requestTime time.Time
}

// NewRegistry returns a Registry that counts every subscription as silent since startTime.
func NewRegistry(startTime time.Time) *Registry {
	return &Registry{startTime: startTime, subscriptions: map[string]*subscription{}}
}

// getSubscription requires the mutex. The result has no process that is gone.
func (r *Registry) getSubscription(name string, now time.Time) *subscription {
	s := r.subscriptions[name]
	if s == nil {
		s = &subscription{connectedTime: r.startTime, processes: map[protocol.ApplierID]process{}}
		r.subscriptions[name] = s
	}
	maps.DeleteFunc(s.processes, func(_ protocol.ApplierID, p process) bool { return now.Sub(p.requestTime) > protocol.MaxApplierSilence })
	return s
}

// recordEpoch keeps the highest epoch. An epoch is a reading of a subscriber's clock, so a lower one replaces that of an applier that is gone.
func (s *subscription) recordEpoch(epoch int64, hasLease bool, now time.Time) {
	if epoch == 0 || epoch < s.epoch && now.Sub(s.epochTime) <= protocol.MaxApplierSilence {
		return
	}
	s.hasLease = hasLease || s.hasLease && epoch == s.epoch
	s.epoch, s.epochTime = epoch, now
}

// RecordReport implements protocol.ReportReceipt.HasStandby.
func (r *Registry) RecordReport(report *protocol.Report, now time.Time) (hasStandby bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.getSubscription(report.Subscription, now)
	s.recordEpoch(report.Epoch, false, now)
	if report.Epoch != 0 && report.State != protocol.StateDisconnected {
		s.connectedTime = now
	}
	for _, p := range s.processes {
		hasStandby = hasStandby || !p.IsActive
	}
	return hasStandby
}

// RecordApplier answers request. It refuses a further process of a subscription that has MaxApplierCount.
func (r *Registry) RecordApplier(request *protocol.ApplierRequest, now time.Time) (protocol.ApplierResponse, error) {
	if len(request.Host) > maxTextSize {
		return protocol.ApplierResponse{}, protocol.NewError(protocol.CodeInvalid, "host has %d bytes, above the limit of %d", len(request.Host), maxTextSize)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.getSubscription(request.Subscription, now)
	if _, isKnown := s.processes[request.ID]; !isKnown && len(s.processes) >= MaxApplierCount {
		return protocol.ApplierResponse{}, protocol.NewError(protocol.CodeInvalid, "subscription %q already has the limit of %d appliers", request.Subscription, MaxApplierCount)
	}
	applier := request.Applier
	applier.Error = strings.Clone(applier.Error[:min(len(applier.Error), maxTextSize)])
	s.processes[request.ID] = process{Applier: applier, epoch: request.Epoch, requestTime: now}
	s.recordEpoch(request.Epoch, true, now)
	return protocol.ApplierResponse{Epoch: s.epoch, HasLease: s.hasLease, Silence: now.Sub(s.connectedTime)}, nil
}

// ListAppliers returns the subscription's processes that compete for its lease, by their hosts. It omits a superseded applier, which may have been killed.
func (r *Registry) ListAppliers(name string, now time.Time) (list []protocol.Applier) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.getSubscription(name, now)
	for _, p := range s.processes {
		if p.epoch == 0 || p.epoch >= s.epoch {
			list = append(list, p.Applier)
		}
	}
	slices.SortFunc(list, func(a, b protocol.Applier) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.ID, b.ID)) })
	return list
}
