// Package bench measures pgfanout and PostgreSQL's built-in logical replication in one run, on the
// same servers, and compares every subscriber with its slice afterwards. The default is a production setup:
// tables of an ordinary role, fsync on, default autovacuum, and subscribers with archive_mode.
//
// A contender is built-in replication or one pgfanout binary with its settings. A scenario creates a
// deployment (a new publisher database, with a relay) and, for each contender and repetition, a
// replica set (new subscriber databases). Replica sets take turns: only one runs while it is timed.
// Lag and the end of a catch-up are observed by package probe, never reported by a contender.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"pgfanout/testbed/topology"
)

// Options describes a run.
type Options struct {
	// Scenarios holds names, group names and shell patterns.
	Scenarios []string
	// SuiteDirectories holds suites besides the embedded ones. Each is a group with its base name.
	SuiteDirectories []string
	// Contenders holds at least one pgfanout contender. The first one's binary also runs the relay
	// in catch-up scenarios, whose contenders share a backlog.
	Contenders  []Contender
	SkipBuiltIn bool
	RelayKeys   topology.Keys
	// PublisherSettings and SubscriberSettings override settings of the servers.
	PublisherSettings, SubscriberSettings map[string]string
	// HasSuperuserTables leaves the workload's objects to the superuser instead of an ordinary role.
	HasSuperuserTables bool
	// CoreCount, if not 0, replaces each scenario's number of cores.
	CoreCount int
	// InDoubtCount is the number of transactions that in-doubt keeps prepared.
	InDoubtCount int
	// FlushDelay is added to each flush of a subscriber.
	FlushDelay time.Duration
	// ConnectionCount is the number of the load's workers.
	ConnectionCount int
	// Scale multiplies the sizes of backlogs and the durations of loads.
	Scale float64
	// TransactionCount, if not 0, replaces the size of every backlog.
	TransactionCount int64
	RepeatCount      int
	// Rate is the peak load in transactions a second.
	Rate      float64
	OpenCount int
	// VerdictDelay is the time for which lag-open holds prepared transactions.
	VerdictDelay time.Duration
	// Outage, if not 0, adds the recovery from an outage of that length to each workload of a suite.
	// It requires built-in replication.
	Outage time.Duration
	// Timeout limits one repetition of a scenario.
	Timeout time.Duration
	// ProfileCommand is a shell command that runs during each timed interval.
	ProfileCommand string
	// ShowLogs prints the end of each daemon's log after a timed interval.
	ShowLogs bool
	// Keep leaves the last scenario's servers running until ctx ends.
	Keep     bool
	PlotPath string
	// Output receives the results, and Progress everything else.
	Output, Progress io.Writer
}

// runner holds the state of a run.
type runner struct {
	Options
	cluster *cluster
	cores   *coreLimit
	report  report

	scenarioName string
	isKept       bool        // Keep is set, and the current scenario is the last
	deployment   *deployment // the latest, or nil once it is removed
}

// Run runs the selected scenarios and prints the results. It continues after a scenario has failed.
func Run(ctx context.Context, options Options) error {
	selected, err := selectScenarios(options.Scenarios, options.SuiteDirectories)
	if err != nil {
		return err
	}
	r := &runner{Options: options}
	if err := r.resolveContenders(); err != nil {
		return err
	}
	if r.cores, err = newCoreLimit(); err != nil {
		return err
	}
	r.cluster = &cluster{options: &r.Options}
	startTime := time.Now()
	var errs []error
	for index, scenario := range selected {
		r.scenarioName = scenario.name
		r.isKept = r.Keep && index == len(selected)-1
		scenarioCtx, cancel := context.WithTimeout(ctx, r.Timeout*time.Duration(r.RepeatCount))
		err := r.cores.selectCores(cmp.Or(r.CoreCount, defaultCoreCounts[scenario.group]))
		if err == nil {
			r.logf("%d cores", r.cores.selected.Count())
			err = scenario.run(scenarioCtx, r)
		}
		cancel()
		if err != nil {
			errs = append(errs, fmt.Errorf("scenario %s: %w", scenario.name, err))
		}
		if ctx.Err() != nil {
			break
		}
		if err != nil {
			r.logf("failed: %v", err)
			r.printLogs()
			if !r.isKept {
				errs = append(errs, r.close()) // the servers may hold slots and prepared transactions
			}
		}
	}
	fmt.Fprintf(r.Output, "\n%s, %.0f s\n\n", r.cluster.describe(), time.Since(startTime).Seconds())
	r.report.print(r.Output, r.Contenders, errors.Join(errs...) == nil)
	if r.isKept && r.deployment != nil && ctx.Err() == nil {
		r.deployment.printAddresses()
		<-ctx.Done()
	}
	return errors.Join(append(errs, r.close(), r.cores.selectCores(0))...)
}

// close removes all processes and files. The next deployment starts new servers.
func (r *runner) close() error {
	var err error
	if r.deployment != nil {
		err = r.deployment.close()
	}
	return errors.Join(err, r.cluster.close())
}

func (r *runner) logf(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "%s %s: %s\n", time.Now().Format(time.TimeOnly), r.scenarioName, fmt.Sprintf(format, arguments...))
}

// printLogs prints the logs of the relay and of the first running applier.
func (r *runner) printLogs() {
	if r.deployment == nil {
		return
	}
	daemons := []*topology.Daemon{r.deployment.Relays[0].Daemon}
	if set := r.deployment.activeSet; set != nil && !set.contender.isBuiltIn() {
		daemons = append(daemons, set.replicas[0].Applier)
	}
	for _, daemon := range daemons {
		if daemon.ReadLog() != "" {
			r.logf("log of %s:\n%s", daemon.Name, daemon.ReadLogTail())
		}
	}
}

func (r *runner) scaleCount(count int64) int64 { return max(1, int64(float64(count)*r.Scale)) }

func (r *runner) scaleDuration(duration time.Duration) time.Duration {
	return max(time.Second, time.Duration(float64(duration)*r.Scale))
}

// listTurns returns the contenders in the order in which they are timed.
func (r *runner) listTurns() []Contender { return slices.Repeat(r.Contenders, r.RepeatCount) }

// listSetContenders returns the contender of each turn. A kept run has one more replica set, for manual use.
func (r *runner) listSetContenders() []Contender {
	if r.isKept {
		return append(r.listTurns(), r.Contenders[0])
	}
	return r.listTurns()
}

func selectScenarios(patterns, suiteDirectories []string) ([]scenario, error) {
	scenarios, err := listScenarios(suiteDirectories)
	if err != nil {
		return nil, err
	}
	var selected []scenario
	for _, pattern := range patterns {
		previousCount := len(selected)
		for _, candidate := range scenarios {
			if isMatch, _ := path.Match(pattern, candidate.name); isMatch || pattern == candidate.group || pattern == "all" {
				selected = append(selected, candidate)
			}
		}
		if len(selected) == previousCount {
			return nil, fmt.Errorf("no scenario matches %q; these exist:\n%s", pattern, DescribeScenarios())
		}
	}
	return selected, nil
}

// DescribeScenarios returns one line for each embedded scenario.
func DescribeScenarios() string {
	scenarios, _ := listScenarios(nil) // a test loads the embedded suites
	var text strings.Builder
	for _, s := range scenarios {
		fmt.Fprintf(&text, "  %-31s %-9s %s\n", s.name, s.group, s.description)
	}
	return text.String()
}
