package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
)

// tuneApplierRuntime sets the defaults of the Go runtime's environment variables for an applier,
// which shares its machine with a database. It mostly waits for its connections, and further threads
// only spin after each wake-up. The memory limit is soft, so a very large row can exceed it.
func tuneApplierRuntime() {
	const maxThreadCount, gcPercent, memoryLimit = 3, 300, 160 << 20
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxThreadCount))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
}

// tuneSharedRuntime makes the garbage collector keep a process with many appliers below 1 GiB, unless their live heap is larger.
func tuneSharedRuntime() {
	const minMemoryLimit = 640 << 20
	if os.Getenv("GOMEMLIMIT") == "" {
		(&memoryLimiter{minLimit: minMemoryLimit}).updateLimit()
	}
}

// tuneRelayRuntime makes the garbage collector keep a relay within its memory target, to which bufferSize,
// the budget of the decoder's buffers, adds. If the live heap is larger, as with a very large row, the limit
// follows it, because the collector would otherwise run continuously.
func tuneRelayRuntime(bufferSize int64) {
	const baseMemoryLimit = 320 << 20
	if os.Getenv("GOMEMLIMIT") == "" {
		(&memoryLimiter{minLimit: baseMemoryLimit + bufferSize}).updateLimit()
	}
}

// memoryLimiter sets the runtime's memory limit after each collection.
type memoryLimiter struct {
	minLimit int64
	// A collection counts the garbage that is allocated during it as live, so the minimum of the last sizes is used.
	liveSizes       [8]int64
	collectionCount int
}

func (m *memoryLimiter) updateLimit() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	m.collectionCount++
	m.liveSizes[m.collectionCount%len(m.liveSizes)] = int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	liveSize := slices.Min(m.liveSizes[:])
	debug.SetMemoryLimit(max(m.minLimit, liveSize+liveSize/3))
	runtime.AddCleanup(new([64]byte), (*memoryLimiter).updateLimit, m)
}
