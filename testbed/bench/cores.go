package bench

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pgfanout/testbed/process"
)

// coreLimit restricts the benchmark and every process that it starts to some of the available cores.
type coreLimit struct {
	available, selected unix.CPUSet
}

func newCoreLimit() (*coreLimit, error) {
	limit := &coreLimit{}
	err := unix.SchedGetaffinity(0, &limit.available)
	limit.selected = limit.available
	return limit, err
}

// selectCores selects the first coreCount available cores, or all if coreCount is 0.
func (l *coreLimit) selectCores(coreCount int) error {
	var selected unix.CPUSet
	for core := 0; selected != l.available && (coreCount == 0 || selected.Count() < coreCount); core++ {
		if l.available.IsSet(core) {
			selected.Set(core)
		}
	}
	if selected == l.selected {
		return nil
	}
	l.selected = selected
	return process.SetTreeAffinity(os.Getpid(), selected)
}

// runUnrestricted runs untimed work on all available cores. The action must start no daemon, because a
// daemon derives its defaults from the cores that it has at its start.
func (l *coreLimit) runUnrestricted(action func() error) error {
	if l.selected == l.available {
		return action()
	}
	if err := process.SetTreeAffinity(os.Getpid(), l.available); err != nil {
		return err
	}
	return errors.Join(action(), process.SetTreeAffinity(os.Getpid(), l.selected))
}

// readBusyTime returns the time for which the selected cores have run any process or interrupt handler.
func (l *coreLimit) readBusyTime() (total time.Duration) {
	const tick = 10 * time.Millisecond
	content, _ := os.ReadFile("/proc/stat") // every Linux has this file
	for line := range strings.Lines(string(content)) {
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu")); err == nil && l.selected.IsSet(core) {
			for _, index := range []int{1, 2, 3, 6, 7} { // user, nice, system, irq, softirq
				tickCount, _ := strconv.Atoi(fields[index])
				total += time.Duration(tickCount) * tick
			}
		}
	}
	return total
}
