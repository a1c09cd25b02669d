package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pgfanout/testbed/topology"
)

func newCompareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compare --publisher DSN --subscriber DSN PUBLICATION...",
		Short: "Compare an idle subscriber with its slice, by SQL alone",
		Args:  cobra.MinimumNArgs(1),
	}
	publisherDSN := command.Flags().String("publisher", "", "`DSN` of the publisher")
	subscriberDSN := command.Flags().String("subscriber", "", "`DSN` of the subscriber")
	requireFlags(command, "publisher", "subscriber")
	command.RunE = func(command *cobra.Command, publications []string) error {
		err := topology.CompareSlice(command.Context(), *publisherDSN, *subscriberDSN, publications)
		if err == nil {
			fmt.Println("The subscriber equals its slice.")
		}
		return err
	}
	return command
}
