package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"pgfanout/testbed/load"
	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
)

var (
	relayMemory   = measure{key: "relay-rss", title: "Relay peak RSS in any scenario", unit: "MiB", isLowerBetter: true, limit: 512, isPeak: true}
	applierMemory = measure{key: "applier-rss", title: "Applier peak RSS in any scenario", unit: "MiB", isLowerBetter: true, limit: 256, isPeak: true}
	backendMemory = measure{key: "backend-memory", title: "Private memory of one applier's backends after any scenario", unit: "MiB", isLowerBetter: true, limit: 512, isPeak: true}
)

// cpuTimes holds the CPU time of processes by PID.
type cpuTimes map[int]time.Duration

// readCPUTimes omits the processes that have exited.
func readCPUTimes(pids ...int) cpuTimes {
	times := cpuTimes{}
	for _, pid := range pids {
		if cpuTime, err := process.ReadCPUTime(pid); err == nil {
			times[pid] = cpuTime
		}
	}
	return times
}

// sumSince returns the CPU time that the processes have used since an earlier reading.
func (t cpuTimes) sumSince(earlier cpuTimes) (total time.Duration) {
	for pid, cpuTime := range t {
		total += cpuTime - earlier[pid]
	}
	return total
}

// readPublisherCPUTimes reads the walsenders and the client backends that are not the testbed's.
func (s *replicaSet) readPublisherCPUTimes(ctx context.Context) (cpuTimes, error) {
	pids, err := topology.QueryValue[[]int](ctx, s.deployment.Publisher.GetDSN(), `
		SELECT array(SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND application_name <> $1
		             AND backend_type IN ('walsender', 'client backend') AND (NOT $2 OR application_name = ANY ($3)))`,
		load.ApplicationName, s.contender.isBuiltIn(), s.listNames())
	return readCPUTimes(pids...), err
}

func (s *replicaSet) listNames() (names []string) {
	for _, replica := range s.replicas {
		names = append(names, replica.Name)
	}
	return names
}

// recordPeakRSS raises a memory measure to a daemon's peak, and returns that peak in MiB.
func (r *runner) recordPeakRSS(m measure, contender Contender, daemon *topology.Daemon) (float64, error) {
	size, err := process.ReadPeakRSS(daemon.GetPID())
	mebibytes := float64(size) / (1 << 20)
	if err == nil {
		r.report.addMaximum(m, contender, mebibytes)
	}
	return mebibytes, err
}

func (s *replicaSet) recordMemory(ctx context.Context) error {
	if s.contender.isBuiltIn() {
		return nil
	}
	r := s.deployment.runner
	_, err := r.recordPeakRSS(relayMemory, s.contender, s.getRelay().Daemon)
	for _, replica := range s.replicas {
		_, applierErr := r.recordPeakRSS(applierMemory, s.contender, replica.Applier)
		err = errors.Join(err, applierErr, s.recordBackendMemory(ctx, replica))
	}
	return err
}

func (s *replicaSet) recordBackendMemory(ctx context.Context, replica *topology.Subscriber) error {
	pids, err := topology.QueryValue[[]int](ctx, replica.GetDSN(), `
		SELECT array(SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
		             AND backend_type = 'client backend' AND application_name <> $1)`, load.ApplicationName)
	if err != nil {
		return err
	}
	var totalSize int64
	for _, pid := range pids {
		size, _ := process.ReadPrivateRSS(pid) // 0 if the backend has exited
		totalSize += size
	}
	r := s.deployment.runner
	if replica == s.replicas[0] {
		r.logf("%s: %d backends with %d MiB of private memory", s.contender.Name, len(pids), totalSize>>20)
	}
	r.report.addMaximum(backendMemory, s.contender, float64(totalSize)/(1<<20))
	return nil
}

// profile runs action, and meanwhile Options.ProfileCommand, which then receives SIGINT.
func (s *replicaSet) profile(ctx context.Context, action func() error) error {
	d := s.deployment
	first := s.replicas[0]
	if d.runner.ProfileCommand == "" {
		return action()
	}
	environment := []string{
		"SCENARIO=" + d.runner.scenarioName, "CONTENDER=" + s.contender.Name, "PUBLISHER_DSN=" + d.Publisher.GetDSN(),
		"SUBSCRIBER_DSN=" + first.GetDSN(), fmt.Sprint("SUBSCRIBER_PID=", first.Server.GetPID()),
	}
	if !s.contender.isBuiltIn() {
		environment = append(environment, fmt.Sprint("APPLIER_PID=", first.Applier.GetPID()), fmt.Sprint("RELAY_PID=", s.getRelay().GetPID()))
	}
	logPath := filepath.Join(d.Directory, "profile-"+first.Name+".log")
	profiler, err := process.Start(process.Options{Path: "bash", Arguments: []string{"-c", d.runner.ProfileCommand}, Environment: environment, LogPath: logPath})
	if err != nil {
		return err
	}
	defer profiler.Kill()
	if err := action(); err != nil {
		return err
	}
	if profiler.IsRunning() {
		_ = syscall.Kill(-profiler.GetPID(), syscall.SIGINT) // fails only if the process group has exited
	}
	if _, err := profiler.Wait(ctx); err != nil {
		return err
	}
	d.runner.logf("output of the profile command:\n%s", process.ReadLogTail(logPath, 200))
	return nil
}
