package stream

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/router"
)

const (
	routedStreamCount = 20
	keyCount          = 12
)

// logGenerator writes random entries for tables (first int, second int, label text), and random filters.
type logGenerator struct {
	*rand.Rand
	tables     []*schema.Table
	isDefined  map[schema.TableID]bool
	lsn        pg.LSN
	unresolved []pg.LSN
}

func newLogGenerator(seed uint64) *logGenerator {
	g := &logGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), isDefined: map[schema.TableID]bool{}, lsn: 100}
	integerType := &schema.Type{OID: datum.Int4OID, Namespace: "pg_catalog", Name: "int4", Kind: schema.KindBase, Storage: schema.Storage{Length: 4, Alignment: 4}}
	for index := range 3 {
		g.tables = append(g.tables, (&schema.Table{
			OID: pg.FirstNormalOID + pg.OID(index), Name: schema.TableName{Namespace: "public", Name: fmt.Sprint("table_", index)}, Identity: schema.IdentityFull,
			Columns: []schema.Column{
				{Name: "first", Number: 1, IsKey: true, Type: integerType}, {Name: "second", Number: 2, IsKey: true, Type: integerType},
				{Name: "label", Number: 3, IsKey: true, Type: itemTable.Columns[0].Type},
			},
		}).Seal())
	}
	return g
}

func formatConstant(typeOID pg.OID, data []byte) string {
	return fmt.Sprintf("{CONST :consttype %d :constisnull false :constvalue %d [ %s ]}", typeOID, len(data), strings.Trim(fmt.Sprintf("%d", data), "[]"))
}

func formatOperator(functionOID, resultOID pg.OID, left, right string) string {
	return fmt.Sprintf("{OPEXPR :opfuncid %d :opresulttype %d :inputcollid 100 :args (%s %s)}", functionOID, resultOID, left, right)
}

func (g *logGenerator) generateFilter(depth int) string {
	const int4eq, int4lt, int4ne, int48eq, int4div, texteq = 65, 66, 144, 852, 154, 67
	column := fmt.Sprintf("{VAR :varattno %d :vartype %d}", 1+g.IntN(5)/4, datum.Int4OID)
	generateConstant := func(typeOID pg.OID, offset int) string {
		return formatConstant(typeOID, binary.LittleEndian.AppendUint64(nil, uint64(offset+g.IntN(keyCount))))
	}
	constant := generateConstant(datum.Int4OID, 0)
	switch choice := g.IntN(9 + 4*depth); choice {
	case 0, 1:
		return formatOperator(int4eq, datum.BoolOID, column, constant)
	case 2:
		return formatOperator(int4eq, datum.BoolOID, constant, column)
	case 3:
		return formatOperator(int48eq, datum.BoolOID, column, generateConstant(datum.Int8OID, g.IntN(2)<<32))
	case 4:
		return formatOperator([]pg.OID{int4lt, int4ne}[g.IntN(2)], datum.BoolOID, column, constant)
	case 5: // fails for 0
		return formatOperator(int4eq, datum.BoolOID, formatOperator(int4div, datum.Int4OID, constant, column), constant)
	case 6:
		varlena := append(binary.LittleEndian.AppendUint32(nil, 5<<2), byte('a'+g.IntN(keyCount)))
		return formatOperator(texteq, datum.BoolOID, "{VAR :varattno 3 :vartype 25}", formatConstant(datum.TextOID, varlena))
	case 7, 8:
		return fmt.Sprintf("{SCALARARRAYOPEXPR :opfuncid %d :useOr %t :inputcollid 0 :args (%s {ARRAYEXPR :element_typeid 23 :multidims false :elements (%s %s)})}",
			int4eq, g.IntN(4) > 0, column, constant, generateConstant(datum.Int4OID, 0))
	default:
		return fmt.Sprintf("{BOOLEXPR :boolop %s :args (%s %s)}", []string{"and", "or"}[choice%2], g.generateFilter(depth-1), g.generateFilter(depth-1))
	}
}

// generateState returns a publication for each stream.
func (g *logGenerator) generateState() *schema.State {
	state := &schema.State{Database: itemState.Database}
	var relations []schema.Relation
	for _, table := range g.tables {
		relations = append(relations, schema.Relation{Table: table})
	}
	state.Relations = schema.NewRelationMap(relations...)
	for index := range routedStreamCount {
		generated := schema.Publication{Name: fmt.Sprintf("depot_%02d", index), Actions: schema.AllActions}
		if g.IntN(5) == 0 {
			generated.Actions = schema.ActionInsert
		}
		for _, table := range g.tables {
			if choice := g.IntN(8); choice == 0 {
				generated.Tables = append(generated.Tables, schema.PublishedTable{OID: table.OID})
			} else if choice > 1 {
				generated.Tables = append(generated.Tables, schema.PublishedTable{OID: table.OID, Filter: g.generateFilter(2)})
			}
		}
		state.Publications = append(state.Publications, generated)
	}
	return state
}

func (g *logGenerator) generateTuple(mayBeUnchanged bool) (tuple entry.Tuple) {
	for index := range 3 {
		switch key := g.IntN(keyCount); {
		case g.IntN(30) == 0:
			tuple = entry.AppendNull(tuple)
		case index < 2:
			tuple = entry.AppendValue(tuple, binary.BigEndian.AppendUint32(nil, uint32(key)))
		case mayBeUnchanged && g.IntN(10) == 0:
			tuple = entry.AppendUnchanged(tuple)
		default:
			tuple = entry.AppendValue(tuple, []byte{byte('a' + key)})
		}
	}
	return tuple
}

func (g *logGenerator) generateRows(count int) (messages []byte) {
	for range count {
		table := g.tables[g.IntN(len(g.tables))]
		if !g.isDefined[table.ID] {
			g.isDefined[table.ID] = true
			messages = entry.AppendTable(messages, table)
		}
		switch g.IntN(4) {
		case 0:
			messages = entrytest.AppendRow(messages, entry.MessageInsert, entry.Row{Table: table.ID, New: g.generateTuple(false)})
		case 1:
			messages = entrytest.AppendRow(messages, entry.MessageUpdate, entry.Row{Table: table.ID, New: g.generateTuple(true)})
		case 2:
			messages = entrytest.AppendRow(messages, entry.MessageUpdate, entry.Row{Table: table.ID, Old: g.generateTuple(false), New: g.generateTuple(false)})
		default:
			messages = entrytest.AppendRow(messages, entry.MessageDelete, entry.Row{Table: table.ID, Old: g.generateTuple(false)})
		}
	}
	return messages
}

func (g *logGenerator) generateEntry() []byte {
	g.lsn += 10
	switch choice := g.IntN(2000); {
	case choice < 1: // exceeds a chunk
		return buildEntry(entry.Commit, g.lsn, 0, g.generateRows(12_000))
	case choice < 3 && len(g.unresolved) == 0:
		clear(g.isDefined)
		return buildEntry(entry.Commit, g.lsn, 0, entry.AppendSchema(nil, g.generateState().ToChange()))
	case choice < 50:
		return buildEntry(entry.Heartbeat, g.lsn, 0)
	case choice < 90:
		g.unresolved = append(g.unresolved, g.lsn)
		return buildEntry(entry.Prepare, g.lsn, 0, g.generateRows(2))
	case choice < 200 && len(g.unresolved) > 0:
		prepareLSN := g.unresolved[0]
		g.unresolved = g.unresolved[1:]
		return buildEntry([]entry.Kind{entry.CommitPrepared, entry.RollbackPrepared}[choice%2], g.lsn, prepareLSN)
	default:
		return buildEntry(entry.Commit, g.lsn, 0, g.generateRows(1+g.IntN(5)/3))
	}
}

// generatePadding returns random entries between wide rows of a table that no publication has.
func (g *logGenerator) generatePadding(size int) (messages []byte) {
	table := *itemTable
	table.OID += 100
	sealed := table.Seal()
	row := entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: sealed.ID, New: entry.AppendValue(nil, make([]byte, 15<<10))})
	for definition := entry.AppendTable(nil, sealed); len(messages) < size; definition = nil {
		g.lsn += 10
		messages = append(messages, buildEntry(entry.Commit, g.lsn, 0, definition, row, g.generateRows(1))...)
	}
	return messages
}

// recordedStream holds a stream without what depends on timing: its heartbeats, and entry.Header.IsResolved.
type recordedStream struct {
	messages   []byte
	header     entry.Header
	heartbeats chan pg.LSN
}

func (r *recordedStream) recordMessages(ctx context.Context, messages []byte) error {
	return entry.ForEachMessage(messages, func(message entry.Message) error {
		if message.GetKind() == entry.MessageBegin {
			if err := entry.ParseBegin(message, &r.header); err != nil {
				return err
			}
			r.header.IsResolved = false
			message = entry.AppendBegin(nil, &r.header)
		}
		if r.header.Kind != entry.Heartbeat {
			r.messages = append(r.messages, message...)
		} else if message.GetKind() == entry.MessageEnd {
			select {
			case r.heartbeats <- r.header.LSN:
			case <-ctx.Done():
			}
		}
		return nil
	})
}

// createBusyLog returns a log with so many readers that its streams use their router.
func createBusyLog(t testing.TB, state *schema.State) *changelog.Log {
	t.Helper()
	log, err := changelog.Create(vfstest.NewMemory(), "log", pg.Position{SystemID: 1, Timeline: 1, LSN: 1}, state, changelog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	for !log.HasManyReaders() {
		reader, err := log.NewReader(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(reader.Close)
	}
	return log
}

func TestRoutedStreamsEqualFilteredStreams(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := newLogGenerator(seed)
			log := createBusyLog(t, g.generateState())
			ctx, cancel := context.WithCancelCause(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel(nil)
			var streams []*recordedStream // each filtered one precedes its routed equivalent
			routers := []*router.Router{nil, {}}
			for index := range 2 * routedStreamCount {
				recorded := &recordedStream{heartbeats: make(chan pg.LSN)}
				streams = append(streams, recorded)
				group.Go(func() {
					cancel(Run(ctx, Sender{
						Log: log, Router: routers[index%2], Publications: []string{fmt.Sprintf("depot_%02d", index/2)}, Position: 1, IsTwoPhase: index/2%2 == 0,
						Relay: fixedFloorRelay{}, Send: func(messages []byte) error { return recorded.recordMessages(ctx, messages) },
					}))
				})
			}
			for round := range 40 {
				var messages []byte
				if round == 20 && seed == 0 {
					// The streams wait until their heartbeat is read, and meanwhile the feed evicts their next chunks.
					g.lsn += 10
					if err := log.Append(buildEntry(entry.Heartbeat, g.lsn, 0)); err != nil {
						t.Fatal(err)
					}
					messages = g.generatePadding(40 << 20)
				}
				for range 1 + g.IntN(200) {
					messages = append(messages, g.generateEntry()...)
				}
				g.lsn += 10
				if err := log.Append(slices.Concat(messages, buildEntry(entry.Heartbeat, g.lsn, 0))); err != nil {
					t.Fatal(err)
				}
				for _, recorded := range streams {
					for lsn := pg.LSN(0); lsn != g.lsn; {
						select {
						case lsn = <-recorded.heartbeats:
						case <-ctx.Done():
							t.Fatal(context.Cause(ctx))
						}
					}
				}
			}
			cancel(nil)
			group.Wait()
			for index := 0; index < len(streams); index += 2 {
				if expected, actual := streams[index].messages, streams[index+1].messages; !bytes.Equal(expected, actual) {
					t.Errorf("depot_%02d: the routed stream of %d bytes differs from the filtered stream of %d bytes", index/2, len(actual), len(expected))
				}
			}
		})
	}
}

func TestFollowerOmitsTheCommitsOfOtherKeys(t *testing.T) {
	t.Parallel()
	g := newLogGenerator(0)
	state, table := g.generateState(), g.tables[0]
	state.Publications[0].Tables = []schema.PublishedTable{{
		OID: table.OID, Filter: formatOperator(65, datum.BoolOID, "{VAR :varattno 1 :vartype 23}", formatConstant(datum.Int4OID, []byte{7, 0, 0, 0, 0, 0, 0, 0})),
	}}
	buildCommit := func(key uint32) []byte {
		g.lsn += 10
		tuple := entry.AppendNull(entry.AppendNull(entry.AppendValue(nil, binary.BigEndian.AppendUint32(nil, key))))
		return buildEntry(entry.Commit, g.lsn, 0, entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: table.ID, New: tuple}))
	}
	log := createBusyLog(t, state)
	filter := publication.NewFilter([]string{"depot_00"}, state, nil)
	if _, err := filter.Process(nil, slices.Concat(entry.AppendTable(nil, table), buildCommit(0))); err != nil {
		t.Fatal(err)
	}
	follower := new(router.Router).NewFollower(log, filter)
	defer follower.Close()
	errFinished := errors.New("the follower has read all entries")
	// The feed starts in the background, at the end of the log.
	for err := error(nil); !errors.Is(err, errFinished); {
		position := log.GetEnd().LSN
		var messages, expected, actual []byte
		for key := range uint32(1000) {
			commit := buildCommit(key % 100)
			if messages = append(messages, commit...); key%100 == 7 {
				expected = append(expected, commit...)
			}
		}
		if err = log.Append(messages); err != nil {
			t.Fatal(err)
		}
		_, _, err = follower.ReadEntries(t.Context(), position, func(messages []byte) error {
			actual = append(actual, messages...)
			return nil
		}, func(position pg.LSN) error {
			if position == log.GetEnd().LSN {
				return errFinished
			}
			return nil
		})
		if err != nil && !bytes.Equal(actual, expected) {
			t.Fatalf("expected the %d bytes of 10 entries, actual %d bytes and error %v", len(expected), len(actual), err)
		}
	}
}
