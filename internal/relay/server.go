package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/transfer"
)

const (
	// requestTimeout limits the TLS handshake and the reading of a request.
	requestTimeout = 10 * time.Second
	idleTimeout    = time.Minute
	// maxSmallRequestSize limits every request but a StreamRequest. Reports are kept in memory and
	// returned in one status response.
	maxSmallRequestSize = 256 << 10
)

// handler answers an authenticated request. If it returns an error, it has written nothing.
type handler func(writer http.ResponseWriter, request *http.Request, sender caller) error

// serveRequests returns when ctx is done and all requests have ended.
func (r *relay) serveRequests(ctx context.Context, listener net.Listener) error {
	var activeRequests sync.RWMutex // read-locked by each request; Server.Close waits for none
	mux := http.NewServeMux()
	for pattern, handle := range map[string]handler{
		"POST " + protocol.PathStream:       r.handleStream,
		"POST " + protocol.PathCopySnapshot: r.handleSnapshot,
		"POST " + protocol.PathCopyRange:    r.handleRange,
		"POST " + protocol.PathPreview:      r.newPreviewHandler(),
		"POST " + protocol.PathLog:          r.handleLog,
		"POST " + protocol.PathReport:       r.handleReport,
		"POST " + protocol.PathResetSlot:    r.newSlotHandler(r.resetSlot),
		"POST " + protocol.PathDropSlot:     r.newSlotHandler(r.dropSlot),
		"POST " + protocol.PathAdoptSlot:    newOperationHandler(r, operation.adoptSlot),
		"POST " + protocol.PathVerdicts:     newOperationHandler(r, operation.findVerdicts),
		"POST " + protocol.PathOrigins:      newOperationHandler(r, operation.readOrigins),
		"POST " + protocol.PathSequences:    newOperationHandler(r, operation.readSequences),
		"POST " + protocol.PathPrimary:      r.handlePrimary,
		"GET " + protocol.PathStatus:        r.handleStatus,
		"GET " + protocol.PathData:          r.handleData,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			activeRequests.RLock()
			defer activeRequests.RUnlock()
			sender, err := r.authenticateRequest(request)
			if err = errors.Join(err, ctx.Err()); err == nil {
				err = handle(writer, request, sender)
			}
			if err != nil {
				protocol.WriteResponse(writer, nil, convertLostError(err))
			}
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		protocol.WriteResponse(writer, nil, protocol.NewVersionError(r.name))
	})
	server := &http.Server{
		Handler: mux, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: attachConnection,
		ErrorLog: slog.NewLogLogger(r.logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err := server.Serve(listener)
	if ctx.Err() != nil {
		activeRequests.Lock()
		defer activeRequests.Unlock()
	}
	return err
}

// convertLostError gives the loss of a slot its protocol code.
func convertLostError(err error) error {
	if lost, isLost := errors.AsType[*slot.LostError](err); isLost {
		return &protocol.Error{Code: protocol.CodeLost, Message: lost.Error(), LSN: lost.LSN}
	}
	return err
}

func (r *relay) handleStatus(writer http.ResponseWriter, _ *http.Request, sender caller) error {
	status := r.getStatus()
	status.Slots = slices.DeleteFunc(status.Slots, func(current protocol.SlotStatus) bool { return sender.requireSlot(current.Name) != nil })
	protocol.WriteResponse(writer, status, nil)
	return nil
}

func (r *relay) handleData(writer http.ResponseWriter, request *http.Request, sender caller) error {
	if err := sender.requireRole(credential.RoleRelay); err != nil {
		return err
	}
	// The deadline of the request would otherwise cancel its context during a long response.
	if err := http.NewResponseController(writer).SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	transfer.NewHandler(r.store.OpenCheckpoint, r.logger).ServeHTTP(writer, request)
	return nil
}

func (r *relay) handleReport(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var report protocol.Report
	if err := protocol.ReadRequest(request, maxSmallRequestSize, &report); err != nil {
		return err
	}
	if err := sender.requireSlot(report.Subscription); err != nil {
		return err
	}
	protocol.WriteResponse(writer, protocol.ReportReceipt{Time: readClock(), PreviewXIDs: r.listPreviewXIDs()}, convertLostError(r.acceptReport(request.Context(), report)))
	return nil
}

func (r *relay) newSlotHandler(operation func(ctx context.Context, name string) error) handler {
	return func(writer http.ResponseWriter, request *http.Request, sender caller) error {
		var slotRequest protocol.SlotRequest
		if err := protocol.ReadRequest(request, maxSmallRequestSize, &slotRequest); err != nil {
			return err
		}
		if err := sender.requireSlot(slotRequest.Subscription); err != nil {
			return err
		}
		protocol.WriteResponse(writer, struct{}{}, operation(request.Context(), slotRequest.Subscription))
		return nil
	}
}

func (r *relay) handleStream(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var streamRequest protocol.StreamRequest
	if err := protocol.ReadRequest(request, protocol.MaxBodySize, &streamRequest); err != nil {
		return err
	}
	if err := sender.requireSlot(streamRequest.Subscription); err != nil {
		return err
	}
	err := protocol.ServeStream(request.Context(), writer, !sender.isLocal, func(ctx context.Context, output *protocol.Sender) error {
		err := r.serveSubscription(ctx, streamRequest, output)
		r.recordRefusal(ctx, streamRequest.Subscription, err)
		return convertLostError(err)
	})
	r.streams.logEnd(r.logger, streamRequest.Subscription, err)
	return nil
}

func (r *relay) handleLog(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var logRequest protocol.LogRequest
	if err := errors.Join(sender.requireRole(credential.RoleOperator), protocol.ReadRequest(request, maxSmallRequestSize, &logRequest)); err != nil {
		return err
	}
	log := r.store.GetLog()
	if log == nil {
		return r.newNotReadyError()
	}
	after := logRequest.After
	if floor := log.GetFloor(); after == 0 {
		after = floor
	} else if after < floor {
		return protocol.NewError(protocol.CodeUnavailable, "LSN %s is below the floor %s of the change log of relay %s", after, floor, r.name)
	}
	// The client receives the error.
	_ = protocol.ServeStream(request.Context(), writer, !sender.isLocal, func(ctx context.Context, output *protocol.Sender) error {
		reader, err := log.NewReader(ctx, after)
		if err != nil {
			return err
		}
		defer reader.Close()
		state := reader.GetState()
		err = output.SendInfo(protocol.StreamInfo{SystemID: log.GetEnd().SystemID, Encoding: state.Database.Encoding, IsTwoPhase: true})
		for messages := entry.AppendSchema(nil, state.ToChange()); err == nil; {
			if err = output.SendMessages(messages); err == nil {
				messages, err = reader.Next(ctx)
			}
		}
		return err
	})
	return nil
}
