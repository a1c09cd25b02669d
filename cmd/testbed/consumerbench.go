package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/consumerbench"
)

func newConsumerBenchCommand() *cobra.Command {
	var options consumerbench.Options
	command := &cobra.Command{
		Use:   "consumer-bench",
		Short: "Measure a relay's pgoutput server and the publisher's walsenders on the freight workload",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Rate <= 0 || options.Duration <= 0 {
				return errors.New("--rate and --duration must be positive")
			}
			options.Output = command.OutOrStdout()
			return consumerbench.Run(command.Context(), options)
		},
	}
	command.Flags().Float64Var(&options.Rate, "rate", 40_000, "load in transactions a second")
	command.Flags().DurationVar(&options.Duration, "duration", 15*time.Second, "duration of each of the three loads")
	command.Flags().IntVar(&options.ConnectionCount, "connections", 64, "connections of the load")
	return command
}
