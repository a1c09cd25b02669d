package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// startRecorder replicates the workload to one subscriber.
func startRecorder(t *testing.T, features ...Feature) (*topology.Topology, *Recorder) {
	serverOptions := pgserver.Options{Settings: map[string]string{"wal_keep_size": "1GB"}}
	top := topology.StartForTest(t, topology.Options{
		Schema: GetSchema(PublicationAll), PublisherSQL: PublisherSQL, PublisherOptions: serverOptions, SubscriberOptions: serverOptions,
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{PublicationAll}}},
	})
	recorder, err := Start(t.Context(), Options{
		PublisherDSN: top.Publisher.GetDSN(), Rate: 500, ClientCount: 4, TwoPhaseShare: 0.3, MaxVerdictDelay: time.Second, Features: features,
		Subscribers: []SubscriberOptions{{Subscriber{Name: "copy", Publication: PublicationAll, IsTwoPhase: true}, top.Subscribers[0].GetDSN()}},
	})
	topology.RequireNoError(t, err)
	t.Cleanup(recorder.Close)
	return top, recorder
}

// finishAfter saves the record in a directory that a failed test keeps, because no two recordings are equal.
func finishAfter(t *testing.T, recorder *Recorder, transactionCount int) (record *Record, directory string) {
	for !recorder.HasReached(0, transactionCount) {
		topology.RequireNoError(t, task.Sleep(t.Context(), retryInterval))
	}
	record, err := recorder.Finish(t.Context(), topology.DefaultTimeout)
	topology.RequireNoError(t, err)
	directory = topology.CreateOutputDirectory(t)
	topology.RequireNoError(t, record.Save(directory))
	return record, directory
}

func requireViolation(t *testing.T, record *Record, expected Kind) {
	t.Helper()
	result := Check(record)
	if !slices.ContainsFunc(result.Violations, func(violation Violation) bool { return violation.Kind == expected }) || result.GetError() == nil {
		t.Errorf("expected the violation %q, actual:\n%s", expected, result)
	}
}

// planter changes a correct record into what a faulty applier would have produced.
type planter struct {
	*subscriberChecker
	t *testing.T
}

func newPlanter(t *testing.T, record *Record) planter {
	return planter{newChecker(record).selectSlice(record.Subscribers[0]), t}
}

// findTransaction returns the first match in the second half of the run.
func (p planter) findTransaction(isPrepared, isCommitted bool) int {
	for id := len(p.fates) / 2; id < len(p.fates); id++ {
		if f := p.fates[id]; (f.prepareLSN != 0) == isPrepared && f.isCommitted == isCommitted && p.record.Transactions[id].Deltas == (Checksums{}) {
			return id
		}
	}
	p.t.Fatalf("no transaction without row changes has isPrepared %t and isCommitted %t", isPrepared, isCommitted)
	return 0
}

// removeReceipts removes receipts from all samples, and returns their first occurrence.
func (p planter) removeReceipts(keys ...int) (removed []Receipt) {
	for index := range p.subscriber.Samples {
		sample := &p.subscriber.Samples[index]
		sample.Receipts = slices.DeleteFunc(sample.Receipts, func(receipt Receipt) bool {
			isMatch := slices.Contains(keys, int(receipt.Key))
			if isMatch && len(removed) < len(keys) {
				removed = append(removed, receipt)
			}
			return isMatch
		})
	}
	return removed
}

// appendReceipts makes receipts visible after all others.
func (p planter) appendReceipts(receipts ...Receipt) {
	samples := p.subscriber.Samples
	final := samples[len(samples)-1]
	final.Receipts = append(final.Receipts, receipts...)
	p.subscriber.Samples = append(samples[:len(samples)-1], Sample{Receipts: receipts}, final)
}

// findLocalRecord returns the subscriber's first record of a kind in the second half of the run.
func (p planter) findLocalRecord(kind WALKind) *WALRecord {
	records := p.subscriber.WAL[len(p.subscriber.WAL)/2:]
	return &records[slices.IndexFunc(records, func(record WALRecord) bool { return record.Kind == kind })]
}

// findLocalRollback returns the subscriber's first transaction in the second half of the run whose rollback is a required verdict.
// An applier also rolls back transactions that it prepares again, and the checker cannot distinguish consecutive rollbacks of one GID.
func (p planter) findLocalRollback() pg.XID {
	fates := indexWAL(p.subscriber.WAL)
	for _, record := range p.subscriber.WAL[len(p.subscriber.WAL)/2:] {
		if record.Kind != WALAbortPrepared {
			continue
		}
		gid := fates[record.XID].gid
		if verdicts := formatVerdicts(p.subscriber.WAL, gid); verdicts == formatVerdicts(p.record.PublisherWAL, gid) && !strings.Contains(verdicts, "--") {
			return record.XID
		}
	}
	p.t.Fatal("no rolled-back GID has the same verdicts on both servers and no consecutive rollbacks")
	return 0
}

// formatVerdicts returns "+" for each commit and "-" for each rollback of gid.
func formatVerdicts(records []WALRecord, gid string) (verdicts string) {
	fates := indexWAL(records)
	for _, record := range records {
		if fates[record.XID].gid == gid {
			verdicts += map[WALKind]string{WALCommitPrepared: "+", WALAbortPrepared: "-"}[record.Kind]
		}
	}
	return verdicts
}

func (p planter) shiftLocalTimes(delay time.Duration) {
	for index := range p.subscriber.WAL {
		p.subscriber.WAL[index].Time += UnixMicroseconds(delay.Microseconds())
	}
}

// getMaxTimeToVerdict returns the longest time from the subscriber's commit of a transaction to the publisher's verdict
// of one that was in doubt at its position. It is negative if the subscriber always lagged behind the verdicts.
func (p planter) getMaxTimeToVerdict() time.Duration {
	localFates := indexWAL(p.subscriber.WAL)
	var times []UnixMicroseconds
	for _, streamed := range p.listArrivals() {
		for id, f := range p.fates {
			if !p.mustArrivePrepared(id) {
				continue
			}
			for rank := p.countCommitsBefore(f.prepareLSN); rank < p.countCommitsBefore(f.endLSN); rank++ {
				if streamed[rank] != 0 && !p.record.Transactions[p.order[rank]].IsMigration {
					times = append(times, f.endTime-localFates[streamed[rank]].endTime)
				}
			}
		}
	}
	if len(times) == 0 {
		p.t.Fatal("no streamed transaction committed between a PREPARE and its verdict")
	}
	return time.Duration(slices.Max(times)) * time.Microsecond
}

func (p planter) requireNoViolation() {
	if result := Check(p.record); result.GetError() != nil {
		p.t.Fatalf("expected no violation yet, actual:\n%s", result)
	}
}

func makeReceipts(id int) []Receipt { return []Receipt{{Key: int32(2 * id)}, {Key: int32(2*id + 1)}} }

var plantedViolations = []struct {
	name     string
	expected Kind
	plant    func(planter)
}{
	{"lost transaction", KindLost, func(p planter) {
		id := p.findTransaction(false, true)
		p.removeReceipts(2*id, 2*id+1)
	}},
	{"lost tail", KindLost, func(p planter) {
		id := p.order[len(p.order)-1]
		p.removeReceipts(2*id, 2*id+1)
	}},
	{"duplicated transaction", KindDuplicated, func(p planter) { p.appendReceipts(makeReceipts(p.findTransaction(false, true))...) }},
	{"reordered in a snapshot", KindReordered, func(p planter) {
		id := p.findTransaction(false, true)
		p.appendReceipts(p.removeReceipts(2*id, 2*id+1)...)
	}},
	{"reordered between snapshots", KindReordered, func(p planter) {
		first := p.findLocalRecord(WALCommitPrepared)
		second := &p.subscriber.WAL[len(p.subscriber.WAL)-1]
		first.LSN, second.LSN = second.LSN, first.LSN
	}},
	{"partial transaction", KindPartial, func(p planter) { p.appendReceipts(p.removeReceipts(2*p.findTransaction(false, true) + 1)...) }},
	{"lost row change", KindWrongRows, func(p planter) { p.record.Transactions[p.findTransaction(false, true)].Deltas[0]++ }},
	{"rolled-back transaction", KindRolledBack, func(p planter) { p.appendReceipts(makeReceipts(p.findTransaction(false, false))...) }},
	{"rolled-back savepoint", KindRolledBack, func(p planter) { p.appendReceipts(Receipt{Key: -1}) }},
	{"commit instead of rollback", KindWrongVerdict, func(p planter) { p.appendReceipts(makeReceipts(p.findTransaction(true, false))...) }},
	{"rollback instead of commit", KindWrongVerdict, func(p planter) {
		id := p.findTransaction(true, true)
		p.removeReceipts(2*id, 2*id+1)
	}},
	{"rollback that never arrived", KindWrongVerdict, func(p planter) {
		xid := p.findLocalRollback()
		p.subscriber.WAL = slices.DeleteFunc(p.subscriber.WAL, func(record WALRecord) bool { return record.XID == xid })
	}},
	{"missing verdict", KindWrongVerdict, func(p planter) { p.subscriber.PreparedGIDs = []string{gidPrefix + "1"} }},
	{"another GID", KindNotPrepared, func(p planter) {
		xid := p.findLocalRecord(WALCommitPrepared).XID
		p.subscriber.WAL[slices.IndexFunc(p.subscriber.WAL, func(record WALRecord) bool { return record.XID == xid })].GID = "other"
	}},
	{"prepared only at the verdict", KindNotPrepared, func(p planter) {
		fates := indexWAL(p.subscriber.WAL)
		for index, record := range p.subscriber.WAL {
			if record.Kind == WALPrepare {
				p.subscriber.WAL[index].LSN = fates[record.XID].endLSN - 1
			}
		}
		// That is correct only for a subscriber that applies everything after the last verdict.
		p.shiftLocalTimes(time.Hour)
		p.requireNoViolation()
		// Whatever the lag of the recorded subscriber, its commits now precede a verdict by at most one microsecond.
		p.shiftLocalTimes(p.getMaxTimeToVerdict() - time.Microsecond)
	}},
	{"stop after the conflict", KindInexactStop, func(p planter) {
		id := p.findTransaction(false, true)
		p.subscriber.Stops = []Stop{{TransactionID: id, ReportedLSN: p.fates[id].endLSN, Sample: p.subscriber.Samples[len(p.subscriber.Samples)-1]}}
	}},
	{"stop before an earlier transaction", KindInexactStop, func(p planter) {
		id := p.findTransaction(false, true)
		p.subscriber.Stops = []Stop{{TransactionID: id, ReportedLSN: p.fates[id].endLSN}}
	}},
	{"crash that undoes a wait", KindFalseSuccess, func(p planter) {
		final := p.subscriber.Samples[len(p.subscriber.Samples)-1]
		p.subscriber.Claims = []Claim{{Period: Period{StartTime: final.Time, EndTime: final.Time}}}
		final.StartTime = final.Time + time.Second
		final.Time = final.StartTime
		p.subscriber.Samples = append(p.subscriber.Samples, Sample{StartTime: final.Time, Time: final.Time, IsComplete: true}, final)
		p.subscriber.Rewinds = []Period{{StartTime: final.Time - 2, EndTime: final.Time - 1}}
		p.requireNoViolation()
		p.subscriber.Rewinds = nil
	}},
	{"confirmed LSN that is not applied", KindFalseSuccess, func(p planter) {
		p.subscriber.Claims = []Claim{{ConfirmedLSN: p.fates[p.findTransaction(false, true)].endLSN}}
	}},
	{"commit after an erased one", KindMixedHistories, func(p planter) {
		id := p.findTransaction(false, true)
		p.record.PublisherReceipts = slices.DeleteFunc(p.record.PublisherReceipts, func(receipt Receipt) bool { return int(receipt.Key/2) == id })
		p.record.Erasures = []Erasure{{StartTime: p.record.Transactions[id].EndTime, NextID: id + 1}}
	}},
	{"added table with other rows", KindWrongRows, func(p planter) {
		p.subscriber.Publication = PublicationColumns
		p.record.Widenings = []Widening{{FirstID: p.order[1], RemovalID: -1}}
		p.requireNoViolation()
		p.subscriber.Samples[len(p.subscriber.Samples)-1].Checksums[slices.Index(checksums[:], checksum{"tag", Region1})]++
	}},
	{"removed table that still changes", KindWrongRows, func(p planter) {
		p.subscriber.Publication = PublicationColumns
		p.record.Widenings = []Widening{{FirstID: p.order[1], RemovalID: p.findTransaction(false, true)}}
	}},
	{"acknowledged commit that the publisher lacks", KindPublisher, func(p planter) {
		transaction := &p.record.Transactions[p.findTransaction(true, false)]
		transaction.IsCommitSent = true
	}},
}

func TestCheckReportsViolationsPlantedInRecord(t *testing.T) {
	t.Parallel()
	_, recorder := startRecorder(t, slices.DeleteFunc(slices.Clone(Features), func(feature Feature) bool { return feature == FeatureOpenTransactions })...)
	record, directory := finishAfter(t, recorder, 2500)
	if result := Check(record); result.GetError() != nil || result.ChecksumCount == 0 || result.VerdictCount == 0 || result.CombinedCount == 0 {
		t.Fatalf("expected evidence and no violation, actual:\n%s", result)
	}
	if lag := FormatLag(record, time.Second); !strings.Contains(lag, "\nall\t") || strings.Contains(lag, "NaN") {
		t.Errorf("expected a lag for every interval, actual:\n%s", lag)
	}
	for _, test := range plantedViolations {
		t.Run(test.name, func(t *testing.T) {
			record, err := LoadRecord(directory)
			topology.RequireNoError(t, err)
			test.plant(newPlanter(t, record))
			requireViolation(t, record, test.expected)
		})
	}
}

func TestCheckReportsViolationsPlantedInSubscriber(t *testing.T) {
	t.Parallel()
	top, recorder := startRecorder(t)
	top.Subscribers[0].MustExec(t, `
		CREATE FUNCTION history.plant() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN
			IF pg_trigger_depth() = 1 AND NEW.key / 2 % 100 = 10 THEN
				INSERT INTO history.receipt VALUES (NEW.run, NEW.key, NEW.region);
			END IF;
			RETURN CASE WHEN NEW.key / 2 % 100 = 20 OR NEW.key % 200 = 61 THEN NULL ELSE NEW END;
		END $$;
		DO $$ BEGIN
			SET LOCAL lock_timeout = '20ms';
			LOOP BEGIN
				CREATE TRIGGER plant BEFORE INSERT ON history.receipt FOR EACH ROW EXECUTE FUNCTION history.plant();
				ALTER TABLE history.receipt ENABLE ALWAYS TRIGGER plant;
				EXIT;
			EXCEPTION WHEN lock_not_available THEN PERFORM pg_sleep(0.01);
			END; END LOOP;
		END $$`)
	top.Subscribers[0].MustExec(t, "INSERT INTO history.tag VALUES (1, -1)")
	id, err := recorder.CommitMarker(t.Context())
	topology.RequireNoError(t, err)
	record, _ := finishAfter(t, recorder, id+2000)
	for _, expected := range []Kind{KindLost, KindDuplicated, KindPartial, KindWrongRows} {
		requireViolation(t, record, expected)
	}
}

func TestWALFollowerContinuesAfterRestoreOfIdleServer(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{Settings: map[string]string{"wal_keep_size": "1GB", "autovacuum": "off"}})
	topology.RequireNoError(t, server.Exec(t.Context(), "postgres", "CREATE EXTENSION pg_walinspect"))
	follower, err := startWALFollower(t.Context(), server.GetDSN("postgres"))
	topology.RequireNoError(t, err)
	defer follower.close()
	beforeBackup := slices.Clone(follower.records)
	path, err := server.Backup(t.Context(), "idle")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, follower.readToEnd(t.Context()))
	erased := follower.records[len(follower.records)-1]

	topology.RequireNoError(t, server.Restore(t.Context(), path))
	topology.RequireNoError(t, follower.readToEnd(t.Context()))
	actual := follower.records
	if len(actual) <= len(beforeBackup) || !slices.Equal(actual[:len(beforeBackup)], beforeBackup) || slices.Contains(actual, erased) {
		t.Errorf("expected %+v and new records without %+v, actual %+v", beforeBackup, erased, actual)
	}
}
