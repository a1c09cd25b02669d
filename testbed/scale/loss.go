package scale

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

const (
	// capMargin is the WAL between the abandoned slot's lag and the lowered max_slot_lag.
	capMargin    = 32 * mebibyte
	lostExitCode = 3
	// maxFreedSegmentCount is the number of segments that may remain when no slot is behind.
	maxFreedSegmentCount = 2
)

// exceedCap lowers max_slot_lag to just above the abandoned slot's lag, checks that the slot survives
// that, and then writes WAL beyond the cap.
func (b *backlogRun) exceedCap(ctx context.Context) error {
	status, err := b.GetStatus(ctx)
	if err != nil {
		return err
	}
	lsn, err := b.readWALPosition(ctx)
	if err != nil {
		return err
	}
	maxSlotLag := int64(lsn-status.GetSubscription(b.abandoned.Name).RestartLSN) + capMargin
	b.Keys["max_slot_lag"] = fmt.Sprintf("%dB", maxSlotLag)
	if err := b.WriteConfig(); err != nil {
		return err
	}
	err = topology.WaitUntil(ctx, func(ctx context.Context) error {
		status, err := b.client.GetStatus(ctx)
		if err == nil && status.Relay.MaxSlotLag != maxSlotLag {
			err = fmt.Errorf("max_slot_lag of the relay: expected %d, actual %d", maxSlotLag, status.Relay.MaxSlotLag)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := b.sleepForLagDuration(ctx); err != nil {
		return err
	}
	if status, err = b.GetStatus(ctx); err != nil {
		return err
	}
	if actual := status.GetSubscription(b.abandoned.Name); actual.State != string(protocol.StateDisconnected) {
		return fmt.Errorf("subscription below max_slot_lag = %d: expected state disconnected, actual %+v", maxSlotLag, actual)
	}
	b.recordLogSize()
	return b.writeWAL(ctx, lsn+pg.LSN(capMargin)+1)
}

func (b *backlogRun) recordLogSize() {
	b.report.addValue("change log before and after the loss", "MiB", float64(listRelayFiles(b.relay).logSize)/mebibyte, 0)
}

func (b *backlogRun) checkLoss(ctx context.Context) error {
	status, err := b.WaitForState(ctx, b.abandoned.Name, string(protocol.StateLost))
	if err != nil {
		return err
	}
	b.logf("lost: %s", status.Error)
	if !strings.Contains(status.Error, "max_slot_lag") {
		return fmt.Errorf("error of the lost subscription: expected max_slot_lag in %q", status.Error)
	}
	if result, err := b.RunCommand(ctx, "status", "--json"); err != nil || result.ExitCode != lostExitCode {
		return cmp.Or(err, fmt.Errorf("exit code of status: expected %d, actual %d", lostExitCode, result.ExitCode))
	}
	logLine := regexp.MustCompile("slot is lost.*" + b.abandoned.Name + ".*max_slot_lag")
	err = topology.WaitUntil(ctx, func(context.Context) error {
		if !logLine.MatchString(b.relay.ReadLog()) {
			return fmt.Errorf("no line of the relay's log matches %q", logLine)
		}
		if count := len(listRelayFiles(b.relay).segmentPaths); count > maxFreedSegmentCount {
			return fmt.Errorf("segments after the loss: expected at most %d, actual %d", maxFreedSegmentCount, count)
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.recordLogSize()
	// The loss is terminal: neither the default cap nor a restart of the relay reverts it.
	delete(b.Keys, "max_slot_lag")
	if err := b.WriteConfig(); err != nil {
		return err
	}
	if _, err := b.timeDaemonRestart(ctx, b.relay.Daemon, b.current); err != nil {
		return err
	}
	return b.checkAbandonedApplier(ctx)
}

// checkAbandonedApplier checks that the applier of the lost slot exits and applies nothing.
func (b *backlogRun) checkAbandonedApplier(ctx context.Context) error {
	const checksumSQL = `SELECT concat_ws(' ', (SELECT count(*) FROM revision), (SELECT count(*) FROM lag_probe),
		(SELECT sum(hashtext(payload)) FROM stop))`
	expected, err := topology.QueryValue[string](ctx, b.abandoned.GetDSN(), checksumSQL)
	if err != nil {
		return err
	}
	if err := b.abandoned.Applier.Start(); err != nil {
		return err
	}
	if exitCode, err := b.abandoned.Applier.Wait(ctx); err != nil || exitCode != lostExitCode {
		return cmp.Or(err, fmt.Errorf("exit code of the lost applier: expected %d, actual %d", lostExitCode, exitCode))
	}
	actual, err := topology.QueryValue[string](ctx, b.abandoned.GetDSN(), checksumSQL)
	if err == nil && actual != expected {
		err = fmt.Errorf("row counts and checksum of the lost subscriber: expected %s, actual %s", expected, actual)
	}
	return err
}

func (b *backlogRun) resyncAbandoned(ctx context.Context) error {
	if result, err := b.RunCommand(ctx, "resync", b.abandoned.Name); err != nil || result.ExitCode != 0 {
		return cmp.Or(err, fmt.Errorf("resync exited with code %d: %s", result.ExitCode, result.Stderr))
	}
	if err := b.abandoned.Applier.Start(); err != nil {
		return err
	}
	return b.compareContents(ctx)
}
