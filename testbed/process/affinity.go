package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// SetTreeAffinity restricts every thread of a process and of its descendants to cores. Threads and
// processes that start later inherit the restriction.
func SetTreeAffinity(pid int, cores unix.CPUSet) error {
	// A thread that starts during a pass may inherit the previous mask, so passes repeat until one finds no new thread.
	visitedIDs := map[int]bool{}
	for previousCount := -1; previousCount < len(visitedIDs); {
		previousCount = len(visitedIDs)
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // empty if the process has exited
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			visitedIDs[threadID] = true
			if err := unix.SchedSetaffinity(threadID, &cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity of thread %d of PID %d: %w", threadID, pid, err)
			}
		}
	}
	for _, child := range listChildren(pid) {
		if err := SetTreeAffinity(child, cores); err != nil {
			return err
		}
	}
	return nil
}
