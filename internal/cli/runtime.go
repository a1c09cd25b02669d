package cli

import (
	"os"
	"runtime"
	"runtime/debug"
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
