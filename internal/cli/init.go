package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/starter"
	"pgfanout/internal/config"
)

func (a *application) newInitCommand() *cobra.Command {
	var options starter.Options
	command := &cobra.Command{
		Use:   "init --publisher DSN",
		Short: "Write a configuration file from a publisher's publications",
		Long: `Write a commented configuration file with one relay, and a subscription for each publication.

With --subscriber, the file is ready to run with that one subscription. The other subscriptions are
comments, to be completed with a dsn. No server is changed, and no existing file is overwritten.`,
		Example: `  pgfanout init --publisher "host=127.0.0.1 user=postgres dbname=orders"
  pgfanout init --publisher postgres://db1/orders --subscriber postgres://db2/warehouse --publication region_1`,
		Args: cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(options.Publications) > 0 && options.SubscriberDSN == "" {
				return errors.New("--publication requires --subscriber")
			}
			return markFailure(a.writeConfig(command.Context(), options))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.PublisherDSN, "publisher", "", "the publisher's connection string or URL (`DSN`)")
	flags.StringVar(&options.SubscriberDSN, "subscriber", "", "the first subscriber's connection string or URL (`DSN`)")
	flags.StringArrayVar(&options.Publications, "publication", nil, "the `NAME` of a publication for that subscriber; may be repeated")
	flags.StringVar(&options.RelayAddress, "relay-address", "127.0.0.1:7400", "the loopback `ADDRESS` on which the relay listens")
	cobra.CheckErr(command.MarkFlagRequired("publisher"))
	return command
}

func (a *application) writeConfig(ctx context.Context, options starter.Options) error {
	if err := config.CheckDSN(options.PublisherDSN); err != nil {
		return fmt.Errorf("--publisher: %w", err)
	}
	if err := config.CheckDSN(options.SubscriberDSN); err != nil && options.SubscriberDSN != "" {
		return fmt.Errorf("--subscriber: %w", err)
	}
	publisher, err := published.OpenPublisher(ctx, &config.Config{Publisher: config.Publisher{DSN: options.PublisherDSN}})
	if err != nil {
		return err
	}
	defer publisher.Close(ctx)
	text, err := starter.BuildFile(publisher.State, options)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(a.configPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // a DSN may hold a password
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists: edit it, or name another file with -c FILE", a.configPath)
	} else if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	a.printf("wrote %s\n", a.configPath)
	if _, err := config.Load(a.configPath); err != nil {
		return err
	}
	if options.SubscriberDSN == "" {
		a.printf("next: uncomment a [[subscription]] table, set its dsn, and run `pgfanout check`\n")
	} else {
		a.printf("next: pgfanout check\n")
	}
	return nil
}
