//go:build profile

package main

import (
	"log"
	"os"
	"runtime/pprof"
)

// init starts a CPU profile in $PROFILE_DIRECTORY, for scripts/update-profile.
func init() {
	file, err := os.CreateTemp(os.Getenv("PROFILE_DIRECTORY"), "*.pprof")
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		log.Fatalf("start the CPU profile: %v", err)
	}
	stopProfile = pprof.StopCPUProfile
}
