package apply

import (
	"context"
	"errors"
	"fmt"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

// rewindPosition stores the position that a refusal with protocol.CodeRewind names, and returns
// errRestart. It returns any other cause unchanged. No connection may have written since state was
// recovered.
func rewindPosition(ctx context.Context, subscriberStore *store.Store, state *store.State, cause error) error {
	refusal, isRefusal := errors.AsType[*protocol.Error](cause)
	if !isRefusal || refusal.Code != protocol.CodeRewind {
		return cause
	}
	anchor := state.Position.GetAnchor()
	if refusal.LSN < anchor.LSN || refusal.LSN >= state.Position.LSN {
		return fmt.Errorf("the relay requested a rewind to %s, expected at least %s and less than %s", refusal.LSN, anchor.LSN, state.Position.LSN)
	}
	// The transactions that were prepared ahead are of the erased history too.
	if _, err := subscriberStore.RollBackPrepared(ctx, func(lsn pg.LSN) bool { return lsn >= state.Position.LSN }); err != nil {
		return err
	}
	state.Position.Timeline = anchor.Timeline
	state.Position.LSN = refusal.LSN
	if err := subscriberStore.ReplaceState(ctx, state); err != nil {
		return err
	}
	return errRestart
}
