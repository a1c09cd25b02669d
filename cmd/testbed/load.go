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
	addLoadFlags(command, &options)
	command.RunE = func(command *cobra.Command, _ []string) error {
		generator, err := load.Start(command.Context(), options)
		if err != nil {
			return err
		}
		generator.ReportEverySecond(newRatePrinter(command))
		counts, err := generator.Wait()
		fmt.Println(counts)
		return err
	}
	return command
}

// addLoadFlags sets options from the command's flags before the command runs.
func addLoadFlags(command *cobra.Command, options *load.Options) {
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
	flags.Int64Var(&options.VerdictCommitCount, "verdict-after", 0, "number of later commits that end a verdict's delay early (default: none)")
	flags.IntVar(&options.MaxDelayedCount, "max-delayed", 100, "transactions that await a delayed verdict; others get theirs at once")
	flags.IntVar(&options.OpenCount, "open", 0, "additional connections that each keep a write transaction open")
	flags.DurationVar(&options.OpenDuration, "open-duration", 10*time.Second, "mean time for which such a transaction stays open")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the random values")
	requireFlags(command, "publisher")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		options.Workload, err = workload.Load(*workloadName)
		return err
	}
}

// newRatePrinter returns a function that prints the commit rate since its previous call.
func newRatePrinter(command *cobra.Command) func(load.Counts) {
	var previous load.Counts
	return func(counts load.Counts) {
		rate := float64(counts.Committed-previous.Committed) / (counts.Elapsed - previous.Elapsed).Seconds()
		command.PrintErrf("%4.0f s: %.0f txn/s committed\n", counts.Elapsed.Seconds(), rate)
		previous = counts
	}
}
