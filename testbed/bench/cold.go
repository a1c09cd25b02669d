package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

// The scenario cold-data is a catch-up on a table of six times the subscriber's cache.
//
// No memory limit is set, because that requires root. The cache is shared_buffers, and the benchmark evicts the subscriber's
// data files from the kernel's page cache every evictionInterval, which also starts the write-back of dirty pages. The backends'
// private memory, and any cache below the kernel, such as a hypervisor's, remain unbounded, so the mean time of a read is reported.
const (
	coldDataTitle    = "Catch-up, random updates of a table of six times the subscriber's cache"
	evictionInterval = 100 * time.Millisecond
	// coldRowSize is the approximate number of bytes of a row with its index entry.
	coldRowSize = 200
)

func runColdData(ctx context.Context, r *runner) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(os.TempDir(), &fileSystem); err != nil {
		return err
	}
	if fileSystem.Type == unix.TMPFS_MAGIC {
		return fmt.Errorf("directory %s is in memory: set TMPDIR to a directory on a disk", os.TempDir())
	}
	rowCount := r.scaleCount(8_000_000)
	accounts := &workload.Workload{
		Name:          "cold",
		Schema:        "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint NOT NULL, updated_at timestamptz, note text)",
		Seed:          fmt.Sprintf("INSERT INTO account SELECT id, 0, now(), repeat(md5(id::text), 4) FROM (SELECT generate_series(1, %d) AS id) ids", rowCount),
		Publications:  "CREATE PUBLICATION accounts FOR TABLE account",
		Subscriptions: []workload.Subscription{{Name: "cold", Publications: []string{"accounts"}}},
		Scripts: []*workload.Script{{
			Weight:     1,
			Variables:  []workload.Distribution{func(random *rand.Rand) int64 { return 1 + random.Int64N(rowCount) }},
			Statements: []workload.Statement{{SQL: "UPDATE account SET balance = balance + 1, updated_at = now() WHERE id = $1", VariableIndexes: []int{0}}},
		}},
	}
	settings := map[string]string{"shared_buffers": fmt.Sprintf("%dMB", max(4, rowCount*coldRowSize/6>>20)), "track_io_timing": "on"}
	return catchUp{
		layout: layout{generated: accounts, subscriberCount: 1, serverProfile: serverProfile{subscriberSettings: settings}},
		title:  coldDataTitle, transactionCount: 400_000, targetRatio: 1, startCondition: startEviction,
	}.run(ctx, r)
}

// startEviction evicts the data files of the set's subscriber from the page cache until the call of stop.
func startEviction(ctx context.Context, set *replicaSet) (stop func() error, err error) {
	replica := set.replicas[0]
	oid, err := topology.QueryValue[string](ctx, replica.GetDSN(),
		"SELECT oid::text FROM pg_database, pg_stat_reset_shared('io') WHERE datname = current_database()")
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(replica.Server.DataDirectory, "base", oid)
	if err := evictFiles(directory); err != nil {
		return nil, err
	}
	evictionCtx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && task.Sleep(evictionCtx, evictionInterval) == nil {
			err = evictFiles(directory)
		}
		result <- err
	}()
	return func() error {
		cancel()
		readTime, err := topology.QueryValue[float64](ctx, replica.GetDSN(),
			"SELECT coalesce(1000 * sum(read_time) / nullif(sum(reads), 0), 0)::float8 FROM pg_stat_io WHERE object = 'relation' AND context = 'normal'")
		r := set.deployment.runner
		r.report.add(measure{key: r.scenarioName + "-read", title: "Cold data: mean wait for a read", unit: "µs", isLowerBetter: true}, set.contender, readTime)
		return errors.Join(err, <-result)
	}, nil
}

func evictFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err == nil {
			err = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
		if err != nil {
			return fmt.Errorf("evict %s from the page cache: %w", entry.Name(), err)
		}
	}
	return nil
}
