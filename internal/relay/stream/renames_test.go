package stream

import (
	"slices"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

func TestRevertedRenameIsListedInALaterPart(t *testing.T) {
	t.Parallel()
	log, err := changelog.Create(vfstest.NewMemory(), "log", pg.Position{SystemID: 1, Timeline: 1, LSN: 1}, itemState, changelog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	renamed := &schema.Table{OID: itemTable.OID, Name: itemTable.Name, Identity: itemTable.Identity, Columns: slices.Clone(itemTable.Columns)}
	renamed.Columns[0].Name = "renamed"
	renamedState := &schema.State{Database: itemState.Database, Publications: itemState.Publications, Relations: schema.NewRelationMap(schema.Relation{Table: renamed.Seal()})}
	for index, state := range []*schema.State{itemState, renamedState, itemState} {
		if err := log.Append(buildEntry(entry.Commit, pg.LSN(100*(index+1)), 0, entry.AppendSchema(nil, state.ToChange()))); err != nil {
			t.Fatal(err)
		}
	}
	for endLSN, expectedCount := range map[pg.LSN]int{110: 0, 310: 1} {
		request := protocol.RenamesRequest{LSN: 1, EndLSN: endLSN}
		var tables []protocol.TableName
		requestCount := 0
		for ; requestCount == 0 || request.ResumeLSN != 0; requestCount++ {
			page, err := ListRenames(t.Context(), log, []string{"items"}, false, request, time.Time{})
			if err != nil || page.ResumeLSN != 0 && page.ResumeLSN <= request.ResumeLSN {
				t.Fatalf("resume at %s: actual %+v, error %v", request.ResumeLSN, page, err)
			}
			tables, request.ResumeLSN = append(tables, page.Tables...), page.ResumeLSN
		}
		if len(tables) != expectedCount || requestCount < 2 {
			t.Errorf("up to %s: expected %d tables from several requests, actual %d from %d", endLSN, expectedCount, len(tables), requestCount)
		}
	}
}
