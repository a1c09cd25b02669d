// Command coordinator runs two-phase payments across the freight publisher and a ledger database.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pgfanout/testbed/coordinator"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals) // a second signal ends the process
	if newCommand().ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	options := coordinator.NewOptions()
	command := &cobra.Command{
		Use:   "coordinator --publisher DSN --ledger DSN --data-directory DIRECTORY",
		Short: "Run two-phase payments across the freight publisher and a ledger database",
		Long: "Run two-phase payments across the freight publisher and a ledger database.\n\n" +
			"It first resolves the transactions that an earlier run with this data directory left in doubt.\n" +
			"On SIGTERM or SIGINT it delivers all pending verdicts and exits.",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return coordinator.Run(command.Context(), options, slog.New(slog.NewTextHandler(os.Stderr, nil)))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.PublisherDSN, "publisher", "", "connection string of the database with the seeded freight schema")
	flags.StringVar(&options.LedgerDSN, "ledger", "", "connection string of the ledger database, in which ledger_entries is created")
	flags.StringVar(&options.DataDirectory, "data-directory", "", "directory of the decision log")
	flags.StringVar(&options.Name, "name", options.Name, "prefix of this coordinator's GIDs")
	flags.StringVar(&options.HistoryPath, "history", "", "file to which every request and its outcome are appended as JSON lines")
	flags.Float64Var(&options.Rate, "rate", options.Rate, "payments started each second")
	flags.IntVar(&options.Count, "count", 0, "exit after this many payments have ended (default: no limit)")
	flags.IntVar(&options.Concurrency, "concurrency", options.Concurrency, "payments that prepare at once; each database gets twice as many connections")
	flags.IntVar(&options.MaxInDoubt, "max-in-doubt", options.MaxInDoubt, "limit on unfinished payments; max_prepared_transactions must allow it")
	flags.Float64Var(&options.AbortShare, "abort-share", options.AbortShare, "share of prepared payments that are rolled back, from 0 to 1")
	flags.DurationVar(&options.VerdictDelay, "verdict-delay", 0, "time from PREPARE to the verdict")
	flags.DurationVar(&options.VerdictDelayJitter, "verdict-delay-jitter", 0, "upper bound of a random addition to --verdict-delay")
	flags.Int64Var(&options.MinOrderAge, "min-order-age", options.MinOrderAge, "pay orders that are at least this many orders older than the newest")
	flags.Int64Var(&options.MaxOrderAge, "max-order-age", options.MaxOrderAge, "pay orders that are at most this many orders older than the newest")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the choice of orders, delays and verdicts")
	flags.BoolVar(&options.IsRecoveryOnly, "recover-only", false, "exit as soon as the transactions of earlier runs are resolved")
	return command
}
