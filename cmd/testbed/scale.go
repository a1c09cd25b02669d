package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/bench"
	"pgfanout/testbed/scale"
)

func newScaleCommand() *cobra.Command {
	var options scale.Options
	var size string
	var subscriptionKeys, relayKeys []string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "scale SCENARIO",
		Short: "Check memory, files and restart times with large transactions and backlogs",
		Long: "Run one scenario, compare the subscribers with their slices, and print the figures. The exit code\n" +
			"is 1 if a figure exceeds its limit. Files are created in $TMPDIR.\n\nScenarios:",
		Example: "  testbed scale large\n  testbed scale backlog --size 2GiB\n  testbed scale prepared --duration 1m --commits 100000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.OpenCount < 1 || options.SubscriberCount < 1 || options.ClientCount < 1 || options.AppliersPerMachine < 1 || options.RestartCount < 1 {
				return errors.New("--open, --subscribers, --clients, --per-machine and --restarts must be positive")
			}
			if size != "" {
				if err := options.Size.UnmarshalText([]byte(size)); err != nil {
					return fmt.Errorf("--size: %w", err)
				}
			}
			options.SubscriptionKeys, err = bench.ParseKeys(subscriptionKeys)
			if err != nil {
				return err
			}
			options.RelayKeys, err = bench.ParseKeys(relayKeys)
			if err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			report, err := scale.Run(ctx, arguments[0], options)
			if len(report.Figures) == 0 {
				return err
			}
			return errors.Join(err, report.WriteTable(command.OutOrStdout()), report.CheckLimits())
		},
	}
	for _, scenario := range scale.Scenarios {
		command.Long += fmt.Sprintf("\n  %-15s%s", scenario.Name, scenario.Description)
		if scenario.DefaultSize != 0 {
			command.Long += fmt.Sprintf(" (%s)", scenario.DefaultSize)
		}
	}
	flags := command.Flags()
	flags.StringVar(&size, "size", "", "`SIZE` of the rows (open, large, copy) or of the WAL (backlog); a quarter of it is measured first")
	flags.IntVar(&options.RowSize, "row-size", 512, "backlog: bytes of each updated row, up to 3968; the change log needs about 75 for any size")
	flags.IntVar(&options.OpenCount, "open", 5000, "open, copy-added, copy-widened, copy-regions: number of open or prepared transactions")
	flags.IntVar(&options.SubscriberCount, "subscribers", 1, "open, large: number of subscribers")
	flags.IntVar(&options.ClientCount, "clients", 500, "subscriptions, clients: number of subscriptions")
	flags.IntVar(&options.AppliersPerMachine, "per-machine", 200, "subscriptions: number of appliers that one up command runs; 1 starts each by itself")
	flags.DurationVar(&options.IdleDuration, "idle-duration", time.Minute, "subscriptions: duration of the measurement without load")
	flags.IntVar(&options.TableCount, "tables", 1000, "clients: number of further tables, of 40 columns each")
	flags.BoolVar(&options.ReceivesTables, "receive-tables", false, "clients: every subscription receives those tables")
	flags.StringVar(&options.Workload, "workload", "freight", "prepared: name of the workload")
	flags.Float64Var(&options.Rate, "rate", 10_000, "prepared, backlog, subscriptions: offered transactions a second; 0 is unlimited")
	flags.DurationVar(&options.PreparedDuration, "duration", 5*time.Minute, "prepared: least age of the transactions at the second restarts")
	flags.Int64Var(&options.CommitCount, "commits", 2_000_000, "prepared: least number of commits before the second restarts; slice: commits of the backlog")
	flags.DurationVar(&options.LagDuration, "lag-duration", 10*time.Second, "duration of each measurement of lag")
	flags.IntVar(&options.RestartCount, "restarts", 5, "timed restarts of a daemon at each age or size")
	flags.StringArrayVar(&subscriptionKeys, "subscription-key", nil, "`KEY=VALUE` for every subscription, repeatable")
	flags.StringArrayVar(&relayKeys, "relay-key", nil, "`KEY=VALUE` for the relay, repeatable")
	flags.DurationVar(&timeout, "timeout", time.Hour, "time limit for the scenario")
	return command
}
