package cli

import (
	"context"

	"github.com/spf13/cobra"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
)

func (a *application) newCredentialsCommand() *cobra.Command {
	var rotatedNames []string
	var shouldRevoke bool
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Create, rotate and revoke the TLS credentials",
		Long: `Create a private certificate authority in credentials_directory, and one credential for each relay,
each subscription and the operator. Existing files are kept, so run it again after adding a table.

Copy to each machine only the files of the processes that it runs, and revocations.json.
authority.pem signs new credentials, and no process needs it. Running processes reread the files.

To replace a credential without downtime, run --rotate, copy the new file, and run --revoke-previous.
Creating a deleted file again revokes its predecessors at once.`,
		Example: `  pgfanout credentials
  scp credentials/subscription-warehouse_1.pem warehouse-1:/etc/pgfanout/credentials/
  pgfanout credentials --rotate subscription-warehouse_1.pem`,
		Args: cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.runWithConfig(func(_ context.Context, cfg *config.Config, _ []string) error {
			switch {
			case len(rotatedNames) > 0:
				return rotateCredentials(a.console, cfg, rotatedNames)
			case shouldRevoke:
				return revokeCredentials(a.console, cfg)
			default:
				return createCredentials(a.console, cfg)
			}
		}),
	}
	command.Flags().StringArrayVar(&rotatedNames, "rotate", nil, "replace the credential `FILE`, and keep the previous one valid; may be repeated")
	command.Flags().BoolVar(&shouldRevoke, "revoke-previous", false, "revoke all credentials that have been replaced")
	command.MarkFlagsMutuallyExclusive("rotate", "revoke-previous")
	return command
}

func createCredentials(output console, cfg *config.Config) error {
	paths, err := credential.Generate(cfg)
	for _, path := range paths {
		output.printf("created %s\n", path)
	}
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		output.printf("%s already holds every credential\n", cfg.CredentialsDirectory)
	} else {
		output.printf("earlier credentials of these names are revoked on each machine that has the new %s\n", credential.RevocationsFileName)
	}
	return nil
}

func rotateCredentials(output console, cfg *config.Config, fileNames []string) error {
	for _, fileName := range fileNames {
		path, err := credential.Rotate(cfg, fileName)
		if err != nil {
			return err
		}
		output.printf("replaced %s\n", path)
	}
	output.printf("next: copy each file to its machine, then run `pgfanout credentials --revoke-previous`\n")
	return nil
}

func revokeCredentials(output console, cfg *config.Config) error {
	if err := credential.RevokePrevious(cfg); err != nil {
		return err
	}
	output.printf("revoked the previous credentials; copy %s from %s to every machine\n", credential.RevocationsFileName, cfg.CredentialsDirectory)
	return nil
}
