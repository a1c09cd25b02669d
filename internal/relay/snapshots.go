package relay

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/copysource"
)

var errSnapshotEnded = errors.New("the snapshot of the copy has ended")

// heldSnapshot is the snapshot of a stream's copy.
type heldSnapshot struct {
	*copysource.Snapshot
	ctx    context.Context // ends with the snapshot
	cancel func(cause error)
}

func (r *streamRegistry) findStream(name string) *activeStream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.streams[name]
}

func (s *server) handleSnapshot(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var snapshotRequest protocol.SnapshotRequest
	if err := sender.readSlotRequest(request, protocol.MaxBodySize, &snapshotRequest, &snapshotRequest.Subscription); err != nil {
		return err
	}
	active := s.streams.findStream(snapshotRequest.Subscription)
	if active == nil || active.options.Load() == nil {
		return errors.New("a snapshot needs an open stream")
	}
	// The client receives the error.
	_ = protocol.ServeStream(request.Context(), writer, !sender.isLocal, func(ctx context.Context, output *protocol.Sender) error {
		go s.cancelAtPrimaryChange(ctx, s.hosts.GetLastPrimary().Status.GetIncarnation(), output)
		return active.serveSnapshot(ctx, s.copyResources, &snapshotRequest, output)
	})
	return nil
}

// cancelAtPrimaryChange ends a snapshot, with its planning and its ranges, once the primary is not incarnation. A query
// that a failed machine never acknowledges would otherwise wait for TCP's retransmission timeout.
func (s *server) cancelAtPrimaryChange(ctx context.Context, incarnation pg.Incarnation, output *protocol.Sender) {
	for task.Sleep(ctx, interruptInterval) == nil {
		if s.hosts.GetLastPrimary().Status.GetIncarnation() != incarnation {
			output.Cancel(fmt.Errorf("%w, because the publisher's primary has changed", errSnapshotEnded))
			return
		}
	}
}

// serveSnapshot holds a snapshot until its client disconnects, another replaces it, or the stream ends.
func (a *activeStream) serveSnapshot(ctx context.Context, resources *copysource.CopyResources, request *protocol.SnapshotRequest, output *protocol.Sender) error {
	go a.cancelAtEnd(ctx, output, errSnapshotEnded)
	options := *a.options.Load()
	options.Staged = request.Staged
	snapshot, err := copysource.TakeSnapshot(ctx, options, resources, request.MaxConnectionCount)
	if err != nil {
		return convertLostError(options.Relay.HandleLogError(ctx, err))
	}
	defer snapshot.Close()
	held := &heldSnapshot{Snapshot: snapshot, ctx: ctx, cancel: output.Cancel}
	if previous := a.snapshot.Swap(held); previous != nil {
		previous.cancel(errSnapshotEnded)
	}
	defer a.snapshot.CompareAndSwap(held, nil)
	if err = errors.Join(output.SendInfo(protocol.StreamInfo{}), output.SendPlan(&snapshot.Plan)); err != nil {
		return err
	}
	snapshot.OpenConnections(ctx)
	return snapshot.Hold(ctx)
}

func (s *server) handleRange(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var rangeRequest protocol.RangeRequest
	if err := sender.readSlotRequest(request, maxSmallRequestSize, &rangeRequest, &rangeRequest.Subscription); err != nil {
		return err
	}
	var held *heldSnapshot
	if active := s.streams.findStream(rangeRequest.Subscription); active != nil {
		held = active.snapshot.Load()
	}
	if held == nil || held.Plan.Snapshot.ID != rangeRequest.SnapshotID {
		return errSnapshotEnded
	}
	// The client receives the error.
	_ = protocol.ServeStream(request.Context(), writer, !sender.isLocal, func(ctx context.Context, output *protocol.Sender) error {
		// Without the snapshot's connection, nothing would make the range yield its lock.
		defer context.AfterFunc(held.ctx, func() { output.Cancel(errSnapshotEnded) })()
		if err := output.SendInfo(protocol.StreamInfo{}); err != nil {
			return err
		}
		spooler := &largeRowSpooler{output: output, directory: s.settings.DataDirectory}
		result, err := held.SendRange(ctx, &rangeRequest, output.SendMessages, spooler.beginRow)
		if err != nil {
			return err
		}
		return output.SendRangeResult(result)
	})
	return nil
}
