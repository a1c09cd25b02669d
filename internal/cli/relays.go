package cli

import (
	"context"
	"os"
	"path/filepath"

	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
)

// newCollector returns a collector for the named subscriptions, or for all if names is empty. The
// caller closes its Relays.
func newCollector(cfg *config.Config, names []string) (*status.Collector, error) {
	if _, err := selectSubscriptions(cfg, names); err != nil {
		return nil, err
	}
	relays, err := relayset.New(cfg, selectIdentity(cfg, names))
	return &status.Collector{Config: cfg, Relays: relays, Names: names}, err
}

// checkApplierRelease is Collector.CheckApplierRelease for a command that may need no relay, and so no credential.
func checkApplierRelease(ctx context.Context, cfg *config.Config, name string) error {
	if collector, err := newCollector(cfg, []string{name}); err == nil {
		defer collector.Relays.Close()
		return collector.CheckApplierRelease(ctx, name)
	}
	return nil
}

// selectIdentity returns the operator, except on a machine that lacks the operator's credential,
// where a command about one subscription uses the credential of that subscription.
func selectIdentity(cfg *config.Config, names []string) credential.Identity {
	if len(names) == 0 {
		names = listSubscriptionNames(cfg)
	}
	if _, err := os.Stat(filepath.Join(cfg.CredentialsDirectory, relayset.Operator.GetFileName())); err != nil && len(names) == 1 {
		return credential.Identity{Role: credential.RoleSubscription, Name: names[0]}
	}
	return relayset.Operator
}
