package gate

import (
	"fmt"
	"math"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

func TestRequirement(t *testing.T) {
	t.Parallel()
	type step struct {
		seconds                                       int
		flushLSN, confirmedLSN, releasedLSN, expected pg.LSN
	}
	for name, scenario := range map[string]struct {
		hasTimeout bool
		steps      []step
	}{
		"a stopped standby times out once": {true, []step{
			{0, 10, 10, 10, 10}, {100, 10, 10, 10, 10}, {101, 20, 10, 10, 10}, {108, 20, 10, 10, 10}, {109, 20, 10, 10, unlimitedLSN},
			{110, 30, 10, 20, unlimitedLSN}, {111, 30, 20, 30, 20},
		}},
		"a slow standby delays no WAL for longer": {true, []step{
			{0, 10, 1, 1, 1}, {4, 20, 5, 5, 5}, {7, 30, 10, 10, 10}, {12, 40, 15, 15, unlimitedLSN},
			{20, 50, 40, 50, 40}, {28, 60, 45, 45, unlimitedLSN}, {30, 70, 55, 70, unlimitedLSN}, {35, 80, 60, 70, unlimitedLSN},
		}},
		"an explicit setting has only the slot limit": {false, []step{
			{0, 20, 10, 10, 10}, {3600, 510, 10, 10, 10}, {3601, 511, 10, 10, unlimitedLSN},
			{3602, 900, 511, 900, unlimitedLSN}, {3603, 910, 700, 910, 700},
		}},
		"the relay's own backlog suspends nothing": {false, []step{{0, 900, 0, 10, 0}, {1, 910, 890, 20, 890}}},
	} {
		var r requirement
		for _, s := range scenario.steps {
			r.update(requirementInput{
				confirmedLSN: s.confirmedLSN, releasedLSN: s.releasedLSN, slotLimit: 1000, hasTimeout: scenario.hasTimeout,
				latest: flushSample{lsn: s.flushLSN, time: uptime(time.Duration(s.seconds) * time.Second)},
			})
			if actual := r.getLimit(); actual != s.expected {
				t.Errorf("%s, at %d s: expected limit %d, actual %d", name, s.seconds, s.expected, actual)
			}
		}
	}
}

func TestStandbyThatReadsOnlyArchiveTimesOutOnce(t *testing.T) {
	t.Parallel()
	r := requirement{suspension: suspendedByTimeout, resumeLSN: 10}
	input := requirementInput{confirmedLSN: 20, releasedLSN: 20, latest: flushSample{lsn: 20}, hasTimeout: true}
	for _, expected := range []pg.LSN{unlimitedLSN, 20} {
		input.isDisconnected = !input.isDisconnected
		if r.update(input); r.getLimit() != expected {
			t.Fatalf("isDisconnected = %t: expected limit %d, actual %d", input.isDisconnected, expected, r.getLimit())
		}
	}
}

func TestOutageOfPrimaryReleasesNothing(t *testing.T) {
	t.Parallel()
	g := New(nil, func() config.Publisher { return config.Publisher{} }, nil)
	primary := hosts.Primary{Status: publisher.HostStatus{Timeline: 1, FlushLSN: 20}, ObservedAt: time.Now()}
	requireLimit := func(gap time.Duration, expected pg.LSN) {
		t.Helper()
		primary.ObservedAt = primary.ObservedAt.Add(gap)
		g.observePrimary(primary)
		r := &g.requirements[settingHosts]
		r.update(requirementInput{confirmedLSN: 10, releasedLSN: 10, latest: g.latest, hasTimeout: true})
		if actual := r.getLimit(); actual != expected {
			t.Fatalf("after %s: expected limit %d, actual %d", gap, expected, actual)
		}
	}
	requireLimit(0, 10)
	requireLimit(time.Hour, 10)
	for range 2 {
		for range 5 {
			requireLimit(time.Second, 10)
		}
		primary.Status.StartTime++
		requireLimit(time.Second, 10)
	}
	for range 7 {
		requireLimit(time.Second, 10)
	}
	requireLimit(time.Second, unlimitedLSN)
}

func TestSelectMembers(t *testing.T) {
	t.Parallel()
	primary := hosts.Primary{
		Status:  publisher.HostStatus{SystemID: 7, Timeline: 3, StartTime: 1, IsPrimary: true},
		History: publisher.History{{Timeline: 1, EndLSN: 15}, {Timeline: 3, EndLSN: math.MaxUint64}},
	}
	var observations []hosts.Observation
	var results []pollResult
	addHost := func(name string, status publisher.HostStatus, timeline pg.TimelineID, lsn pg.LSN) {
		observations = append(observations, hosts.Observation{Address: name, Status: status, IsReachable: true})
		results = append(results, pollResult{position: pg.Position{SystemID: 7, Timeline: timeline, LSN: lsn}})
	}
	addHost("primary", primary.Status, 3, 99)
	addHost("slow", publisher.HostStatus{StartTime: 2, HasWALReceiver: true}, 3, 20)
	addHost("fast", publisher.HostStatus{StartTime: 3, HasWALReceiver: true}, 3, 30)
	addHost("fast_alias", publisher.HostStatus{StartTime: 3, HasWALReceiver: true}, 3, 30)
	addHost("diverged", publisher.HostStatus{StartTime: 4}, 1, 90)
	addHost("unrelated", publisher.HostStatus{StartTime: 5}, 2, 90)
	addHost("former", publisher.HostStatus{SystemID: 7, Timeline: 1, StartTime: 6, IsPrimary: true}, 1, 90)
	addHost("silent", publisher.HostStatus{}, 0, 0)
	for _, c := range []struct {
		quorum   config.StandbyQuorum
		expected string
	}{
		{config.StandbyQuorum{}, "unlimited"},
		{config.StandbyQuorum{Size: 1, IsDefault: true, Addresses: []string{"primary"}}, "unlimited"},
		{config.StandbyQuorum{Size: 1, Addresses: []string{"primary", "slow", "fast", "silent"}}, "30"},
		{config.StandbyQuorum{Size: 2, Addresses: []string{"slow", "fast", "fast_alias"}}, "20"},
		{config.StandbyQuorum{Size: 1, IsOrdered: true, Addresses: []string{"diverged", "slow", "fast"}}, "20"},
		{config.StandbyQuorum{Size: 1, Addresses: []string{"diverged"}}, "15"},
		{config.StandbyQuorum{Size: 1, Addresses: []string{"unrelated"}}, "0"},
		{config.StandbyQuorum{Size: 2, Addresses: []string{"primary", "former", "fast"}}, "30"},
		{config.StandbyQuorum{Size: 1, Addresses: []string{"primary", "former"}}, "no member"},
		{config.StandbyQuorum{Size: 1, Addresses: []string{"silent"}}, "0"},
		{config.StandbyQuorum{Size: 1, IsDefault: true, Addresses: []string{"primary", "silent"}}, "no member"},
	} {
		var m memberSet
		m.selectMembers(c.quorum, primary, observations, results)
		actual := fmt.Sprint(uint64(m.confirmedLSN))
		if m.hasNoMember {
			actual = "no member"
		} else if m.confirmedLSN == unlimitedLSN {
			actual = "unlimited"
		}
		if actual != c.expected {
			t.Errorf("%+v: expected %s, actual %s", c.quorum, c.expected, actual)
		}
	}
}
