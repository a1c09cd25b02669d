package decode

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
)

const (
	testDatabase  = "postgres"
	testDirectory = "decoder"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a publisher whose WAL is recorded.
type fixture struct {
	t           testing.TB
	server      *pgserver.Server
	recorder    *oracle.Recorder
	connections map[string]*pgx.Conn
	startLSN    pg.LSN
	wal         []byte // set by readWAL
}

// startServer returns a fixture that is not recording yet.
func startServer(t testing.TB, options pgserver.Options) *fixture {
	return &fixture{t: t, server: pgserver.StartForTest(t, options), connections: map[string]*pgx.Conn{}}
}

// startFixture runs a script and starts recording after it.
func startFixture(t testing.TB, options pgserver.Options, script string) *fixture {
	f := startServer(t, options)
	f.runScript(script)
	f.startRecording()
	return f
}

func (f *fixture) startRecording() {
	var err error
	f.recorder, err = oracle.StartRecorder(f.t.Context(), f.server, testDatabase)
	requireNoError(f.t, err)
	bootstrap, err := f.recorder.NewBootstrap()
	requireNoError(f.t, err)
	f.startLSN = bootstrap.StartLSN
}

// getConnection returns the connection with the given name. The name "x@y" selects the database y.
func (f *fixture) getConnection(name string) *pgx.Conn {
	if f.connections[name] == nil {
		_, database, _ := strings.Cut(name, "@")
		f.connections[name] = f.server.ConnectForTest(f.t, cmp.Or(database, testDatabase))
		pgserver.MustExec(f.t, f.connections[name], "SET lock_timeout = '30s'")
	}
	return f.connections[name]
}

// runScript runs each line that is not a comment as one query. The prefix "name> " selects a connection,
// and a line that starts with two tabs continues the previous one.
func (f *fixture) runScript(script string) {
	f.t.Helper()
	for line := range strings.Lines(strings.ReplaceAll(script, "\n\t\t", " ")) {
		name := "main"
		query := strings.TrimSpace(line)
		if prefix, rest, hasPrefix := strings.Cut(query, "> "); hasPrefix && !strings.Contains(prefix, " ") {
			name = prefix
			query = rest
		}
		if query != "" && !strings.HasPrefix(query, "--") {
			pgserver.MustExec(f.t, f.getConnection(name), query)
		}
	}
}

// startAgain starts the server after Stop or Kill, which ended all connections.
func (f *fixture) startAgain() {
	clear(f.connections)
	requireNoError(f.t, f.server.Start(f.t.Context()))
}

func (f *fixture) readWAL() {
	var err error
	f.wal, err = f.recorder.ReadWAL(f.t.Context())
	requireNoError(f.t, err)
}

// run is a decoder of a fixture's WAL, and its output.
type run struct {
	*Decoder
	fixture   *fixture
	options   Options
	messages  []byte
	streamLSN pg.LSN
	batch     Batch
}

// feedData parses and decodes the stream bytes at start, on the decoder's current timeline.
func (r *run) feedData(start pg.LSN, data []byte) error {
	streamErr := r.Parse(&r.batch, r.cursor.Timeline, start, data)
	r.ConvertAhead(&r.batch)
	return cmp.Or(r.Decode(&r.batch), streamErr)
}

// parseRecords returns all records of the recording without decoding them.
func (r *run) parseRecords() []wal.Record {
	requireNoError(r.fixture.t, r.Parse(&r.batch, r.cursor.Timeline, r.streamLSN, r.fixture.wal))
	return r.batch.Records
}

func (f *fixture) newRun(filesystem vfs.FS, bufferSize int64) *run {
	r := &run{fixture: f}
	_, isBenchmark := f.t.(*testing.B) // the tests of other packages run without annotations
	r.options = Options{FS: filesystem, Directory: testDirectory, BufferSize: bufferSize, Output: r.collectOutput, RecordsAnnotations: !isBenchmark}
	return r
}

func (r *run) collectOutput(messages []byte) error {
	count := 0
	for rest := messages; len(rest) > 0; count++ {
		var err error
		if _, rest, err = entry.CutMessage(rest); err != nil {
			return err
		}
	}
	if count == 0 || (count > 1 && len(messages) > maxOutputSize) {
		r.fixture.t.Errorf("Output received %d messages of %d bytes", count, len(messages))
	}
	r.messages = append(r.messages, messages...)
	return nil
}

// startRun returns a run at the start of the recording.
func (f *fixture) startRun(filesystem vfs.FS, bufferSize int64) *run {
	r := f.newRun(filesystem, bufferSize)
	bootstrap, err := f.recorder.NewBootstrap()
	requireNoError(f.t, err)
	r.Decoder, err = New(bootstrap, r.options)
	requireNoError(f.t, err)
	r.streamLSN = r.Rewind()
	return r
}

func (r *run) restore() (err error) {
	r.Decoder, err = Restore(r.options)
	if err == nil {
		r.streamLSN = r.Rewind()
	}
	return err
}

func (r *run) getRemainingWAL() []byte {
	return r.fixture.wal[min(len(r.fixture.wal), int(r.streamLSN-r.fixture.startLSN)):]
}

// feedBytes feeds up to length bytes in one call.
func (r *run) feedBytes(length int) error {
	start := r.streamLSN
	data := r.getRemainingWAL()
	data = data[:min(length, len(data))]
	r.streamLSN += pg.LSN(len(data))
	return r.feedData(start, data)
}

func (r *run) feedRemainder() error {
	for len(r.getRemainingWAL()) > 0 {
		if err := r.feedBytes(128 << 10); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) commitCheckpoint() error {
	checkpoint, err := r.StartCheckpoint()
	if err != nil {
		return err
	}
	return checkpoint.Commit()
}

func (r *run) parseOutput() []oracle.Transaction {
	transactions, err := oracle.ParseEntries(r.fixture.recorder.State, r.messages)
	requireNoError(r.fixture.t, err)
	return transactions
}

// decodeAll decodes everything that was recorded so far.
func (f *fixture) decodeAll() *run {
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	requireNoError(f.t, r.feedRemainder())
	return r
}

// compareWithPgoutput requires that the run output what pgoutput does, and at least minCount transactions.
func (r *run) compareWithPgoutput(minCount int) {
	t := r.fixture.t
	t.Helper()
	expected, err := r.fixture.recorder.ReadExpected(t.Context())
	requireNoError(t, err)
	requireNoError(t, oracle.Compare(expected, r.parseOutput()))
	if len(expected) < minCount {
		t.Fatalf("pgoutput sent %d transactions: expected at least %d", len(expected), minCount)
	}
}

// requireNothingHeld requires that every transaction has ended and released its memory and disk.
func (r *run) requireNothingHeld() {
	r.fixture.t.Helper()
	if statistics := r.GetStatistics(); statistics != (Statistics{ConsistentLSN: statistics.ConsistentLSN}) || len(r.transactions.pages) > 0 || len(r.mirror.GetOpenXIDs()) > 0 {
		r.fixture.t.Fatalf("the decoder holds %+v, %d XID pages and catalog changes of %v", statistics, len(r.transactions.pages), r.mirror.GetOpenXIDs())
	}
}

// requireSummary compares the output with one line for each entry: its kind, its GID, S for a Schema
// message, and its changes with their new values.
func (r *run) requireSummary(expected ...string) {
	r.fixture.t.Helper()
	var actual []string
	for _, transaction := range r.parseOutput() {
		words := []string{string(rune(transaction.Kind)), transaction.GID}
		if transaction.Schema != nil {
			words = append(words, "S")
		}
		for _, change := range transaction.Changes {
			words = append(words, string(rune(change.Kind)))
			for _, value := range change.New {
				words = append(words, value.String())
			}
		}
		actual = append(actual, strings.Join(strings.Fields(strings.Join(words, " ")), " "))
	}
	if !slices.Equal(expected, actual) {
		r.fixture.t.Fatalf("expected:\n%s\nactual:\n%s", strings.Join(expected, "\n"), strings.Join(actual, "\n"))
	}
}
