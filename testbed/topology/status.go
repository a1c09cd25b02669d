package topology

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/failure"
)

const (
	// DefaultTimeout limits every wait whose context has no deadline.
	DefaultTimeout = 2 * time.Minute
	pollInterval   = 50 * time.Millisecond
)

// CommandResult is the outcome of a command that ran to its end.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// SubscriptionStatus holds some fields of a subscription in `pgfanout status --json`.
type SubscriptionStatus struct {
	Name         string        `json:"name"`
	State        string        `json:"state"`
	AppliedLSN   pg.LSN        `json:"applied_lsn"`
	ConfirmedLSN pg.LSN        `json:"confirmed_lsn"`
	RestartLSN   pg.LSN        `json:"restart_lsn"`
	LagBytes     int64         `json:"lag_bytes"`
	Error        string        `json:"error"`
	ErrorLSN     pg.LSN        `json:"error_lsn"`
	Failure      failure.Error `json:"failure"`

	TransactionCount int64 `json:"transaction_count"`
	PreparedCount    int   `json:"prepared_count"`

	CopyPhase            string  `json:"copy_phase"`
	CopyRemainingSeconds float64 `json:"copy_remaining_seconds"`
	CopyPause            string  `json:"copy_pause"`
	CopyStandby          string  `json:"copy_standby"`
	CopyFallback         string  `json:"copy_fallback"`
}

// Status is the output of `pgfanout status --json`.
type Status struct {
	Subscriptions []SubscriptionStatus `json:"subscriptions"`
	Relays        []RelayStatus        `json:"relays"`
}

// RelayStatus is an element of Status.Relays.
type RelayStatus struct {
	Name   string `json:"name"`
	State  string `json:"state"`
	EndLSN pg.LSN `json:"end_lsn"`
	Error  string `json:"error"`

	StandbyWarning string `json:"standby_warning"`
}

// RequireDecoded returns an error unless the change log of every relay has reached lsn.
func (s *Status) RequireDecoded(lsn pg.LSN) error {
	for _, relay := range s.Relays {
		if relay.EndLSN < lsn {
			return fmt.Errorf("expected a relay with end_lsn >= %s, actual %+v", lsn, relay)
		}
	}
	return nil
}

// GetSubscription returns the status of a subscription, or the zero value if it is not listed.
func (s *Status) GetSubscription(name string) SubscriptionStatus {
	for _, subscription := range s.Subscriptions {
		if subscription.Name == name {
			return subscription
		}
	}
	return SubscriptionStatus{}
}

func withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, DefaultTimeout)
}

// WaitUntil calls check until it returns nil. After a timeout it returns the last error of check.
func WaitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	var lastErr error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := task.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}

// RunCommand runs `pgfanout ARGUMENTS -c FILE`. A nonzero exit code is not an error. The error of a timeout has the command's goroutines.
func (t *Topology) RunCommand(ctx context.Context, arguments ...string) (CommandResult, error) {
	return t.runBinary(ctx, t.Binary, arguments...)
}

func (t *Topology) runBinary(ctx context.Context, binary string, arguments ...string) (CommandResult, error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, append(arguments, "-c", t.ConfigPath)...)
	command.Stdout = &stdout
	command.Stderr = &stderr
	// The race detector otherwise sleeps for one second before each exit.
	command.Env = append(command.Environ(), "GORACE=atexit_sleep_ms=0")
	command.Cancel = func() error {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return command.Process.Signal(syscall.SIGQUIT)
		}
		return command.Process.Kill()
	}
	command.WaitDelay = dumpTimeout
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = ctx.Err()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("pgfanout %q: %w\n%s", arguments, err, shortenStacks(stderr.String()))
	}
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}, err
}

// GetStatus runs `pgfanout status --json`.
func (t *Topology) GetStatus(ctx context.Context) (*Status, error) {
	binary, err := t.getPollingBinary()
	if err != nil {
		return nil, err
	}
	result, err := t.runBinary(ctx, binary, "status", "--json")
	if err != nil {
		return nil, err
	}
	status := &Status{}
	if err := json.Unmarshal([]byte(result.Stdout), status); err != nil {
		return nil, fmt.Errorf("parse the output of status (exit code %d): %w\n%s%s", result.ExitCode, err, result.Stdout, result.Stderr)
	}
	return status, nil
}

// WaitForState waits until a subscription has the given state, and returns its status.
func (t *Topology) WaitForState(ctx context.Context, name, state string) (subscription SubscriptionStatus, err error) {
	err = WaitUntil(ctx, func(ctx context.Context) error {
		status, err := t.GetStatus(ctx)
		if err != nil {
			return err
		}
		if subscription = status.GetSubscription(name); subscription.State != state {
			return fmt.Errorf("subscription %s: expected state %s, actual %+v", name, state, subscription)
		}
		return nil
	})
	return subscription, err
}

// MarkPosition writes and flushes a WAL record on the publisher, and returns its LSN, which follows
// every commit that was acknowledged before the call.
func (t *Topology) MarkPosition(ctx context.Context) (pg.LSN, error) {
	text, err := QueryValue[string](ctx, t.Publisher.GetDSN(), "SELECT pg_logical_emit_message(true, 'testbed', '')::text")
	if err != nil {
		return 0, err
	}
	return pg.ParseLSN(text)
}

// WaitUntilDecoded waits until every relay's change log has what the publisher has committed before the call.
func (t *Topology) WaitUntilDecoded(ctx context.Context) error {
	return t.waitForPosition(ctx, (*Status).RequireDecoded)
}

// waitForPosition waits until check accepts the status for the result of MarkPosition.
func (t *Topology) waitForPosition(ctx context.Context, check func(*Status, pg.LSN) error) error {
	lsn, err := t.MarkPosition(ctx)
	if err != nil {
		return err
	}
	return WaitUntil(ctx, func(ctx context.Context) error {
		status, err := t.GetStatus(ctx)
		if err != nil {
			return err
		}
		return check(status, lsn)
	})
}

// WaitUntilApplied waits until the given subscribers, or all if there are none, are streaming and
// have applied everything that the publisher has committed or prepared before the call.
func (t *Topology) WaitUntilApplied(ctx context.Context, subscribers ...*Subscriber) error {
	return t.waitForPosition(ctx, func(status *Status, lsn pg.LSN) error {
		for _, subscriber := range t.selectSubscribers(subscribers) {
			if actual := status.GetSubscription(subscriber.Name); actual.State != "streaming" || actual.AppliedLSN < lsn {
				return fmt.Errorf("subscription %s: expected state streaming and applied_lsn >= %s, actual %+v", subscriber.Name, lsn, actual)
			}
		}
		return nil
	})
}

func (t *Topology) selectSubscribers(subscribers []*Subscriber) []*Subscriber {
	if len(subscribers) == 0 {
		return t.Subscribers
	}
	return subscribers
}
