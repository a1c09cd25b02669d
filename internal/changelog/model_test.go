package changelog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
)

const testDirectory = "/relay/log"

var (
	testStart = pg.Position{SystemID: 7, Timeline: 1, LSN: 1000}
	testState = (*schema.State)(nil).Apply(&schema.Change{IsComplete: true, Database: schema.Database{Encoding: "UTF8"}})
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// modelEntry is one generated entry.
type modelEntry struct {
	header   entry.Header
	messages [][]byte
	state    *schema.State // after the entry
}

// model is a random sequence of entries, against which a log is compared.
type model []modelEntry

func generateModel(random *rand.Rand, entryCount int) (entries model) {
	lsn := testStart.LSN
	state := testState
	isDefined := map[int]bool{}
	tables := make([]*schema.Table, 4)
	for index := range tables {
		tables[index] = newTestTable(index, 0)
	}
	for index := range entryCount {
		header := entry.Header{Kind: entry.Commit, Timeline: 1, XID: pg.XID(index), LSN: lsn, Time: pg.Timestamp(random.Int64())}
		header.EndLSN = lsn + 1 + pg.LSN(random.IntN(20))
		var body [][]byte
		switch draw := random.IntN(10); {
		case draw < 2:
			header.Kind = entry.Heartbeat
			header.EndLSN = lsn + pg.LSN(random.IntN(3))
			header.LSN = header.EndLSN
		case draw < 3:
			header.Kind = entry.CommitPrepared
			header.GID = fmt.Sprint("gid", index)
			header.PrepareLSN = lsn
		default:
			if random.IntN(8) == 0 {
				number := random.IntN(len(tables))
				tables[number] = newTestTable(number, index)
				change := &schema.Change{Relations: []schema.Relation{{Table: tables[number]}}}
				body = append(body, entry.AppendSchema(nil, change))
				state = state.Apply(change)
				clear(isDefined)
			}
			for range 1 + random.IntN(3) + 40*(random.IntN(20)/19) {
				number := random.IntN(len(tables))
				if !isDefined[number] || random.IntN(20) == 0 {
					body = append(body, entry.AppendTable(nil, tables[number]))
					isDefined[number] = true
				}
				body = append(body, generateRow(random, tables[number].ID))
			}
		}
		messages := slices.Concat([][]byte{entry.AppendBegin(nil, &header)}, body, [][]byte{entry.AppendEnd(nil)})
		entries = append(entries, modelEntry{header: header, messages: messages, state: state})
		lsn = header.EndLSN
	}
	return entries
}

func newTestTable(number, version int) *schema.Table {
	name := schema.TableName{Namespace: "public", Name: fmt.Sprint("table_", number, "_", version)}
	return (&schema.Table{OID: pg.FirstNormalOID + pg.OID(number), Name: name}).Seal()
}

func generateRow(random *rand.Rand, table schema.TableID) []byte {
	var tuple []byte
	for range 1 + random.IntN(3) {
		data := make([]byte, []int{0, 2, 4, 8, 8, random.IntN(30), random.IntN(1 + random.IntN(400))}[random.IntN(7)])
		for index := range data {
			data[index] = byte(random.Uint32())
		}
		tuple = entry.AppendValue(tuple, data)
	}
	if random.IntN(2) == 0 {
		return entrytest.AppendRow(nil, entry.MessageUpdate, entry.Row{Table: table, Old: tuple[:random.IntN(2)*len(tuple)], New: tuple})
	}
	return entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: table, New: tuple})
}

// splitBuffers returns the entries as buffers of up to maxCount messages.
func (m model) splitBuffers(random *rand.Rand, maxCount int) (buffers [][]byte) {
	var messages [][]byte
	for _, current := range m {
		messages = append(messages, current.messages...)
	}
	for len(messages) > 0 {
		count := min(len(messages), 1+random.IntN(maxCount))
		buffers = append(buffers, bytes.Join(messages[:count], nil))
		messages = messages[count:]
	}
	return buffers
}

func (m model) getEndLSN() pg.LSN { return m[len(m)-1].header.EndLSN }

func (m model) getStateAt(lsn pg.LSN) *schema.State {
	state := testState
	for _, current := range m {
		if current.header.EndLSN <= lsn {
			state = current.state
		}
	}
	return state
}

// encodeRange returns the entries in (after, end] without heartbeats and Table messages.
func (m model) encodeRange(after, end pg.LSN) (expected []byte) {
	for _, current := range m {
		if lsn := current.header.EndLSN; lsn > after && lsn <= end && current.header.Kind != entry.Heartbeat {
			for _, message := range current.messages {
				if entry.Message(message).GetKind() != entry.MessageTable {
					expected = append(expected, message...)
				}
			}
		}
	}
	return expected
}

// streamChecker checks the structure of what a reader returns, and collects it like encodeRange.
type streamChecker struct {
	header     entry.Header
	endLSN     pg.LSN
	isInEntry  bool
	previous   entry.MessageKind
	isDefined  map[schema.TableID]bool
	normalized []byte
}

func newStreamChecker(after pg.LSN) *streamChecker {
	return &streamChecker{endLSN: after, isDefined: map[schema.TableID]bool{}}
}

func (c *streamChecker) checkMessage(message entry.Message) error {
	kind := message.GetKind()
	previous := c.previous
	c.previous = kind
	if (kind == entry.MessageBegin) == c.isInEntry || (kind == entry.MessageSchema && previous != entry.MessageBegin) {
		return fmt.Errorf("message %q follows message %q", kind, previous)
	}
	switch kind {
	case entry.MessageBegin:
		c.isInEntry = true
		if err := entry.ParseBegin(message, &c.header); err != nil || c.header.EndLSN < c.endLSN {
			return fmt.Errorf("entry at %s follows %s: %w", c.header.EndLSN, c.endLSN, err)
		}
	case entry.MessageEnd:
		c.isInEntry = false
		c.endLSN = c.header.EndLSN
	case entry.MessageSchema:
		clear(c.isDefined)
	case entry.MessageTable:
		table, err := entry.ParseTable(message)
		if err == nil {
			c.isDefined[table.ID] = true
		}
		return err
	default:
		if row, _ := entry.ParseRow(message); !c.isDefined[row.Table] {
			return fmt.Errorf("the entry at %s refers to undefined table %x", c.header.EndLSN, row.Table)
		}
	}
	if c.header.Kind != entry.Heartbeat {
		c.normalized = append(c.normalized, message...)
	}
	return nil
}

func isSameState(first, second *schema.State) bool {
	return bytes.Equal(entry.AppendSchema(nil, first.ToChange()), entry.AppendSchema(nil, second.ToChange()))
}

// compareRead reads an idle log from after to its end and compares the result with the model.
func (m model) compareRead(t testing.TB, l *Log, after pg.LSN) error {
	reader, err := l.NewReader(t.Context(), after)
	if err != nil {
		return err
	}
	defer reader.Close()
	checker := newStreamChecker(after)
	for {
		messages, _, err := reader.readMessages()
		if err != nil {
			return err
		}
		if len(messages) == 0 {
			break
		}
		if err := entry.ForEachMessage(messages, checker.checkMessage); err != nil {
			return err
		}
	}
	if expected := m.encodeRange(after, l.GetEnd().LSN); !bytes.Equal(checker.normalized, expected) {
		return fmt.Errorf("read from %s: the %d bytes differ from the expected %d", after, len(checker.normalized), len(expected))
	}
	if !isSameState(reader.GetState(), m.getStateAt(after)) || !isSameState(l.GetState(), m.getStateAt(l.GetEnd().LSN)) {
		return fmt.Errorf("read from %s: wrong schema state", after)
	}
	return nil
}

// requireContents compares reads from the floor and from random positions with the model.
func (m model) requireContents(t testing.TB, l *Log, random *rand.Rand, seekCount int) {
	t.Helper()
	floor := l.GetFloor()
	requireNoError(t, m.compareRead(t, l, floor))
	for range seekCount {
		requireNoError(t, m.compareRead(t, l, floor+pg.LSN(random.Uint64N(uint64(l.GetEnd().LSN-floor+1)))))
	}
}

func generateOptions(random *rand.Rand) Options {
	return Options{SegmentSize: 1 << random.IntN(15), BlockSize: 32 << random.IntN(8), TailSize: 1 << random.IntN(18)}
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func createTestLog(t testing.TB, filesystem vfs.FS, options Options) *Log {
	t.Helper()
	l, err := Create(filesystem, testDirectory, testStart, testState, options)
	requireNoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func openTestLog(t testing.TB, filesystem vfs.FS, options Options) *Log {
	t.Helper()
	l, err := Open(filesystem, testDirectory, options)
	requireNoError(t, err)
	return l
}

func appendBuffers(t testing.TB, l *Log, buffers [][]byte) {
	t.Helper()
	for _, buffer := range buffers {
		requireNoError(t, l.Append(buffer))
	}
}
