package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"pgfanout/testbed/faults"
)

func newFaultsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "faults",
		Short: "Inject seeded faults under load and check the promises",
		Long: "Start a publisher, relays, four subscribers and the coordinator on this machine, inject faults under load,\n" +
			"and check the recorded history. The subcommands record and check existing servers, and inject nothing.",
		Args: cobra.NoArgs,
	}
	options := faults.Options{Log: os.Stdout}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the faults and the workload")
	flags.IntVar(&options.FaultCount, "faults", 100, "number of faults")
	flags.DurationVar(&options.Duration, "duration", 0, "start no round after this time (default: no limit)")
	flags.IntVar(&options.RelayCount, "relays", 2, "number of relays")
	flags.BoolVar(&options.HasStandby, "standby", false, "add a synchronous standby of the publisher, and failovers")
	flags.IntVar(&options.PublisherVersion, "publisher-version", 0, "major version of the publisher (default: the newest)")
	flags.IntVar(&options.SubscriberVersion, "subscriber-version", 0, "major version of the subscribers (default: the newest)")
	flags.Float64Var(&options.Rate, "rate", 1000, "offered transactions a second")
	flags.IntVar(&options.ClientCount, "clients", 8, "number of connections that run the transactions")
	flags.Float64Var(&options.BackgroundRate, "background-rate", 0, "additional transactions a second, of the freight workload")
	flags.BoolVar(&options.HasAdoption, "adopt", false, "start one subscriber with built-in replication, and adopt it")
	flags.BoolVar(&options.UpgradesPublisher, "upgrade-publisher", false, "run pg_upgrade from --publisher-version to the newest version in the second round")
	flags.StringVar(&options.PreviousBinary, "upgrade-from", "", "`path` of a previous release, which runs the first rounds")
	parseFeatures := addFeaturesFlag(command, faults.Features)
	flags.StringVar(&options.Binary, "pgfanout", "", "`path` of the binary to test (default: the one beside this program)")
	flags.StringVar(&options.OutputDirectory, "output-directory", "", "`directory` for the record and the logs (default: a new temporary one)")
	only := flags.String("only", "", "inject only the faults whose names match this `regexp`")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.Only, err = regexp.Compile(*only)
		if err != nil {
			return err
		}
		options.Features, err = parseFeatures()
		if err != nil {
			return err
		}
		if options.OutputDirectory == "" {
			options.OutputDirectory, err = os.MkdirTemp("", "pgfanout-faults-")
			if err != nil {
				return err
			}
		}
		result, err := faults.Run(command.Context(), options)
		fmt.Printf("the record and the logs are in %s\n%s", options.OutputDirectory, result)
		return errors.Join(err, result.History.GetError())
	}
	command.AddCommand(newHistorySetupCommand(), newHistoryRecordCommand(), newHistoryCheckCommand())
	return command
}
