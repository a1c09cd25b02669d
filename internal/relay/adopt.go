package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/prepares"
)

// adoptSlot creates the slot of a subscriber that has the rows up to the request's LSN.
func (o operation) adoptSlot(ctx context.Context, request protocol.AdoptRequest) (protocol.Adoption, error) {
	// The start of a new log lacks the transactions that ended before the catalog was loaded.
	consistentLSN := o.statistics.Load().ConsistentLSN
	if consistentLSN == 0 {
		return protocol.Adoption{}, o.health.newNotReadyError()
	}
	startLSN := max(o.log.GetFloor(), consistentLSN)
	lsn := cmp.Or(request.LSN, startLSN)
	if lsn < startLSN {
		return protocol.Adoption{}, protocol.NewError(protocol.CodeBlocked, "the change log of relay %s starts at %s, and does not reach back to %s", o.name, startLSN, lsn)
	}
	position, err := o.findPosition(ctx, lsn)
	if err != nil {
		return protocol.Adoption{}, err
	}
	adoption := protocol.Adoption{Position: position, Encoding: o.log.GetState().Database.Encoding, IsTwoPhase: o.subscription.IsTwoPhase(), Publications: o.subscription.Publications}
	if request.LSN != 0 {
		adoption.Unresolved, err = o.listUnresolved(ctx, request.LSN)
		if err != nil {
			return adoption, err
		}
	}
	restartLSN := position.LSN
	if len(adoption.Unresolved) > 0 {
		restartLSN = adoption.Unresolved[0].LSN
	}
	created, err := o.slots.Update(ctx, o.subscription.Name, func(current slot.Slot) (slot.Slot, error) {
		next, err := current.StartCopy(o.subscription.Publications, restartLSN, time.Now())
		if err != nil {
			return current, protocol.NewError(protocol.CodeBlocked, "slot %q is already %s; if no subscriber uses it, run `pgfanout drop %[1]s`", current.Name, current.State)
		}
		next.IsTwoPhase = adoption.IsTwoPhase
		return next, o.checkLogContinues()
	})
	adoption.Generation = protocol.Generation(created.Generation)
	if err == nil && restartLSN < o.log.GetFloor() {
		err = fmt.Errorf("relay %s has meanwhile deleted its change log at %s", o.name, restartLSN)
	}
	return adoption, err
}

func (o operation) findPosition(ctx context.Context, lsn pg.LSN) (pg.Position, error) {
	waitCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if o.log.WaitForLSN(waitCtx, lsn) != nil {
		return pg.Position{}, fmt.Errorf("the change log of relay %s ends at %s, before %s", o.name, o.log.GetEnd().LSN, lsn)
	}
	position := pg.Position{SystemID: o.log.GetEnd().SystemID, Timeline: o.log.GetEnd().Timeline, LSN: lsn}
	var err error
	position.Anchor, err = o.log.FindAnchor(ctx, position)
	return position, err
}

func (o operation) listUnresolved(ctx context.Context, lsn pg.LSN) ([]protocol.UnresolvedPrepare, error) {
	headers, err := prepares.ListUnresolved(ctx, o.log, lsn)
	if errors.Is(err, changelog.ErrBelowFloor) {
		return nil, protocol.NewError(protocol.CodeBlocked, "the change log of relay %s does not reach back to a transaction that is prepared at %s", o.name, lsn)
	}
	unresolved := make([]protocol.UnresolvedPrepare, len(headers))
	for index, header := range headers {
		unresolved[index] = protocol.UnresolvedPrepare{LSN: header.LSN, XID: header.XID, Time: header.Time}
	}
	return unresolved, err
}
