package cli

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher/slot"
)

const clearScreen = "\x1b[H\x1b[2J"

var healthExitCodes = map[status.Health]int{
	status.Healthy: exitSuccess, status.Degraded: exitDegraded, status.Stopped: exitStopped, status.Lost: exitLost,
}

type statusOptions struct {
	isJSON, shouldWatch bool
	interval            time.Duration
	needsRates          bool
}

func (a *application) newStatusCommand() *cobra.Command {
	var options statusOptions
	command := &cobra.Command{
		Use:   "status [NAME...]",
		Short: "Show the state, lag and problems of the subscriptions and relays",
		Long: `Show the state and lag of each subscription and relay, and for a stop its cause and the next command.
A NAME selects a subscription, a consumer, or one slot of a consumer as CONSUMER/SLOT.

Rates need two samples, --interval apart. --json takes one sample unless --interval or --watch is
given. The exit code is 0 if all is healthy, 3 if a slot is lost, 5 if a subscription is in conflict
or blocked, 6 if an applier is disconnected or a relay is not streaming, and 7 if an unlogged or foreign
partition has rows of a slice.`,
		Example:           "  pgfanout status --watch\n  pgfanout status warehouse_1 --json | jq -r '.subscriptions[0].error_lsn'",
		ValidArgsFunction: a.completeNames(listSubscriptionNames),
	}
	command.PreRunE = func(*cobra.Command, []string) error {
		if options.interval < 200*time.Millisecond {
			return errors.New("--interval must be at least 200ms, the interval of an applier's reports")
		}
		options.needsRates = !options.isJSON || command.Flags().Changed("interval")
		return nil
	}
	command.RunE = a.runWithConfig(func(ctx context.Context, cfg *config.Config, names []string) error {
		return showStatus(ctx, a.console, cfg, names, options)
	})
	command.Flags().BoolVar(&options.isJSON, "json", false, "print one line of JSON for each report")
	command.Flags().BoolVarP(&options.shouldWatch, "watch", "w", false, "print a report at every interval until interrupted")
	command.Flags().DurationVar(&options.interval, "interval", time.Second, "the time between samples")
	return command
}

func showStatus(ctx context.Context, output console, cfg *config.Config, names []string, options statusOptions) error {
	collector, err := newCollector(cfg, slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		consumer, _, _ := slot.SplitConsumerSlotName(name)
		_, err := cfg.GetConsumer(consumer)
		return err == nil
	}))
	if err != nil {
		return err
	}
	collector.Names = names
	defer collector.Relays.Close()
	report := collector.Collect(ctx)
	for needsSample := options.needsRates || options.shouldWatch; ; {
		if needsSample {
			previous := report
			_ = task.Sleep(ctx, options.interval)
			report = collector.Collect(ctx)
			report.ComputeRates(previous)
		}
		collector.AddSubscriberStates(ctx, report)
		collector.AddVerdicts(ctx, report)
		if ctx.Err() != nil && options.shouldWatch {
			return nil
		}
		if err := errors.Join(ctx.Err(), printStatus(output, report, options)); err != nil {
			return err
		}
		switch {
		case options.shouldWatch:
		case report.GetHealth() == status.Healthy:
			return checkOmittedRows(ctx, cfg, names)
		default:
			return &exitError{code: healthExitCodes[report.GetHealth()]}
		}
	}
}

func printStatus(output console, report *status.Report, options statusOptions) error {
	switch {
	case options.isJSON:
		return json.NewEncoder(output.stdout).Encode(report)
	case !options.shouldWatch:
		output.printf("%s", report.FormatTable())
	case isTerminal(output.stdout):
		output.printf("%s%s\n\n%s", clearScreen, report.Time.Format(time.DateTime), report.FormatTable())
	default:
		output.printf("%s\n%s\n", report.Time.Format(time.DateTime), report.FormatTable())
	}
	return nil
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
