package snapshot

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

func TestCandidates(t *testing.T) {
	t.Parallel()
	const endLSN = 90
	var messages []byte
	for _, header := range []entry.Header{
		{Kind: entry.Commit, XID: 11, LSN: 10}, {Kind: entry.Prepare, XID: 12, LSN: 20}, {Kind: entry.Commit, XID: 13, LSN: 30},
		{Kind: entry.RollbackPrepared, XID: 14, LSN: 40}, {Kind: entry.CommitPrepared, XID: 12, LSN: 50}, {Kind: entry.Commit, XID: 15, LSN: 60},
	} {
		header.EndLSN = header.LSN + 8
		if messages = entry.AppendBegin(messages, &header); header.XID == 15 {
			messages = entry.AppendOmitted(messages, entry.Omitted{XIDs: []pg.XID{16}})
		}
		messages = entry.AppendEnd(messages)
	}
	for text, expectedLSN := range map[string]pg.LSN{ // 0 if the snapshot is inexact
		"17:17:": endLSN, "11:11:": 10, "12:13:12": 30, "12:15:12": 50, "14:15:14": 60,
		"11:14:11,12": 0, "12:17:12": 0, "16:16:": 0,
	} {
		xids, err := pg.ParseSnapshot(text)
		candidates := candidateList{{xids: xids, invisibleLSN: endLSN}}
		var header entry.Header
		if err == nil {
			err = entry.ForEachMessage(messages, func(message entry.Message) error { return candidates.observeMessage(&header, message) })
		}
		if actual := candidates[0]; err != nil || actual.isExact() != (expectedLSN != 0) || actual.isExact() && actual.invisibleLSN != expectedLSN {
			t.Errorf("snapshot %s: expected LSN %d, actual %+v, %v", text, expectedLSN, actual, err)
		}
	}
}
