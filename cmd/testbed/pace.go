package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/load"
	"pgfanout/testbed/pace"
	"pgfanout/testbed/probe"
)

func newPaceCommand() *cobra.Command {
	command := &cobra.Command{Use: "pace", Short: "Record a load's WAL, and release it to the relays at a set rate"}
	command.AddCommand(newPaceRecordCommand(), newPaceReleaseCommand())
	return command
}

func newPaceRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "record --publisher DSN --marks FILE",
		Short: "Run a load while the relays are stopped, and write the positions of its probe rows",
		Args:  cobra.NoArgs,
	}
	var options load.Options
	addLoadFlags(command, &options)
	marksPath := command.Flags().String("marks", "", "output `FILE`")
	requireFlags(command, "marks")
	command.RunE = func(command *cobra.Command, _ []string) error {
		marks, err := pace.Record(command.Context(), options, newRatePrinter(command))
		if err != nil {
			return err
		}
		content, err := json.Marshal(marks)
		if err != nil {
			return err
		}
		return os.WriteFile(*marksPath, content, 0o644)
	}
	return command
}

func newPaceReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release --marks FILE --listen ADDRESS --publisher-address ADDRESS --subscriber DSN...",
		Short: "Release recorded WAL through a proxy, and measure lag from the moment of release",
		Long: "Run a proxy before the publisher, to which the relays, or built-in subscriptions, connect with\n" +
			"sslmode=disable. Print the lag once every subscriber has the last probe row, and continue as a\n" +
			"plain proxy until Ctrl-C.",
		Args: cobra.NoArgs,
	}
	var schedule pace.Schedule
	flags := command.Flags()
	marksPath := flags.String("marks", "", "`FILE` that the record command wrote")
	listenAddress := flags.String("listen", "", "`HOST:PORT` of the proxy")
	publisherAddress := flags.String("publisher-address", "", "`HOST:PORT` of the publisher")
	subscriberDSNs := flags.StringArray("subscriber", nil, "`DSN` of a subscriber, repeatable")
	startDelay := flags.Duration("start-delay", 20*time.Second, "time for relays and appliers to connect before the first release")
	flags.Float64Var(&schedule.Rate, "rate", 40_000, "commits that are released in a second")
	printLag := addLagReportFlags(command)
	requireFlags(command, "marks", "listen", "publisher-address", "subscriber")
	command.RunE = func(command *cobra.Command, _ []string) error {
		content, err := os.ReadFile(*marksPath)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(content, &schedule.Marks); err != nil {
			return fmt.Errorf("%s: %w", *marksPath, err)
		}
		if len(schedule.Marks) == 0 || schedule.Rate <= 0 {
			return errors.New("expected a recording with marks, and a positive --rate")
		}
		listener, err := net.Listen("tcp", *listenAddress)
		if err != nil {
			return err
		}
		schedule.StartTime = time.Now().Add(*startDelay)
		go pace.Serve(command.Context(), listener, *publisherAddress, schedule)
		samples, err := probe.MeasureRows(command.Context(), schedule.ListProbeRows(), *subscriberDSNs)
		if err != nil {
			return err
		}
		printLag(samples)
		<-command.Context().Done()
		return nil
	}
	return command
}
