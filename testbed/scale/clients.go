package scale

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

// wideRowSize exceeds a block of the change log.
const wideRowSize = 3 << 20

// protocolClient is a subscription without an applier and a subscriber.
type protocolClient struct {
	*protocol.Client
	request protocol.StreamRequest
	// precedingRowCount is the number of rows that were committed before the position of request.
	precedingRowCount int64
}

// clientSet is the state of the scenario "clients".
type clientSet struct {
	*cluster
	clients  []*protocolClient
	rowCount int64 // committed so far
}

func (r *runner) runClients(ctx context.Context) error {
	options := topology.Options{
		Schema: parcelSchema, PublisherSQL: "CREATE PUBLICATION parcels FOR TABLE parcel; CREATE SCHEMA depot; CREATE PUBLICATION depots FOR TABLES IN SCHEMA depot",
		Subscriptions: []topology.Subscription{{Name: "current", Publications: []string{"parcels"}}},
	}
	return r.withCluster(ctx, options, 0, func(c *cluster) error {
		s := &clientSet{cluster: c}
		defer func() {
			for _, client := range s.clients {
				client.Close()
			}
		}()
		return runSteps(ctx, s.addClients, s.readAll)
	})
}

// addClients creates each slot, and then the tables and rows that separate it from the next one.
func (s *clientSet) addClients(ctx context.Context) error {
	publications := []string{"parcels"}
	if s.ReceivesTables {
		publications = append(publications, "depots")
	}
	for index := range s.ClientCount {
		s.Subscribers = append(s.Subscribers, &topology.Subscriber{
			Name: fmt.Sprint("client_", index), Publications: publications, Keys: topology.Keys{"two_phase": index%2 == 0},
			Database: topology.Database{Server: s.Subscribers[0].Server, DatabaseName: fmt.Sprint("unused_", index)},
		})
	}
	subscriptions := s.Subscribers[1:]
	err := s.WriteConfig()
	s.Subscribers = s.Subscribers[:1]
	for index := 0; index < len(subscriptions) && err == nil; index++ {
		if err = s.addClient(ctx, subscriptions[index].Name); err == nil {
			err = s.writeStep(ctx, index)
		}
	}
	return err
}

func (s *clientSet) addClient(ctx context.Context, name string) error {
	connection, err := protocol.NewClient(&config.Config{}, &config.Relay{Name: s.relay.Name, Address: s.relay.Address}, credential.Identity{})
	if err != nil {
		return err
	}
	client := &protocolClient{Client: connection, request: protocol.StreamRequest{Subscription: name, SessionID: 1}, precedingRowCount: s.rowCount}
	s.clients = append(s.clients, client)
	stream, err := client.OpenStream(ctx, client.request)
	if err != nil {
		return err
	}
	stream.Close()
	lsn, err := s.readWALPosition(ctx)
	client.request.Generation = stream.Info.Generation
	client.request.Position = pg.Position{SystemID: stream.Info.SystemID, Timeline: 1, LSN: lsn}
	return err
}

func (s *clientSet) writeStep(ctx context.Context, index int) error {
	rowCount := int64(s.Size)/parcelRowSize/int64(s.ClientCount)/2 + 1
	statements := []string{
		fmt.Sprintf(`DO $$ BEGIN FOR n IN 1..%d LOOP EXECUTE format('CREATE TABLE depot.table_%d_%%s (%%s)', n,
			(SELECT string_agg(format('attribute_%%s bigint', c), ', ') FROM generate_series(1, 40) c)); END LOOP; END $$`, s.TableCount/s.ClientCount, index),
		"BEGIN; " + buildParcelInsertSQL(s.rowCount, rowCount) + "; PREPARE TRANSACTION 'step'",
		buildParcelInsertSQL(s.rowCount+rowCount, rowCount),
		"COMMIT PREPARED 'step'",
	}
	s.rowCount += 2 * rowCount
	if index == s.ClientCount-1 {
		statements = append(statements, fmt.Sprintf("INSERT INTO parcel SELECT -n, repeat('x', %d) FROM generate_series(1, 3) n", wideRowSize))
		s.rowCount += 3
		for size := 24 << 10; size < wideRowSize; size *= 3 {
			statements = append(statements, fmt.Sprintf("INSERT INTO parcel SELECT -%d - n, repeat('x', %[1]d) FROM generate_series(1, 4) n", size))
			s.rowCount += 4
		}
		statements = append(statements, `DO $$ DECLARE name text; BEGIN FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'depot' LOOP
			SET LOCAL synchronous_commit = off; EXECUTE format('INSERT INTO depot.%I VALUES (1)', name); COMMIT; END LOOP; END $$`)
		if s.ReceivesTables {
			s.rowCount += int64(s.TableCount / s.ClientCount * s.ClientCount)
		}
	}
	for _, statement := range statements {
		if err := s.Publisher.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// readAll opens all streams at once. Each pauses until the relay's writes block, and then reads all of its rows.
func (s *clientSet) readAll(ctx context.Context) error {
	if err := s.WaitUntilDecoded(ctx); err != nil {
		return err
	}
	s.recordPeakMemory()
	s.logf("opening %d streams", len(s.clients))
	var receivedRowCount atomic.Int64
	err := s.recordLag(ctx, "lag of a current subscriber", func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, client := range s.clients {
			group.Go(func() error { return s.readRows(ctx, client, &receivedRowCount) })
		}
		return group.Wait()
	}, s.Subscribers[0])
	s.report.addValue("rows received", "", float64(receivedRowCount.Load()), 0)
	s.recordPeakMemory()
	return err
}

func (s *clientSet) readRows(ctx context.Context, client *protocolClient, totalRowCount *atomic.Int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.OpenStream(ctx, client.request)
	if err != nil {
		return err
	}
	defer stream.Close()
	go func() {
		report := protocol.Report{Subscription: client.request.Subscription, Generation: client.request.Generation, State: protocol.StateStreaming, SessionID: 1}
		for task.Sleep(ctx, time.Second) == nil {
			_, _ = client.SendReport(ctx, report) // without reports the relay ends the stream
		}
	}()
	err = s.sleepForLagDuration(ctx)
	remainingCount := s.rowCount - client.precedingRowCount
	for err == nil && remainingCount > 0 {
		var messages []byte
		if messages, err = stream.Receive(); err == nil {
			err = entry.ForEachMessage(messages, func(message entry.Message) error {
				if message.GetKind().IsRow() {
					remainingCount--
				}
				return nil
			})
		}
	}
	totalRowCount.Add(s.rowCount - client.precedingRowCount - remainingCount)
	if remainingCount < 0 {
		return fmt.Errorf("%s received %d rows more than expected", client.request.Subscription, -remainingCount)
	}
	return err
}
