package relay

import (
	"errors"
	"net/http"
	"sync"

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
	primary, err := s.primaries.recordPrimary(&body)
	if err == nil {
		protocol.WriteResponse(writer, primary, nil)
	}
	return err
}

// primaryRegistry stores the latest primary of each subscriber.
type primaryRegistry struct {
	filesystem vfs.FS
	mutex      sync.Mutex // guards the file at path
	path       string
}

func (r *primaryRegistry) recordPrimary(request *protocol.PrimaryRequest) (protocol.SubscriberPrimary, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	primaries := map[string]protocol.SubscriberPrimary{}
	// Running appliers repeat their requests, which rebuilds a damaged file.
	if err := statefile.Load(r.filesystem, r.path, &primaries); err != nil && !errors.Is(err, statefile.ErrCorrupt) {
		return protocol.SubscriberPrimary{}, err
	}
	if stored := primaries[request.Subscription]; stored == request.Primary || request.IsSupersededBy(stored) {
		return stored, nil
	}
	primaries[request.Subscription] = request.Primary
	return request.Primary, statefile.Save(r.filesystem, r.path, primaries)
}
