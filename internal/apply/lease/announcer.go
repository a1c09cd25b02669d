package lease

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

// requestTimeout limits a request to a relay, including its connection.
const requestTimeout = 2 * time.Second

// announcer sends the process's state to all relays, after each change and at each renewalInterval, and keeps their answers.
type announcer struct {
	stop    func()
	changed chan struct{}
	// firstResult is closed once a relay has answered, or all have failed.
	firstResult      chan struct{}
	closeFirstResult func()

	mutex   sync.Mutex
	request protocol.ApplierRequest
	relays  map[string]*relayState // by address
}

type relayState struct {
	client       *protocol.Client // nil after an error
	isPending    bool
	response     protocol.ApplierResponse
	responseTime time.Time
	err          error
}

func startAnnouncer(ctx context.Context, cfg *config.Config, subscriptionName string, isActive bool) *announcer {
	host, _ := os.Hostname() // only for display
	a := &announcer{changed: make(chan struct{}, 1), firstResult: make(chan struct{}), relays: map[string]*relayState{}, request: protocol.ApplierRequest{
		SlotRequest: protocol.SlotRequest{Subscription: subscriptionName}, Applier: protocol.Applier{ID: protocol.ApplierID(rand.Uint64()), Host: host, IsActive: isActive},
	}}
	if !isActive {
		a.request.Error = errConnecting.Error()
	}
	a.closeFirstResult = sync.OnceFunc(func() { close(a.firstResult) })
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	a.stop = func() {
		cancel()
		group.Wait()
		for _, relay := range a.relays {
			relay.closeClient()
		}
	}
	group.Go(func() {
		defer isolation.ContainPanic(ctx)
		for ctx.Err() == nil {
			if current, err := cfg.Reload(); err == nil { // relays come and go
				cfg = current
			}
			a.startRequests(ctx, cfg, &group)
			select {
			case <-a.changed:
			case <-time.After(renewalInterval):
			case <-ctx.Done():
			}
		}
	})
	return a
}

func (r *relayState) closeClient() {
	if r.client != nil {
		r.client.Close()
	}
	r.client = nil
}

// startRequests omits each relay whose last request is pending, so that a silent relay delays no other.
func (a *announcer) startRequests(ctx context.Context, cfg *config.Config, group *sync.WaitGroup) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range cfg.Relays {
		configured := &cfg.Relays[index]
		if a.relays[configured.Address] == nil {
			a.relays[configured.Address] = &relayState{}
		}
		if relay, request := a.relays[configured.Address], a.request; !relay.isPending {
			relay.isPending = true
			group.Go(func() {
				defer isolation.ContainPanic(ctx)
				response, err := relay.sendRequest(ctx, cfg, configured, request)
				a.recordResult(relay, response, err)
			})
		}
	}
}

func (r *relayState) sendRequest(ctx context.Context, cfg *config.Config, configured *config.Relay, request protocol.ApplierRequest) (response protocol.ApplierResponse, err error) {
	if r.client == nil {
		if r.client, err = protocol.NewClient(cfg, configured, credential.Identity{Role: credential.RoleSubscription, Name: request.Subscription}); err != nil {
			return response, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if response, err = r.client.AnnounceApplier(ctx, request); err != nil {
		r.closeClient()
	}
	return response, err
}

func (a *announcer) recordResult(relay *relayState, response protocol.ApplierResponse, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	relay.isPending, relay.err = false, err
	if err == nil {
		relay.response, relay.responseTime = response, time.Now()
	}
	for _, other := range a.relays {
		if err != nil && other.isPending {
			return
		}
	}
	a.closeFirstResult()
}

// setState changes the fields of protocol.ApplierRequest.
func (a *announcer) setState(isActive bool, epoch store.Epoch, cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.request
	a.request.IsActive, a.request.Epoch, a.request.Error = isActive, int64(epoch), ""
	if cause != nil {
		a.request.Error = cause.Error()
	}
	if a.request.IsActive != previous.IsActive || a.request.Epoch != previous.Epoch || (a.request.Error == "") != (previous.Error == "") {
		select {
		case a.changed <- struct{}{}:
		default:
		}
	}
}

// getResponse combines the responses that are at most maxAge old, and fails with errNoRelay if there is none.
func (a *announcer) getResponse(ctx context.Context, maxAge time.Duration) (combined protocol.ApplierResponse, _ error) {
	select {
	case <-a.firstResult:
	case <-ctx.Done():
		return combined, ctx.Err()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var responses []protocol.ApplierResponse
	var errs []error
	for _, address := range slices.Sorted(maps.Keys(a.relays)) {
		relay := a.relays[address]
		if errs = append(errs, relay.err); time.Since(relay.responseTime) <= maxAge {
			responses = append(responses, relay.response)
		}
	}
	if len(responses) == 0 {
		return combined, errors.Join(append([]error{errNoRelay}, errs...)...)
	}
	return combineResponses(responses), nil
}

// combineResponses returns the highest epoch and the shortest silence.
func combineResponses(responses []protocol.ApplierResponse) protocol.ApplierResponse {
	combined := responses[0]
	for _, response := range responses[1:] {
		combined.Silence = min(combined.Silence, response.Silence)
		if response.Epoch > combined.Epoch || response.Epoch == combined.Epoch && response.HasLease {
			combined.Epoch, combined.HasLease = response.Epoch, response.HasLease
		}
	}
	return combined
}
