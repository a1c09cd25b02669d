// Command testbed runs temporary PostgreSQL servers, load, the demo and the benchmark.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := newRootCommand().ExecuteContext(ctx)
	if err != nil && ctx.Err() != nil {
		fmt.Fprintln(os.Stderr, "testbed: interrupted")
		os.Exit(130)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "testbed:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "testbed", Short: "Run temporary PostgreSQL servers, load, the demo and the benchmark",
		SilenceUsage: true, SilenceErrors: true,
	}
	root.AddCommand(
		newBenchCommand(), newConsumerBenchCommand(),
		newCompareCommand(),
		newCompatCommand(),
		newDemoCommand(),
		newFaultsCommand(),
		newFindPostgresCommand(),
		newLagCommand(),
		newLoadCommand(),
		newPaceCommand(),
		newRegressCommand(),
		newScaleCommand(),
		newServerCommand(),
		newSetupCommand(),
	)
	return root
}

// requireFlags marks flags of the command as mandatory.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
