package status

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

var (
	testConfig = &config.Config{
		Relays:        []config.Relay{{Name: "relay1"}, {Name: "relay2"}},
		Subscriptions: []config.Subscription{{Name: "billing"}},
	}
	testTime = time.Unix(1e9, 0)
)

func newSlot(state protocol.State, appliedLSN pg.LSN, report *protocol.Report) protocol.SlotStatus {
	return protocol.SlotStatus{Name: "billing", Generation: 1, IsConfigured: true, State: state, AppliedLSN: appliedLSN, Report: report}
}

// mergeSlots merges one view of a slot from each relay. Only relay2 knows the publisher's LSN, 5000.
func mergeSlots(now time.Time, first, second protocol.SlotStatus) *Report {
	return mergeStatuses(testConfig, []*protocol.Status{
		{Relay: protocol.RelayStatus{Name: "relay1", State: protocol.RelayStreaming}, Slots: []protocol.SlotStatus{first}},
		{Relay: protocol.RelayStatus{Name: "relay2", State: protocol.RelayStreaming, PublisherLSN: 5000}, Slots: []protocol.SlotStatus{second}},
	}, now)
}

func TestMergeSelectsTheMostAccurateView(t *testing.T) {
	streaming := newSlot(protocol.StateStreaming, 4000, &protocol.Report{})
	stale := newSlot(protocol.StateConflict, 3000, &protocol.Report{})
	stale.ReportAge = time.Second
	lost := newSlot(protocol.StateLost, 1000, nil)
	resynced := newSlot(protocol.StateCopying, 0, &protocol.Report{})
	resynced.Generation = 2
	for _, test := range []struct {
		better, worse    protocol.SlotStatus
		expectedHealth   Health
		expectedLagBytes int64
	}{
		{streaming, newSlot(protocol.StateDisconnected, 1000, nil), Healthy, 1000},
		{streaming, stale, Healthy, 1000},
		{lost, streaming, Lost, 4000},
		{resynced, lost, Healthy, 0},
	} {
		for _, report := range []*Report{mergeSlots(testTime, test.better, test.worse), mergeSlots(testTime, test.worse, test.better)} {
			actual := report.Subscriptions[0]
			if actual.State != test.better.State || actual.LagBytes != test.expectedLagBytes || report.GetHealth() != test.expectedHealth {
				t.Errorf("%s and %s: actual state %s, lag %d, health %d", test.better.State, test.worse.State, actual.State, actual.LagBytes, report.GetHealth())
			}
		}
	}
}

func TestSubscriptionOfAFormerPrimaryIsDisconnected(t *testing.T) {
	former, current := pg.Incarnation{Timeline: 1}, pg.Incarnation{Timeline: 2}
	for epoch, expected := range map[pg.PublisherEpoch]protocol.State{0: protocol.StateDisconnected, 1: protocol.StateStreaming} {
		report := mergeStatuses(testConfig, []*protocol.Status{
			{Relay: protocol.RelayStatus{Name: "relay1", State: protocol.RelayStreaming, Incarnation: current, PublisherIncarnation: current}},
			{
				Relay: protocol.RelayStatus{Name: "relay2", State: protocol.RelayStreaming, Incarnation: former, PublisherIncarnation: former, Epoch: epoch, PublisherEpoch: epoch},
				Slots: []protocol.SlotStatus{newSlot(protocol.StateStreaming, 4000, &protocol.Report{})},
			},
		}, testTime)
		if actual := report.Subscriptions[0].State; actual != expected {
			t.Errorf("epoch %d: expected state %s, actual %s", epoch, expected, actual)
		}
	}
}

func TestOnlyARecentReportShowsAConnectingApplier(t *testing.T) {
	for reportAge, expected := range map[time.Duration]string{
		time.Second:     "the applier is connecting",
		2 * time.Minute: "the applier last reported 2m0s ago",
	} {
		slot := newSlot(protocol.StateDisconnected, 0, &protocol.Report{State: protocol.StateDisconnected})
		slot.ReportAge = reportAge
		if actual := mergeSlots(testTime, slot, slot).Subscriptions[0].Error; actual != expected {
			t.Errorf("report age %s: expected %q, actual %q", reportAge, expected, actual)
		}
	}
}

func TestComputeRates(t *testing.T) {
	sample := func(now time.Time, appliedLSN pg.LSN, transactionCount int64) *Report {
		slot := newSlot(protocol.StateStreaming, appliedLSN, &protocol.Report{TransactionCount: transactionCount, AppliedTime: now.Add(-time.Minute)})
		return mergeSlots(now, slot, slot)
	}
	report := sample(testTime.Add(2*time.Second), 2000, 700)
	report.ComputeRates(sample(testTime, 1000, 100))
	if s := report.Subscriptions[0]; *s.TransactionsPerSecond != 300 || *s.CatchUpSeconds != 6 || *s.LagSeconds != 60 {
		t.Errorf("expected 300 txn/s, 6 s and 60 s; actual %v, %v and %v", *s.TransactionsPerSecond, *s.CatchUpSeconds, *s.LagSeconds)
	}
	restarted := sample(testTime.Add(4*time.Second), 3000, 5)
	if restarted.ComputeRates(report); restarted.Subscriptions[0].TransactionsPerSecond != nil {
		t.Error("expected no rate across a restart of the applier")
	}
}

func TestConflictShowsItsCauseAndTheNextCommand(t *testing.T) {
	slot := newSlot(protocol.StateConflict, 0x1000, &protocol.Report{
		Error: "duplicate key", ErrorLSN: 0x16B374D848,
		PreparedCount: 3, OldestPrepared: []protocol.PreparedTransaction{{GID: "g", PreparedAt: testTime.Add(-90 * time.Second)}},
	})
	report := mergeSlots(testTime, slot, slot)
	encoded, err := json.Marshal(report)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"billing: conflict at 16/B374D848: duplicate key", "pgfanout skip billing --lsn 16/B374D848", "3, oldest 1m30s",
		`{"name":"billing","state":"conflict","applied_lsn":"0/1000","confirmed_lsn":"0/0","restart_lsn":"0/0",` +
			`"lag_bytes":904,"error":"duplicate key","error_lsn":"16/B374D848",`,
	} {
		if actual := report.FormatTable() + string(encoded); !strings.Contains(actual, expected) {
			t.Errorf("expected %s in\n%s", expected, actual)
		}
	}
}
