// Package cli defines pgfanout's commands: their flags, help, output and exit codes. The work
// itself is in other packages.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"pgfanout/internal/apply/failover"
	"pgfanout/internal/config"
)

// version is set by the linker for a release.
var version string

// The exit codes, on which scripts depend.
const (
	exitSuccess    = 0
	exitFailure    = 1
	exitUsage      = 2
	exitLost       = 3
	exitSuperseded = 4
	exitStopped    = 5
	exitDegraded   = 6
	exitFindings   = 7
)

// exitError ends a command with a specific exit code.
type exitError struct {
	code  int
	cause error // nil if the command has already reported the cause
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return ""
	}
	return e.cause.Error()
}

// console holds the output streams of a command.
type console struct{ stdout, stderr io.Writer }

// application defines the commands, and holds the flags that they share.
type application struct {
	console
	configPath string
	logFormat  string
	logLevel   string
	logger     *slog.Logger
}

// Run executes a command line and returns its exit code. Cancelling ctx stops the command cleanly.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	app := &application{console: console{stdout: stdout, stderr: stderr}}
	root := app.newRootCommand()
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	exit, hasCode := errors.AsType[*exitError](err)
	if !hasCode {
		_, _ = fmt.Fprintf(stderr, "pgfanout: %v\nUsage: %s\nRun `%s --help` for examples.\n", err, command.UseLine(), command.CommandPath())
		return exitUsage
	}
	if exit.cause != nil {
		_, _ = fmt.Fprintf(stderr, "pgfanout: %v\n", err)
	}
	return exit.code
}

func (a *application) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "pgfanout",
		Short: "Replicate one PostgreSQL database to many, from its physical WAL",
		Long: `pgfanout replicates one PostgreSQL database to many. A relay decodes the publisher's physical WAL
once, and one applier for each subscription writes its publications' rows to a subscriber.

Exit codes: 0 success, 1 error, 2 wrong usage, 3 slot lost, 4 applier superseded by another,
5 subscription stopped, 6 a process is disconnected, 7 check or verify found a problem.`,
		Example: `  pgfanout init --publisher "host=127.0.0.1 dbname=orders" --subscriber "port=5433 dbname=warehouse"
  pgfanout check
  pgfanout up --create-tables
  pgfanout status --watch`,
		Version: getVersion(), SilenceErrors: true, SilenceUsage: true,
		PersistentPreRunE: func(*cobra.Command, []string) error { return a.createLogger() },
	}
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.SetVersionTemplate(fmt.Sprintf("pgfanout {{.Version}} (%s, %s/%s)\n", runtime.Version(), runtime.GOOS, runtime.GOARCH))
	flags := root.PersistentFlags()
	flags.StringVarP(&a.configPath, "config", "c", cmp.Or(os.Getenv("PGFANOUT_CONFIG"), "pgfanout.toml"), "the configuration `FILE`; $PGFANOUT_CONFIG sets the default")
	flags.StringVar(&a.logFormat, "log-format", "text", "text or json")
	flags.StringVar(&a.logLevel, "log-level", "info", "debug, info, warn or error")
	addGroup(root, "Set up:", a.newInitCommand(), a.newCheckCommand(), a.newCredentialsCommand(), a.newPasswordVerifierCommand())
	addGroup(root, "Run:", a.newUpCommand(), a.newRelayCommand(), a.newApplyCommand())
	addGroup(root, "Observe:", a.newStatusCommand(), a.newWaitCommand(), a.newVerifyCommand(), a.newDumpCommand())
	addGroup(root, "Repair:", a.newRepairCommand(), a.newSkipCommand(), a.newResyncCommand(), a.newDropCommand())
	addGroup(root, "Move in and out:", a.newAdoptCommand(), a.newUpgradePublisherCommand(), a.newPromoteCommand(), a.newUninstallCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func getVersion() string {
	if info, hasInfo := debug.ReadBuildInfo(); version == "" && hasInfo {
		return info.Main.Version
	}
	return version
}

func (a *application) createLogger() error {
	var level slog.Level
	if level.UnmarshalText([]byte(a.logLevel)) != nil {
		return fmt.Errorf("invalid --log-level %q: expected debug, info, warn or error", a.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch a.logFormat {
	case "text":
		a.logger = slog.New(slog.NewTextHandler(a.stderr, options))
	case "json":
		a.logger = slog.New(slog.NewJSONHandler(a.stderr, options))
	default:
		return fmt.Errorf("invalid --log-format %q: expected text or json", a.logFormat)
	}
	return nil
}

// runFunction is the type of cobra.Command.RunE.
type runFunction = func(*cobra.Command, []string) error

// markFailure distinguishes a command's errors from cobra's, which are usage errors.
func markFailure(err error) error {
	if _, hasCode := errors.AsType[*exitError](err); err == nil || hasCode {
		return err
	}
	return &exitError{code: exitFailure, cause: err}
}

// runWithConfig returns a command body that loads the configuration file and calls run.
func (a *application) runWithConfig(run func(ctx context.Context, cfg *config.Config, arguments []string) error) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		cfg, err := config.Load(a.configPath)
		if err == nil {
			err = run(command.Context(), cfg, arguments)
		}
		return markFailure(err)
	}
}

// runWithSubscription is runWithConfig for a command whose argument names a subscription with a DSN.
func (a *application) runWithSubscription(run func(context.Context, *config.Config, *config.Subscription) error) runFunction {
	return a.runWithConfig(func(ctx context.Context, cfg *config.Config, arguments []string) error {
		subscription, err := cfg.GetSubscription(arguments[0])
		if err != nil {
			return err
		}
		if err := cfg.RequireSubscriberDSN(subscription); err != nil {
			return err
		}
		return run(ctx, cfg, subscription)
	})
}

// runOnSubscriber is runWithSubscription for a command that must not act on a former primary of the subscriber,
// nor migrate the state of a running applier of another release.
func (a *application) runOnSubscriber(run func(context.Context, *config.Config, *config.Subscription) error) runFunction {
	return a.runWithSubscription(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) error {
		if err := checkApplierRelease(ctx, cfg, subscription.Name); err != nil {
			return err
		}
		if err := pinPrimary(ctx, cfg, subscription); err != nil {
			return err
		}
		return run(ctx, cfg, subscription)
	})
}

func pinPrimary(ctx context.Context, cfg *config.Config, subscription *config.Subscription) error {
	return failover.PinPrimary(ctx, cfg, subscription, selectIdentity(cfg, []string{subscription.Name}))
}

// printf writes to standard output. A write to a closed pipe raises SIGPIPE, which ends the process.
func (c console) printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(c.stdout, format, arguments...)
}
