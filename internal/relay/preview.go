package relay

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/semaphore"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/stream"
)

const (
	// maxPreviewStreamCount bounds the memory of previews, which is about 1 MiB for each stream.
	maxPreviewStreamCount = 64
	maxPreviewXIDCount    = 8
)

var errNoPreview = errors.New("the relay has no preview of the transaction for this subscription")

func (s *server) listPreviews() []*decode.Preview {
	if decoder := s.store.GetDecoder(); decoder != nil {
		return decoder.ListPreviews()
	}
	return nil
}

func (s *server) listPreviewXIDs() (xids []pg.XID) {
	previews := s.listPreviews()
	for _, preview := range previews[:min(len(previews), maxPreviewXIDCount)] {
		xids = append(xids, preview.XID)
	}
	return xids
}

func (s *server) newPreviewHandler() handler {
	streamSlots := semaphore.NewWeighted(maxPreviewStreamCount)
	return func(writer http.ResponseWriter, request *http.Request, sender caller) error {
		var previewRequest protocol.PreviewRequest
		if err := sender.readSlotRequest(request, maxSmallRequestSize, &previewRequest, &previewRequest.Subscription); err != nil {
			return err
		}
		active := s.streams.findStream(previewRequest.Subscription)
		previews := s.listPreviews()
		index := slices.IndexFunc(previews, func(preview *decode.Preview) bool { return preview.XID == previewRequest.XID })
		if index < 0 || active == nil || active.options.Load() == nil {
			return errNoPreview
		}
		options := *active.options.Load()
		if options.IsPaused() || len(options.PendingCopies) > 0 || !streamSlots.TryAcquire(1) {
			return errNoPreview
		}
		defer streamSlots.Release(1)
		file, err := s.filesystem.Open(previews[index].Path)
		if err != nil {
			return errNoPreview
		}
		defer file.Close()
		// The client receives the error.
		_ = protocol.ServeStream(request.Context(), writer, !sender.isLocal, func(ctx context.Context, output *protocol.Sender) error {
			go active.cancelAtEnd(ctx, output, errNoPreview)
			if err := output.SendInfo(protocol.StreamInfo{}); err != nil {
				return err
			}
			options.Send = output.SendMessages
			return stream.SendPreview(ctx, options, previews[index], file)
		})
		return nil
	}
}

func (s *server) handleWrittenBlocks(writer http.ResponseWriter, request *http.Request, sender caller) error {
	var blocks protocol.WrittenBlocks
	if err := sender.readSlotRequest(request, maxSmallRequestSize, &blocks, &blocks.Subscription); err != nil {
		return err
	}
	active := s.streams.findStream(blocks.Subscription)
	if active == nil || active.options.Load() == nil || !active.options.Load().Previews.SetWrittenBlocks(blocks) {
		return errNoPreview
	}
	protocol.WriteResponse(writer, struct{}{}, nil)
	return nil
}

// cancelAtEnd cancels output with cause when the stream ends, unless ctx ends first.
func (a *activeStream) cancelAtEnd(ctx context.Context, output *protocol.Sender, cause error) {
	select {
	case <-a.done:
		output.Cancel(cause)
	case <-ctx.Done():
	}
}
