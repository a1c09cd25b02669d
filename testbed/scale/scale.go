// Package scale runs the scenarios in which a replication system fails by size: many open
// transactions, one large transaction, a transaction that stays prepared, and a subscriber far behind.
//
// A scenario runs real processes, with fsync on. Wrong contents or a wrong state is an error. Memory,
// file counts and times are figures of a Report, which compares them with their limits.
package scale

import (
	"context"
	"fmt"
	"io"
	"time"

	"pgfanout/internal/config"
	"pgfanout/testbed/topology"
)

// sizeRatio is the ratio of the two sizes at which a scenario measures.
const sizeRatio = 4

// Options describes a run.
type Options struct {
	// Size is the larger of the two sizes: the bytes of rows in "open", "large" and "copy", and of WAL in
	// "backlog". 0 selects the scenario's default.
	Size config.ByteSize
	// RowSize is the bytes of each updated row in "backlog".
	RowSize int
	// OpenCount is the number of transactions in "open".
	OpenCount int
	// SubscriberCount is the number of subscribers in "open" and "large".
	SubscriberCount int
	// ClientCount is the number of subscriptions in "subscriptions" and "clients", and TableCount that of further tables in "clients".
	ClientCount, TableCount int
	// AppliersPerMachine is the number of appliers that each `up` runs in "subscriptions". With 1, they run without `up`.
	AppliersPerMachine int
	// ReceivesTables adds those tables to the slice of each client.
	ReceivesTables bool
	// In "prepared", Workload runs at Rate transactions a second until both PreparedDuration has
	// passed and CommitCount transactions have committed, which is also the backlog of "slice". Rate also limits the load that writes a backlog, and that of "subscriptions".
	Workload         string
	Rate             float64
	PreparedDuration time.Duration
	CommitCount      int64
	// LagDuration is the duration of one measurement of lag, and IdleDuration that of the idle cost.
	LagDuration, IdleDuration time.Duration
	// RestartCount is the number of timed restarts of a daemon at each age or size.
	RestartCount                int
	RelayKeys, SubscriptionKeys topology.Keys
	// Binary is the path of pgfanout; empty selects the default.
	Binary string
	// Progress receives a line for each step.
	Progress io.Writer
}

// Scenario is one failure of scale.
type Scenario struct {
	Name, Description string
	DefaultSize       config.ByteSize
	run               func(*runner, context.Context) error
}

// Scenarios lists all scenarios.
var Scenarios = []Scenario{
	{"open", "interleaved open transactions", 4 << 30, (*runner).runOpenTransactions},
	{"large", "one large transaction", 10 << 30, (*runner).runLargeTransaction},
	{"prepared", "two transactions stay prepared under load while every process restarts", 0, (*runner).runPrepared},
	{"backlog", "two subscribers far behind; one catches up, and one passes max_slot_lag", 20 << 30, (*runner).runBacklog},
	{"beside", "small commits beside one large transaction, and the same with built-in replication", 768 << 20, (*runner).runBeside},
	{"subscriptions", "many appliers, each with a share of the rows, while a relay and appliers are killed", 0, (*runner).runSubscriptions},
	{"slice", "a subscriber with a thousandth of the rows passes a backlog of single-row commits", 0, (*runner).runSlice},
	{"clients", "protocol clients pause at different positions and schema versions", 256 << 20, (*runner).runClients},
	{"copy", "an added table is copied under load while each process and server is killed", 20 << 30, (*runner).runCopy},
	{"copy-added", "the lag of another table while a table is added, and then copied by resync --table", 2_000_000_000, (*runner).runAddedCopy},
	{"copy-widened", "the lag of another table while a row filter is widened", 2_000_000_000, (*runner).runWidenedCopy},
	{"copy-regions", "the same while a region is added and others are removed, and orders move between regions", 2_000_000_000, (*runner).runRegionCopies},
}

type runner struct {
	Options
	report    *Report
	startTime time.Time
}

// Run runs the named scenario. After an error the report holds the figures measured until then.
func Run(ctx context.Context, name string, options Options) (*Report, error) {
	r := &runner{Options: options, report: &Report{}, startTime: time.Now()}
	for _, scenario := range Scenarios {
		if scenario.Name != name {
			continue
		}
		if r.Size == 0 {
			r.Size = scenario.DefaultSize
		}
		return r.report, scenario.run(r, ctx)
	}
	return r.report, fmt.Errorf("no scenario is named %q", name)
}

// getSizes returns the two sizes in ascending order.
func (r *runner) getSizes() [2]int64 { return [2]int64{int64(r.Size) / sizeRatio, int64(r.Size)} }

func (r *runner) logf(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "%6.1f s  %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}
