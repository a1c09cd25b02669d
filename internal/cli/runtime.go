package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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

// tuneRelayRuntime makes the garbage collector keep a relay within its memory target, to which bufferSize,
// the budget of the decoder's buffers, adds. If the live heap is larger, as with a very large row, the limit
// follows it, because the collector would otherwise run continuously.
func tuneRelayRuntime(bufferSize int64) {
	const baseMemoryLimit = 320 << 20
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	liveSize := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	debug.SetMemoryLimit(max(baseMemoryLimit+bufferSize, liveSize+liveSize/8))
	runtime.AddCleanup(new([64]byte), tuneRelayRuntime, bufferSize) // runs after the next collection
}
