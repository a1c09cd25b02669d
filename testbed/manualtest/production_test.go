//go:build patroni

package manualtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/patroni"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const productionPage = "docs/production.md"

// memberPair is a cluster whose first member is the primary.
type memberPair struct {
	*patroni.Cluster
	members [2]*patroni.Member
}

func startPair(cluster *patroni.Cluster, prefix, sql string) *memberPair {
	pair := &memberPair{Cluster: cluster, members: [2]*patroni.Member{cluster.StartMember(prefix + "1"), cluster.StartMember(prefix + "2")}}
	pair.waitForStandby()
	_, err := topology.CreateDatabase(cluster.T.Context(), pair.members[0].Server, cluster.Scope, sql)
	topology.RequireNoError(cluster.T, err)
	return pair
}

func (p *memberPair) getPrimary() topology.Database {
	return topology.Database{Server: p.members[0].Server, DatabaseName: p.Scope}
}

func (p *memberPair) getHosts() string {
	return fmt.Sprintf("host=127.0.0.1,127.0.0.1 port=%d,%d", p.members[0].Server.Port, p.members[1].Server.Port)
}

// waitForStandby also lets Patroni record the synchronous standby, without which it promotes none.
func (p *memberPair) waitForStandby() {
	p.members[0].WaitUntilTrue(p.T, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync' AND backend_start < now() - interval '5s')")
}

func (p *memberPair) waitForPromotion() {
	slices.Reverse(p.members[:])
	p.members[0].WaitUntilTrue(p.T, "SELECT NOT pg_is_in_recovery()")
}

func (p *memberPair) switchOver() {
	p.RunPatronictl("", "switchover", "--force", "--candidate", strings.TrimPrefix(p.members[1].Name, "patroni-"))
	p.waitForPromotion()
	p.waitForStandby()
}

// writeOrders commits until ctx is done, across failovers, and returns the acknowledged keys.
func writeOrders(ctx context.Context, dsn string) (acknowledgedIDs []int) {
	for id := 100; ctx.Err() == nil; _ = task.Sleep(ctx, 100*time.Millisecond) {
		conn, err := pgx.Connect(ctx, dsn+" target_session_attrs=read-write")
		for ; err == nil && task.Sleep(ctx, 2*time.Millisecond) == nil; id++ {
			if _, err = conn.Exec(ctx, "INSERT INTO orders VALUES ($1)", id); err == nil {
				acknowledgedIDs = append(acknowledgedIDs, id)
			}
		}
		if conn != nil {
			_ = conn.Close(context.Background())
		}
	}
	return acknowledgedIDs
}

func TestProductionTopologyUnderPatroni(t *testing.T) {
	t.Parallel()
	options := newRunbookOptions()
	top := topology.CreateForTest(t, options) // its own servers stay idle
	archive, err := pgserver.CreateArchive()
	topology.RequireNoError(t, err)
	t.Cleanup(func() { topology.RequireNoError(t, os.RemoveAll(archive.Directory)) })
	texts := map[string][]string{}
	for _, block := range readBlocks(t, productionPage) {
		texts[block.language] = append(texts[block.language], strings.ReplaceAll(block.text, "/mnt/archive", archive.Directory))
	}
	roleScripts := roleScriptPattern.FindStringSubmatch(readPage(t, "docs/configuration.md"))
	etcdAddress := patroni.StartEtcd(t, top)
	newCluster := func(scope, settings string) *patroni.Cluster {
		return &patroni.Cluster{T: t, Topology: top, Scope: scope, EtcdAddress: etcdAddress, Settings: settings}
	}
	publisher := startPair(newCluster("orders", texts["yaml"][0]), "db", options.Schema+";"+options.PublisherSQL+";"+roleScripts[1])
	subscriber := startPair(newCluster("warehouse", texts["yaml"][1]), "wh", options.Schema+";"+roleScripts[2])
	databaseOID := publisher.getPrimary().MustQueryText(t, "SELECT oid FROM pg_database WHERE datname = 'orders'")
	publisher.RunPatronictl(strings.ReplaceAll(texts["yaml"][0], "16384", databaseOID), "edit-config", "--force", "--quiet", "--apply", "-")

	replacements := []string{"host=db1,db2", publisher.getHosts(), "host=wh1,wh2", subscriber.getHosts(), "/etc/pgfanout", top.Directory, "/var/lib/pgfanout", filepath.Join(top.Directory, "data")}
	for _, address := range []string{"relay1:7400", "relay1:9187", "relay2:7400", "relay2:9187"} {
		reserved, err := top.ReserveAddress()
		topology.RequireNoError(t, err)
		replacements = append(replacements, address, reserved)
	}
	topology.RequireNoError(t, os.WriteFile(top.ConfigPath, []byte(strings.NewReplacer(replacements...).Replace(texts["toml"][0])), 0o644))
	s := newShell(t, top, t.TempDir(), top.Binary)
	s.environment = append(s.environment, "PGFANOUT_CONFIG="+top.ConfigPath)
	s.runSection(productionPage, "Configuration")
	machines := map[string]*topology.Daemon{}
	for _, name := range []string{"relay1", "relay2", "wh1", "wh2"} {
		machines[name] = top.AddCommand("up-"+name, "up", "--machine", name)
		topology.RequireNoError(t, machines[name].Start())
	}

	s.runConsoleBlock = func() {}
	s.runSection(productionPage, "Rehearsal")

	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var acknowledgedIDs []int
	var writer sync.WaitGroup
	loadDSN := publisher.getHosts() + " user=postgres dbname=orders"
	writer.Go(func() { acknowledgedIDs = writeOrders(loadContext, loadDSN) })
	crashMachine := func(pair *memberPair) (restart func()) {
		member := pair.members[0]
		machine := machines[strings.TrimPrefix(member.Name, "patroni-")]
		if machine != nil {
			machine.Kill()
		}
		topology.RequireNoError(t, member.Crash(t.Context()))
		pair.waitForPromotion()
		return func() {
			topology.RequireNoError(t, member.Start())
			if machine != nil {
				topology.RequireNoError(t, machine.Start())
			}
			pair.waitForStandby()
		}
	}
	events := []func() (restart func()){
		func() func() { publisher.switchOver(); return func() {} },
		func() func() { subscriber.switchOver(); return func() {} },
		func() func() { return crashMachine(publisher) },
		func() func() { return crashMachine(subscriber) },
		func() func() {
			machines["relay1"].Kill()
			return func() { topology.RequireNoError(t, machines["relay1"].Start()) }
		},
	}
	// One transaction stays in doubt across each event.
	for index, event := range events {
		gid := fmt.Sprint("payment_", index)
		publisher.getPrimary().MustExec(t, fmt.Sprintf("BEGIN; UPDATE orders SET note = '%s' WHERE id = %d; PREPARE TRANSACTION '%[1]s'", gid, index+1))
		subscriber.getPrimary().RequirePreparedGIDs(t, gid)
		restart := event()
		subscriber.getPrimary().RequirePreparedGIDs(t, gid)
		publisher.getPrimary().MustExec(t, "COMMIT PREPARED '"+gid+"'")
		s.runSection(productionPage, "Rehearsal")
		subscriber.getPrimary().RequirePreparedGIDs(t)
		restart()
	}
	stopLoad()
	writer.Wait()

	s.runSection(productionPage, "Rehearsal")
	topology.RequireNoError(t, topology.CompareSlice(t.Context(), publisher.getPrimary().GetDSN(), subscriber.getPrimary().GetDSN(), []string{"warehouse"}))
	count, err := topology.QueryValue[int](t.Context(), subscriber.getPrimary().GetDSN(), "SELECT count(*) FROM orders WHERE id = ANY ($1)", acknowledgedIDs)
	if err != nil || count != len(acknowledgedIDs) || count == 0 {
		t.Error(errors.Join(err, fmt.Errorf("the acknowledged rows on the subscriber: expected %d, actual %d", len(acknowledgedIDs), count)))
	}
	if actual := subscriber.getPrimary().MustQueryText(t, "SELECT count(*) FROM pgfanout.copies"); actual != "1" {
		t.Errorf("expected only the initial copy, actual copy count %s", actual)
	}
}
