package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
)

// replicaSet is the subscribers of one contender in one repetition. A replica of built-in
// replication has no Applier.
type replicaSet struct {
	deployment *deployment
	contender  Contender
	replicas   []*topology.Subscriber
	// configPath is the appliers' configuration file, which holds the contender's keys and proxies.
	configPath string
}

// addReplicaSet creates empty subscribers that do not replicate yet.
func (d *deployment) addReplicaSet(ctx context.Context, contender Contender) (*replicaSet, error) {
	setNumber := len(d.sets) + 1
	set := &replicaSet{
		deployment: d, contender: contender, replicas: make([]*topology.Subscriber, d.subscriberCount),
		configPath: filepath.Join(d.Directory, fmt.Sprintf("set%d.toml", setNumber)),
	}
	var group errgroup.Group
	for index := range set.replicas {
		// Subscribers beyond the workload's repeat its last twelve, which are freight's warehouses.
		subscription := d.subscriptions[min(index, len(d.subscriptions)-1)]
		name := fmt.Sprintf("%s_set%d", subscription.Name, setNumber)
		if index >= len(d.subscriptions) {
			subscription = d.subscriptions[len(d.subscriptions)-1-index%12]
			name = fmt.Sprintf("%s_set%d_%d", subscription.Name, setNumber, index)
		}
		server := d.runner.cluster.getSubscriber(index)
		if d.hasServerForEachTurn {
			server = d.runner.cluster.getSubscriber(len(d.sets))
		}
		group.Go(func() error {
			database, err := topology.CreateDatabase(ctx, server, name, d.schema)
			set.replicas[index] = &topology.Subscriber{Database: database, Name: name, Publications: subscription.Publications}
			if err == nil && d.suiteCase != nil {
				err = d.createCaseSubscriber(ctx, database.GetDSN())
			}
			if err != nil {
				return err
			}
			return d.runner.assignOwner(ctx, database)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	d.sets = append(d.sets, set)
	if contender.isBuiltIn() {
		return set, set.createSubscriptions(ctx)
	}
	return set, set.configureAppliers()
}

func (s *replicaSet) createSubscriptions(ctx context.Context) error {
	d := s.deployment
	dsn := d.Publisher.GetDSN()
	if d.sourceRoundTripTime > 0 {
		p, err := d.startProxy(d.Publisher.Server.GetAddress(), d.sourceRoundTripTime)
		if err != nil {
			return err
		}
		dsn += fmt.Sprintf(" port=%d", p.GetPort())
	}
	return s.forEachReplica(func(replica *topology.Subscriber) error {
		return replica.Exec(ctx, fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %s WITH (enabled = false, binary = true, two_phase = %t)",
			replica.Name, pg.QuoteLiteral(dsn), strings.Join(replica.Publications, ", "), !d.isTwoPhaseOff))
	})
}

func (s *replicaSet) configureAppliers() error {
	d := s.deployment
	relay := *s.getRelay()
	if d.sourceRoundTripTime > 0 {
		p, err := d.startProxy(relay.Address, d.sourceRoundTripTime)
		if err != nil {
			return err
		}
		relay.Address = p.GetAddress()
	}
	for _, replica := range s.replicas {
		replica.Keys = topology.Keys{"two_phase": !d.isTwoPhaseOff}
		maps.Copy(replica.Keys, s.contender.SubscriptionKeys)
		if d.databaseRoundTripTime > 0 {
			p, err := d.startProxy(replica.Server.GetAddress(), d.databaseRoundTripTime)
			if err != nil {
				return err
			}
			replica.Keys["dsn"] = fmt.Sprintf("%s port=%d", replica.GetDSN(), p.GetPort())
		}
		replica.Applier = d.AddDaemon("apply-"+replica.Name, s.contender.Binary, "apply", replica.Name, "-c", s.configPath)
		replica.Applier.Options.Environment = s.contender.Environment
		// The relay's binary may not know the contender's other keys.
		relayView := *replica
		relayView.Keys = topology.Keys{"two_phase": replica.Keys["two_phase"]}
		d.Subscribers = append(d.Subscribers, &relayView)
	}
	applierView := topology.Topology{Publisher: d.Publisher, Relays: []*topology.Relay{&relay}, Subscribers: s.replicas}
	return errors.Join(applierView.WriteConfigTo(s.configPath), d.WriteConfig())
}

func (s *replicaSet) forEachReplica(action func(*topology.Subscriber) error) error {
	var group errgroup.Group
	for _, replica := range s.replicas {
		group.Go(func() error {
			if err := action(replica); err != nil {
				return fmt.Errorf("%s: subscriber %s: %w", s.contender.Name, replica.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *replicaSet) listDSNs() (dsns []string) {
	for _, replica := range s.replicas {
		dsns = append(dsns, replica.GetDSN())
	}
	return dsns
}

func (s *replicaSet) start(ctx context.Context) error {
	s.deployment.activeSet = s
	return s.forEachReplica(func(replica *topology.Subscriber) error {
		if s.contender.isBuiltIn() {
			return replica.Exec(ctx, "ALTER SUBSCRIPTION "+replica.Name+" ENABLE")
		}
		return replica.Applier.Start()
	})
}

func (s *replicaSet) stop(ctx context.Context) error {
	return s.forEachReplica(func(replica *topology.Subscriber) error {
		if !s.contender.isBuiltIn() {
			return replica.Applier.Stop(ctx)
		}
		if err := replica.Exec(ctx, "ALTER SUBSCRIPTION "+replica.Name+" DISABLE"); err != nil {
			return err
		}
		return waitForCondition(ctx, replica.Database, "NOT EXISTS (SELECT FROM pg_stat_subscription WHERE subname = current_database() AND pid IS NOT NULL)")
	})
}

func waitForCondition(ctx context.Context, database topology.Database, condition string) error {
	return topology.WaitUntil(ctx, func(ctx context.Context) error {
		isTrue, err := topology.QueryValue[bool](ctx, database.GetDSN(), "SELECT "+condition)
		if err == nil && !isTrue {
			err = fmt.Errorf("false condition: %s", condition)
		}
		return err
	})
}

// waitUntilVisible waits until every replica has a probe row.
func (s *replicaSet) waitUntilVisible(ctx context.Context, probeID int64) error {
	return s.supervise(ctx, func(ctx context.Context) error {
		return s.forEachReplica(func(replica *topology.Subscriber) error {
			return probe.WaitUntilVisible(ctx, replica.GetDSN(), probeID)
		})
	})
}

// waitUntilCurrent waits until every replica has all that the publisher has committed.
func (s *replicaSet) waitUntilCurrent(ctx context.Context) error {
	probeID, err := probe.Commit(ctx, s.deployment.Publisher.GetDSN())
	if err != nil {
		return err
	}
	return s.waitUntilVisible(ctx, probeID)
}

// copyTables starts replication and waits for the end of the initial copy.
func (s *replicaSet) copyTables(ctx context.Context) error {
	if err := s.start(ctx); err != nil {
		return err
	}
	if !s.contender.isBuiltIn() {
		return s.waitUntilCurrent(ctx)
	}
	return s.supervise(ctx, func(ctx context.Context) error {
		return s.forEachReplica(func(replica *topology.Subscriber) error {
			return waitForCondition(ctx, replica.Database, `NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')
				AND subtwophasestate <> 'p' FROM pg_subscription WHERE subname = current_database()`)
		})
	})
}

// initialize leaves the replicas running, current, vacuumed and analyzed.
func (s *replicaSet) initialize(ctx context.Context) error {
	if err := s.copyTables(ctx); err != nil {
		return err
	}
	if err := s.waitUntilCurrent(ctx); err != nil {
		return err
	}
	return s.forEachReplica(func(replica *topology.Subscriber) error { return replica.Exec(ctx, "VACUUM ANALYZE") })
}

// supervise runs action, and cancels it if replication stops with an error.
func (s *replicaSet) supervise(ctx context.Context, action func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		// A scenario may kill and restart a process, so one failed check is not conclusive.
		var previousErr error
		for task.Sleep(ctx, 3*time.Second) == nil {
			err := s.checkHealth(ctx)
			if err != nil && previousErr != nil {
				cancel(err)
			}
			previousErr = err
		}
	}()
	if err := action(ctx); err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	return nil
}

func (s *replicaSet) checkHealth(ctx context.Context) error {
	if s.contender.isBuiltIn() {
		return s.forEachReplica(func(replica *topology.Subscriber) error {
			errorCount, err := topology.QueryValue[int](ctx, replica.GetDSN(),
				"SELECT apply_error_count + sync_error_count FROM pg_stat_subscription_stats WHERE subname = current_database()")
			// A terminated walsender causes a few errors.
			if err == nil && errorCount > 10 {
				err = fmt.Errorf("%d errors:\n%s", errorCount, process.ReadLogTail(replica.Server.LogPath, pgserver.LogTailLength))
			}
			return err
		})
	}
	if !s.getRelay().IsRunning() {
		return errors.New("the relay exited")
	}
	status, err := s.deployment.getCommandView(s.contender.Binary).GetStatus(ctx)
	if err != nil {
		return err
	}
	return s.forEachReplica(func(replica *topology.Subscriber) error {
		if !replica.Applier.IsRunning() {
			return fmt.Errorf("the applier exited:\n%s", replica.Applier.ReadLogTail())
		}
		if actual := status.GetSubscription(replica.Name); actual.State == "conflict" || actual.State == "blocked" || actual.State == "lost" {
			return fmt.Errorf("state %s: %s", actual.State, actual.Error)
		}
		return nil
	})
}

// finish calls stopAndVerify, and drops the replicas unless the run keeps its servers.
func (s *replicaSet) finish(ctx context.Context) error {
	if err := s.stopAndVerify(ctx); err != nil || s.deployment.runner.isKept {
		return err
	}
	return s.drop(ctx)
}

// stopAndVerify records the memory use, stops replication, and checks that the replicas equal their slices
// and hold the publisher's prepared transactions.
func (s *replicaSet) stopAndVerify(ctx context.Context) error {
	r := s.deployment.runner
	if err := errors.Join(s.waitUntilCurrent(ctx), s.recordMemory(ctx)); err != nil {
		return err
	}
	if err := s.stop(ctx); err != nil {
		return err
	}
	if r.ShowLogs && !s.contender.isBuiltIn() {
		r.printLogs()
	}
	expectedGIDs, err := s.deployment.Publisher.ListPreparedGIDs(ctx)
	if err != nil {
		return err
	}
	return r.cores.runUnrestricted(func() error {
		return s.forEachReplica(func(replica *topology.Subscriber) error {
			gids, err := replica.ListPreparedGIDs(ctx)
			// Built-in replication generates its own GIDs.
			if err == nil && (len(gids) != len(expectedGIDs) || !s.contender.isBuiltIn() && !slices.Equal(gids, expectedGIDs)) {
				err = fmt.Errorf("the %d prepared transactions differ from the publisher's %d: %.300s", len(gids), len(expectedGIDs), strings.Join(gids, ", "))
			}
			return errors.Join(err, topology.CompareSlice(ctx, s.deployment.Publisher.GetDSN(), replica.GetDSN(), replica.Publications))
		})
	})
}

// drop removes the replicas' databases, if they still exist.
func (s *replicaSet) drop(ctx context.Context) error {
	err := s.forEachReplica(func(replica *topology.Subscriber) error {
		if !s.contender.isBuiltIn() {
			replica.Applier.Kill()
		} else if err := replica.Exec(ctx, "DROP SUBSCRIPTION "+replica.Name); err != nil {
			return err
		}
		return replica.Drop(ctx)
	})
	s.replicas = nil
	s.deployment.activeSet = nil
	return err
}
