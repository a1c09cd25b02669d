package consumertest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const (
	itemSchema       = "CREATE TABLE item (id int PRIMARY KEY, note text); CREATE TABLE secret (id int PRIMARY KEY)"
	itemPublications = "CREATE PUBLICATION items FOR TABLE item; CREATE PUBLICATION secrets FOR TABLE secret"
)

var (
	requireNoError = topology.RequireNoError
	textOptions    = []string{"proto_version '1'", "publication_names 'items'"}
	// twoPhaseOptions enables two-phase commit on the slot.
	twoPhaseOptions = []string{"proto_version '3'", "publication_names 'items'", "two_phase 'on'"}
)

// fixture is a topology with the consumer "reports".
type fixture struct {
	*topology.Topology
	t        *testing.T
	ctx      context.Context
	consumer *topology.Consumer
}

// createFixture starts no relay. Without a schema, the consumer has the publication "items".
func createFixture(t *testing.T, options topology.Options, publications ...string) *fixture {
	if options.Schema == "" {
		options.Schema, options.PublisherSQL, publications = itemSchema, itemPublications, []string{"items"}
	}
	f := &fixture{Topology: topology.CreateForTest(t, options), t: t}
	ctx, cancel := context.WithTimeout(t.Context(), 2*topology.DefaultTimeout)
	t.Cleanup(cancel)
	consumer, err := f.AddConsumer(ctx, "reports", publications...)
	requireNoError(t, err)
	f.ctx, f.consumer = ctx, consumer
	return f
}

func startFixture(t *testing.T, options topology.Options, publications ...string) *fixture {
	f := createFixture(t, options, publications...)
	f.startRelays()
	return f
}

// startRelays waits until each relay accepts the consumer.
func (f *fixture) startRelays() {
	f.t.Helper()
	requireNoError(f.t, f.WriteConfig())
	for _, relay := range f.Relays {
		requireNoError(f.t, relay.Start())
	}
	for _, relay := range f.Relays {
		f.connectClient(relay).Close()
	}
}

func (f *fixture) waitUntil(check func(context.Context) error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, topology.DefaultTimeout)
	defer cancel()
	requireNoError(f.t, topology.WaitUntil(ctx, check))
}

// connectClient retries until one of the relays, by default any, accepts the connection.
func (f *fixture) connectClient(relays ...*topology.Relay) (client *oracle.Client) {
	f.t.Helper()
	f.waitUntil(func(ctx context.Context) (err error) {
		client, err = oracle.ConnectClient(ctx, f.consumer.GetDSN(relays...))
		return err
	})
	f.t.Cleanup(client.Close)
	return client
}

// getProgramDSN is for the programs of the server's user, who may be unable to search this process's home directory for a certificate.
func (f *fixture) getProgramDSN() string {
	return f.consumer.GetDSN() + " sslcert=" + filepath.Join(f.Publisher.Server.Directory, "absent.crt")
}

func (f *fixture) runCommand(client *oracle.Client, command string) []string {
	f.t.Helper()
	row, err := client.RunCommand(f.ctx, command)
	requireNoError(f.t, err)
	return row
}

// createSlot returns the consistent point.
func (f *fixture) createSlot(name string) pg.LSN {
	f.t.Helper()
	client := f.connectClient()
	defer client.Close()
	lsn, err := pg.ParseLSN(f.runCommand(client, "CREATE_REPLICATION_SLOT "+name+" LOGICAL pgoutput (SNAPSHOT 'nothing')")[1])
	requireNoError(f.t, err)
	return lsn
}

func (f *fixture) startStream(slot string, startLSN pg.LSN, options []string, relays ...*topology.Relay) *oracle.Client {
	f.t.Helper()
	client := f.connectClient(relays...)
	requireNoError(f.t, client.StartStream(f.ctx, slot, startLSN, options...))
	return client
}

func (f *fixture) markPosition() pg.LSN {
	f.t.Helper()
	lsn, err := f.MarkPosition(f.ctx)
	requireNoError(f.t, err)
	return lsn
}

// readAll returns the messages up to the publisher's current position.
func (f *fixture) readAll(client *oracle.Client) []oracle.Message {
	f.t.Helper()
	messages, err := client.ReadUntil(f.ctx, f.markPosition())
	requireNoError(f.t, err)
	return messages
}

// readError returns the messages before the error that must end the stream.
func (f *fixture) readError(client *oracle.Client) ([]oracle.Message, error) {
	return client.ReadUntil(f.ctx, ^pg.LSN(0))
}

// describeMessages returns a letter for each message other than Relation and Type, and adds the first value of an Insert, the content of a Message and the name of an Origin.
func describeMessages(t *testing.T, messages []oracle.Message) string {
	var words []string
	for _, message := range messages {
		word := string(message.Data[:1])
		if strings.Contains("IMO", word) {
			parsed, err := pglogrepl.Parse(message.Data)
			requireNoError(t, err)
			switch parsed := parsed.(type) {
			case *pglogrepl.InsertMessage:
				word += string(parsed.Tuple.Columns[0].Data)
			case *pglogrepl.LogicalDecodingMessage:
				word += string(parsed.Content)
			case *pglogrepl.OriginMessage:
				word += parsed.Name
			}
		}
		if word != "R" && word != "Y" {
			words = append(words, word)
		}
	}
	return strings.Join(words, " ")
}

func (f *fixture) requireMessages(messages []oracle.Message, expected string) {
	f.t.Helper()
	if actual := describeMessages(f.t, messages); actual != expected {
		f.t.Fatalf("messages: expected %q, actual %q", expected, actual)
	}
}

func requireErrorCode(t *testing.T, err error, expectedCode, expectedText string) (hint string) {
	t.Helper()
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	if !isRefusal || !sqlconn.HasErrorCode(err, expectedCode) || !strings.Contains(refusal.Message, expectedText) {
		t.Fatalf("expected SQLSTATE %s with %q, actual %v", expectedCode, expectedText, err)
	}
	return refusal.Hint
}

func (f *fixture) readStatus(ctx context.Context) (report status.Report, err error) {
	result, err := f.RunCommand(ctx, "status", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(result.Stdout), &report)
	}
	return report, err
}

// waitForSlot waits until `pgfanout status` shows a slot of the consumer in a state, and with a confirmed position.
func (f *fixture) waitForSlot(name string, state protocol.State, minConfirmedLSN pg.LSN) (slot *status.ConsumerSlot) {
	f.t.Helper()
	f.waitUntil(func(ctx context.Context) error {
		report, err := f.readStatus(ctx)
		if slot = report.GetConsumerSlot("reports/" + name); slot == nil || slot.State != state || slot.ConfirmedLSN < minConfirmedLSN {
			return errors.Join(err, fmt.Errorf("slot %s: expected state %s and confirmed_lsn >= %s, actual %+v", name, state, minConfirmedLSN, slot))
		}
		return nil
	})
	return slot
}

// waitForValue waits until a query returns the expected text.
func (f *fixture) waitForValue(database topology.Database, query, expected string) {
	f.t.Helper()
	f.waitForValueAt(database.GetDSN(), query, expected)
}

func (f *fixture) waitForValueAt(dsn, query, expected string) {
	f.t.Helper()
	f.waitUntil(func(ctx context.Context) error {
		actual, err := topology.QueryValue[string](ctx, dsn, "SELECT coalesce(("+query+")::text, '')")
		if err == nil && actual != expected {
			err = fmt.Errorf("%s: expected %q, actual %q", query, expected, actual)
		}
		return err
	})
}

func (f *fixture) waitForSlotNames(expected string) {
	f.t.Helper()
	f.waitForValue(f.Publisher, "SELECT string_agg(name, ' ' ORDER BY name) FROM pgfanout.slots", expected)
}

// createSubscriber starts a server whose workers restart quickly, and log the change at which they wait for a lock.
func (f *fixture) createSubscriber(options pgserver.Options, schema string) topology.Database {
	f.t.Helper()
	if options.Settings == nil {
		options.Settings = map[string]string{}
	}
	options.Settings["wal_retrieve_retry_interval"] = "100ms"
	options.Settings["log_lock_waits"] = "on"
	server, err := f.StartServer(f.ctx, options)
	requireNoError(f.t, err)
	database, err := topology.CreateDatabase(f.ctx, server, "subscriber", schema)
	requireNoError(f.t, err)
	f.logStateAfterFailure(&database, subscriberStateSQL)
	return database
}

func (f *fixture) createSubscription(subscriber topology.Database, name, publication, parameters string) {
	f.t.Helper()
	subscriber.MustExec(f.t, fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION %s WITH (%s)", name, f.consumer.GetDSN(), publication, parameters))
}

func (f *fixture) waitUntilSynchronized(subscriber topology.Database) {
	f.t.Helper()
	f.waitForValue(subscriber, "NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r') AND NOT EXISTS (SELECT FROM pg_subscription WHERE subtwophasestate = 'p')", "true")
}

func (f *fixture) waitUntilEqual(subscriber topology.Database, publication string) {
	f.t.Helper()
	f.waitUntil(func(ctx context.Context) error {
		return topology.CompareSlice(ctx, f.Publisher.GetDSN(), subscriber.GetDSN(), []string{publication})
	})
}

// startLoad runs a statement in a loop on several connections, until stop is called.
func (f *fixture) startLoad(connectionCount int, buildStatement func(connectionIndex, iteration int) string) (stop func()) {
	stopped, results := make(chan struct{}), make(chan error, connectionCount)
	for connectionIndex := range connectionCount {
		conn := f.Publisher.ConnectForTest(f.t)
		go func() {
			var err error
			for iteration := 0; err == nil; iteration++ {
				select {
				case <-stopped:
					results <- nil
					return
				default:
					for statement := range strings.SplitSeq(buildStatement(connectionIndex, iteration), "\n") {
						if err == nil {
							_, err = conn.Exec(f.ctx, statement)
						}
					}
				}
			}
			results <- err
		}()
	}
	return func() {
		close(stopped)
		for range connectionCount {
			requireNoError(f.t, <-results)
		}
	}
}
