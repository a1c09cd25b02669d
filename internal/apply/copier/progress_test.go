package copier

import (
	"testing"
	"time"

	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

func TestRateExcludesRowsOfEarlierAttempts(t *testing.T) {
	var progress Progress
	startTime := time.Now()
	table := schema.TableName{Namespace: "public", Name: "item"}
	progress.startPhase(startTime, protocol.CopyPhaseLoading, schema.TableName{}, 1000, 2000)
	progress.addRows(table, 200)
	expected := Status{Phase: protocol.CopyPhaseLoading, Table: table, RowCount: 1200, EstimatedRowCount: 2000, RowsPerSecond: 100, RemainingTime: 8 * time.Second}
	if actual := progress.GetStatus(startTime.Add(2 * time.Second)); actual != expected {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
}

func TestRangesCoverEachBlockOnce(t *testing.T) {
	for _, scan := range []protocol.Scan{{}, {BlockCount: 1, Size: 8192}, {BlockCount: 3, Size: 1 << 30}, {BlockCount: 1001, Size: 1001 * 8192}} {
		var endBlock int64
		for _, blocks := range splitScans([]protocol.Scan{scan}, minRangeSize) {
			if blocks.FirstBlock != endBlock || blocks.EndBlock <= endBlock {
				t.Fatalf("scan %+v: expected a range from block %d, actual %+v", scan, endBlock, blocks)
			}
			endBlock = blocks.EndBlock
		}
		if endBlock != scan.BlockCount {
			t.Fatalf("scan %+v: the ranges end at block %d", scan, endBlock)
		}
	}
}

func TestRestartsArePeriodicUntilTheyCease(t *testing.T) {
	var progress Progress
	now := time.Unix(1, 0)
	for count := 1; count <= minRestartCount; count++ {
		now = now.Add(time.Minute)
		progress.recordRestart(now, schema.TableName{Name: "item"}, "cause")
		if restart := progress.GetStatus(now).LastRestart; restart.IsPeriodic(now) != (count == minRestartCount) || restart.IsPeriodic(now.Add(2*time.Minute)) {
			t.Fatalf("restart %d: expected only restart %d to be periodic, for two minutes", count, minRestartCount)
		}
	}
}

func TestReadWithoutRowsIsReported(t *testing.T) {
	var progress Progress
	startTime := time.Now()
	finishRead := progress.startRead(startTime)
	if status := progress.GetStatus(startTime.Add(maxReadDuration / 2)); status.WaitReason != "" {
		t.Errorf("expected no wait before maxReadDuration, actual %+v", status)
	}
	if status := progress.GetStatus(startTime.Add(maxReadDuration)); status.WaitReason == "" || status.WaitDuration != maxReadDuration {
		t.Errorf("expected a wait of %s, actual %+v", maxReadDuration, status)
	}
	finishRead()
	if status := progress.GetStatus(startTime.Add(time.Hour)); status.WaitReason != "" {
		t.Errorf("expected no wait without a request, actual %+v", status)
	}
}
