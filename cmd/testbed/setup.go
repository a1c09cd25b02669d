package main

import (
	"github.com/spf13/cobra"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/workload"
)

func newSetupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "setup [--publisher DSN] [--subscriber DSN]...",
		Short: "Create a workload in existing, empty databases",
		Long: "Create a workload's tables in existing, empty databases, and its rows and publications on the\n" +
			"publisher. The lag command requires the publication " + probe.Publication + " in every subscription.",
		Args: cobra.NoArgs,
	}
	workloadName := addWorkloadFlag(command)
	publisherDSN := command.Flags().String("publisher", "", "`DSN` of the publisher")
	subscriberDSNs := command.Flags().StringArray("subscriber", nil, "`DSN` of a subscriber, repeatable")
	command.MarkFlagsOneRequired("publisher", "subscriber")
	command.RunE = func(command *cobra.Command, _ []string) error {
		w, err := workload.Load(*workloadName)
		if err != nil {
			return err
		}
		for _, dsn := range *subscriberDSNs {
			if err := pgserver.ExecuteSQL(command.Context(), dsn, w.Schema+probe.Schema); err != nil {
				return err
			}
		}
		if *publisherDSN == "" {
			return nil
		}
		return pgserver.ExecuteSQL(command.Context(), *publisherDSN, w.GetPublisherSQL()+probe.Schema+probe.PublisherSQL)
	}
	return command
}
