package cli

import (
	"context"

	"github.com/spf13/cobra"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
)

func (a *application) newCredentialsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "credentials",
		Short: "Create the TLS credentials for addresses other than loopback",
		Long: `Create a private certificate authority in credentials_directory, and one credential for each relay,
each subscription and the operator. Existing files are kept, so run it again after adding a table.

Copy to each machine only the files of the processes that it runs. authority.pem signs new
credentials, and no process needs it.`,
		Example: "  pgfanout credentials\n  scp credentials/subscription-warehouse_1.pem warehouse-1:/etc/pgfanout/credentials/",
		Args:    cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.runWithConfig(func(_ context.Context, cfg *config.Config, _ []string) error {
			paths, err := credential.Generate(cfg)
			for _, path := range paths {
				a.printf("created %s\n", path)
			}
			if err == nil && len(paths) == 0 {
				a.printf("%s already holds every credential\n", cfg.CredentialsDirectory)
			}
			return err
		}),
	}
}
