package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/copyqueue"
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

// server answers the HTTP requests of appliers, commands and peers.
type server struct {
	*relay
	authenticator authenticator
	administrator slotAdministrator
	primaries     primaryRegistry
	copyQueue     copyqueue.Queue
}

func newServer(r *relay) *server {
	return &server{
		relay: r, authenticator: authenticator{config: r.config}, administrator: slotAdministrator{r},
		primaries: primaryRegistry{filesystem: r.filesystem, path: filepath.Join(r.settings.DataDirectory, primariesFile)},
	}
}

// serveRequests returns when ctx is done and all requests have ended.
func (s *server) serveRequests(ctx context.Context, listener net.Listener) error {
	var activeRequests sync.RWMutex // read-locked by each request; Server.Close waits for none
	mux := http.NewServeMux()
	bridge := &releaseBridge{server: s}
	for pattern, handle := range map[string]handler{
		"POST " + protocol.PathStream:       s.handleStream,
		"POST " + protocol.PathCopySnapshot: s.handleSnapshot,
		"POST " + protocol.PathCopyRange:    s.handleRange,
		"POST " + protocol.PathPreview:      s.newPreviewHandler(),
		"POST " + protocol.PathWrittenRows:  s.handleWrittenBlocks,
		"POST " + protocol.PathLog:          s.handleLog,
		"POST " + protocol.PathReport:       s.handleReport,
		"POST " + protocol.PathResetSlot:    s.handleReset,
		"POST " + protocol.PathDropSlot:     s.newSlotHandler(s.administrator.dropSlot),
		"POST " + protocol.PathStandby:      s.newSlotHandler(s.administrator.checkStandby),
		"POST " + protocol.PathAdoptSlot:    newOperationHandler(s, operation.adoptSlot),
		"POST " + protocol.PathRewind:       newOperationHandler(s, operation.rewindSlot),
		"POST " + protocol.PathPosition:     newOperationHandler(s, operation.checkAdmission),
		"POST " + protocol.PathTargets:      newOperationHandler(s, operation.listTargets),
		"POST " + protocol.PathRoots:        newOperationHandler(s, operation.describeRoots),
		"POST " + protocol.PathBaseline:     newOperationHandler(s, operation.describeBaseline),
		"POST " + protocol.PathRenames:      newOperationHandler(s, operation.listRenames),
		"POST " + protocol.PathVerdicts:     newOperationHandler(s, operation.findVerdicts),
		"POST " + protocol.PathOrigins:      newOperationHandler(s, operation.readOrigins),
		"POST " + protocol.PathSequences:    newOperationHandler(s, operation.readSequences),
		"POST " + protocol.PathPrimary:      s.handlePrimary,
		"POST " + protocol.PathWaiter:       s.newSlotHandler(s.announceWaiter),
		"POST " + protocol.PathApplier:      s.handleApplier,
		"POST " + protocol.PathWake:         s.handleWake,
		"GET " + protocol.PathStatus:        s.handleStatus,
		"GET " + protocol.PathData:          s.handleData,

		"GET " + protocol.PathCommonStatus:   bridge.handleCommonStatus,
		"GET " + protocol.PathPreviousStatus: bridge.handlePreviousStatus,
		"POST /{version}/report":             bridge.handleOtherReport,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			activeRequests.RLock()
			defer activeRequests.RUnlock()
			sender, err := s.authenticator.authenticateRequest(request)
			if err = errors.Join(err, ctx.Err()); err == nil {
				err = handle(writer, request, sender)
			}
			if err != nil {
				protocol.WriteResponse(writer, nil, convertLostError(err))
			}
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		protocol.WriteResponse(writer, nil, protocol.NewVersionError(s.name))
	})
	httpServer := &http.Server{
		Handler: mux, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: attachConnection,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	err := httpServer.Serve(listener)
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

func (s *server) handleStatus(writer http.ResponseWriter, _ *http.Request, sender caller) error {
	protocol.WriteResponse(writer, s.getVisibleStatus(sender), nil)
	return nil
}

func (s *server) getVisibleStatus(sender caller) protocol.Status {
	if sender.identity.Role == credential.RoleSubscription {
		return s.getSubscriptionStatus(sender.identity.Name)
	}
	status := s.getStatus()
	if sender.identity.Role == credential.RoleRelay {
		for index := range status.Slots {
			status.Slots[index] = status.Slots[index].GetPeerView()
		}
	}
	return status
}

func (s *server) handleData(writer http.ResponseWriter, request *http.Request, sender caller) error {
	if err := sender.requireRole(credential.RoleRelay); err != nil {
		return err
	}
	// The deadline of the request would otherwise cancel its context during a long response.
	if err := http.NewResponseController(writer).SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	transfer.NewHandler(s.store.OpenCheckpoint, s.store.ListFingerprints, s.logger).ServeHTTP(writer, request)
	return nil
}

func (s *server) handleReport(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var report protocol.Report
	if err := sender.readSlotRequest(request, maxSmallRequestSize, &report, &report.Subscription); err != nil {
		return err
	}
	local := s.getRelayStatus()
	receipt := protocol.ReportReceipt{Time: readClock(), PreviewXIDs: s.listPreviewXIDs(), RelayStall: local.DescribeStall()}
	receipt.IntervalFactor = getIntervalFactor(len(s.config.getConfig().Subscriptions))
	receipt.ReachedPeers = s.peers.ListReachedNames()
	if _, err := s.config.getConfig().GetSubscription(report.Subscription); err == nil {
		receipt.HasStandby = s.appliers.RecordReport(&report, time.Now())
		if report.NeedsCopyTurn {
			receipt.CopyQueuePosition = s.copyQueue.RequestTurn(report.Subscription, time.Now())
		} else {
			s.copyQueue.EndTurn(report.Subscription)
		}
	}
	protocol.WriteResponse(writer, receipt, convertLostError(s.administrator.acceptReport(request.Context(), report)))
	return nil
}

func (s *server) handleReset(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var body protocol.ResetRequest
	if err := sender.readSlotRequest(request, maxSmallRequestSize, &body, &body.Subscription); err != nil {
		return err
	}
	protocol.WriteResponse(writer, struct{}{}, s.administrator.resetSlot(request.Context(), &body, sender))
	return nil
}

func (s *server) newSlotHandler(operation func(ctx context.Context, name string, sender caller) error) handler {
	return func(writer http.ResponseWriter, request *http.Request, sender caller) error {
		var slotRequest protocol.SlotRequest
		if err := sender.readSlotRequest(request, maxSmallRequestSize, &slotRequest, &slotRequest.Subscription); err != nil {
			return err
		}
		protocol.WriteResponse(writer, struct{}{}, operation(request.Context(), slotRequest.Subscription, sender))
		return nil
	}
}

func (s *server) handleStream(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var streamRequest protocol.StreamRequest
	if err := sender.readSlotRequest(request, protocol.MaxBodySize, &streamRequest, &streamRequest.Subscription); err != nil {
		return err
	}
	err := protocol.ServeStream(request.Context(), writer, !sender.isLocal, func(ctx context.Context, output *protocol.Sender) error {
		err := s.serveSubscription(ctx, streamRequest, output)
		s.administrator.recordRefusal(ctx, &streamRequest, err)
		return convertLostError(err)
	})
	s.streams.logEnd(s.logger, streamRequest.Subscription, err)
	return nil
}

func (s *server) handleLog(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var logRequest protocol.LogRequest
	if err := errors.Join(sender.requireRole(credential.RoleOperator), protocol.ReadRequest(request, maxSmallRequestSize, &logRequest)); err != nil {
		return err
	}
	log := s.store.GetLog()
	if log == nil {
		return s.health.newNotReadyError()
	}
	after := logRequest.After
	if floor := log.GetFloor(); after == 0 {
		after = floor
	} else if after < floor {
		return protocol.NewError(protocol.CodeUnavailable, "LSN %s is below the floor %s of the change log of relay %s", after, floor, s.name)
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
