package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/compat"
)

func newCompatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compat",
		Short: "Replicate random schemas, values and DDL, and compare with pgoutput and with the slices",
		Args:  cobra.NoArgs,
	}
	options := compat.Options{Output: os.Stdout}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the first round")
	flags.IntVar(&options.RoundCount, "rounds", 100, "number of rounds, each with its own servers and daemons")
	flags.IntVar(&options.CasesPerRound, "cases-per-round", 100, "number of cases in each round")
	flags.IntSliceVar(&options.CaseIndexes, "case", nil, "run only the cases with these `indexes`")
	flags.BoolVar(&options.HasHierarchies, "hierarchies", false, "change partition trees and table names, and compare parents and local objects")
	flags.BoolVar(&options.HasCopies, "copies", false, "copy into tables with narrower keys and local columns, and edit the configuration inside copies")
	flags.BoolVar(&options.HasPending, "pending", false, "change schemas and publications while transactions are prepared on their tables")
	flags.BoolVar(&options.HasPublicationChanges, "publications", false, "change publications inside and beside prepared transactions")
	flags.BoolVar(&options.HasCommands, "commands", false, "check the claims of repair, adopt and promote, one in each round")
	flags.BoolVar(&options.HasColumns, "columns", false, "migrate columns, types and constraints, and check local columns, views and types")
	flags.IntVar(&options.ParallelRoundCount, "parallel", 4, "number of rounds that run at the same time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		start := time.Now()
		statistics, err := compat.Run(command.Context(), options)
		result := "Passed"
		if err != nil {
			result = "Failed"
		}
		fmt.Printf("%s in %s: %s\n", result, time.Since(start).Round(time.Second), statistics)
		return err
	}
	return command
}
