package topology

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// raceDirectoryName is the subdirectory of bin for the builds with the race detector.
const raceDirectoryName = "test-race"

// binaryPaths maps a command name to the function that locates or builds it once.
var binaryPaths sync.Map

// GetBinary returns the path of "pgfanout" or "coordinator". It takes the one beside the running
// executable. If there is none, as in a test, it builds the command from the module in the working
// directory, once for each process, with the race detector if this process has it.
func GetBinary(name string) (string, error) {
	getPath, _ := binaryPaths.LoadOrStore(name, sync.OnceValues(func() (string, error) {
		if executable, err := os.Executable(); err == nil {
			if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), name)); err == nil {
				return path, nil
			}
		}
		info, ok := debug.ReadBuildInfo()
		return buildBinary(name, ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}))
	}))
	return getPath.(func() (string, error))()
}

var buildWithoutRaceDetector = sync.OnceValues(func() (string, error) { return buildBinary("pgfanout", false) })

// getPollingBinary returns the build of t.Binary without the race detector, whose start takes 40 ms of CPU time
// instead of 9. A poll reads only standard output, so it would not notice the report of a race.
func (t *Topology) getPollingBinary() (string, error) {
	if filepath.Base(filepath.Dir(t.Binary)) != raceDirectoryName {
		return t.Binary, nil
	}
	return buildWithoutRaceDetector()
}

func findModuleDirectory() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "pgfanout").Output()
	return strings.TrimSpace(string(output)), err
}

func buildBinary(name string, hasRaceDetector bool) (string, error) {
	moduleDirectory, err := findModuleDirectory()
	if err != nil {
		return "", fmt.Errorf("find the source of %s: run `make build` and use bin/testbed, or run inside the checkout: %w", name, err)
	}
	path := filepath.Join(moduleDirectory, "bin", "test", name)
	if hasRaceDetector {
		path = filepath.Join(moduleDirectory, "bin", raceDirectoryName, name)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	// Test processes of several packages build the same file.
	lock, err := os.Open(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	command := exec.Command("go", "build", "-buildvcs=false", "-pgo=off", fmt.Sprintf("-race=%t", hasRaceDetector), "-o", path, "./cmd/"+name)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return path, nil
}
