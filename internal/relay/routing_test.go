package relay_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// In each leaf of stock, depot has another index. In stock_high, the column at its former index has the same values.
const routedSchema = `CREATE TABLE stock (depot int, item int, other int, label text, PRIMARY KEY (depot, item)) PARTITION BY RANGE (item);
	CREATE TABLE stock_low (dropped int, depot int NOT NULL, item int NOT NULL, other int, label text);
	ALTER TABLE stock_low DROP dropped;
	CREATE TABLE stock_high (other int, label text, item int NOT NULL, depot int NOT NULL);
	ALTER TABLE stock ATTACH PARTITION stock_low FOR VALUES FROM (0) TO (20);
	ALTER TABLE stock ATTACH PARTITION stock_high FOR VALUES FROM (20) TO (40);
	CREATE TABLE note (spare int, id serial, region text);
	ALTER TABLE note REPLICA IDENTITY FULL;
	CREATE TABLE padding (id int, payload text)`

// keepLogReadersOpen gives a relay so many readers that it routes its streams, also after a restart.
func keepLogReadersOpen(t *testing.T, relay *topology.Relay) {
	const readerCount = 33
	client, err := protocol.NewClient(&config.Config{}, &config.Relay{Name: relay.Name, Address: relay.Address}, credential.Identity{})
	topology.RequireNoError(t, err)
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for range readerCount {
		readers.Go(func() {
			for ctx := t.Context(); task.Sleep(ctx, 50*time.Millisecond) == nil; {
				if stream, err := client.OpenLog(ctx, 0); err == nil {
					context.AfterFunc(ctx, stream.Close)
					for ; err == nil; _, err = stream.Receive() {
					}
					stream.Close()
				}
			}
		})
	}
}

func TestRoutedSubscribersEqualTheirSlices(t *testing.T) {
	t.Parallel()
	options := topology.Options{Schema: routedSchema, RelayCount: 2, PublisherSQL: `
		CREATE PUBLICATION root FOR TABLE stock WHERE (depot = 1), note WHERE (region = 'r1') WITH (publish_via_partition_root);
		CREATE PUBLICATION leaves FOR TABLE stock_low WHERE (depot IN (2, 3)), stock_high WHERE (depot = 4 AND item % 2 = 0);
		CREATE PUBLICATION changing FOR TABLE stock WHERE (depot = 5), note WHERE (region = 'r2' OR region = 'r3') WITH (publish_via_partition_root);
		CREATE PUBLICATION unused FOR TABLE padding`}
	for _, name := range []string{"root", "leaves", "changing"} {
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: name, Publications: []string{name}, Keys: topology.Keys{"two_phase": name != "leaves"}})
	}
	top := topology.StartForTest(t, options)
	for _, relay := range top.Relays {
		keepLogReadersOpen(t, relay)
	}
	top.RequireConverged(t)
	conn, random := top.Publisher.ConnectForTest(t), rand.New(rand.NewPCG(1, 0))
	pgserver.MustExec(t, conn, "SET synchronous_commit = off")
	generateChange := func() string {
		depot, item, otherDepot, otherItem := random.IntN(8), random.IntN(40), random.IntN(8), random.IntN(40)
		move := "UPDATE stock SET depot = %[3]d, item = %[4]d WHERE depot = %[1]d " +
			"AND item = (SELECT min(item) FROM stock WHERE depot = %[1]d) AND NOT EXISTS (SELECT FROM stock WHERE (depot, item) = (%[3]d, %[4]d))"
		upsert := "INSERT INTO stock (depot, item, other) VALUES (%[1]d, %[2]d, %[3]d) ON CONFLICT (depot, item) DO UPDATE SET other = %[4]d"
		statements := []string{upsert, upsert, upsert, move, "DELETE FROM stock WHERE (depot, item) = (%[1]d, %[2]d)",
			"UPDATE stock SET depot = %[3]d WHERE (depot, item) = (%[1]d, %[2]d) AND NOT EXISTS (SELECT FROM stock WHERE (depot, item) = (%[3]d, %[2]d))",
			"INSERT INTO note (region) VALUES (nullif('r%[1]d', 'r0'))", "UPDATE note SET region = nullif('r%[3]d', 'r0') WHERE id = %[2]d"}
		return fmt.Sprintf(statements[random.IntN(len(statements))]+" -- %[4]d\n", depot, item, otherDepot, otherItem)
	}
	writeChanges := func() {
		for range 150 {
			if random.IntN(10) > 0 {
				pgserver.MustExec(t, conn, generateChange())
				continue
			}
			pgserver.MustExec(t, conn, "BEGIN;"+generateChange()+";"+generateChange()+"; PREPARE TRANSACTION 'routed'")
			pgserver.MustExec(t, conn, []string{"COMMIT", "ROLLBACK"}[random.IntN(3)/2]+" PREPARED 'routed'")
		}
	}
	restartRelay := func(index int) {
		top.Relays[index].Kill()
		writeChanges()
		topology.RequireNoError(t, top.Relays[index].Start())
	}
	runSQL := func(sql string) func() { return func() { pgserver.MustExec(t, conn, sql) } }
	for _, event := range []func(){
		runSQL("ALTER PUBLICATION changing SET TABLE stock WHERE (depot IN (5, 6)), note WHERE (region = 'r2')"),
		func() { restartRelay(0) },
		runSQL("ALTER TABLE note DROP spare"),
		runSQL("ALTER PUBLICATION changing SET TABLE stock WHERE (item = 21), note"),
		func() { restartRelay(1) },
		runSQL("ALTER TABLE stock DETACH PARTITION stock_high; ALTER TABLE stock ATTACH PARTITION stock_high FOR VALUES FROM (20) TO (50)"),
		func() { // the streams continue from the files, which they scan
			for _, subscriber := range top.Subscribers {
				subscriber.Applier.Kill()
			}
			for _, paddingCount := range []int{500, 500, 500, 6500} { // the last rows evict the others from the relays' memory
				writeChanges()
				pgserver.MustExec(t, conn, fmt.Sprintf("DO $$ BEGIN FOR n IN 1..%d LOOP INSERT INTO padding VALUES (n, repeat('x', 1500)); COMMIT; END LOOP; END $$", paddingCount))
			}
			topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
			topology.RequireNoError(t, top.StartDaemons(t.Context()))
		},
	} {
		writeChanges()
		event()
		writeChanges()
		top.RequireConverged(t)
	}
}
