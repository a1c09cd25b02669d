package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/changelog"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/copysource"
	"pgfanout/internal/relay/peers"
	"pgfanout/internal/relay/stream"
)

// An applier is sent to another relay if this one has no log after startTimeout, or has not reached the
// applier's position after catchUpTimeout.
const (
	startTimeout   = time.Second
	catchUpTimeout = time.Second
)

// subscriptionStream admits one applier and serves it. It implements stream.Relay.
type subscriptionStream struct {
	*relay
	subscription *config.Subscription
	request      protocol.StreamRequest
	log          *changelog.Log
	generation   int64
	definition   slot.Slot // the argument of buildOptionsFor
}

// waitForLog returns the log, or nil if it is still closed after startTimeout. The wait prevents
// an error on the appliers while a relay starts.
func (s *server) waitForLog(ctx context.Context) *changelog.Log {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		if log := s.store.GetLog(); log != nil || s.health.getState().err != nil || task.Sleep(ctx, minRetryDelay) != nil {
			return log
		}
	}
}

func (s *server) serveSubscription(ctx context.Context, request protocol.StreamRequest, output *protocol.Sender) error {
	if request.Generation == 0 {
		_ = s.config.reloadFile() // a new slot must not get an outdated definition; the periodic reload logs a failure
	}
	subscription, err := s.config.findSubscription(request.Subscription)
	if err != nil {
		return err
	}
	opened := &subscriptionStream{relay: s.relay, subscription: subscription, request: request, log: s.waitForLog(ctx), generation: int64(request.Generation)}
	if err := s.checkEpoch(request.FollowedEpoch); err != nil {
		return err
	}
	// A lost slot is reported even without a log, because a bootstrap can wait for minutes.
	if opened.generation != 0 {
		if err := s.administrator.checkSlot(ctx, subscription.Name, opened.generation, request.Position.LSN); err != nil {
			return err
		}
	}
	if opened.log == nil {
		return s.health.newNotReadyError()
	}
	if opened.generation != 0 {
		if err := opened.followPublications(ctx); err != nil {
			return opened.HandleLogError(ctx, err)
		}
		subscription = opened.subscription
	}
	options, err := opened.buildOptions()
	options.Send, options.Previews = output.SendMessages, &stream.PreviewHistory{}
	if err == nil {
		err = cmp.Or(s.supervisor.checkPreferredRelay(subscription.Name), opened.checkErasedLogs())
	}
	if err != nil {
		return err
	}

	registered := s.streams.registerStream(subscription, output)
	defer s.streams.unregisterStream(registered)
	if request.Generation == 0 {
		err = opened.createSlot(ctx)
	} else {
		err = opened.resumeSlot(ctx, &options)
	}
	if err == nil {
		options.Generation = protocol.Generation(opened.generation)
		registered.options.Store(&options)
		s.slots.AdmitSession(subscription.Name, request.SessionID, opened.log)
		registered.generation.Store(opened.generation)
		s.refusals.removeRefusal(subscription.Name)
		err = output.SendInfo(protocol.StreamInfo{
			Generation: protocol.Generation(opened.generation), SystemID: opened.log.GetEnd().SystemID,
			Encoding: opened.log.GetState().Database.Encoding, IsTwoPhase: options.IsTwoPhase, Anchor: opened.findMissingAnchor(ctx),
			ResolvedLSNs: slices.DeleteFunc(request.ContendedLSNs, func(lsn pg.LSN) bool { return !opened.log.HasVerdict(lsn) }),
			ReleasedLSN:  getReleasedLSN(s.slots.GetSlot(subscription.Name)), FollowedEpoch: opened.getFollowedEpoch(),
			KeepaliveDelay: getKeepaliveDelay(len(s.config.getConfig().Subscriptions)), Switches: opened.definition.ListSwitchIDs(),
		})
	}
	if err == nil {
		options.Logger.Info("stream started", "generation", opened.generation, "lsn", options.Position)
		spooled := options // snapshot requests read options, and have their own senders
		spooled.BeginLargeRow = (&largeRowSpooler{output: output, directory: opened.settings.DataDirectory}).beginRow
		if len(options.Staged) > 0 {
			err = copysource.RunSwitch(ctx, spooled, s.copyResources)
		} else {
			err = stream.Run(ctx, spooled)
		}
	}
	return opened.HandleLogError(ctx, err)
}

func (s *subscriptionStream) buildOptions() (stream.Sender, error) {
	if s.request.Generation == 0 {
		return s.buildOptionsFor(slot.Slot{Publications: s.subscription.Publications})
	}
	return s.buildOptionsFor(s.slots.GetSlot(s.subscription.Name))
}

// buildOptionsFor takes the publications from definition.
func (s *subscriptionStream) buildOptionsFor(definition slot.Slot) (stream.Sender, error) {
	s.definition = definition
	options := stream.Sender{
		Log: s.log, Relay: s, Router: &s.router, ToastValues: s.toastValues, Logger: s.logger.With("subscription", s.subscription.Name),
		IsTwoPhase: s.subscription.IsTwoPhase(), OnCorruption: s.health.recordCorruption, ErasedLogs: s.store.ErasedLogs,
	}
	if err := s.setPublications(&options, definition); err != nil {
		return options, err
	}
	options.Staged = s.request.Staged
	options.KeepsPartitions = s.request.KeepsPartitions
	if s.request.Generation == 0 {
		return options, nil
	}
	options.Position = s.request.Position.LSN
	options.PreparesToResend = slices.Compact(slices.Sorted(slices.Values(s.request.PreparesToResend)))
	if options.Position == 0 || slices.ContainsFunc(options.PreparesToResend, func(lsn pg.LSN) bool { return lsn == 0 || lsn >= options.Position }) {
		return options, protocol.NewError(protocol.CodeBlocked, "invalid stream request: expected 0 < prepares_to_resend < position, actual position %s", options.Position)
	}
	for _, table := range s.request.CopyTables {
		options.PendingCopies = append(options.PendingCopies, entry.PendingCopy{Table: table.ToSchema(), Mode: table.Mode, LSN: table.LSN, IsRequested: table.IsRequested})
	}
	s.addRewoundTables(&options)
	options.PreparedLSNs = slices.Concat(s.request.PreparedLSNs, options.PreparesToResend)
	options.TablePositions = s.request.TablePositions
	options.MarksAllResolved = s.request.MarksAllResolved
	options.SkippedLSNs = s.request.SkippedLSNs
	options.SeparateLeaves = s.request.SeparateLeaves
	return options, nil
}

func (s *subscriptionStream) createSlot(ctx context.Context) error {
	created, err := s.slots.Update(ctx, s.subscription.Name, func(current slot.Slot) (slot.Slot, error) {
		oldestActiveLSN, oldestActiveErr := s.getOldestActiveLSN(s.hosts.GetLastPrimary().Status.Timeline)
		// Staged rows need the log from the oldest active LSN of an earlier attempt, unless that would endanger the slot.
		if earlier := current.RestartLSN; earlier >= s.log.GetFloor() && earlier < oldestActiveLSN && uint64(oldestActiveLSN-earlier) < uint64(s.config.getConfig().MaxSlotLag)/2 {
			oldestActiveLSN = earlier
		}
		next, err := current.StartCopy(s.subscription.Publications, oldestActiveLSN, time.Now())
		next.IsTwoPhase = s.subscription.IsTwoPhase()
		if err != nil {
			return current, err
		}
		return next, cmp.Or(s.checkLogContinues(), oldestActiveErr)
	})
	s.generation = created.Generation
	return err
}

// checkSubscriber returns nil if the subscriber's rows are those of its slot at the request's position.
func (s *subscriptionStream) checkSubscriber(ctx context.Context, options stream.Sender) error {
	if err := checkDefinition(s.definition, s.subscription); err != nil {
		return err
	}
	return s.checkHistory(ctx, options)
}

// checkHistory is checkSubscriber without the configuration.
func (s *subscriptionStream) checkHistory(ctx context.Context, options stream.Sender) error {
	name := s.subscription.Name
	if actual, expected := s.request.Position.SystemID, s.log.GetEnd().SystemID; actual != expected {
		return &slot.LostError{Name: name, Reason: fmt.Sprintf("the subscriber replicated system identifier %d, expected %d", actual, expected)}
	}
	return s.checkPosition(ctx, options)
}

func (s *subscriptionStream) resumeSlot(ctx context.Context, options *stream.Sender) error {
	name := s.subscription.Name
	position := s.request.Position
	err := s.checkSubscriber(ctx, *options)
	if protocol.HasCode(err, protocol.CodeRewind) {
		return cmp.Or(s.recordRewind(ctx), err)
	}
	if err == nil && findReleasedPrepare(s.slots.GetSlot(name), options) != 0 {
		options.CopyableLSNs, err = options.ListCopyablePrepares(ctx)
	}
	// Another relay may have sent a verdict that this one has yet to receive.
	if err == nil && findReleasedPrepare(s.slots.GetSlot(name), options) != 0 {
		if err = s.waitForFlushedWAL(ctx); err == nil {
			options.CopyableLSNs, err = options.ListCopyablePrepares(ctx)
		}
	}
	if err != nil {
		return err
	}

	if lsn := findReleasedPrepare(s.slots.GetSlot(name), options); lsn != 0 {
		reason := fmt.Sprintf("the subscriber needs the transaction that was prepared at %s again, but its change log exceeded max_slot_lag or max_log_size", lsn)
		return s.slots.MarkLost(ctx, name, s.generation, reason, lsn)
	}
	// A copy can replace a Prepare entry, but another relay that has it is faster.
	floorLSN := s.log.GetFloor()
	requiredLSN := position.LSN
	if resent := options.PreparesToResend; len(resent) > 0 && !options.IsPaused() && s.MayPeerHave(resent[0]) {
		requiredLSN = resent[0]
	}
	if requiredLSN < floorLSN {
		return &stream.ReadError{LSN: requiredLSN, Cause: changelog.ErrBelowFloor}
	}
	// DDL can make the applier request a pending PREPARE again.
	oldestLSN := position.LSN
	for _, lsn := range options.PreparedLSNs {
		needsOnlyVerdict := slices.Contains(options.SkippedLSNs, lsn) && !slices.Contains(options.PreparesToResend, lsn)
		if lsn >= floorLSN && !needsOnlyVerdict {
			oldestLSN = min(oldestLSN, lsn)
		}
	}
	if report := s.slots.GetReport(name); report.RestartLSN > oldestLSN || report.ConfirmedLSN > position.LSN {
		s.slots.DiscardReport(name) // the subscriber was restored from a backup
	}
	// Without a primary the log can still be drained, unless the slot would have to retain more of it.
	if current := s.slots.GetSlot(name); oldestLSN < current.RestartLSN || position.LSN < current.ConfirmedLSN && s.canUseTables() {
		_, err = s.slots.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) { return current.Resume(s.generation, oldestLSN, position) })
	}
	return err
}

// waitForFlushedWAL returns nil once the log has all WAL that the primary had flushed at the call.
func (s *subscriptionStream) waitForFlushedWAL(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var err error
	for startTime := time.Now(); err == nil && !s.hosts.GetLastPrimary().ObservedAt.After(startTime); {
		err = task.Sleep(ctx, 50*time.Millisecond)
	}
	if err != nil || s.log.WaitForLSN(ctx, s.hosts.GetLastPrimary().Status.FlushLSN) != nil {
		return fmt.Errorf("the change log of relay %s ends at %s, and may lack the verdict of a prepared transaction", s.health.relayName, s.log.GetEnd().LSN)
	}
	return nil
}

// getReleasedLSN returns protocol.StreamInfo.ReleasedLSN.
func getReleasedLSN(current slot.Slot) pg.LSN { return min(current.ReleasedLSN, current.RestartLSN) }

// findReleasedPrepare returns a Prepare entry that the slot has given up, if the stream may need more than its verdict
// and no copy can replace it, or 0.
func findReleasedPrepare(current slot.Slot, options *stream.Sender) pg.LSN {
	lsns := options.PreparesToResend
	if len(options.PendingCopies) > 0 {
		lsns = options.PreparedLSNs
	}
	for _, lsn := range lsns {
		if lsn < getReleasedLSN(current) && !slices.Contains(options.CopyableLSNs, lsn) {
			return lsn
		}
	}
	return 0
}

// recordRewind stores that the request's position is of an erased history.
func (s *subscriptionStream) recordRewind(ctx context.Context) error {
	_, err := s.slots.Update(ctx, s.subscription.Name, func(current slot.Slot) (slot.Slot, error) {
		current.RewoundLSN = max(current.RewoundLSN, s.request.Position.LSN)
		return current, current.CheckGeneration(s.generation)
	})
	return err
}

// checkDefinition refuses a subscription whose rows would differ from those that it has received.
func checkDefinition(current slot.Slot, subscription *config.Subscription) error {
	if subscription.HasPublications(current.Publications) && current.IsTwoPhase == subscription.IsTwoPhase() {
		return nil
	}
	return protocol.NewBlockedError(failure.New(failure.CodeSlotDefinition,
		"slot %q was created with publications = %q and two_phase = %t, but the configuration has %q and %t",
		current.Name, current.Publications, current.IsTwoPhase, subscription.Publications, subscription.IsTwoPhase()), current.Name)
}

// HandleLogError marks the slot as lost if err shows that no relay can serve it.
func (s *subscriptionStream) HandleLogError(ctx context.Context, err error) error {
	s.health.recordCorruption(err)
	if gap, isGap := errors.AsType[*stream.GapError](err); isGap {
		return s.slots.MarkLost(ctx, s.subscription.Name, s.generation, gap.Error(), gap.LSN)
	}
	unreadable, isUnreadable := errors.AsType[*stream.ReadError](err)
	if !isUnreadable {
		return err
	}
	if s.MayPeerHave(unreadable.LSN) {
		return fmt.Errorf("relay %s: %w; another relay may have it", s.name, err)
	}
	return s.slots.MarkLost(ctx, s.subscription.Name, s.generation, "no relay can serve it: "+unreadable.Error(), unreadable.LSN)
}

// GetForeignPrepareFloor implements stream.Relay.
func (s *subscriptionStream) GetForeignPrepareFloor() pg.LSN {
	return pg.LSN(s.foreignPrepareFloor.Load())
}

// MayPeerHave implements stream.Relay.
func (s *subscriptionStream) MayPeerHave(lsn pg.LSN) bool {
	bootstrapID := s.store.GetMetadata().BootstrapID
	return slices.ContainsFunc(s.peers.ListPeers(), func(peer peers.Peer) bool { return !peer.HasLog(bootstrapID) || peer.Status.FloorLSN <= lsn })
}
