package relay

import (
	"context"
	"net/http"
	"time"

	"pgfanout/internal/protocol"
)

func (s *server) handleApplier(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var body protocol.ApplierRequest
	if err := sender.readSlotRequest(request, maxSmallRequestSize, &body, &body.Subscription); err != nil {
		return err
	}
	if _, err := s.config.findSubscription(body.Subscription); err != nil {
		return err
	}
	if !body.IsActive {
		s.streams.wakeApplier(body.Subscription) // the standby measures the silence of the active applier
	}
	response, err := s.appliers.RecordApplier(&body, time.Now())
	protocol.WriteResponse(writer, response, err)
	return nil
}

func (s *server) handleWake(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var body protocol.WakeRequest
	if err := protocol.ReadRequest(request, protocol.MaxBodySize, &body); err != nil {
		return err
	}
	for _, name := range body.Subscriptions {
		if err := sender.requireSlot(name); err != nil {
			return err
		}
		s.streams.wakeApplier(name)
	}
	protocol.WriteResponse(writer, struct{}{}, nil)
	return nil
}

func (s *server) announceWaiter(context.Context, string, caller) error {
	s.waiters.Announce(time.Now().Add(protocol.WaiterDuration))
	return nil
}
