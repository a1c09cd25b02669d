package pace

import (
	"math"
	"net"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/load"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

func TestScheduleInterpolatesBetweenMarks(t *testing.T) {
	schedule := Schedule{Marks: []Mark{{LSN: 1000, CommitCount: 50}, {LSN: 2000, CommitCount: 150}, {LSN: 8000, CommitCount: 350}}, Rate: 100, StartTime: time.Now()}
	for offset, expected := range map[time.Duration]pg.LSN{
		-time.Second: 1000, 500 * time.Millisecond: 1500, 2 * time.Second: 5000, 3 * time.Second: math.MaxUint64,
	} {
		if actual := schedule.getReleasedLSN(schedule.StartTime.Add(offset)); actual != expected {
			t.Errorf("after %v: expected %s, actual %s", offset, expected, actual)
		}
	}
}

func TestNoRowArrivesBeforeItsRelease(t *testing.T) {
	w, err := workload.Load("queue")
	topology.RequireNoError(t, err)
	options := topology.NewWorkloadOptions(w, 1)
	probe.AddToOptions(&options)
	top := topology.StartForTest(t, options)
	topology.RequireNoError(t, top.Relays[0].Stop(t.Context()))
	marks, err := Record(t.Context(), load.Options{DSN: top.Publisher.GetDSN(), Workload: w, Rate: 2000, TransactionCount: 4000}, func(load.Counts) {})
	topology.RequireNoError(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	topology.RequireNoError(t, err)
	schedule := Schedule{Marks: marks, Rate: 1000, StartTime: time.Now()}
	go Serve(t.Context(), listener, top.Publisher.Server.GetAddress(), schedule)
	proxyServer := &pgserver.Server{Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port}
	proxied := topology.Topology{Publisher: topology.Database{Server: proxyServer, DatabaseName: top.Publisher.DatabaseName}, Keys: top.Keys, Relays: top.Relays, Subscribers: top.Subscribers}
	topology.RequireNoError(t, proxied.WriteConfigTo(top.ConfigPath))
	topology.RequireNoError(t, top.Relays[0].Start())

	for _, row := range schedule.ListProbeRows() {
		topology.RequireNoError(t, probe.WaitUntilVisible(t.Context(), top.Subscribers[0].GetDSN(), row.ID))
		if advance := time.Until(row.CommitTime); advance > 0 {
			t.Fatalf("probe row %d arrived %v before its release", row.ID, advance)
		}
	}
	top.RequireConverged(t)
}
