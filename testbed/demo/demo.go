// Package demo runs the freight workload end to end on one machine and shows its progress.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"pgfanout/testbed/load"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

// Options describes a demo.
type Options struct {
	Duration time.Duration
	// Rate is the offered load in transactions a second.
	Rate   float64
	Output io.Writer
	// IsTerminal redraws the table every second. Otherwise it is appended every five seconds.
	IsTerminal bool
}

// GetDefaultRate returns a load that leaves most of this machine's cores to the 16 servers.
func GetDefaultRate() float64 { return float64(min(400*runtime.NumCPU(), 20_000)) }

// Run starts all processes, runs the load, compares every subscriber with its slice and cleans up.
// It also cleans up when ctx ends.
func Run(ctx context.Context, options Options) (err error) {
	w, err := workload.Load("freight")
	if err != nil {
		return err
	}
	layout := topology.NewWorkloadOptions(w, len(w.Subscriptions))
	probe.AddToOptions(&layout)
	layout.PublisherOptions = pgserver.Options{Settings: map[string]string{"fsync": "on", "shared_buffers": "128MB"}}
	layout.SubscriberOptions = pgserver.Options{Settings: map[string]string{"fsync": "on", "shared_buffers": "64MB"}}
	fmt.Fprintf(options.Output, "Starting PostgreSQL servers for the publisher, the ledger and %d subscribers.\n", len(layout.Subscriptions))
	top, err := topology.Create(ctx, layout)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w\nlog of the relay:\n%s", err, top.Relays[0].ReadLogTail())
		}
		err = errors.Join(err, top.Close())
		fmt.Fprintln(options.Output, "Stopped all processes and removed their files.")
	}()
	coordinator, err := top.AddCoordinator(ctx, "--rate", fmt.Sprint(max(1, int(options.Rate/400))), "--verdict-delay", "100ms")
	if err != nil {
		return err
	}
	fmt.Fprintln(options.Output, "Starting the relay and the appliers, which copy the initial rows.")
	if err := top.StartDaemons(ctx); err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "Running the load and the payments coordinator for %v. Meanwhile, try:\n  %s status -c %s\n  psql '%s'\n\n",
		options.Duration, top.Binary, top.ConfigPath, top.Subscribers[0].GetDSN())
	if err := coordinator.Start(); err != nil {
		return err
	}
	counts, err := runLoad(ctx, top, w, options)
	if err != nil {
		return err
	}
	if !coordinator.IsRunning() {
		return fmt.Errorf("the coordinator exited:\n%s", coordinator.ReadLogTail())
	}
	if err := coordinator.Stop(ctx); err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "\nLoad: %v.\nComparing every subscriber with its slice.\n", counts)
	if err := top.WaitUntilApplied(ctx); err != nil {
		return err
	}
	if err := top.CompareSlices(ctx); err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "All %d subscribers equal their slices.\n", len(top.Subscribers))
	return nil
}

// runLoad shows the table until the load ends.
func runLoad(ctx context.Context, top *topology.Topology, w *workload.Workload, options Options) (load.Counts, error) {
	var dsns []string
	for _, subscriber := range top.Subscribers {
		dsns = append(dsns, subscriber.GetDSN())
	}
	meter, err := probe.StartMeter(ctx, top.Publisher.GetDSN(), dsns)
	if err != nil {
		return load.Counts{}, err
	}
	defer meter.Close()
	generator, err := load.Start(ctx, load.Options{
		DSN: top.Publisher.GetDSN(), Workload: w, Rate: options.Rate, Duration: options.Duration, ConnectionCount: 32,
		TwoPhaseShare: 0.01, RollbackShare: 0.05, OpenCount: 20, VerdictDelay: 5 * time.Second, MaxDelayedCount: 20,
	})
	if err != nil {
		return load.Counts{}, err
	}
	interval := 5 * time.Second
	if options.IsTerminal {
		interval = time.Second
	}
	table := &statusTable{topology: top, meter: meter, generator: generator}
	for previousText := ""; ; {
		text, err := table.format(ctx)
		if err != nil {
			_, loadErr := generator.Stop()
			return load.Counts{}, errors.Join(err, loadErr)
		}
		if options.IsTerminal && previousText != "" {
			fmt.Fprintf(options.Output, "\x1b[%dA\x1b[J", strings.Count(previousText, "\n")) // erases the previous table
		}
		fmt.Fprint(options.Output, text)
		previousText = text
		select {
		case <-generator.Done():
			counts, err := generator.Wait()
			return counts, errors.Join(err, ctx.Err())
		case <-time.After(interval):
		}
	}
}
