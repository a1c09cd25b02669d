package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/regress"
)

func newRegressCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "regress SUITE_DIRECTORY",
		Short: "Run PostgreSQL's regression or isolation suite while killing the relay, and compare with pgoutput",
		Args:  cobra.ExactArgs(1),
	}
	var options regress.Options
	flags := command.Flags()
	flags.IntVar(&options.Version, "version", 0, "major version of the servers (default: the newest)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the kills")
	flags.DurationVar(&options.MeanKillInterval, "kill-interval", 2*time.Second, "mean time between kills of the relay")
	flags.StringVar(&options.Binary, "pgfanout", "", "`path` of the binary to test (default: the one beside this program)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.SuiteDirectory = arguments[0]
		result, err := regress.Run(command.Context(), options)
		if err != nil {
			return err
		}
		fmt.Printf("Passed: %d tests (%d with different output), %d kills, %d transactions and %d changes equal to pgoutput's\n",
			result.TestCount, result.DifferentTestCount, result.KillCount, result.TransactionCount, result.ChangeCount)
		return nil
	}
	return command
}
