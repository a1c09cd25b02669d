package main

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/bench"
	"pgfanout/testbed/workload"
)

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var specifications, subscriptionKeys, relayKeys []string
	command := &cobra.Command{
		Use:   "bench [SCENARIO | GROUP | PATTERN | all]...",
		Short: "Measure pgfanout and built-in logical replication on the same servers",
		Long: "Measure pgfanout and PostgreSQL 18's built-in logical replication on the same servers, and\n" +
			"compare every subscriber with its slice. The default is the groups " + strings.Join(bench.DefaultGroups, ", ") + " and the suites of\n" +
			"workloads. The last line of the output starts with SUMMARY. Files are created in $TMPDIR.\n\nScenarios and their groups:\n" + bench.DescribeScenarios(),
		Example: "  testbed bench\n" +
			"  testbed bench 'catchup-*' --scale 0.2\n" +
			"  testbed bench catchup-5 --skip-built-in --repeat 3 --pgfanout ./old --pgfanout ./new,max_connections=8\n" +
			"  testbed bench catchup-1 --profile 'perf record -a -g -o \"$CONTENDER.perf\"'",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Scenarios = arguments
			if len(arguments) == 0 {
				options.Scenarios = slices.Concat(bench.DefaultGroups, workload.ListSuiteNames())
			}
			if options.Scale <= 0 || options.RepeatCount < 1 || options.Rate <= 0 {
				return errors.New("--scale, --repeat and --rate must be positive")
			}
			if options.CoreCount < 0 || options.InDoubtCount < 0 {
				return errors.New("--cores and --in-doubt must not be negative")
			}
			for _, specification := range specifications {
				contender, err := bench.ParseContender(specification, subscriptionKeys)
				if err != nil {
					return err
				}
				options.Contenders = append(options.Contenders, contender)
			}
			options.RelayKeys, err = bench.ParseKeys(relayKeys)
			if err != nil {
				return err
			}
			options.Output = command.OutOrStdout()
			options.Progress = command.ErrOrStderr()
			return bench.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&specifications, "pgfanout", []string{""},
		"`[PATH][,KEY=VALUE...]` of a contender, repeatable, the oldest release first; KEY is a subscription key, or in upper case an environment variable")
	flags.StringArrayVar(&options.SuiteDirectories, "suite", nil, "`DIRECTORY` of a further suite of workloads, which becomes a group with its base name; repeatable")
	flags.DurationVar(&options.FlushDelay, "flush-delay", 0, "time added to each flush of a subscriber; requires a C compiler")
	flags.BoolVar(&options.HasSuperuserTables, "superuser-tables", false, "leave the workload's objects to the superuser instead of an ordinary role")
	flags.IntVar(&options.CoreCount, "cores", 0, "number of cores for all processes, except while they write a backlog (default: 8 in the groups peak, relay and behind, otherwise all)")
	flags.IntVar(&options.InDoubtCount, "in-doubt", 5000, "transactions that stay prepared in the scenario in-doubt")
	flags.BoolVar(&options.SkipBuiltIn, "skip-built-in", false, "do not measure built-in replication")
	flags.StringArrayVar(&subscriptionKeys, "subscription-key", nil, "`KEY=VALUE` for every pgfanout subscription, repeatable")
	flags.StringArrayVar(&relayKeys, "relay-key", nil, "`KEY=VALUE` for the relay, repeatable")
	flags.StringToStringVar(&options.SubscriberSettings, "setting", nil, "`NAME=VALUE` for the subscribers' servers, repeatable")
	flags.StringToStringVar(&options.PublisherSettings, "publisher-setting", nil, "`NAME=VALUE` for the publisher's server, repeatable")
	flags.IntVar(&options.ConnectionCount, "connections", 64, "connections that run the load's short transactions")
	flags.Float64Var(&options.Scale, "scale", 1, "factor for the sizes of backlogs and the durations of loads")
	flags.Int64Var(&options.TransactionCount, "transactions", 0, "size of every backlog (default: by scenario)")
	flags.IntVar(&options.RepeatCount, "repeat", 1, "timed runs of each contender, alternately")
	flags.Float64Var(&options.Rate, "rate", 40_000, "peak load in transactions a second")
	flags.IntVar(&options.OpenCount, "open", 5000, "open transactions in lag-open")
	flags.DurationVar(&options.VerdictDelay, "verdict-delay", 30*time.Second, "time for which lag-open holds prepared transactions")
	flags.DurationVar(&options.Timeout, "timeout", 45*time.Minute, "time limit for one repetition of a scenario")
	flags.StringVar(&options.ProfileCommand, "profile", "",
		"shell `COMMAND` that runs during each timed interval and then gets SIGINT; it has $SCENARIO, $CONTENDER, $APPLIER_PID, $RELAY_PID, $SUBSCRIBER_PID, $SUBSCRIBER_DSN and $PUBLISHER_DSN")
	flags.BoolVar(&options.ShowLogs, "logs", false, "print the end of the relay's and the first applier's log after each timed run")
	flags.BoolVar(&options.Keep, "keep", false, "keep the last scenario's servers until Ctrl-C, with a spare subscriber that has yet to apply the backlog")
	flags.DurationVar(&options.Outage, "outage", 0, "also time each suite workload's recovery from an outage of this length, at half of built-in replication's rate")
	command.MarkFlagsMutuallyExclusive("outage", "skip-built-in")
	flags.StringVar(&options.PlotPath, "plot", "lag.svg", "output file of the sweep")
	return command
}
