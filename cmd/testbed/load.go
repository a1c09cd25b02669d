package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/load"
	"pgfanout/testbed/workload"
)

func addWorkloadFlag(command *cobra.Command) *string {
	return command.Flags().String("workload", "freight", "one of "+strings.Join(workload.ListNames(), ", "))
}

func newLoadCommand() *cobra.Command {
	var options load.Options
	command := &cobra.Command{
		Use:     "load --publisher DSN",
		Short:   "Run a workload's transactions and report the committed rate",
		Example: "  testbed load --publisher 'host=db1 user=postgres dbname=orders' --rate 40000 --open 5000 --verdict-delay 5m",
		Args:    cobra.NoArgs,
	}
	workloadName := addWorkloadFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.DSN, "publisher", "", "`DSN` of a database that the setup command has prepared")
	flags.Float64Var(&options.Rate, "rate", 0, "offered transactions a second (default: unlimited)")
	flags.DurationVar(&options.Duration, "duration", 0, "time limit (default: until Ctrl-C)")
	flags.Int64Var(&options.TransactionCount, "transactions", 0, "number of transactions (default: unlimited)")
	flags.IntVar(&options.ConnectionCount, "connections", 64, "connections that run short transactions")
	flags.IntVar(&options.PipelineDepth, "pipeline", 16, "largest number of transactions in one round trip")
	flags.Float64Var(&options.TwoPhaseShare, "two-phase-share", 0.01, "fraction of transactions that are prepared")
	flags.Float64Var(&options.RollbackShare, "rollback-share", 0.05, "fraction of prepared transactions that are rolled back")
	flags.DurationVar(&options.VerdictDelay, "verdict-delay", 0, "time from PREPARE to a delayed verdict")
	flags.IntVar(&options.MaxDelayedCount, "max-delayed", 100, "transactions that await a delayed verdict; others get theirs at once")
	flags.IntVar(&options.OpenCount, "open", 0, "additional connections that each keep a write transaction open")
	flags.DurationVar(&options.OpenDuration, "open-duration", 10*time.Second, "mean time for which such a transaction stays open")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the random values")
	requireFlags(command, "publisher")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Workload, err = workload.Load(*workloadName); err != nil {
			return err
		}
		generator, err := load.Start(command.Context(), options)
		if err != nil {
			return err
		}
		for previous := (load.Counts{}); ; {
			select {
			case <-generator.Done():
				counts, err := generator.Wait()
				fmt.Println(counts)
				return err
			case <-time.After(time.Second):
				counts := generator.GetCounts()
				rate := float64(counts.Committed-previous.Committed) / (counts.Elapsed - previous.Elapsed).Seconds()
				command.PrintErrf("%4.0f s: %.0f txn/s committed\n", counts.Elapsed.Seconds(), rate)
				previous = counts
			}
		}
	}
	return command
}
