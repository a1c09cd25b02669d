package slot

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
)

func TestTransitions(t *testing.T) {
	type step func(Slot) (Slot, error)
	startCopy := func(oldestActiveLSN pg.LSN) step {
		return func(s Slot) (Slot, error) { return s.StartCopy(nil, oldestActiveLSN, time.Time{}) }
	}
	resume := func(generation int64, lsn pg.LSN) step {
		return func(s Slot) (Slot, error) { return s.Resume(generation, lsn, pg.Position{LSN: lsn}) }
	}
	advance := func(generation int64, restartLSN, confirmedLSN pg.LSN) step {
		return func(s Slot) (Slot, error) { return s.Advance(generation, restartLSN, pg.Position{LSN: confirmedLSN}) }
	}
	markLost := func(reason string) step { return func(s Slot) (Slot, error) { return s.MarkLost(reason, 1), nil } }
	reset := func(s Slot) (Slot, error) { return s.Reset(time.Time{}), nil }

	current := Slot{Name: "billing"}
	for index, expected := range []struct {
		step                     step
		generation               int64
		state                    State
		restartLSN, confirmedLSN pg.LSN
		errorText                string
	}{
		{resume(1, 10), 0, "", 0, 0, "dropped"},
		{startCopy(10), 1, StateCopying, 10, 0, ""},
		{advance(1, 0, 0), 1, StateCopying, 10, 0, ""},
		{startCopy(20), 1, StateCopying, 20, 0, ""},
		{advance(1, 0, 50), 1, StateActive, 20, 50, ""},
		{advance(1, 60, 70), 1, StateActive, 60, 70, ""},
		{advance(1, 30, 40), 1, StateActive, 60, 70, ""},
		{advance(1, 90, 80), 1, StateActive, 80, 80, ""},
		{startCopy(90), 1, StateActive, 80, 80, "had confirmed LSN 0/50"},
		{resume(1, 85), 1, StateActive, 80, 80, ""},
		{resume(1, 40), 1, StateActive, 40, 40, ""},
		{markLost("first reason"), 1, StateLost, 40, 40, ""},
		{markLost("second reason"), 1, StateLost, 40, 40, ""},
		{advance(1, 90, 90), 1, StateLost, 40, 40, "first reason"},
		{resume(1, 40), 1, StateLost, 40, 40, "first reason"},
		{startCopy(90), 1, StateLost, 40, 40, "pgfanout resync billing"},
		{reset, 2, StateCopying, 0, 0, ""},
		{advance(1, 90, 90), 2, StateCopying, 0, 0, "generation 1"},
		{startCopy(100), 2, StateCopying, 100, 0, ""},
	} {
		var err error
		var lost *LostError
		current, err = expected.step(current)
		if errors.As(err, &lost) != (expected.errorText != "") || (err != nil && !strings.Contains(err.Error(), expected.errorText)) {
			t.Fatalf("step %d: expected error %q, actual %v", index, expected.errorText, err)
		}
		if current.Generation != expected.generation || current.State != expected.state ||
			current.RestartLSN != expected.restartLSN || current.ConfirmedLSN != expected.confirmedLSN {
			t.Fatalf("step %d: expected %+v, actual %+v", index, expected, current)
		}
	}
}

func TestPlanRetention(t *testing.T) {
	largerPeer := RelayLog{Name: "a", Floor: 100, SyncedLSN: 900, MaxLogSize: 2000}
	for name, test := range map[string]struct {
		modify       func(*RetentionInput)
		deleteBefore pg.LSN
		reason       string
	}{
		"oldest slot":     {func(*RetentionInput) {}, 300, ""},
		"older horizon":   {func(input *RetentionInput) { input.OldestActiveLSN = 200 }, 200, ""},
		"unknown horizon": {func(input *RetentionInput) { input.OldestActiveLSN = 0 }, 100, ""},
		"horizon above size": {func(input *RetentionInput) {
			input.OldestActiveLSN = 200
			input.SizeFloor = 250
		}, 250, ""},
		"stored as lost":    {func(input *RetentionInput) { input.Slots[0].State = StateLost }, 800, ""},
		"awaiting a copy":   {func(input *RetentionInput) { input.Slots[0] = input.Slots[0].Reset(time.Time{}) }, 800, ""},
		"at the lag cap":    {func(input *RetentionInput) { input.MaxSlotLag = 700 }, 300, ""},
		"above the lag cap": {func(input *RetentionInput) { input.MaxSlotLag = 699 }, 300, "max_slot_lag = 699"},
		"one-phase slot with an old PREPARE": {func(input *RetentionInput) {
			input.MaxSlotLag = 200
			input.Slots[0].ConfirmedLSN = 800
		}, 300, ""},
		"one-phase slot above the lag cap": {func(input *RetentionInput) {
			input.MaxSlotLag = 200
			input.Slots[0].ConfirmedLSN = 799
		}, 300, "max_slot_lag = 200"},
		"ahead of the relay": {func(input *RetentionInput) { input.EndLSN = 200 }, 300, ""},
		"above the size cap": {func(input *RetentionInput) { input.SizeFloor = 400 }, 300, "max_log_size = 1000"},
		"held by a peer": {func(input *RetentionInput) {
			input.SizeFloor = 400
			input.Peers = []RelayLog{largerPeer}
		}, 400, ""},
		"peer is behind": {func(input *RetentionInput) {
			input.SizeFloor = 400
			input.Peers = []RelayLog{{Name: "z", Floor: 100, SyncedLSN: 399, MaxLogSize: 2000}}
		}, 300, "max_log_size"},
		"below every floor": {func(input *RetentionInput) { input.Local.Floor = 400 }, 300, "no relay has"},
		"below only one floor": {func(input *RetentionInput) {
			input.Local.Floor = 400
			input.Peers = []RelayLog{largerPeer}
		}, 300, ""},
		"unreachable peer": {func(input *RetentionInput) {
			input.Local.Floor = 400
			input.HasUnreachablePeer = true
		}, 300, ""},
	} {
		input := RetentionInput{
			Slots: []Slot{{Generation: 1, State: StateActive, RestartLSN: 300}, {Generation: 1, State: StateCopying, RestartLSN: 800}},
			Local: RelayLog{Name: "m", Floor: 100, SyncedLSN: 1000, MaxLogSize: 1000}, EndLSN: 1000, MaxSlotLag: 5000, SizeFloor: 100, OldestActiveLSN: 900,
		}
		test.modify(&input)
		plan := PlanRetention(input)
		if plan.DeleteBefore != test.deleteBefore || len(plan.Lost) != min(1, len(test.reason)) ||
			(test.reason != "" && !strings.Contains(plan.Lost[0].LostReason, test.reason)) {
			t.Errorf("%s: expected DeleteBefore %s and reason %q, actual %+v", name, test.deleteBefore, test.reason, plan)
		}
	}
}

// TestSomeRelayRetainsEverySlotThatIsNotLost lets three relays decide at the same moment, each with
// a random subset of its peers.
func TestSomeRelayRetainsEverySlotThatIsNotLost(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		relays := []RelayLog{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		for index := range relays {
			relays[index].Floor = 1
			relays[index].MaxLogSize = 100 + 50*random.Int64N(2)
		}
		slots := []Slot{{Generation: 1, State: StateActive, RestartLSN: 1}}
		for endLSN := pg.LSN(200); endLSN < 2000 && slots[0].IsRetainingLog(); endLSN += 10 {
			slots[0].RestartLSN = max(slots[0].RestartLSN, endLSN-pg.LSN(random.IntN(600)), endLSN/2)
			slots[0].RestartLSN = min(slots[0].RestartLSN, endLSN)
			previousRelays := slices.Clone(relays)
			previousSlots := slices.Clone(slots)
			for index, local := range previousRelays {
				peers := slices.DeleteFunc(slices.Clone(previousRelays), func(peer RelayLog) bool { return peer == local || random.IntN(8) == 0 })
				plan := PlanRetention(RetentionInput{
					Slots: previousSlots, Local: local, Peers: peers, HasUnreachablePeer: len(peers) < 2, EndLSN: endLSN,
					MaxSlotLag: 1000, SizeFloor: max(local.Floor, endLSN-pg.LSN(local.MaxLogSize)), OldestActiveLSN: endLSN,
				})
				relays[index].Floor = max(local.Floor, plan.DeleteBefore)
				relays[index].SyncedLSN = endLSN
				if random.IntN(20) == 0 { // most attempts to store the loss fail
					copy(slots, plan.Lost)
				}
			}
			if !slices.ContainsFunc(relays, func(relay RelayLog) bool { return relay.Floor <= slots[0].RestartLSN }) {
				t.Fatalf("seed %d: no relay of %+v retains %+v", seed, relays, slots[0])
			}
		}
	}
}
