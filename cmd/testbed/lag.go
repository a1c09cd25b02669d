package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/probe"
)

func newLagCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lag --publisher DSN --subscriber DSN...",
		Short: "Measure commit-to-visible lag on existing servers",
		Long: "Commit a row to the table lag_probe every 10 ms and measure when each subscriber shows it. The lag\n" +
			"includes the round trip from this machine to the subscriber. The command ends when every subscriber\n" +
			"has the last row, so with --duration 0 the maximum is the time that a subscriber needs to catch up.",
		Args: cobra.NoArgs,
	}
	publisherDSN := command.Flags().String("publisher", "", "`DSN` of a database that the setup command has prepared")
	subscriberDSNs := command.Flags().StringArray("subscriber", nil, "`DSN` of a subscriber, repeatable")
	duration := command.Flags().Duration("duration", 30*time.Second, "time for which rows are committed")
	printLag := addLagReportFlags(command)
	requireFlags(command, "publisher", "subscriber")
	command.RunE = func(command *cobra.Command, _ []string) error {
		meter, err := probe.StartMeter(command.Context(), *publisherDSN, *subscriberDSNs)
		if err != nil {
			return err
		}
		defer meter.Close()
		if err := task.Sleep(command.Context(), *duration); err != nil {
			return err
		}
		samples, err := meter.Finish()
		if err != nil {
			return err
		}
		printLag(samples)
		return nil
	}
	return command
}

// addLagReportFlags returns a function that prints each subscriber's lag, and that of the slowest
// over time.
func addLagReportFlags(command *cobra.Command) func(probe.Samples) {
	interval := command.Flags().Duration("interval", time.Minute, "length of the intervals for which the slowest subscriber's lag is printed; 0 prints none")
	return func(samples probe.Samples) {
		firstTime := samples[0][0].CommitTime
		lastTime := samples[0][len(samples[0])-1].CommitTime
		for start := firstTime; *interval > 0 && start.Before(lastTime); start = start.Add(*interval) {
			printPercentiles(start.Format(time.TimeOnly), samples.SelectInterval(start, start.Add(*interval)))
		}
		for index := range samples {
			printPercentiles(fmt.Sprintf("subscriber %d", index+1), samples[index:index+1])
		}
		printPercentiles("slowest", samples)
	}
}

func printPercentiles(name string, samples probe.Samples) {
	fmt.Printf("%-14s p50 %9.1f ms  p99 %9.1f ms  p99.9 %9.1f ms  max %9.1f ms\n", name,
		samples.GetPercentile(50), samples.GetPercentile(99), samples.GetPercentile(99.9), samples.GetPercentile(100))
}
