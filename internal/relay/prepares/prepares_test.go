package prepares

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/topology"
)

// model is a random change log with the expected answers.
type model struct {
	log        *changelog.Log
	prepares   map[pg.LSN]entry.Header
	verdicts   map[pg.LSN]entry.Kind
	unresolved map[pg.LSN][]pg.LSN // by position
}

func generateModel(t *testing.T) *model {
	const entryCount = 300
	log, err := changelog.Create(vfs.OS, t.TempDir(), pg.Position{Timeline: 1, LSN: 8}, &schema.State{}, changelog.Options{})
	topology.RequireNoError(t, err)
	t.Cleanup(func() { topology.RequireNoError(t, log.Close()) })
	m := &model{log, map[pg.LSN]entry.Header{}, map[pg.LSN]entry.Kind{}, map[pg.LSN][]pg.LSN{}}
	random := rand.New(rand.NewPCG(1, 2))
	var pending []pg.LSN
	for index := range entryCount {
		lsn := log.GetEnd().LSN + pg.LSN(random.IntN(3))*changelog.MaxScanDistance
		header := entry.Header{Kind: entry.Commit, Timeline: 1, LSN: lsn, EndLSN: lsn + 8}
		switch choice := random.IntN(8); {
		case choice == 0 || index == entryCount-1:
			header.Kind = entry.Heartbeat
			header.LSN = header.EndLSN
			header.PrepareLSN = append(slices.Clip(pending), 0)[0]
		case choice < 4:
			header.Kind = entry.Prepare
			pending = append(pending, lsn)
			m.prepares[lsn] = header
		case choice < 7 && len(pending) > 0:
			header.Kind = []entry.Kind{entry.CommitPrepared, entry.RollbackPrepared}[choice%2]
			header.PrepareLSN = pending[random.IntN(len(pending))]
			pending = slices.DeleteFunc(pending, func(lsn pg.LSN) bool { return lsn == header.PrepareLSN })
			m.verdicts[header.PrepareLSN] = header.Kind
		}
		topology.RequireNoError(t, log.Append(entry.AppendEnd(entry.AppendBegin(nil, &header))))
		m.unresolved[header.EndLSN] = slices.Clone(pending)
	}
	return m
}

func TestListUnresolvedAgreesWithTheModelAtEveryPosition(t *testing.T) {
	m := generateModel(t)
	for position, expected := range m.unresolved {
		actual, err := ListUnresolved(t.Context(), m.log, position)
		if err != nil || !slices.EqualFunc(actual, expected, func(header entry.Header, lsn pg.LSN) bool { return header.LSN == lsn }) {
			t.Fatalf("position %s: expected %v, actual %v, error %v", position, expected, actual, err)
		}
	}
}

func TestOnlyPrepareEntriesHaveHeadersAndVerdicts(t *testing.T) {
	m := generateModel(t)
	lsns := slices.AppendSeq(slices.AppendSeq([]pg.LSN{1, 1 << 60}, maps.Keys(m.prepares)), maps.Keys(m.unresolved))
	headers, err := FindHeaders(t.Context(), m.log, lsns)
	if err != nil || !maps.Equal(headers, m.prepares) {
		t.Fatalf("expected %d headers, actual %d, error %v", len(m.prepares), len(headers), err)
	}
	if verdicts, err := FindVerdicts(t.Context(), m.log, headers); err != nil || !maps.Equal(verdicts, m.verdicts) {
		t.Fatalf("expected %d verdicts, actual %d, error %v", len(m.verdicts), len(verdicts), err)
	}
}
