package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// publisher is a server and a mirror that follows its WAL files.
type publisher struct {
	testing.TB
	server   *pgserver.Server
	conn     *pgx.Conn // the superuser's
	observer *pgx.Conn // an unprivileged role's

	*Bootstrap
	reader     *wal.Reader
	readLSN    pg.LSN
	topLevel   map[pg.XID]pg.XID
	isPrepared map[pg.XID]bool
	onRecord   func(*wal.Record) // called after each record, if set

	state   *schema.State // the bootstrap state after all changes
	changes []*schema.Change
	added   []AddedColumn
}

func startPublisher(t testing.TB, options pgserver.Options) *publisher {
	server := pgserver.StartForTest(t, options)
	p := &publisher{TB: t, server: server}
	p.requireSuccess(server.Exec(t.Context(), "postgres", "CREATE ROLE observer"))
	p.connect()
	return p
}

func (p *publisher) connect() {
	p.conn = p.server.ConnectForTest(p, "postgres")
	p.observer = p.server.ConnectForTest(p, "postgres")
	pgserver.MustExec(p, p.observer, "SET SESSION AUTHORIZATION observer")
}

func (p *publisher) requireSuccess(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *publisher) execSQL(statements ...string) {
	p.Helper()
	for _, statement := range statements {
		pgserver.MustExec(p, p.conn, statement)
	}
}

func (p *publisher) queryLSN(sql string) pg.LSN {
	lsn, err := pg.ParseLSN(pgserver.MustQueryValue[string](p, p.conn, sql))
	p.requireSuccess(err)
	return lsn
}

func (p *publisher) createSlot() pg.LSN {
	return p.queryLSN("SELECT lsn::text FROM pg_create_physical_replication_slot('mirror', true)")
}

func (p *publisher) startMirror() {
	bootstrap, err := Load(p.Context(), p.observer, p.createSlot(), slog.New(slog.DiscardHandler))
	p.requireSuccess(err)
	p.adoptBootstrap(bootstrap)
}

func (p *publisher) adoptBootstrap(bootstrap *Bootstrap) {
	reader, err := wal.NewReader(
		wal.Cluster{SystemID: bootstrap.SystemID, MajorVersion: bootstrap.MajorVersion, SegmentSize: bootstrap.SegmentSize},
		wal.Cursor{Timeline: bootstrap.Timeline, LSN: bootstrap.StartLSN})
	p.requireSuccess(err)
	p.Bootstrap = bootstrap
	p.reader = reader
	p.readLSN = bootstrap.StartLSN
	p.state = bootstrap.Mirror.GetState()
	p.topLevel = map[pg.XID]pg.XID{}
	p.isPrepared = map[pg.XID]bool{}
}

// replayWAL applies all WAL that the server has written.
func (p *publisher) replayWAL() {
	p.Helper()
	p.execSQL("SELECT pg_logical_emit_message(true, 'flush', '')")
	end := p.queryLSN("SELECT pg_current_wal_flush_lsn()::text")
	segmentSize := pg.LSN(p.SegmentSize)
	for p.readLSN < end {
		name := fmt.Sprintf("%08X%08X%08X", p.Timeline, uint32(p.readLSN>>32), uint32(p.readLSN)/uint32(segmentSize))
		file, err := os.Open(filepath.Join(p.server.DataDirectory, "pg_wal", name))
		p.requireSuccess(err)
		data := make([]byte, min(end-p.readLSN, segmentSize-p.readLSN%segmentSize))
		_, err = file.ReadAt(data, int64(p.readLSN%segmentSize))
		p.requireSuccess(err)
		p.requireSuccess(file.Close())
		var batch wal.Batch
		p.requireSuccess(p.reader.ReadBatch(&batch, p.readLSN, data))
		p.readLSN += pg.LSN(len(data))
		for index := range batch.Records {
			record := &batch.Records[index]
			if p.applyRecord(record); p.onRecord != nil {
				p.onRecord(record)
			}
		}
	}
}

func (p *publisher) getTopLevelXID(xid pg.XID) pg.XID { return cmp.Or(p.topLevel[xid], xid) }

func (p *publisher) applyRecord(record *wal.Record) {
	if record.TopLevelXID != 0 {
		p.topLevel[record.XID] = record.TopLevelXID
	}
	topLevelXID := p.getTopLevelXID(record.XID)
	opcode := record.GetOpcode()
	p.requireSuccess(p.Mirror.Observe(record, topLevelXID))
	switch manager := record.ResourceManager; {
	case manager == wal.ManagerTransaction && opcode <= wal.OpcodeAbortPrepared:
		p.endTransaction(record)
	case manager == wal.ManagerXLOG && opcode <= wal.OpcodeOnlineCheckpoint:
		redoLSN, err := wal.ParseRedoLSN(record)
		p.requireSuccess(err)
		p.Mirror.EvictPages(redoLSN, redoLSN)
		for _, xid := range p.Mirror.GetOpenXIDs() {
			if opcode == wal.OpcodeShutdownCheckpoint && !p.isPrepared[xid] {
				p.Mirror.Discard(xid)
			}
		}
	case manager == wal.ManagerHeap && opcode == wal.OpcodeInsert && record.LSN >= p.ConsistentLSN:
		var insert wal.Insert
		if p.requireSuccess(insert.Parse(record)); insert.IsLogical && insert.Block.File.Database == p.Database {
			relation, err := p.Mirror.Resolve(insert.Block.File, topLevelXID)
			if p.requireSuccess(err); relation.Kind == KindTable {
				p.added = append(p.added, p.Mirror.TakeAddedColumns(topLevelXID, record.XID)...)
			}
		}
	}
}

func (p *publisher) endTransaction(record *wal.Record) {
	var end wal.TransactionEnd
	p.requireSuccess(end.Parse(record, p.MajorVersion))
	for _, child := range end.SubXIDs {
		p.topLevel[end.XID] = cmp.Or(p.topLevel[end.XID], p.topLevel[child])
	}
	var change *schema.Change
	switch opcode := record.GetOpcode(); {
	case p.getTopLevelXID(end.XID) != end.XID:
		p.Mirror.AbortSubtransaction(p.getTopLevelXID(end.XID), append(end.SubXIDs, end.XID))
	case opcode == wal.OpcodeAbort || opcode == wal.OpcodeAbortPrepared || p.Snapshot.HasEnded(end.XID):
		p.Mirror.Discard(end.XID)
	case opcode == wal.OpcodeCommitPrepared:
		change = p.Mirror.Commit(end.XID, end.SubXIDs)
	default:
		p.added = append(p.added, p.Mirror.TakeAddedColumns(end.XID, end.XID)...)
		p.isPrepared[end.XID] = opcode == wal.OpcodePrepare
		if opcode == wal.OpcodeCommit {
			change = p.Mirror.Commit(end.XID, end.SubXIDs)
		}
	}
	if change != nil {
		p.changes = append(p.changes, change)
		p.state = p.state.Apply(change)
	}
}

// restoreMirror replaces the mirror with the result of a checkpoint round trip.
func (p *publisher) restoreMirror() {
	encoded := p.Mirror.AppendCheckpoint(nil)
	restored, err := ReadCheckpoint(encoded)
	p.requireSuccess(err)
	if !bytes.Equal(restored.AppendCheckpoint(nil), encoded) {
		p.Fatal("a restored mirror has a different checkpoint")
	}
	restored.pages.retainedCount = p.Mirror.pages.retainedCount
	p.Mirror = restored
}

// queryExpected returns a new mirror of what conn sees.
func (p *publisher) queryExpected(conn *pgx.Conn) (expected *Mirror) {
	p.requireSuccess(runInSnapshot(p.Context(), conn, func() (err error) {
		if expected, err = queryMirror(p.Context(), conn); err != nil {
			return err
		}
		return expected.queryMissingValues(p.Context(), conn)
	}))
	return expected
}

// requireMirrored replays WAL and compares the committed mirror with the server's catalog.
func (p *publisher) requireMirrored() {
	p.Helper()
	p.replayWAL()
	expected := p.queryExpected(p.observer)
	p.requireEqualStates(expected.GetState(), p.Mirror.GetState())
	p.requireEqualStates(expected.GetState(), p.state)
	p.requireEqualRelations(expected, 0)
	expectedRows := expected.committed.committed
	actualRows := p.Mirror.committed.committed
	if len(expectedRows) != len(actualRows) {
		p.Fatalf("expected %d groups of rows, actual %d", len(expectedRows), len(actualRows))
	}
	for group, items := range expectedRows {
		if group.catalog != pgAttribute && !reflect.DeepEqual(items, actualRows[group]) {
			p.Fatalf("group %v: expected %v, actual %v", group, items, actualRows[group])
		}
	}
}

func (p *publisher) requireEqualStates(expected, actual *schema.State) {
	p.Helper()
	for oid, relation := range expected.Relations.All() {
		if !reflect.DeepEqual(relation, actual.Relations.Get(oid)) {
			p.Fatalf("relation %d: expected %+v %+v %+v, actual %+v %+v %+v", oid, relation, relation.Table, relation.Definition,
				actual.Relations.Get(oid), actual.Relations.Get(oid).Table, actual.Relations.Get(oid).Definition)
		}
	}
	if !reflect.DeepEqual(expected, actual) {
		p.Fatalf("expected state %+v, actual %+v", expected, actual)
	}
}

// requireEqualRelations compares the descriptors that a transaction resolves by file.
func (p *publisher) requireEqualRelations(expected *Mirror, topLevelXID pg.XID) {
	p.Helper()
	const defaultTablespace = 1663
	removeConverters := func(relation Relation) Relation {
		relation.Attributes = slices.Clone(relation.Attributes)
		for index := range relation.Attributes {
			attribute := &relation.Attributes[index]
			missing, err := attribute.GetMissing(math.MaxInt32)
			attribute.Converter, attribute.AbsentValue = nil, &AbsentValue{Missing: missing, MissingErr: err}
		}
		return relation
	}
	for oid, relation := range expected.committed.relations {
		class, _ := expected.committed.getObject(pgClass, oid)
		expected.committed.describeAttributes(relation)
		if oid < pg.FirstNormalOID || class.getOID(classFileNode) == 0 || class.getByte(classPersistence) == persistenceTemporary {
			continue
		}
		actual, err := p.Mirror.Resolve(wal.RelFileLocator{
			Tablespace: cmp.Or(class.getOID(classTablespace), defaultTablespace), Database: p.Database, FileNode: class.getOID(classFileNode),
		}, topLevelXID)
		if p.requireSuccess(err); !reflect.DeepEqual(removeConverters(*relation), removeConverters(*actual)) {
			p.Fatalf("relation %d: expected %+v %+v, actual %+v %+v", oid, relation, relation.Table, actual, actual.Table)
		}
	}
}

func (p *publisher) queryOID(name string) pg.OID {
	return pg.OID(pgserver.MustQueryValue[uint32](p, p.conn, "SELECT $1::text::regclass::oid", name))
}

func (p *publisher) resolveName(name string) *Relation {
	relation, err := p.Mirror.ResolveOID(p.queryOID(name), 0)
	p.requireSuccess(err)
	return relation
}

func requireEqual[T any](t testing.TB, subject string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %+v, actual %+v", subject, expected, actual)
	}
}
