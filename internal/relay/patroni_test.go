//go:build patroni

package relay_test

import (
	"fmt"
	"regexp"
	"testing"

	"pgfanout/testbed/patroni"
	"pgfanout/testbed/topology"
)

func waitForPatroniCycles(t *testing.T, member topology.Database) {
	t.Helper()
	waitForQuery(t, member, "true", "now() > '"+member.MustQueryText(t, "SELECT now() + interval '5s'")+"'")
}

func TestPatroniSwitchoverWhileRelayIsStopped(t *testing.T) {
	t.Parallel()
	for name, appliesFix := range map[string]bool{"with the fix of check": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newItemOptions("copy")
			top := topology.CreateForTest(t, options)
			relay := top.Relays[0]
			subscriber := top.Subscribers[0]
			cluster := &patroni.Cluster{
				T: t, Topology: top, Scope: "publisher", EtcdAddress: patroni.StartEtcd(t, top),
				Settings: "postgresql: {parameters: {wal_level: logical, max_slot_wal_keep_size: 1GB, wal_keep_size: 16MB}}",
			}
			leader := topology.Database{Server: cluster.StartMember("first").Server, DatabaseName: "postgres"}
			replica := topology.Database{Server: cluster.StartMember("second").Server, DatabaseName: "postgres"}
			leader.MustExec(t, options.Schema+";"+options.PublisherSQL)
			top.Publisher = leader
			setPublisherDSN(t, top, getFailoverDSN(top, replica.Server))

			fix := regexp.MustCompile(`ignore_slots: \[.*\]`).FindString(top.MustRunCommand(t, "check"))
			requireContains(t, fix, "pgfanout_relay1_")
			if appliesFix {
				cluster.RunPatronictl(fix, "edit-config", "--force", "--quiet", "--apply", "-")
			}
			requireNoError(t, top.StartDaemons(t.Context()))
			waitForPatroniCycles(t, leader)
			waitForCheckpoint(t, top, relay)
			relay.Kill()
			insertItems(t, leader, 5)
			cluster.RunPatronictl("", "switchover", "--force", "--candidate", "second")
			waitForQuery(t, replica, "false", "pg_is_in_recovery()")
			top.Publisher = replica
			waitForPatroniCycles(t, replica)
			waitForQuery(t, replica, fmt.Sprint(appliesFix), "EXISTS (SELECT FROM pg_replication_slots WHERE slot_name LIKE 'pgfanout%')")
			for range 3 {
				recycleWAL(t, top)
				waitForQuery(t, replica, "true", fmt.Sprintf("SELECT restart_lsn >= '%s' FROM pg_replication_slots WHERE slot_name = 'first'", markPosition(t, top)))
			}

			requireNoError(t, relay.Start())
			if appliesFix {
				top.RequireConverged(t)
				requireFirstGeneration(t, top, subscriber)
			} else {
				requireUnstoredLoss(t, top, subscriber, "ignore_slots")
				resyncSubscriber(t, top, subscriber)
			}
		})
	}
}
