// Package upgradepublisher implements the steps that carry all slots across pg_upgrade of the publisher.
//
// Prepare makes the relays decode the old cluster up to its shutdown, and Confirm waits for that. Finish proves that the new
// cluster was made from exactly that state, and records this on the publisher. The relays then continue by themselves; see
// package majorupgrade. Each step can be repeated.
package upgradepublisher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/majorupgrade"
)

const pollInterval = 100 * time.Millisecond

// Upgrader runs the steps for one configuration. Each waits until its context is done.
type Upgrader struct {
	Config *config.Config
	Relays *relayset.Set
}

// connectPrimary returns the publisher's primary, whose Host opens further connections.
func (u *Upgrader) connectPrimary(ctx context.Context) (_ *pgx.Conn, primary hosts.Primary, err error) {
	conn, err := published.Connect(ctx, u.Config)
	if err != nil {
		return nil, primary, err
	}
	primary.Host = publisher.GetHost(u.Config.Publisher.DSN, conn)
	if primary.Status, err = publisher.ReadHostStatus(ctx, conn); err == nil {
		primary.History, err = primary.Host.ReadHistory(ctx, primary.Status)
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, primary, err
	}
	return conn, primary, nil
}

// waitForRelays returns nil once check accepts the statuses, which are in the order of the configuration and nil for an unreachable relay.
func (u *Upgrader) waitForRelays(ctx context.Context, check func(statuses []*protocol.Status, errs []error) error) error {
	err := errors.New("no relay has answered")
	for {
		statuses, errs := u.Relays.GetStatuses(ctx)
		if ctx.Err() == nil {
			err = check(statuses, errs)
		}
		if err == nil || task.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// checkRelays sets the element of errs for each reachable relay that is not streaming or does not meet a condition.
func checkRelays(statuses []*protocol.Status, errs []error, description string, isMet func(*protocol.RelayStatus) bool) {
	for index, status := range statuses {
		if status == nil {
			continue
		}
		if stall := status.Relay.DescribeStall(); stall != "" {
			errs[index] = errors.New(stall)
		} else if !isMet(&status.Relay) {
			errs[index] = fmt.Errorf("relay %s has not %s", status.Relay.Name, description)
		}
	}
}

// Prepare marks the next shutdown of the primary as the start of an upgrade, and waits until every relay has stored that and is current.
func (u *Upgrader) Prepare(ctx context.Context) error {
	conn, primary, err := u.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	incarnation := primary.Status.GetIncarnation()
	if err := publisher.WritePreparation(ctx, conn, publisher.Preparation{Incarnation: incarnation, History: primary.History}); err != nil {
		return err
	}
	return u.waitForRelays(ctx, func(statuses []*protocol.Status, errs []error) error {
		checkRelays(statuses, errs, "reached the publisher's position", func(relay *protocol.RelayStatus) bool {
			return relay.IsUpgradePrepared && relay.Incarnation == incarnation && relay.EndLSN >= primary.Status.FlushLSN
		})
		return errors.Join(errs...)
	})
}

// Confirm waits until each reachable relay has the shutdown or cannot receive it any more. It returns the shutdown, and the relays that have it.
func (u *Upgrader) Confirm(ctx context.Context) (shutdown pg.Shutdown, relayNames []string, err error) {
	err = u.waitForRelays(ctx, func(statuses []*protocol.Status, errs []error) error {
		shutdown, relayNames = findShutdown(statuses)
		for _, status := range statuses {
			if status != nil && status.Relay.State == protocol.RelayStreaming && status.Relay.Shutdown.LSN == 0 {
				return fmt.Errorf("relay %s still receives WAL; stop the publisher with a fast shutdown", status.Relay.Name)
			}
		}
		if len(relayNames) == 0 {
			return errors.Join(errNoShutdown, errors.Join(errs...))
		}
		return nil
	})
	if err == nil && shutdown.PreparedCount > 0 {
		err = fmt.Errorf("%d transactions were prepared at the shutdown, which pg_upgrade refuses; start the publisher, end them, and repeat `upgrade-publisher prepare`", shutdown.PreparedCount)
	}
	return shutdown, relayNames, err
}

var errNoShutdown = errors.New("no relay has decoded a clean shutdown that followed `upgrade-publisher prepare`; start the old cluster, and repeat that command and the shutdown")

// findShutdown returns the shutdown at which the longest change log ends, and the relays that have it.
func findShutdown(statuses []*protocol.Status) (shutdown pg.Shutdown, relayNames []string) {
	statuses = slices.DeleteFunc(slices.Clone(statuses), func(status *protocol.Status) bool { return status == nil })
	for _, status := range statuses {
		relay := &status.Relay
		if relay.Shutdown.LSN != 0 && !slices.ContainsFunc(statuses, func(other *protocol.Status) bool {
			return other.Relay.EndLSN > relay.EndLSN || other.Relay.GetRank().IsAbove(relay.GetRank())
		}) {
			shutdown, relayNames = relay.Shutdown, append(relayNames, relay.Name)
		}
	}
	return shutdown, relayNames
}

// Finish makes the new cluster continue the change log, and waits until one relay streams from it. Unless acceptsFullCopy
// is true, it refuses a cluster that cannot show which tables have changed since pg_upgrade.
func (u *Upgrader) Finish(ctx context.Context, acceptsFullCopy bool) (majorVersion int, err error) {
	conn, primary, err := u.connectPrimary(ctx)
	if err != nil {
		return 0, err
	}
	defer sqlconn.Close(conn)
	// A record of an earlier upgrade does not finish the one that has been prepared since.
	if upgrade, preparation := primary.Status.Upgrade, primary.Status.Preparation; upgrade == nil || preparation != nil && preparation.Incarnation != upgrade.Shutdown.Incarnation {
		if err := u.recordUpgrade(ctx, conn, primary, acceptsFullCopy); err != nil {
			return 0, err
		}
	}
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err != nil {
		return 0, err
	}
	err = u.waitForRelays(ctx, func(statuses []*protocol.Status, errs []error) error {
		checkRelays(statuses, errs, "followed the new cluster", func(relay *protocol.RelayStatus) bool {
			return relay.SystemID == status.SystemID && relay.Timeline >= status.Timeline
		})
		if slices.Contains(errs, nil) {
			return nil
		}
		return errors.Join(errs...)
	})
	if err != nil {
		return 0, fmt.Errorf("the upgrade is recorded, and the relays continue by themselves; repeat this command to wait for them: %w", err)
	}
	return status.MajorVersion, nil
}

func (u *Upgrader) recordUpgrade(ctx context.Context, conn *pgx.Conn, primary hosts.Primary, acceptsFullCopy bool) error {
	status := primary.Status
	if status.Preparation == nil {
		return newRefusal("its database has no record of `upgrade-publisher prepare`")
	}
	if status.SystemID == status.Preparation.Incarnation.SystemID {
		return fmt.Errorf("publisher %s is still the old cluster; run pg_upgrade, and start the new cluster at an address of publisher.dsn", primary.Host)
	}
	var relay protocol.RelayStatus
	var maxEpoch pg.PublisherEpoch
	err := u.waitForRelays(ctx, func(statuses []*protocol.Status, errs []error) error {
		_, relayNames := findShutdown(statuses)
		for _, candidate := range statuses {
			if candidate != nil && slices.Contains(relayNames, candidate.Relay.Name) {
				relay = candidate.Relay
			}
			if candidate != nil {
				maxEpoch = max(maxEpoch, candidate.Relay.MaxEpoch)
			}
		}
		if len(relayNames) > 0 {
			return nil
		}
		return errors.Join(errs...) // an unreachable relay may have the shutdown
	})
	if err != nil {
		return err
	}
	if err := checkSuccession(ctx, conn, status, &relay); err != nil {
		return err
	}
	if err := checkSettings(ctx, conn); err != nil {
		return err
	}
	if _, err := majorupgrade.FindFirstSegment(ctx, primary, relay.Shutdown.LSN); errors.Is(err, majorupgrade.ErrMissingWAL) && !acceptsFullCopy {
		return fmt.Errorf("%w; nothing then proves that no table has changed since; set wal_keep_size, restart the new cluster, and then restore the missing segments from the archive into pg_wal; "+
			"or pass --copy-all-tables to keep the slots and copy every table", err)
	} else if err != nil && !errors.Is(err, majorupgrade.ErrMissingWAL) {
		return err
	}
	upgrade := publisher.Upgrade{ServerID: status.SystemID, Shutdown: relay.Shutdown, History: status.Preparation.History}
	return publisher.WriteUpgrade(ctx, conn, upgrade, maxEpoch+1)
}

// checkSuccession proves that pg_upgrade has read the old cluster in the state in which the change log of relay ends.
func checkSuccession(ctx context.Context, conn *pgx.Conn, status publisher.HostStatus, relay *protocol.RelayStatus) error {
	shutdown := relay.Shutdown
	inheritedXID, err := publisher.ReadInheritedXID(ctx, conn)
	switch {
	case err != nil:
		return err
	case shutdown.LSN == 0:
		return newRefusal("no relay has decoded a clean shutdown that followed `upgrade-publisher prepare`")
	case shutdown.Incarnation != status.Preparation.Incarnation || status.Database != relay.Database:
		return newRefusal("its database is not the one whose shutdown the relays have decoded")
	case shutdown.PreparedCount > 0:
		return newRefusal(fmt.Sprintf("%d transactions were prepared at the shutdown, and no relay has decoded their verdicts", shutdown.PreparedCount))
	case inheritedXID != shutdown.NextXID:
		return newRefusal(fmt.Sprintf("the old cluster has run transactions that no relay has decoded: expected next XID %d, actual %d", shutdown.NextXID, inheritedXID))
	}
	return nil
}

func newRefusal(reason string) error {
	return fmt.Errorf("the publisher does not continue the change log: %s; if the old cluster can still start, start it and repeat the upgrade from `upgrade-publisher prepare`; "+
		"otherwise stop the relays, empty their data directories, start them, and resync every subscription", reason)
}

// checkSettings finds what would stall the relays, because pg_upgrade copies no configuration file.
func checkSettings(ctx context.Context, conn *pgx.Conn) error {
	findings, err := publisher.Check(ctx, conn)
	for _, finding := range findings {
		err = errors.Join(err, finding)
	}
	return err
}
