package compat

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/topology"
)

const (
	// nativeSettings are those under which a relay formats text.
	nativeSettings = " datestyle=ISO timezone=UTC intervalstyle=postgres extra_float_digits=3 bytea_output=hex xmloption=content array_nulls=on"
	// meanReconnectCount is the mean number of transactions after which a consumer connects again.
	meanReconnectCount           = 40
	firstVersionWithOriginOption = 16
)

// consumerSlot is a slot of the relay, and a real slot with the same name and start.
type consumerSlot struct {
	name         string
	publications []string
	options      []string
	messages     []oracle.Message // from the relay
	resumeLSN    pg.LSN
	// skippedLSNs has the ends of the transactions that the relay has refused for a documented reason.
	skippedLSNs []pg.LSN
}

// consumerComparison compares what the relay's pgoutput server sends with the publisher's own streams.
type consumerComparison struct {
	top      *topology.Topology
	consumer *topology.Consumer
	random   *rand.Rand
	slots    []*consumerSlot
}

// addConsumer precedes the start of the relay.
func (c *consumerComparison) addConsumer(ctx context.Context, top *topology.Topology, seed uint64) (err error) {
	c.top, c.random = top, rand.New(rand.NewPCG(seed, 1))
	c.consumer, err = top.AddConsumer(ctx, "oracle_consumer", append([]string{"everything"}, filteredPublications...)...)
	if err != nil {
		return err
	}
	c.consumer.Keys["message_prefixes"] = []string{"*"}
	return top.WriteConfig()
}

// createSlots needs a publisher without open transactions. Each slice is read in text and in binary, once with two-phase commit.
func (c *consumerComparison) createSlots(ctx context.Context) error {
	for _, publications := range [][]string{{"everything"}, filteredPublications} {
		isBinaryTwoPhase := drawPercent(c.random, 50)
		for _, isBinary := range []bool{false, true} {
			slot := &consumerSlot{name: fmt.Sprint("compared_", len(c.slots)), publications: publications}
			version, legacyOption := 1+c.random.IntN(3), ""
			if isBinary == isBinaryTwoPhase {
				version, legacyOption = 3, "TWO_PHASE"
			}
			slot.options = []string{
				fmt.Sprintf("proto_version '%d'", version), fmt.Sprintf("binary '%t'", isBinary), "publication_names '" + strings.Join(publications, ",") + "'",
				fmt.Sprintf("messages '%t'", drawPercent(c.random, 75)),
			}
			if c.top.Publisher.Server.Version >= firstVersionWithOriginOption && drawPercent(c.random, 35) {
				slot.options = append(slot.options, "origin 'none'")
			}
			for _, dsn := range []string{c.consumer.GetDSN(), c.top.Publisher.GetDSN()} {
				err := useClient(ctx, dsn, func(client *oracle.Client) error {
					_, err := client.RunCommand(ctx, "CREATE_REPLICATION_SLOT "+slot.name+" LOGICAL pgoutput NOEXPORT_SNAPSHOT "+legacyOption)
					return err
				})
				if err != nil {
					return err
				}
			}
			c.slots = append(c.slots, slot)
		}
	}
	return nil
}

// useClient waits until dsn accepts a connection.
func useClient(ctx context.Context, dsn string, use func(*oracle.Client) error) error {
	var client *oracle.Client
	err := topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
		client, err = oracle.ConnectClient(ctx, dsn)
		return err
	})
	if err != nil {
		return err
	}
	defer client.Close()
	return use(client)
}

// readStreams adds the relay's messages up to endLSN.
func (c *consumerComparison) readStreams(ctx context.Context, endLSN pg.LSN) error {
	for _, slot := range c.slots {
		for slot.resumeLSN < endLSN {
			if err := useClient(ctx, c.consumer.GetDSN(), func(client *oracle.Client) error { return c.readPart(ctx, client, slot, endLSN) }); err != nil {
				return fmt.Errorf("slot %s with %q: %w", slot.name, slot.options, err)
			}
		}
	}
	return nil
}

// documentedRefusalPattern matches the refusals that scripts can cause by design, and the position after their transaction.
var documentedRefusalPattern = regexp.MustCompile(`(?s)WAL lacks its unchanged TOAST value.*--startpos (\S+)`)

// readPart reads some transactions, and confirms them. The next part then starts between any two, also before a verdict.
func (c *consumerComparison) readPart(ctx context.Context, client *oracle.Client, slot *consumerSlot, endLSN pg.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, topology.DefaultTimeout)
	defer cancel()
	err := client.StartStream(ctx, slot.name, slot.resumeLSN, slot.options...)
	var open []oracle.Message
	for isDone := false; !isDone && err == nil; {
		var message oracle.Message
		if message, err = client.ReadMessage(ctx); message.Data != nil {
			open = append(open, message)
		}
		if message.IsOutcome() {
			slot.messages, open = append(slot.messages, open...), nil
			isDone = c.random.IntN(meanReconnectCount) == 0
		}
		slot.resumeLSN = max(slot.resumeLSN, client.SentLSN)
		isDone = isDone || slot.resumeLSN >= endLSN
	}
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	if !isRefusal {
		return errors.Join(err, client.Confirm(ctx, slot.resumeLSN))
	}
	match := documentedRefusalPattern.FindStringSubmatch(refusal.Message + refusal.Hint)
	if match == nil {
		return err
	}
	slot.resumeLSN, err = pg.ParseLSN(match[1])
	slot.skippedLSNs = append(slot.skippedLSNs, slot.resumeLSN)
	return err
}

// compare reads the real slots. log has the entries since the creation of the slots.
func (c *consumerComparison) compare(ctx context.Context, log *logComparison, statistics *Statistics) error {
	conn, err := pgconn.Connect(ctx, c.top.Publisher.GetDSN()+nativeSettings)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	startLSNs, isVerdict := map[pg.XID]pg.LSN{}, map[pg.LSN]bool{}
	for _, transaction := range log.transactions {
		isVerdict[transaction.EndLSN] = transaction.IsVerdict()
	}
	for _, slot := range c.slots {
		var native []oracle.Message
		err := useClient(ctx, c.top.Publisher.GetDSN()+nativeSettings, func(client *oracle.Client) (err error) {
			if err = client.StartStream(ctx, slot.name, 0, slot.options...); err == nil {
				native, err = client.ReadUntil(ctx, log.endLSN)
			}
			return err
		})
		if isPgoutputFailure(err) {
			continue // logComparison counts it
		}
		expected, expectedErr := oracle.GroupMessages(native)
		actual, actualErr := oracle.GroupMessages(slot.messages)
		comparison := oracle.StreamComparison{
			IsSameValue: func(typeOID pg.OID, expected, actual *pglogrepl.TupleDataColumn) bool {
				return isSameValue(ctx, conn, typeOID, expected, actual)
			},
			IsVerdict:      func(endLSN pg.LSN) bool { return isVerdict[endLSN] },
			IsSliceChanged: slot.findSliceChanges(log), StartLSNs: startLSNs, OmitsOrigins: slices.Contains(slot.options, "origin 'none'"),
		}
		if err = errors.Join(err, expectedErr, actualErr); err == nil {
			err = comparison.Compare(expected, actual)
		}
		if err != nil {
			return fmt.Errorf("slot %s with %q: %w", slot.name, slot.options, err)
		}
		statistics.ServedMessageCount.Add(int64(comparison.EqualMessageCount))
		statistics.ExemptTransactionCount.Add(int64(comparison.ExemptCount))
	}
	return nil
}

// isSameValue reports whether the publisher reads actual as the value that it writes as expected. Of the built-in types, only
// those that the manual lists may differ.
func isSameValue(ctx context.Context, conn *pgconn.PgConn, typeOID pg.OID, expected, actual *pglogrepl.TupleDataColumn) bool {
	builtIn, isBuiltIn := pgtype.NewMap().TypeForOID(uint32(typeOID))
	if isBuiltIn && !slices.Contains([]string{"cidr", "inet", "interval", "tsquery", "xml"}, strings.TrimPrefix(builtIn.Name, "_")) {
		return false
	}
	formats := []int16{0}
	if actual.DataType == 'b' {
		formats[0] = 1
	}
	result := conn.ExecParams(ctx, "SELECT $1", [][]byte{actual.Data}, []uint32{uint32(typeOID)}, formats, formats).Read()
	return result.Err == nil && slices.Equal(result.Rows[0][0], expected.Data)
}

// findSliceChanges returns oracle.StreamComparison.IsSliceChanged.
func (s *consumerSlot) findSliceChanges(log *logComparison) func(startLSN, endLSN pg.LSN) bool {
	var changeLSNs []pg.LSN
	state := log.recorder.State
	selectPublications := func(state *schema.State) []schema.Publication {
		return slices.DeleteFunc(slices.Clone(state.Publications), func(p schema.Publication) bool { return !slices.Contains(s.publications, p.Name) })
	}
	for _, transaction := range log.transactions {
		if transaction.Schema == nil {
			continue
		}
		previous := state
		state = state.Apply(transaction.Schema)
		isMoved := func(relation schema.Relation) bool {
			return relation.Parent != previous.Relations.Get(relation.Table.OID).Parent
		}
		if !reflect.DeepEqual(selectPublications(previous), selectPublications(state)) || slices.ContainsFunc(transaction.Schema.Relations, isMoved) || len(transaction.Schema.Reattached) > 0 {
			changeLSNs = append(changeLSNs, transaction.EndLSN)
		}
	}
	return func(startLSN, endLSN pg.LSN) bool {
		return slices.Contains(s.skippedLSNs, endLSN) || slices.ContainsFunc(changeLSNs, func(lsn pg.LSN) bool { return startLSN <= lsn && lsn <= endLSN })
	}
}
