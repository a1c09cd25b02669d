package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/supervisor"
	"pgfanout/internal/config"
)

const configPollInterval = 500 * time.Millisecond

type upOptions struct {
	machine            string
	shouldCreateTables bool
	isSharedProcess    bool // see sharedappliers.go
}

func (a *application) newUpCommand() *cobra.Command {
	var options upOptions
	command := &cobra.Command{
		Use:   "up",
		Short: "Run and supervise this machine's relays and appliers",
		Long: `Run this machine's relays and appliers as child processes, and restart those that exit.

With --machine, these are the tables whose machine key has that value. Without it, they are the
tables whose machine key is absent or equals the host name. The applier of a subscription that
lists several machines runs on each of them, with --standby. When the configuration file changes,
processes are started, stopped and restarted to match it; an invalid file changes nothing.

More than ` + strconv.Itoa(maxSeparateApplierCount) + ` appliers share one child process.`,
		Example: "  pgfanout up\n  pgfanout up --machine warehouse-1 -c /etc/pgfanout/pgfanout.toml",
		Args:    cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, _ []string) error {
			return a.superviseProcesses(ctx, cfg, options)
		}),
	}
	command.Flags().StringVar(&options.machine, "machine", "", "run the processes whose machine key is `NAME`")
	command.Flags().BoolVar(&options.shouldCreateTables, "create-tables", false, "pass --create-tables to every applier")
	command.Flags().BoolVar(&options.isSharedProcess, sharedProcessFlag, false, "")
	_ = command.Flags().MarkHidden(sharedProcessFlag) // fails only for an unknown flag
	return command
}

func (a *application) superviseProcesses(ctx context.Context, cfg *config.Config, options upOptions) error {
	processes, err := a.listProcesses(cfg, options)
	if err != nil {
		return err
	}
	if len(processes) == 0 {
		return fmt.Errorf("%s assigns no process to this machine: pass --machine with the value of a machine key", cfg.Path)
	}
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the pgfanout binary: %w", err)
	}
	children := &supervisor.Supervisor{Executable: executable, Output: a.stderr, Logger: a.logger, FinalExitCodes: []int{exitSuperseded}}
	if options.isSharedProcess {
		tuneSharedRuntime()
		children.RunShared = func(ctx context.Context, process supervisor.Process) (int, error) {
			return a.runSharedApplier(ctx, cfg, process.Arguments[1], options)
		}
	}
	defer children.SetProcesses(nil)
	children.SetProcesses(processes)
	// Reload returns the same pointer for the same contents. Two equal reads exclude a file that an editor has written only in part.
	var previous, applied *config.Config
	for lastError := ""; task.Sleep(ctx, configPollInterval) == nil; {
		current, err := cfg.Reload()
		if err == nil && current == previous && current != applied {
			if processes, err = a.listProcesses(current, options); err == nil {
				children.SetProcesses(processes)
				applied, lastError = current, ""
			}
		}
		if previous = current; err != nil && err.Error() != lastError && !options.isSharedProcess { // the parent logs the error
			lastError = err.Error()
			a.logger.Error("the configuration file is invalid; the running processes are unchanged", "error", err)
		}
	}
	return nil
}

// listProcesses returns this machine's processes. A revision holds the keys that a process reads
// only when it starts.
func (a *application) listProcesses(cfg *config.Config, options upOptions) (processes []supervisor.Process, err error) {
	hostname, _ := os.Hostname() // without a host name, only tables without a machine key match
	isLocal := func(machine string) bool {
		return machine == options.machine || machine == cmp.Or(options.machine, hostname)
	}
	newProcess := func(name string, arguments []string, keys ...any) supervisor.Process {
		revision, marshalErr := json.Marshal(append(keys, cfg.CredentialsDirectory))
		err = errors.Join(err, marshalErr)
		return supervisor.Process{
			Name: name, Revision: string(revision),
			Arguments: append(arguments, "--config", cfg.Path, "--log-format", a.logFormat, "--log-level", a.logLevel),
		}
	}
	for _, relay := range cfg.Relays {
		if isLocal(relay.Machine) {
			err = errors.Join(err, cfg.RequireRelayKeys(&relay))
			processes = append(processes, newProcess("relay "+relay.Name, []string{"relay", relay.Name}, relay, cfg.Publisher.DSN))
		}
	}
	var appliers []supervisor.Process
	for _, subscription := range cfg.Subscriptions {
		if slices.ContainsFunc(subscription.Machine.ListNames(), isLocal) {
			err = errors.Join(err, cfg.RequireSubscriberDSN(&subscription))
			arguments := []string{"apply", subscription.Name}
			if subscription.Machine.HasStandby() {
				arguments = append(arguments, "--standby")
			}
			if options.shouldCreateTables {
				arguments = append(arguments, "--create-tables")
			}
			appliers = append(appliers, newProcess("apply "+subscription.Name, arguments, subscription))
		}
	}
	if options.isSharedProcess {
		return appliers, err
	}
	if len(appliers) > maxSeparateApplierCount {
		arguments := []string{"up", "--" + sharedProcessFlag, "--machine=" + options.machine, "--create-tables=" + strconv.FormatBool(options.shouldCreateTables)}
		appliers = []supervisor.Process{newProcess("appliers", arguments)}
	}
	return append(processes, appliers...), err
}
