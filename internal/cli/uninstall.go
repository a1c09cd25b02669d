package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/writefence"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/builtin"
)

// removal is one step of `pgfanout uninstall`.
type removal struct {
	description string
	run         func(context.Context) error
}

// uninstallation examines every server before it changes any.
type uninstallation struct {
	console
	connectedRelays    []string
	isForced, isDryRun bool
	removals           []removal
	installed          []*config.Subscription // those that have a state on their subscriber
	releases           map[string]*release    // by name
	connections        []*pgx.Conn
}

func (a *application) newUninstallCommand() *cobra.Command {
	u := &uninstallation{console: a.console, releases: map[string]*release{}}
	command := &cobra.Command{
		Use:   "uninstall",
		Short: "Remove pgfanout's slots and schemas from the servers",
		Long: `List and then remove the relays' replication slots on every host of the publisher, and the schema
pgfanout on the publisher and on every subscriber. The subscribers keep their rows.

Stop the relays and the appliers first. Nothing is removed while a relay runs, a server is unreachable,
a prepared transaction is in doubt, or a subscriber has rows in pgfanout.saved_rows.`,
		Example: "  pgfanout uninstall --dry-run\n  pgfanout uninstall",
		Args:    cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, _ []string) error {
			defer u.closeConnections()
			if err := u.planRemovals(ctx, cfg); err != nil {
				return err
			}
			return u.runRemovals(ctx)
		}),
	}
	command.Flags().BoolVar(&u.isDryRun, "dry-run", false, "only list what would be removed")
	command.Flags().BoolVar(&u.isForced, "force", false, "roll back the transactions in doubt, and remove the slots that the configuration lacks")
	return command
}

func (u *uninstallation) closeConnections() {
	for _, released := range u.releases {
		released.Close()
	}
	for _, conn := range u.connections {
		sqlconn.Close(conn)
	}
}

func (u *uninstallation) addRemoval(run func(context.Context) error, format string, arguments ...any) {
	u.removals = append(u.removals, removal{description: fmt.Sprintf(format, arguments...), run: run})
}

func (u *uninstallation) planRemovals(ctx context.Context, cfg *config.Config) error {
	relays, err := relayset.New(cfg, relayset.Operator)
	if err != nil {
		return err
	}
	defer relays.Close()
	for index := range cfg.Subscriptions {
		subscription := &cfg.Subscriptions[index]
		if err := pinPrimary(ctx, cfg, subscription); err != nil {
			return err
		}
		if err := u.planSubscriber(ctx, relays, subscription); err != nil {
			return err
		}
	}
	hosts, err := publisher.ParseHosts(cfg.Publisher.DSN)
	if err != nil {
		return err
	}
	for _, host := range hosts {
		if err := u.planHost(ctx, host, cfg); err != nil {
			return fmt.Errorf("publisher %s: %w", host, err)
		}
	}
	if u.isDryRun {
		return nil
	}
	return u.fenceSubscriptions(ctx, relays)
}

const runningProcessFormat = "%s %s is running, and would create its objects again; stop the relays and the appliers first"

// requireStoppedRelays accepts a relay only if nothing listens at its address, and the publisher has no connection from it.
func (u *uninstallation) requireStoppedRelays(ctx context.Context, relays *relayset.Set) error {
	statuses, errs := relays.GetStatuses(ctx)
	for index, current := range statuses {
		if current != nil {
			return fmt.Errorf(runningProcessFormat, "relay", current.Relay.Name)
		}
		if cause, isNetworkError := errors.AsType[*net.OpError](errs[index]); !isNetworkError || cause.Op != "dial" {
			return fmt.Errorf("a relay's address accepts connections, so it may be running; stop the relays and the appliers first: %w", errs[index])
		}
	}
	if len(u.connectedRelays) > 0 {
		return fmt.Errorf(runningProcessFormat, "relay", u.connectedRelays[0])
	}
	return nil
}

// fenceSubscriptions sets releases, and fails if a process is running.
func (u *uninstallation) fenceSubscriptions(ctx context.Context, relays *relayset.Set) error {
	if err := u.requireStoppedRelays(ctx, relays); err != nil {
		return err
	}
	for _, subscription := range u.installed {
		released, err := startRelease(ctx, relays, subscription)
		if err != nil {
			return err
		}
		u.releases[subscription.Name] = released
		if err := released.requireVerdicts(); err != nil && !u.isForced {
			return err
		}
	}
	for _, released := range u.releases {
		if isRunning, err := released.IsApplierRunning(ctx); err != nil {
			return err
		} else if isRunning {
			return fmt.Errorf(runningProcessFormat, "applier", released.name)
		}
	}
	return nil
}

func (u *uninstallation) planSubscriber(ctx context.Context, relays *relayset.Set, subscription *config.Subscription) error {
	conn, err := sqlconn.ConnectSubscriber(ctx, subscription, "pgfanout", nil)
	if err != nil {
		return fmt.Errorf("subscription %s: %w", subscription.Name, err)
	}
	u.connections = append(u.connections, conn)
	if hasPlaceholders, err := builtin.HasUnusedPlaceholders(ctx, conn); err != nil {
		return err
	} else if hasPlaceholders {
		u.addRemoval(func(ctx context.Context) error { return builtin.DropPlaceholders(ctx, conn) },
			"the placeholder tables on the subscriber of %s", subscription.Name)
	}
	inspected, err := admin.Inspect(ctx, conn, subscription.Name)
	if inspected == nil {
		return err
	}
	if err := requireNoSavedRows(ctx, conn, subscription); err != nil {
		return err
	}
	planned, err := planRelease(ctx, relays, subscription, inspected)
	if err != nil {
		return err
	}
	if err := planned.requireVerdicts(); err != nil && !u.isForced {
		return err
	}
	u.installed = append(u.installed, subscription)
	description := "the schema pgfanout"
	if len(planned.pending) > 0 {
		description = fmt.Sprintf("%d prepared transactions and %s", len(planned.pending), description)
	}
	u.addRemoval(func(ctx context.Context) error {
		released := u.releases[subscription.Name]
		if err := endPending(ctx, u.console, released); err != nil {
			return err
		}
		delete(u.releases, subscription.Name)
		defer released.Close()
		return released.Store.RemoveSubscription(ctx, slices.Collect(maps.Keys(u.releases)))
	}, "%s on the subscriber of %s", description, subscription.Name)
	return nil
}

// requireNoSavedRows ignores --force, because the rows exist nowhere else.
func requireNoSavedRows(ctx context.Context, conn *pgx.Conn, subscription *config.Subscription) error {
	hasRows, err := store.HasSavedRows(ctx, conn)
	if !hasRows {
		return err
	}
	return fmt.Errorf("the subscriber of %s has rows in pgfanout.saved_rows, which may exist nowhere else; "+
		"restore or export those that you need, and run there: TRUNCATE pgfanout.saved_rows", subscription.Name)
}

func (u *uninstallation) planHost(ctx context.Context, host *publisher.Host, cfg *config.Config) error {
	conn, err := host.Connect(ctx, nil)
	if err != nil {
		return err
	}
	u.connections = append(u.connections, conn)
	connectedRelays, err := publisher.ListConnectedRelays(ctx, conn)
	if err != nil {
		return err
	}
	u.connectedRelays = append(u.connectedRelays, connectedRelays...)
	hostStatus, err := publisher.ReadHostStatus(ctx, conn)
	if err == nil && hostStatus.IsPrimary {
		err = u.planWriteFences(ctx, conn, host)
	}
	if err != nil {
		return err
	}
	slots, err := publisher.ListPhysicalSlots(ctx, conn)
	if err != nil {
		return err
	}
	orphanedSlots, err := publisher.ListOrphanedSlots(ctx, conn, listRelayNames(cfg)...)
	if err != nil {
		return err
	}
	for _, slot := range slices.Concat(slots, orphanedSlots) {
		u.addRemoval(func(ctx context.Context) error { return slot.Drop(ctx, conn) }, "replication slot %s on %s", slot, host)
	}
	if !hostStatus.IsPrimary {
		return nil
	}
	hasTables, err := publisher.HasTables(ctx, conn)
	if hasTables {
		if !u.isForced {
			err = cmp.Or(requireOwnRelays(ctx, conn, cfg), requireListedSlots(ctx, conn, cfg))
		}
		if err == nil && !u.isDryRun {
			err = sqlconn.RequireSynchronousStandby(ctx, conn, "publisher")
		}
		u.addRemoval(func(ctx context.Context) error { return publisher.DropTables(ctx, conn) }, "the schema pgfanout on %s", host)
	}
	return err
}

func (u *uninstallation) planWriteFences(ctx context.Context, conn *pgx.Conn, host *publisher.Host) error {
	names, err := writefence.List(ctx, conn)
	for _, name := range names {
		u.addRemoval(func(ctx context.Context) error { return name.Remove(ctx, conn, fenceRemovalTimeout) },
			"the write fence of %s on %s, which then accepts writes of that slice", name, host)
	}
	return err
}

// requireOwnRelays refuses a publisher that has only the relays and slots of another configuration.
func requireOwnRelays(ctx context.Context, conn *pgx.Conn, cfg *config.Config) error {
	var registered []string
	const query = "SELECT ARRAY(SELECT name FROM pgfanout.relays WHERE NOT EXISTS (SELECT FROM pgfanout.slots WHERE name = ANY ($1)) ORDER BY 1)"
	if err := conn.QueryRow(ctx, query, listSubscriptionNames(cfg)).Scan(&registered); err != nil {
		return err
	}
	if len(registered) == 0 || slices.ContainsFunc(registered, func(name string) bool { return slices.Contains(listRelayNames(cfg), name) }) {
		return nil
	}
	return fmt.Errorf("its slots belong to the relays %q, which this configuration lacks; run the command with their configuration, or pass --force", registered)
}

// requireListedSlots refuses a slot whose subscriber is unknown, and may have a prepared transaction that awaits its verdict.
func requireListedSlots(ctx context.Context, conn *pgx.Conn, cfg *config.Config) error {
	var unlisted []string
	const query = "SELECT ARRAY(SELECT name FROM pgfanout.slots WHERE two_phase AND name <> ALL (coalesce($1::text[], '{}')) ORDER BY 1)"
	if err := conn.QueryRow(ctx, query, listSubscriptionNames(cfg)).Scan(&unlisted); err != nil || len(unlisted) == 0 {
		return err
	}
	return fmt.Errorf("this configuration lacks the subscriptions %q, whose subscribers may have transactions in doubt; "+
		"restore their [[subscription]] tables, or pass --force", unlisted)
}

func (u *uninstallation) runRemovals(ctx context.Context) error {
	for _, next := range u.removals {
		u.printf("to remove: %s\n", next.description)
	}
	if u.isDryRun {
		return nil
	}
	for _, next := range u.removals {
		if err := next.run(ctx); err != nil {
			return fmt.Errorf("remove %s: %w", next.description, err)
		}
	}
	u.printf("the servers have no slot or schema of this configuration; the relays' data directories can be deleted\n")
	return nil
}
