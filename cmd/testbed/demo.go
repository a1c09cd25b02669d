package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Replicate the freight workload to 14 subscribers on this machine",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			info, err := os.Stdout.Stat()
			options.Output = os.Stdout
			options.IsTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
			return demo.Run(command.Context(), options)
		},
	}
	command.Flags().DurationVar(&options.Duration, "duration", 30*time.Second, "duration of the load")
	command.Flags().Float64Var(&options.Rate, "rate", demo.GetDefaultRate(), "offered transactions a second")
	return command
}
