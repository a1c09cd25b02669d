package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// readState returns the state letter of /proc/PID/stat, or 'X' if the process does not exist.
func readState(pid int) byte {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	index := strings.LastIndexByte(string(content), ')') + 2
	if err != nil || index >= len(content) {
		return 'X'
	}
	return content[index]
}

func isAlive(pid int) bool {
	state := readState(pid)
	return state != 'X' && state != 'Z'
}

// waitUntilStopped waits until SIGSTOP has taken effect. A process in uninterruptible sleep cannot
// run user code before it stops, so it counts as stopped.
func waitUntilStopped(pid int) {
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		if state := readState(pid); state != 'R' && state != 'S' {
			return
		}
	}
}

// readThreadFiles returns the content of one file of each live thread of a process.
func readThreadFiles(pid int, name string) []string {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/%s", pid, name)) // the pattern is valid
	var contents []string
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil {
			contents = append(contents, string(content))
		}
	}
	return contents
}

func listChildren(pid int) []int {
	var children []int
	for field := range strings.FieldsSeq(strings.Join(readThreadFiles(pid, "children"), " ")) {
		if child, err := strconv.Atoi(field); err == nil {
			children = append(children, child)
		}
	}
	return children
}

// ReadCPUTime returns the user and system time of the live threads of a process.
func ReadCPUTime(pid int) (time.Duration, error) {
	contents := readThreadFiles(pid, "schedstat")
	if len(contents) == 0 {
		return 0, fmt.Errorf("read the CPU time of PID %d: no readable schedstat file", pid)
	}
	var total time.Duration
	for _, content := range contents {
		var nanoseconds int64
		if _, err := fmt.Sscan(content, &nanoseconds); err != nil {
			return 0, fmt.Errorf("read the CPU time of PID %d: %w", pid, err)
		}
		total += time.Duration(nanoseconds)
	}
	return total, nil
}

// ReadPeakRSS returns the largest resident set size of a process in bytes.
func ReadPeakRSS(pid int) (int64, error) { return readMemoryField(pid, "VmHWM") }

// ReadPrivateRSS returns the resident memory of a process in bytes, without files and shared memory.
func ReadPrivateRSS(pid int) (int64, error) { return readMemoryField(pid, "RssAnon") }

func readMemoryField(pid int, name string) (int64, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	_, value, _ := strings.Cut(string(content), name+":")
	var kibibytes int64
	if _, err := fmt.Sscan(value, &kibibytes); err != nil {
		return 0, fmt.Errorf("read %s of PID %d: %w", name, pid, err)
	}
	return kibibytes << 10, nil
}

// SumTree returns the sum of read for a process and its descendants. It omits a descendant that exits meanwhile.
func SumTree[Value ~int64](pid int, read func(pid int) (Value, error)) (Value, error) {
	total, err := read(pid)
	for _, child := range listChildren(pid) {
		value, _ := SumTree(child, read)
		total += value
	}
	return total, err
}
