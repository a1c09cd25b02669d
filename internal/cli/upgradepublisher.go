package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/upgradepublisher"
	"pgfanout/internal/config"
)

func (a *application) newUpgradePublisherCommand() *cobra.Command {
	var timeout time.Duration
	var acceptsFullCopy bool
	command := &cobra.Command{
		Use:   "upgrade-publisher",
		Short: "Keep all slots across pg_upgrade of the publisher",
		Long: `Keep all slots across a major upgrade of the publisher with pg_upgrade, without a copy. The relays must be
running. Subscribers may be stopped or behind. Each step can be repeated.`,
		Example: `  pgfanout upgrade-publisher prepare
  pg_ctl stop -D OLD
  pgfanout upgrade-publisher confirm
  pg_upgrade -d OLD -D NEW ...
  pg_ctl start -D NEW
  pgfanout upgrade-publisher finish`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return errors.New("expected prepare, confirm or finish") },
	}
	command.PersistentFlags().DurationVar(&timeout, "timeout", time.Minute, "fail if the relays have not reached the step's state after this time")
	addStep := func(name, summary, description string, run func(context.Context, *upgradepublisher.Upgrader) error) *cobra.Command {
		step := &cobra.Command{
			Use: name, Short: summary, Long: description, Example: "  pgfanout upgrade-publisher " + name, Args: cobra.NoArgs,
			RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, _ []string) error {
				return runUpgradeStep(ctx, cfg, timeout, run)
			}),
		}
		command.AddCommand(step)
		return step
	}
	addStep("prepare", "Make the relays decode the publisher up to its next shutdown",
		`Make the relays decode the publisher up to its next clean shutdown, and wait until all of them are current.
A restart of the publisher cancels the preparation.`, a.prepareUpgrade)
	addStep("confirm", "Check that a relay has the shutdown, before pg_upgrade",
		`Wait until the relays have stored everything up to the publisher's shutdown. Run pg_upgrade only if this succeeds.`, a.confirmUpgrade)
	addStep("finish", "Continue all slots on the new cluster",
		`Prove that the publisher was upgraded from the state that the relays have decoded, and continue all slots on it.
Run this before the applications write. Subscribers copy each table that has changed on the new cluster by then.`,
		func(ctx context.Context, upgrader *upgradepublisher.Upgrader) error {
			majorVersion, err := upgrader.Finish(ctx, acceptsFullCopy)
			if err == nil {
				a.printf("the slots continue on PostgreSQL %d; start the applications\n", majorVersion)
			}
			return err
		},
	).Flags().BoolVar(&acceptsFullCopy, "copy-all-tables", false, "if the new cluster has removed its first WAL, continue and copy every table")
	return command
}

func runUpgradeStep(ctx context.Context, cfg *config.Config, timeout time.Duration, run func(context.Context, *upgradepublisher.Upgrader) error) error {
	relays, err := relayset.New(cfg, relayset.Operator)
	if err != nil {
		return err
	}
	defer relays.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err = run(ctx, &upgradepublisher.Upgrader{Config: cfg, Relays: relays}); err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("--timeout %s passed: %w", timeout, err)
	}
	return err
}

func (a *application) prepareUpgrade(ctx context.Context, upgrader *upgradepublisher.Upgrader) error {
	if err := upgrader.Prepare(ctx); err != nil {
		return err
	}
	a.printf(`the relays are prepared; next:
  1. set wal_keep_size = '1GB' in the new cluster's configuration, beside the settings that pgfanout requires
  2. stop the applications, end all prepared transactions, and stop the publisher before its standbys
  3. run pgfanout upgrade-publisher confirm
`)
	return nil
}

func (a *application) confirmUpgrade(ctx context.Context, upgrader *upgradepublisher.Upgrader) error {
	shutdown, relayNames, err := upgrader.Confirm(ctx)
	if err != nil {
		return err
	}
	a.printf("the shutdown at %s is stored by %s; run pg_upgrade, start the new cluster, and run pgfanout upgrade-publisher finish\n", shutdown.LSN, strings.Join(relayNames, ", "))
	return nil
}
