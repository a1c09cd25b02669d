package scale

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
)

const sampleInterval = 500 * time.Millisecond

// peaks holds the highest sampled values. Sizes are in bytes.
type peaks struct {
	relayRSS, applierRSS int64
	// descriptorCount counts the relay's open file descriptors.
	descriptorCount int
	// otherFileCount and otherSize cover the relay's files other than segments.
	otherFileCount int
	otherSize      int64
	// pinnedWAL is the distance from the relay's physical slot to the end of the publisher's WAL.
	pinnedWAL int64
}

// monitor samples the resources that a topology uses. It omits a sample that fails, because the
// scenarios kill processes and the relay deletes files.
type monitor struct {
	top         *topology.Topology
	subscribers []*topology.Subscriber // those of top at the start
	cancel      context.CancelFunc
	sampler     sync.WaitGroup

	mutex sync.Mutex // guards peaks
	peaks peaks
}

func startMonitor(ctx context.Context, top *topology.Topology) *monitor {
	m := &monitor{top: top, subscribers: top.Subscribers}
	ctx, m.cancel = context.WithCancel(ctx)
	m.sampler.Go(func() {
		for ctx.Err() == nil {
			m.sampleProcesses()
			m.samplePinnedWAL(ctx)
			_ = task.Sleep(ctx, sampleInterval)
		}
	})
	return m
}

func (m *monitor) stop() {
	m.cancel()
	m.sampler.Wait()
}

func (m *monitor) getPeaks() peaks {
	m.sampleProcesses()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peaks
}

func (m *monitor) sampleProcesses() {
	relay := m.top.Relays[0]
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", relay.GetPID()))
	files := listRelayFiles(relay)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := &m.peaks
	p.relayRSS = max(p.relayRSS, readPeakRSS(relay.Daemon))
	p.descriptorCount = max(p.descriptorCount, len(descriptors))
	p.otherFileCount = max(p.otherFileCount, files.otherCount)
	p.otherSize = max(p.otherSize, files.otherSize)
	for _, subscriber := range m.subscribers {
		p.applierRSS = max(p.applierRSS, readPeakRSS(subscriber.Applier))
	}
}

func (m *monitor) samplePinnedWAL(ctx context.Context) {
	size, _ := topology.QueryValue[int64](ctx, m.top.Publisher.GetDSN(),
		"SELECT max(pg_current_wal_lsn() - restart_lsn)::bigint FROM pg_replication_slots")
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.peaks.pinnedWAL = max(m.peaks.pinnedWAL, size)
}

// readPeakRSS returns 0 if the daemon is not running.
func readPeakRSS(daemon *topology.Daemon) int64 {
	if !daemon.IsRunning() {
		return 0
	}
	size, _ := process.ReadPeakRSS(daemon.GetPID())
	return size
}

// relayFiles describes a relay's data directory.
type relayFiles struct {
	segmentPaths       []string
	otherCount         int
	logSize, otherSize int64
}

func listRelayFiles(relay *topology.Relay) (files relayFiles) {
	_ = filepath.Walk(relay.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		switch {
		case err != nil || info.IsDir():
		case filepath.Ext(path) == ".segment":
			files.segmentPaths = append(files.segmentPaths, path)
			files.logSize = files.logSize + info.Size()
		default:
			files.otherCount = files.otherCount + 1
			files.otherSize = files.otherSize + info.Size()
		}
		return nil
	})
	return files
}
