package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pgfanout/internal/cli/dump"
	"pgfanout/internal/config"
)

func (a *application) newDumpCommand() *cobra.Command {
	var options dump.Options
	var from, to, only lsnFlag
	command := &cobra.Command{
		Use:   "dump",
		Short: "Print the change log as JSON lines",
		Long: `Print the change log as JSON lines: one for each transaction, then one for each of its changes.

The log holds every published table, before row filters and column lists. It is read from a running
relay, or from a data_directory on this machine if no relay answers. The rows of a commit_prepared
entry are in the entry at its prepare_lsn.`,
		Example: `  pgfanout dump --lsn 16/B374D848
  pgfanout dump --from 16/B0000000 --to 16/B4000000 | jq 'select(.table == "public.orders")'`,
		Args: cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		PreRunE: func(*cobra.Command, []string) error {
			options.From = from.lsn
			options.To = to.lsn
			if only.lsn != nil {
				options.From = only.lsn
				options.To = only.lsn
			} else if from.lsn != nil && to.lsn != nil && *from.lsn > *to.lsn {
				return errors.New("--from is greater than --to")
			}
			return nil
		},
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, _ []string) error {
			entryCount, err := dump.Run(ctx, cfg, options, a.stdout)
			switch {
			case options.ShouldFollow && ctx.Err() != nil:
				return nil
			case err == nil && entryCount == 0 && only.lsn != nil:
				return fmt.Errorf("no transaction has the LSN %s; --from lists those after it", only.lsn)
			}
			return err
		}),
	}
	flags := command.Flags()
	flags.Var(&only, "lsn", "print only the transaction at this position, such as an error_lsn")
	flags.Var(&from, "from", "the first position (default: the start of the log)")
	flags.Var(&to, "to", "the last position (default: the end of the log)")
	flags.BoolVarP(&options.ShouldFollow, "follow", "f", false, "wait for new transactions at the end of the log")
	flags.StringVar(&options.Relay, "relay", "", "read the relay of this `NAME`")
	command.MarkFlagsMutuallyExclusive("lsn", "from")
	command.MarkFlagsMutuallyExclusive("lsn", "to")
	return command
}
