package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
)

// requireName accepts exactly one argument, the name of a relay or subscription.
func requireName(kind string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) != 1 {
			return fmt.Errorf("expected the name of one %s, received %d arguments", kind, len(arguments))
		}
		return nil
	}
}

// selectSubscriptions returns the named subscriptions, or all if names is empty.
func selectSubscriptions(cfg *config.Config, names []string) ([]*config.Subscription, error) {
	if len(names) == 0 {
		names = listSubscriptionNames(cfg)
	}
	subscriptions := make([]*config.Subscription, len(names))
	for index, name := range names {
		var err error
		subscriptions[index], err = cfg.GetSubscription(name)
		if err != nil {
			return nil, err
		}
	}
	return subscriptions, nil
}

func listSubscriptionNames(cfg *config.Config) (names []string) {
	for _, subscription := range cfg.Subscriptions {
		names = append(names, subscription.Name)
	}
	return names
}

func listRelayNames(cfg *config.Config) (names []string) {
	for _, relay := range cfg.Relays {
		names = append(names, relay.Name)
	}
	return names
}

// completeNames returns a shell completion of the names that list finds in the configuration.
func (a *application) completeNames(list func(*config.Config) []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
		cfg, err := config.Load(a.configPath)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return list(cfg), cobra.ShellCompDirectiveNoFileComp
	}
}

// lsnFlag is a flag whose value is an LSN; lsn is nil if the flag is absent.
type lsnFlag struct{ lsn *pg.LSN }

func (f *lsnFlag) Type() string { return "LSN" }

func (f *lsnFlag) String() string {
	if f.lsn == nil {
		return ""
	}
	return f.lsn.String()
}

func (f *lsnFlag) Set(text string) error {
	lsn, err := pg.ParseLSN(text)
	f.lsn = &lsn
	return err
}
