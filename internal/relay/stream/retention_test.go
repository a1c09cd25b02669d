package stream

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

type fixedFloorRelay struct {
	Relay
	floor pg.LSN
}

func (r fixedFloorRelay) GetForeignPrepareFloor() pg.LSN { return r.floor }

func TestLaggingStreamRetainsPrepareUntilItPassesTheVerdict(t *testing.T) {
	log := createLog(t)
	retention := prepareRetention{
		log: logSource{Log: log}, publications: []string{"items"}, relay: fixedFloorRelay{floor: 125},
		filter: publication.NewFilter([]string{"items"}, itemState, nil), rejectingStates: map[pg.LSN]*schema.State{},
	}
	foreign := entry.PendingPrepare{LSN: 100, Tables: entry.ChangedTables{itemTable.OID + 1}}
	own := entry.PendingPrepare{LSN: 110, Tables: entry.ChangedTables{itemTable.OID}}
	unknown := entry.PendingPrepare{LSN: 120, Tables: entry.ChangedTables{0}}
	recent := entry.PendingPrepare{LSN: 130}
	for _, step := range []struct {
		logEndLSN                 pg.LSN
		unresolved                []entry.PendingPrepare
		heartbeatLSN, expectedLSN pg.LSN
	}{
		{150, []entry.PendingPrepare{recent, unknown, own, foreign}, 140, foreign.LSN},
		{170, []entry.PendingPrepare{recent, unknown, foreign}, 150, own.LSN},
		{180, []entry.PendingPrepare{recent, foreign}, 160, own.LSN},
		{180, []entry.PendingPrepare{recent, foreign}, 170, unknown.LSN},
		{180, []entry.PendingPrepare{recent, foreign}, 180, recent.LSN},
		{190, []entry.PendingPrepare{foreign}, 200, 190},
	} {
		log.SetUnresolved(step.logEndLSN, step.unresolved)
		if actual := retention.findRetainedLSN(t.Context(), &entry.Header{EndLSN: step.heartbeatLSN, PrepareLSN: foreign.LSN}); actual != step.expectedLSN {
			t.Errorf("heartbeat at %d: expected %d, actual %d", step.heartbeatLSN, step.expectedLSN, actual)
		}
	}
}
