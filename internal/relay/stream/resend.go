package stream

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// deliveryHistory implements publication.DeliveryHistory.
type deliveryHistory struct {
	ctx            context.Context
	sender         *Sender
	endLSN         pg.LSN // of the filter's state
	Positions      map[pg.OID]protocol.TablePosition
	positionStates map[pg.LSN]*schema.State

	// Nearby Prepare entries share one read of the log unless the slice may have changed between them.
	preparedState                *schema.State
	stableStartLSN, stableEndLSN pg.LSN // between which preparedState has the publications that are in force
}

func (s *Sender) NewDeliveryHistory(ctx context.Context, endLSN pg.LSN) *deliveryHistory {
	h := &deliveryHistory{ctx: ctx, sender: s, endLSN: endLSN, Positions: map[pg.OID]protocol.TablePosition{}, positionStates: map[pg.LSN]*schema.State{}}
	for _, position := range s.TablePositions {
		h.Positions[position.OID] = position
	}
	return h
}

func (h *deliveryHistory) ReadDeliveredState(prepareLSN pg.LSN, target pg.OID) (*schema.State, error) {
	if copyLSN := h.Positions[target].CopyLSN; copyLSN > prepareLSN {
		return h.readState(copyLSN)
	}
	if h.stableStartLSN <= prepareLSN && prepareLSN <= h.stableEndLSN {
		return h.preparedState, nil
	}
	h.preparedState, h.stableStartLSN, h.stableEndLSN = nil, prepareLSN, min(prepareLSN+changelog.MaxScanDistance, h.endLSN)
	err := h.sender.visitStates(h.ctx, prepareLSN, h.stableEndLSN, func(visited *schema.State) {
		if h.preparedState != nil {
			h.stableEndLSN = prepareLSN
		}
		h.preparedState = cmp.Or(h.preparedState, visited)
	})
	return h.preparedState, err
}

func (h *deliveryHistory) ReadSliceRemoval(prepareLSN pg.LSN, target pg.OID) (publication.SliceRemoval, error) {
	position := h.Positions[target]
	if position.SliceRemovalLSN <= prepareLSN {
		return publication.SliceRemoval{}, nil
	}
	state, err := h.readState(position.SliceRemovalLSN)
	sliceRemoval := publication.SliceRemoval{
		State: state, LSN: position.SliceRemovalLSN, Name: position.RetiredName.ToSchema(), StoredLSN: position.StoredLSN,
		IsParent: position.IsParent, RetiredLeaves: position.RetiredLeaves, HasLayout: position.HasLayout, AttachedTables: position.AttachedTables,
	}
	if err == nil && position.StoredLSN != 0 {
		sliceRemoval.StoredState, err = h.ReadRetainedState(position.StoredLSN)
	}
	return sliceRemoval, err
}

func (h *deliveryHistory) VisitTableVersions(table pg.OID, startLSN, endLSN pg.LSN, visit func(*schema.State)) error {
	return h.sender.visitSelectedStates(h.ctx, startLSN, min(endLSN, h.endLSN), visit, func(_ *schema.State, change *schema.Change) bool {
		return slices.ContainsFunc(change.Relations, func(relation schema.Relation) bool { return relation.Table.OID == table })
	})
}

// ReadRetainedState returns nil if the log no longer has lsn.
func (h *deliveryHistory) ReadRetainedState(lsn pg.LSN) (*schema.State, error) {
	state, err := h.readState(lsn)
	if errors.Is(err, changelog.ErrBelowFloor) {
		err = nil
	}
	return state, err
}

func (h *deliveryHistory) readState(lsn pg.LSN) (_ *schema.State, err error) {
	if lsn = min(lsn, h.endLSN); h.positionStates[lsn] == nil {
		h.positionStates[lsn], err = h.sender.ReadState(h.ctx, lsn)
	}
	return h.positionStates[lsn], err
}
