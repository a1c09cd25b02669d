package pgoutput

import (
	"context"
	"fmt"
	"time"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/changelog"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/pgoutput/wire"
)

// annotationTimeout limits the wait of a new slot for the transactions that lack annotations.
const annotationTimeout = 30 * time.Second

// waitForAnnotations precedes the creation of a slot, whose consistent point then is not below the annotated LSN.
func (s *session) waitForAnnotations(ctx context.Context, log *changelog.Log) error {
	isAnnotated := func() bool { return log.GetAnnotatedLSN() != 0 }
	if task.Poll(ctx, oldestActiveInterval, annotationTimeout, isAnnotated); isAnnotated() || ctx.Err() != nil {
		return ctx.Err()
	}
	err := wire.NewError(sqlconn.CodeLockNotAvailable, "a transaction that began before relay %s had consumers has not ended within %s", s.server.Settings.Name, annotationTimeout)
	err.Hint = "Repeat the command when the oldest transactions in the publisher's pg_stat_activity and pg_prepared_xacts have ended."
	return err
}

// checkAnnotations returns an error if a stream of the slot from log could lack logical messages or origins.
func checkAnnotations(log *changelog.Log, current slot.Slot) error {
	if lsn := log.GetAnnotatedLSN(); current.State == slot.StateActive && (lsn == 0 || current.ConfirmedLSN < lsn) {
		return fmt.Errorf("slot %s needs the change log from %s, but this relay wrote that part without a pgoutput_address in its configuration; "+
			"use another relay, or run `pgfanout drop %[1]s`", current.Name, current.ConfirmedLSN)
	}
	return nil
}
