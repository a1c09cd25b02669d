package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
)

// parseWAL reads a script in which "a" commits transaction a, "a?" prepares it, "a+" and "a-" are its verdicts, and
// "|" advances the clock by a second. It also returns the receipts.
func parseWAL(script string) (records []WALRecord, receipts []Receipt) {
	kinds := map[string]WALKind{"": WALCommit, "?": WALPrepare, "+": WALCommitPrepared, "-": WALAbortPrepared}
	xids := map[string]pg.XID{}
	var now UnixMicroseconds
	for index, token := range strings.Fields(script) {
		if token == "|" {
			now += 1e6
			continue
		}
		name := token[:1]
		record := WALRecord{LSN: pg.LSN(10 * (index + 1)), Kind: kinds[token[1:]], Time: now}
		if record.Kind == WALCommit || record.Kind == WALPrepare {
			xids[name] = pg.XID(index + 1)
		}
		if record.XID = xids[name]; record.Kind == WALPrepare {
			record.GID = name
		} else if key := 2 * int32(name[0]-'a'); record.Kind != WALAbortPrepared {
			receipts = append(receipts, Receipt{Key: key, XID: record.XID}, Receipt{Key: key + 1, XID: record.XID})
		}
		records = append(records, record)
	}
	return records, receipts
}

// newScriptedRecord returns a record in which the transactions d and e are migrations.
func newScriptedRecord(publisherScript, subscriberScript string) *Record {
	record := &Record{}
	record.PublisherWAL, record.PublisherReceipts = parseWAL(publisherScript)
	record.Transactions = make([]Transaction, len(record.PublisherReceipts)/2)
	for _, receipt := range record.PublisherReceipts {
		id := receipt.Key / 2
		record.Transactions[id] = Transaction{Region: BothRegions, XID: receipt.XID, IsCommitSent: true, IsMigration: id == 'd'-'a' || id == 'e'-'a'}
	}
	wal, receipts := parseWAL(subscriberScript)
	record.Subscribers = []*SubscriberRecord{{
		Subscriber: Subscriber{Publication: PublicationAll, IsTwoPhase: true}, WAL: wal, Samples: []Sample{{IsComplete: true, Receipts: receipts}},
	}}
	return record
}

// requireOnlyKind requires no violation if expected is empty.
func requireOnlyKind(t *testing.T, record *Record, expected Kind) {
	t.Helper()
	result := Check(record)
	if (expected == "") != (len(result.Violations) == 0) || slices.ContainsFunc(result.Violations, func(v Violation) bool { return v.Kind != expected }) {
		t.Errorf("expected only violations of kind %q, actual:\n%s", expected, result)
	}
}

func TestCheckLimitsLateAndRepeatedPrepares(t *testing.T) {
	const publisherScript = "a b? c d e f | b+ g"
	for name, test := range map[string]struct {
		script       string
		maxClockSkew time.Duration
		expected     Kind
	}{
		"at its position":                 {script: publisherScript},
		"late after the verdict":          {script: "a | | c d e f b? b+ g"},
		"late within the clock skew":      {script: "a c d e f b? b+ g", maxClockSkew: 2 * time.Second},
		"late while in doubt":             {script: "a c b? d e f | b+ g", expected: KindNotPrepared},
		"rolled back for each migration":  {script: "a b? c b- d b? b- e b? f | b+ g"},
		"rolled back for two migrations":  {script: "a b? c b- d e b? f | b+ g", expected: KindNotPrepared},
		"rolled back for rows":            {script: "a b? b- c b? d e f | b+ g", expected: KindNotPrepared},
		"prepared again after later rows": {script: "a b? c d b- e f b? | b+ g", expected: KindNotPrepared},
	} {
		t.Run(name, func(t *testing.T) {
			record := newScriptedRecord(publisherScript, test.script)
			record.MaxClockSkew = test.maxClockSkew
			requireOnlyKind(t, record, test.expected)
		})
	}
}

func TestCheckLimitsStopAtPrepare(t *testing.T) {
	const script = "a b? c d? e | b+ f | | d+ g"
	for name, test := range map[string]struct {
		visible, prepared string
		time              UnixMicroseconds
		expected          Kind
	}{
		"at the PREPARE":                 {visible: "a"},
		"at the verdict":                 {visible: "a c e", prepared: "d", time: 2e6},
		"in between":                     {visible: "a c", time: 2e6},
		"later while in doubt":           {visible: "a c", expected: KindInexactStop},
		"after the verdict":              {visible: "a c e f", prepared: "d", time: 2e6, expected: KindInexactStop},
		"with a later PREPARE":           {visible: "a", prepared: "d", time: 2e6, expected: KindInexactStop},
		"without a transaction in doubt": {visible: "a c e", time: 2e6, expected: KindInexactStop},
		"with the conflicting PREPARE":   {visible: "a c", prepared: "b", time: 2e6, expected: KindInexactStop},
	} {
		t.Run(name, func(t *testing.T) {
			record := newScriptedRecord(script, script)
			_, receipts := parseWAL(test.visible)
			record.Subscribers[0].Stops = []Stop{{
				TransactionID: 1, ReportedLSN: record.PublisherWAL[1].LSN, Sample: Sample{Receipts: receipts}, PreparedGIDs: strings.Fields(test.prepared), Time: test.time,
			}}
			requireOnlyKind(t, record, test.expected)
		})
	}
}
