package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
)

var publicationList = strings.Join(slices.Sorted(maps.Keys(history.Publications)), ", ")

func newHistorySetupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "setup --dsn DSN [--publication NAME]",
		Short: "Create the checker's tables in an existing database",
		Long: "Create the schema history on the publisher, or with --publication on a subscriber. Each subscription must\n" +
			"list exactly one of the publications " + publicationList + ",\nand may list those of other workloads too.",
		Args: cobra.NoArgs,
	}
	dsn := command.Flags().String("dsn", "", "superuser's `DSN` of the database")
	publication := command.Flags().String("publication", "", "the database is a subscriber of this publication")
	requireFlags(command, "dsn")
	command.RunE = func(command *cobra.Command, _ []string) error {
		sql := history.GetSchema(*publication)
		if *publication == "" {
			sql += history.PublisherSQL
		} else if history.Publications[*publication] == 0 {
			return fmt.Errorf("--publication %q is not one of %s", *publication, publicationList)
		}
		return pgserver.ExecuteSQL(command.Context(), *dsn, sql)
	}
	return command
}

func newHistoryRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "record --publisher DSN --subscriber SPECIFICATION... --output-directory DIRECTORY",
		Short: "Run load and readers on existing servers, and check the history",
		Long: "Run load and readers on servers that `faults setup` has prepared, then check the history and print the lag.\n" +
			"Servers may be unreachable at any time but the start and the end, and the publisher may fail over. Each needs\n" +
			"a wal_keep_size that covers its WAL during the longest such period.\n\n" +
			"A subscriber is NAME,PUBLICATION[,one_phase][,payments][,keep][,coalesce]:DSN. one_phase means two_phase = false,\n" +
			"payments that it receives all of the coordinator's payments, keep is the value of removed_partitions, and\n" +
			"coalesce means coalesce_resolved_prepares = true.",
		Args: cobra.NoArgs,
	}
	var options history.Options
	flags := command.Flags()
	flags.StringVar(&options.PublisherDSN, "publisher", "", "superuser's `DSN` of the publisher, with any number of hosts")
	specifications := flags.StringArray("subscriber", nil, "`specification` of a subscriber, repeatable")
	flags.Float64Var(&options.Rate, "rate", 1000, "offered transactions a second")
	flags.IntVar(&options.ClientCount, "clients", 8, "number of connections that run them")
	flags.Float64Var(&options.TwoPhaseShare, "two-phase-share", 0.1, "share of the transactions that are prepared")
	flags.DurationVar(&options.MaxVerdictDelay, "max-verdict-delay", 5*time.Second, "longest time for which a transaction stays prepared")
	flags.DurationVar(&options.MaxClockSkew, "max-clock-skew", 0, "largest difference between the clocks of the servers and of this machine")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload")
	flags.StringVar(&options.CoordinatorHistoryPath, "coordinator-history", "", "--history `file` of a coordinator that runs only within the recording")
	duration := flags.Duration("duration", time.Minute, "duration of the load")
	catchUpTimeout := flags.Duration("catch-up-timeout", 2*time.Minute, "time after the load within which subscribers must have everything")
	directory := flags.String("output-directory", "", "`directory` for the record")
	interval := addLagIntervalFlag(command)
	parseFeatures := addFeaturesFlag(command, history.Features)
	requireFlags(command, "publisher", "subscriber", "output-directory")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.Features, err = parseFeatures()
		if err != nil {
			return err
		}
		for _, specification := range *specifications {
			subscriber, err := parseSubscriber(specification)
			if err != nil {
				return err
			}
			options.Subscribers = append(options.Subscribers, subscriber)
		}
		recorder, err := history.Start(command.Context(), options)
		if err != nil {
			return err
		}
		defer recorder.Close()
		fmt.Println("recording")
		if err := task.Sleep(command.Context(), *duration); err != nil {
			return err
		}
		record, err := recorder.Finish(command.Context(), *catchUpTimeout)
		if err != nil {
			return err
		}
		return errors.Join(record.Save(*directory), printCheck(record, *interval))
	}
	return command
}

var subscriberFlags = []string{"one_phase", "payments", "keep", "coalesce"}

func parseSubscriber(specification string) (history.SubscriberOptions, error) {
	description, dsn, hasDSN := strings.Cut(specification, ":")
	fields := strings.Split(description, ",")
	if !hasDSN || len(fields) < 2 || slices.ContainsFunc(fields[2:], func(field string) bool { return !slices.Contains(subscriberFlags, field) }) {
		return history.SubscriberOptions{}, fmt.Errorf("--subscriber: expected NAME,PUBLICATION[,FLAG]...:DSN with flags among %q", subscriberFlags)
	}
	return history.SubscriberOptions{DSN: dsn, Subscriber: history.Subscriber{
		Name: fields[0], Publication: fields[1],
		IsTwoPhase: !slices.Contains(fields[2:], "one_phase"), HasPayments: slices.Contains(fields[2:], "payments"),
		KeepsPartitions: slices.Contains(fields[2:], "keep"), IsCoalescing: slices.Contains(fields[2:], "coalesce"),
	}}, nil
}

func newHistoryCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check DIRECTORY", Short: "Check a saved record and print its lag", Args: cobra.ExactArgs(1)}
	interval := addLagIntervalFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		record, err := history.LoadRecord(arguments[0])
		if err != nil {
			return err
		}
		return printCheck(record, *interval)
	}
	return command
}

// addFeaturesFlag returns a function that parses the flag, whose default is all of the given features.
func addFeaturesFlag(command *cobra.Command, all []history.Feature) func() ([]history.Feature, error) {
	var allNames []string
	for _, feature := range all {
		allNames = append(allNames, string(feature))
	}
	names := command.Flags().StringSlice("features", allNames, "optional parts of the workload, or '' for none")
	return func() (features []history.Feature, _ error) {
		for _, name := range *names {
			if !slices.Contains(allNames, name) {
				return nil, fmt.Errorf("--features: %q is not one of %s", name, strings.Join(allNames, ", "))
			}
			features = append(features, history.Feature(name))
		}
		return features, nil
	}
}

func addLagIntervalFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("lag-interval", 5*time.Second, "length of a row of the lag table")
}

func printCheck(record *history.Record, lagInterval time.Duration) error {
	result := history.Check(record)
	fmt.Printf("commit-to-visible lag in ms\n%s%s", history.FormatLag(record, lagInterval), result)
	return result.GetError()
}
