package copysource

import (
	"errors"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/stream"
)

// A *ReadError would make the relay mark the slot as lost.
func TestSnapshotBelowTheFloorLosesNoSlot(t *testing.T) {
	sender := stream.Sender{Log: createLog(t), Publications: []string{"items"}}
	writer := switchWriter{copyPlanner: newCopyPlanner(&sender)}
	staged := protocol.StagedTables{Snapshot: protocol.CopySnapshot{OldestActiveLSN: sender.Log.GetFloor() - 1}}
	discard := func([]byte) error { return nil }
	if err := writer.sendMissingChanges(t.Context(), &staged, 150, &selection{state: itemState}, discard); err != nil {
		t.Errorf("snapshot without tables: expected no error, actual %v", err)
	}
	staged.Tables = []protocol.StagedTable{{TableName: protocol.NewTableName(itemTable.Name)}}
	err := writer.sendMissingChanges(t.Context(), &staged, 150, &selection{state: itemState}, discard)
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal || refusal.Code != protocol.CodeCopyOutdated {
		t.Errorf("snapshot with a table: expected the code %s, actual error %v", protocol.CodeCopyOutdated, err)
	}
}

func TestCopyListsPrepareBelowTheOldestActiveLSN(t *testing.T) {
	writer := switchWriter{copyPlanner: newCopyPlanner(&stream.Sender{Log: createLog(t), Publications: []string{"items"}, IsTwoPhase: true})}
	prepares, err := writer.listUnresolvedPrepares(t.Context(), &selection{state: itemState}, &protocol.CopySnapshot{OldestActiveLSN: 180}, 180)
	if err != nil || len(prepares) != 1 || prepares[0].LSN != 130 {
		t.Errorf("expected the Prepare entry at 130, actual %v, error %v", prepares, err)
	}
}
