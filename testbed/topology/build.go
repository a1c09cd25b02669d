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
		return buildBinary(name)
	}))
	return getPath.(func() (string, error))()
}

func findModuleDirectory() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "pgfanout").Output()
	return strings.TrimSpace(string(output)), err
}

func buildBinary(name string) (string, error) {
	moduleDirectory, err := findModuleDirectory()
	if err != nil {
		return "", fmt.Errorf("find the source of %s: run `make build` and use bin/testbed, or run inside the checkout: %w", name, err)
	}
	info, ok := debug.ReadBuildInfo()
	hasRaceDetector := ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	path := filepath.Join(moduleDirectory, "bin", "test", name)
	if hasRaceDetector {
		path = filepath.Join(moduleDirectory, "bin", "test-race", name)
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
