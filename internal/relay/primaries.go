package relay

import (
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/statefile"
)

// handlePrimary needs no change log, so a relay that is still starting also answers.
func (s *server) handlePrimary(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var body protocol.PrimaryRequest
	if err := sender.readSlotRequest(request, protocol.MaxBodySize, &body, &body.Subscription); err != nil {
		return err
	}
	if _, err := s.config.findSubscription(body.Subscription); err != nil {
		return err
	}
	var response protocol.PrimaryResponse
	var err error
	if body.Epoch != 0 {
		var hasOtherEpoch bool
		if response.HasLaterEpoch, hasOtherEpoch = s.primaries.recordEpoch(&body, time.Now()); hasOtherEpoch {
			s.streams.wakeApplier(body.Subscription) // an idle applier sends no epoch
		}
	} else if response.SubscriberPrimary, err = s.primaries.recordPrimary(&body, s.logger); err != nil {
		return err
	}
	protocol.WriteResponse(writer, response, nil)
	return nil
}

// primaryRegistry stores the latest primary of each subscriber, in two equal files, and keeps its highest epoch in memory.
type primaryRegistry struct {
	filesystem vfs.FS
	path       string

	mutex         sync.Mutex
	primaries     map[string]protocol.SubscriberPrimary // nil until the first request
	isSaved       bool
	hasSaveFailed bool
	epochs        map[string]observedEpoch
}

type observedEpoch struct {
	epoch           int64
	lastRequestTime time.Time
}

// recordEpoch implements protocol.PrimaryResponse.HasLaterEpoch. An epoch is a reading of a subscriber's clock, so a
// higher one whose applier had stopped before the request's started does not count. hasOtherEpoch reports that the last recorded one differs.
func (r *primaryRegistry) recordEpoch(request *protocol.PrimaryRequest, now time.Time) (hasLaterEpoch, hasOtherEpoch bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	highest := r.epochs[request.Subscription]
	if highest.epoch > request.Epoch && now.Sub(highest.lastRequestTime) < request.EpochAge {
		return true, true
	}
	if r.epochs == nil {
		r.epochs = map[string]observedEpoch{}
	}
	r.epochs[request.Subscription] = observedEpoch{epoch: request.Epoch, lastRequestTime: now}
	return false, highest.epoch != request.Epoch
}

func (r *primaryRegistry) listPaths() []string { return []string{r.path, r.path + "_copy"} }

// recordPrimary succeeds on a full disk, which only the applier's progress frees. Each later request repeats the write.
func (r *primaryRegistry) recordPrimary(request *protocol.PrimaryRequest, logger *slog.Logger) (protocol.SubscriberPrimary, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.primaries == nil {
		if err := r.loadPrimaries(logger); err != nil {
			return protocol.SubscriberPrimary{}, err
		}
	}
	if stored := r.primaries[request.Subscription]; stored != request.Primary && !request.IsSupersededBy(stored) {
		r.primaries[request.Subscription] = request.Primary
		r.isSaved = false
	}
	if !r.isSaved {
		err := r.savePrimaries()
		if err != nil && !r.hasSaveFailed {
			logger.Error("cannot store the primaries of the subscribers; they are kept in memory", "error", err)
		}
		r.isSaved, r.hasSaveFailed = err == nil, err != nil
	}
	return r.primaries[request.Subscription], nil
}

// loadPrimaries reads the first intact file. If there is none, the requests of running appliers restore the contents.
func (r *primaryRegistry) loadPrimaries(logger *slog.Logger) error {
	primaries := map[string]protocol.SubscriberPrimary{}
	for _, path := range r.listPaths() {
		if err := statefile.Load(r.filesystem, path, &primaries); errors.Is(err, statefile.ErrCorrupt) {
			logger.Error("a record of the subscribers' primaries is damaged", "error", err)
		} else if err != nil {
			return err
		} else if len(primaries) > 0 {
			break
		}
	}
	r.primaries = primaries
	return nil
}

func (r *primaryRegistry) savePrimaries() error {
	for _, path := range r.listPaths() {
		if err := statefile.Save(r.filesystem, path, r.primaries); err != nil {
			return err
		}
	}
	return nil
}
