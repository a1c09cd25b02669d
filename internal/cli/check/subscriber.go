package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply"
	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/config"
	"pgfanout/internal/publication"
)

// subscriber is a subscription with the properties of its server.
type subscriber struct {
	*config.Subscription
	server
	targets []publication.Target
}

func (s *subscriber) countConnections() int {
	count := cmp.Or(s.MaxConnections, connection.DefaultMaxConnections) + apply.ExtraConnectionCount
	if s.Machine.HasStandby() {
		count += len(s.Machine) // for the lease
	}
	return count
}

func (c *checker) checkSubscription(ctx context.Context, subscription *config.Subscription) (summary string, err error) {
	s := &subscriber{Subscription: subscription}
	if err := c.checkSlice(ctx, s); err != nil {
		return "", err
	}
	if err := c.checkUnloggedPartitions(ctx, s); err != nil {
		return "", err
	}
	if subscription.DSN == "" {
		c.addFinding(SeverityWarning, "it has no dsn, so its subscriber is not examined", "run check with a file that has the dsn")
		return fmt.Sprintf("tables: %d", len(s.targets)), nil
	}
	if err := c.config.RequireSubscriberDSN(subscription); err != nil {
		return "", err
	}
	conn, err := c.publisher.ConnectSubscriber(ctx, subscription)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	s.server, err = readServer(ctx, conn)
	if err != nil {
		return "", err
	}
	if s.Machine.HasStandby() && config.IsLocalAddress(conn.PgConn().Conn().RemoteAddr()) {
		c.addFinding(SeverityWarning, "machine lists several appliers, but dsn has a local address, which can lead to another database on each machine",
			"list the subscriber's hosts in dsn, unless that address is a proxy that follows the subscriber's primary")
	}
	if err := c.checkPublicUsage(ctx, conn); err != nil {
		return "", err
	}
	if s.IsStandby {
		return "", errors.New("the subscriber is a read-only standby: set dsn to its primary")
	}
	c.checkSettings(s)
	if isUsable, err := c.checkStoreOwner(ctx, conn, s); !isUsable {
		return "", err
	}
	if err := admin.CheckDownstreamSlots(ctx, conn, subscription); err != nil {
		c.addFinding(SeverityError, err.Error(), "")
	}
	c.checkSharedCluster(s)
	c.subscribers = append(c.subscribers, s)
	if err := errors.Join(c.checkCycle(ctx, conn, s), c.checkSubscriberTables(ctx, conn, s), c.checkInheritance(ctx, conn, s), c.checkSubscriberFences(ctx, conn)); err != nil {
		return "", err
	}
	return fmt.Sprintf("PostgreSQL %d, database %s, tables: %d%s",
		s.MajorVersion, c.publisher.DecodeText(s.Database), len(s.targets), c.describeFlushLimit(ctx, conn, s)), nil
}

// checkStoreOwner reports the objects of the schema pgfanout that another role has created.
func (c *checker) checkStoreOwner(ctx context.Context, conn *pgx.Conn, s *subscriber) (isUsable bool, err error) {
	script, err := store.BuildOwnerRepair(ctx, conn)
	if script != "" {
		c.addEncodedFinding(SeverityError, "role "+s.Role+" cannot use the tables of the subscriber's schema pgfanout",
			"as a superuser on the subscriber, while no transaction is prepared:\n"+script)
	}
	return script == "" && err == nil, err
}

// receivesPrepares reports whether the subscriber can receive a prepared transaction.
func (c *checker) receivesPrepares(s *subscriber) bool {
	return s.IsTwoPhase() && c.primary.MaxPreparedCount > 0
}

func (c *checker) checkSettings(s *subscriber) {
	if c.receivesPrepares(s) && s.MaxPreparedCount < c.primary.MaxPreparedCount {
		severity := SeverityWarning
		if s.MaxPreparedCount == 0 {
			severity = SeverityError
		}
		c.addFinding(severity, fmt.Sprintf("max_prepared_transactions is %d on the subscriber and %d on the publisher", s.MaxPreparedCount, c.primary.MaxPreparedCount),
			formatRestartFix("max_prepared_transactions", c.primary.MaxPreparedCount))
	}
	if !s.CanSetReplicationRole {
		c.addEncodedFinding(SeverityError, "role "+s.Role+" cannot set session_replication_role on the subscriber",
			"GRANT SET ON PARAMETER session_replication_role TO "+s.Role+";")
	}
	if !s.CanWriteOwnSchema {
		c.addEncodedFinding(SeverityError, "role "+s.Role+" cannot create tables in the subscriber's schema pgfanout",
			"CREATE SCHEMA IF NOT EXISTS pgfanout; GRANT ALL ON SCHEMA pgfanout TO "+s.Role+";")
	}
	if !s.HasFsync {
		c.addFinding(SeverityWarning, "the subscriber has fsync = off, so a power loss can erase confirmed transactions",
			"ALTER SYSTEM SET fsync = on; SELECT pg_reload_conf();")
	}
	if s.HasEnabledNativeSubscriber {
		c.addFinding(SeverityWarning, "the subscriber's database has an enabled built-in subscription",
			"if it writes to the same tables: ALTER SUBSCRIPTION NAME DISABLE;")
	}
}

// checkSharedCluster compares a subscriber with the publisher and with the earlier subscribers.
func (c *checker) checkSharedCluster(s *subscriber) {
	const fix = "move the subscriber to its own cluster, or set two_phase = false to deliver prepared transactions at their commit"
	if c.receivesPrepares(s) && s.Instance == c.primary.Instance {
		c.addFinding(SeverityError, "the subscriber is in the publisher's cluster, where the GID of a prepared transaction is already in use", fix)
	}
	connectionCount := s.countConnections()
	for _, other := range c.subscribers {
		if other.Instance != s.Instance {
			continue
		}
		connectionCount += other.countConnections()
		if c.receivesPrepares(s) && c.receivesPrepares(other) {
			c.addFinding(SeverityError, fmt.Sprintf("it shares a cluster with subscription %s, and only one of them can prepare a given GID", other.Name), fix)
		}
		if other.Database == s.Database && slices.ContainsFunc(s.targets, other.hasTarget) {
			c.addFinding(SeverityError, fmt.Sprintf("it writes to the same tables as subscription %s, and the copy of one would replace the rows of the other", other.Name),
				"list the publications of both in one subscription")
		}
	}
	if connectionCount > s.MaxConnectionCount {
		c.addFinding(SeverityError, fmt.Sprintf("the appliers of this cluster need up to %d connections, but it permits %d", connectionCount, s.MaxConnectionCount),
			"lower the subscription's max_connections, or "+formatRestartFix("max_connections", connectionCount+s.MaxConnectionCount))
	}
}

func (s *subscriber) hasTarget(target publication.Target) bool {
	return slices.ContainsFunc(s.targets, func(own publication.Target) bool { return own.Table.Name == target.Table.Name })
}
