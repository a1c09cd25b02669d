package decode

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/pgserver"
)

// recordFreight records the freight workload with the given number of pgbench clients.
func recordFreight(t testing.TB, clientCount, transactionsPerClient int) *fixture {
	const directory = "../../workloads/freight"
	f := startServer(t, pgserver.Options{})
	for _, name := range []string{"schema.sql", "seed.sql"} {
		pgserver.MustExec(t, f.getConnection("main"), readScript(t, filepath.Join(directory, name)))
	}
	f.runScript("CHECKPOINT")
	f.startRecording()
	arguments := []string{"-n", "-M", "simple", "-j", "4", "-c", fmt.Sprint(clientCount), "-t", fmt.Sprint(transactionsPerClient)}
	for line := range strings.Lines(readScript(t, filepath.Join(directory, "scripts.tsv"))) {
		name, weight, _ := strings.Cut(strings.TrimSpace(line), "\t")
		path := filepath.Join(f.server.Directory, name) // where the server's user can read it
		requireNoError(t, os.WriteFile(path, []byte(readScript(t, filepath.Join(directory, name))), 0o644))
		arguments = append(arguments, "-f", path+"@"+weight)
	}
	_, err := f.server.RunProgram(t.Context(), "pgbench", append(arguments, f.server.GetDSN(testDatabase))...)
	requireNoError(t, err)
	return f
}

func TestFreightEqualsPgoutput(t *testing.T) {
	t.Parallel()
	recordFreight(t, 8, 500).decodeAll().compareWithPgoutput(3500)
}

// BenchmarkFreight measures one core from WAL bytes, in the walsender's message size, to Output.
func BenchmarkFreight(b *testing.B) {
	f := recordFreight(b, 8, 40000)
	reference := f.decodeAll()
	transactionCount := 0
	for _, transaction := range reference.parseOutput() {
		if transaction.Kind == entry.Commit || transaction.Kind == entry.Prepare {
			transactionCount++
		}
	}
	requireNoError(b, f.server.Stop(b.Context()))
	b.SetBytes(int64(len(f.wal)))
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		r := f.startRun(vfstest.NewMemory(), 0)
		r.output.write = func([]byte) error { return nil }
		b.StartTimer()
		requireNoError(b, r.feedRemainder())
	}
	b.ReportMetric(float64(transactionCount*b.N)/b.Elapsed().Seconds(), "txn/s")
	b.ReportMetric(float64(len(f.wal))/float64(transactionCount), "WAL-B/txn")
	b.ReportMetric(float64(len(reference.messages))/float64(transactionCount), "output-B/txn")
}
