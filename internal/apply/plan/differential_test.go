package plan_test

import (
	"cmp"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/hint"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/targettest"
)

var (
	seedFlag       = flag.Uint64("seed", 0, "seed of TestBatchEqualsRowByRow")
	batchCountFlag = flag.Int("batches", 25, "batches for each table in TestBatchEqualsRowByRow")
)

// subscriber applies transactions to the table item of one schema.
type subscriber struct {
	t           *testing.T
	server      *pgserver.Server
	conn        *pgx.Conn
	table       *target.Table
	partitions  map[string]*target.Table // by region, if the descriptors have bounds
	isRowByRow  bool
	uniqueOrder plan.UniqueOrder

	isPruningBlocked atomic.Bool
	hints            hint.Tracker
	writer           *target.Writer // nil after an error
}

func newSubscriber(t *testing.T, server *pgserver.Server, source *publisher, namespace, schemaSQL string) *subscriber {
	s := &subscriber{t: t, server: server, conn: server.ConnectForTest(t, "postgres")}
	pgserver.MustExec(t, s.conn, "CREATE SCHEMA "+namespace+"; SET search_path = "+namespace+", public;"+
		"CREATE TABLE audit (number serial, state text);"+schemaSQL)
	table, err := target.Load(t.Context(), s.conn, source.describeTable(namespace))
	if err != nil {
		t.Fatal(err)
	}
	s.table = table
	return s
}

func (s *subscriber) loadPartitions() {
	s.partitions = map[string]*target.Table{}
	for _, region := range columnValues[regionColumn] {
		descriptor := *s.table.Source
		descriptor.Bound = &schema.Bound{Terms: []schema.BoundTerm{{
			Columns: []schema.BoundColumn{{Name: "region", TypeName: "int4"}},
			Values:  schema.PartitionValues{Strategy: schema.PartitionByList, List: []schema.BoundValue{{Text: region}}},
		}}}
		table, err := s.table.MapDescriptor(descriptor.Seal())
		if err != nil {
			s.t.Fatal(err)
		}
		s.partitions[region] = table
	}
}

func (s *subscriber) planChange(planner *plan.Planner, batch *plan.Batch, source *publisher, planned change) {
	before := planned.before
	after := planned.after
	switch {
	case planned == change{}:
		planner.AddTruncate(batch, []*target.Table{s.table}, false)
	case s.partitions != nil && before != nil && after != nil && before[regionColumn] != after[regionColumn]:
		s.planChange(planner, batch, source, change{before: before})
		s.planChange(planner, batch, source, change{after: after})
	default:
		table := cmp.Or(s.partitions[cmp.Or(before, after)[regionColumn]], s.table)
		if err := planner.Add(batch, table, source.encodeChange(planned)); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *subscriber) planTransaction(planner *plan.Planner, batch *plan.Batch, source *publisher, changes []change) {
	for _, planned := range changes {
		s.planChange(planner, batch, source, planned)
	}
	planner.FinishTransaction(batch)
}

// applyTransactions uses as few batches as the planner permits. It returns the server's rejection, if any.
func (s *subscriber) applyTransactions(source *publisher, transactions ...[]change) error {
	if s.writer == nil {
		s.writer = targettest.OpenWriter(s.t, s.server, "search_path="+s.table.Source.Name.Namespace+",public")
		s.writer.IsPruningBlocked = &s.isPruningBlocked
		s.writer.Hints = &s.hints // which a rejected batch leaves stale
		s.hints.NeedsBits.Store(true)
	}
	planner := plan.Planner{UniqueOrder: s.uniqueOrder}
	for sequence := int64(1); len(transactions) > 0; sequence++ {
		batch := plan.NewBatch(sequence, s.isRowByRow, 0)
		for ; len(transactions) > 0 && !batch.IsFull(); transactions = transactions[1:] {
			s.planTransaction(&planner, batch, source, transactions[0])
		}
		s.writer.Conn.Begin()
		for _, statement := range batch.GetStatements(nil) {
			if err := statement.Queue(s.writer); err != nil {
				s.t.Fatal(err)
			}
		}
		// A failure must undo all transactions, so a full batch commits only if its triggers need that.
		if len(transactions) == 0 || s.table.IsolatedKinds != 0 {
			s.writer.FinishTransaction()
			s.writer.Conn.Queue("COMMIT")
		}
		s.writer.QueueTIDReport()
	}
	s.writer.Conn.SendSync()
	err := s.writer.Conn.Await()
	if err == nil {
		return nil
	}
	rejection, isRejection := errors.AsType[*pipeline.StatementError](err)
	if !isRejection || !slices.Contains([]string{"22", "23", "54", "55"}, rejection.Code[:2]) {
		s.t.Fatalf("expected a rejected value, actual %v", err)
	}
	s.writer = nil
	return err
}

func (s *subscriber) requireRows(rows []row) {
	s.t.Helper()
	expected := make([]string, len(rows))
	for index, values := range rows {
		values[bodyColumn] = values[bodyColumn][:min(len(values[bodyColumn]), 4)]
		expected[index] = strings.Join(values[:], ",")
	}
	actual := pgserver.MustQueryValue[[]string](s.t, s.conn, "SELECT ARRAY(SELECT format('%s,%s,%s,%s,%s', region, id, code, quantity, left(body, 4)) FROM item)")
	slices.Sort(expected)
	slices.Sort(actual)
	if !slices.Equal(expected, actual) {
		s.t.Fatalf("rows of %s: expected %q, actual %q", s.table.Source.Name, expected, actual)
	}
}

func (s *subscriber) readAudit() string {
	return pgserver.MustQueryValue[string](s.t, s.conn, "SELECT concat(string_agg(state, ' ' ORDER BY number)) FROM audit")
}

// readUnpublishedValues returns the values of the subscriber-only columns, in sorted order.
func (s *subscriber) readUnpublishedValues() string {
	return pgserver.MustQueryValue[string](s.t, s.conn, "SELECT ARRAY(SELECT to_jsonb(item) - '{region,id,code,quantity,body}'::text[] FROM item ORDER BY 1)::text")
}

// comparison applies the same transactions row by row and in batches.
type comparison struct {
	source             *publisher
	reference, batched *subscriber

	acceptedCount, conflictCount int
}

// compareBatch collects transactions that the reference accepts. Whenever it rejects one, the batch must
// fail with that transaction, although the next one undoes it.
func (c *comparison) compareBatch(t *testing.T) {
	var accepted [][]change
	c.batched.uniqueOrder = plan.UniqueOrder(c.source.IntN(2))
	c.batched.isPruningBlocked.Store(c.source.IntN(3) == 0)
	for range 1 + c.source.IntN(20) {
		previousRows := c.source.rows
		changes := c.source.generateTransaction()
		conflict := c.reference.applyTransactions(c.source, changes)
		if conflict == nil {
			accepted = append(accepted, changes)
			c.acceptedCount++
			continue
		}
		c.source.rows = previousRows
		c.conflictCount++
		if c.batched.table.IsolatedKinds != 0 {
			c.requireAccepted(t, accepted)
			accepted = nil
		}
		if c.batched.applyTransactions(c.source, append(slices.Clone(accepted), changes, invertTransaction(changes))...) == nil {
			t.Fatalf("a batch has hidden the conflict: %v", conflict)
		}
	}
	c.requireAccepted(t, accepted)
}

func (c *comparison) requireAccepted(t *testing.T, transactions [][]change) {
	err := c.batched.applyTransactions(c.source, transactions...)
	if err != nil && len(c.batched.table.OtherUniqueKeys)+len(c.batched.table.DeferrableKeys) > 0 {
		// A unique value may have moved, which only UniqueOrderNone does not expect.
		c.batched.uniqueOrder = plan.UniqueOrderByValue
		err = c.batched.applyTransactions(c.source, transactions...)
	}
	if err != nil {
		t.Fatalf("a batch has invented the conflict: %v", err)
	}
	c.reference.requireRows(c.source.rows)
	c.batched.requireRows(c.source.rows)
	expected := c.reference.readAudit()
	actual := c.batched.readAudit()
	if expected != actual {
		t.Fatalf("states that the triggers saw: expected %s, actual %s", expected, actual)
	}
	expected = c.reference.readUnpublishedValues()
	actual = c.batched.readUnpublishedValues()
	if expected != actual {
		t.Fatalf("values of the unpublished columns: expected %s, actual %s", expected, actual)
	}
}

func TestBatchEqualsRowByRow(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		server := targettest.StartServer(t, version)
		pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), sharedObjectsSQL)
		for index, definition := range tableDefinitions {
			if (index+version+int(*seedFlag))%len(pgserver.Versions) != 0 {
				continue // each definition runs on one version
			}
			t.Run(definition.name, func(t *testing.T) {
				source := &publisher{
					Rand:          rand.New(rand.NewPCG(*seedFlag, uint64(version))),
					uniqueColumns: definition.uniqueColumns, identityColumns: definition.identityColumns,
				}
				c := comparison{
					source:    source,
					reference: newSubscriber(t, server, source, definition.name+"_reference", definition.sql),
					batched:   newSubscriber(t, server, source, definition.name+"_batched", definition.sql),
				}
				c.reference.isRowByRow = true
				if strings.HasPrefix(definition.name, "bounds") {
					c.reference.loadPartitions()
					c.batched.loadPartitions()
				}
				for range *batchCountFlag {
					c.compareBatch(t)
				}
				if c.acceptedCount < *batchCountFlag || definition.acceptsAll != (c.conflictCount == 0) {
					t.Fatalf("acceptsAll is %t, but %d transactions were accepted and %d rejected", definition.acceptsAll, c.acceptedCount, c.conflictCount)
				}
			})
		}
	})
}
