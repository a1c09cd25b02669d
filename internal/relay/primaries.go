package relay

import (
	"errors"
	"net/http"
	"path/filepath"

	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/statefile"
)

// handlePrimary needs no change log, so a relay that is still starting also answers.
func (r *relay) handlePrimary(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var body protocol.PrimaryRequest
	if err := protocol.ReadRequest(request, protocol.MaxBodySize, &body); err != nil {
		return err
	}
	if err := sender.requireSlot(body.Subscription); err != nil {
		return err
	}
	if _, err := r.findSubscription(body.Subscription); err != nil {
		return err
	}
	primary, err := r.recordPrimary(&body)
	if err == nil {
		protocol.WriteResponse(writer, primary, nil)
	}
	return err
}

func (r *relay) recordPrimary(request *protocol.PrimaryRequest) (protocol.SubscriberPrimary, error) {
	r.primariesMutex.Lock()
	defer r.primariesMutex.Unlock()
	path := filepath.Join(r.settings.DataDirectory, primariesFile)
	primaries := map[string]protocol.SubscriberPrimary{}
	// Running appliers repeat their requests, which rebuilds a damaged file.
	if err := statefile.Load(r.filesystem, path, &primaries); err != nil && !errors.Is(err, statefile.ErrCorrupt) {
		return protocol.SubscriberPrimary{}, err
	}
	if stored := primaries[request.Subscription]; stored == request.Primary || request.IsSupersededBy(stored) {
		return stored, nil
	}
	primaries[request.Subscription] = request.Primary
	return request.Primary, statefile.Save(r.filesystem, path, primaries)
}
