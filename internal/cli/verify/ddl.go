package verify

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

const (
	maxAttemptCount = 5
	retryDelay      = 500 * time.Millisecond

	reasonAltered = "it has been altered since the subscriber's position"
)

// outdatedError ends an attempt whose results a concurrent change has invalidated.
type outdatedError struct{ error }

func (e outdatedError) Unwrap() error { return e.error }

// retryOutdated repeats attempt while it returns an outdatedError.
func retryOutdated(ctx context.Context, attempt func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if _, isOutdated := errors.AsType[outdatedError](err); !isOutdated {
			return err
		}
		if attemptCount == maxAttemptCount || task.Sleep(ctx, time.Duration(attemptCount)*retryDelay) != nil {
			return fmt.Errorf("%d attempts were interrupted: %w", attemptCount, err)
		}
	}
}

// classifyError returns an outdatedError if guardLocks may have ended the session.
func (s *session) classifyError(err error) error {
	if err != nil && s.publisher.Conn.IsClosed() {
		return outdatedError{err}
	}
	return err
}

// describeTarget returns a text that changes with a target's columns, actions or partitions.
func describeTarget(target *publication.Target) string {
	return fmt.Sprint(target.Table.ID, target.IsFullyPublished, target.GetSourceOIDs())
}

// describeSlice returns the results of describeTarget for the subscription's slice of state.
func (s *session) describeSlice(state *schema.State) (map[schema.TableName]string, error) {
	names, err := publication.EncodeNames(state, s.Subscription.Publications)
	if err != nil {
		return nil, err
	}
	targets, err := publication.ResolveSlice(publication.ViewState(state, names, s.Subscription.KeepsPartitions()), names)
	descriptions := map[schema.TableName]string{}
	for index := range targets {
		descriptions[targets[index].Table.Name] = describeTarget(&targets[index])
	}
	return descriptions, err
}

// ddlReporter receives a table whose rows cannot be derived from its row changes. It may get a table repeatedly.
type ddlReporter func(table schema.TableName, reason string)

// findDDL reports the tables for which a range of the log has anything but row changes, or another definition
// than the session's. It passes the header of each entry to visitHeader.
func (b *backlog) findDDL(ctx context.Context, selected relayset.LogRange, report ddlReporter, visitHeader func(*entry.Header)) error {
	states, err := b.Relays.ReadSubscription(ctx, b.Subscription, selected, func(reader *logreader.Reader, message entry.Message) error {
		if message.GetKind() == entry.MessageBegin {
			visitHeader(&reader.Header)
		}
		return b.reportDDL(reader, message, report)
	})
	if err != nil {
		return err
	}
	for _, state := range []*schema.State{states.Start, states.End} {
		descriptions, err := b.describeSlice(state)
		if err != nil {
			return err
		}
		for index := range b.targets {
			if target := &b.targets[index]; descriptions[target.Table.Name] != describeTarget(target) {
				report(target.Table.Name, reasonAltered)
			}
		}
	}
	return nil
}

// reportDDL reports the tables whose rows an applier may change for message, unless it is a row change. Only
// the applier knows that effect, so it is never predicted.
func (b *backlog) reportDDL(reader *logreader.Reader, message entry.Message, report ddlReporter) error {
	switch message.GetKind() {
	case entry.MessageBegin, entry.MessageEnd, entry.MessageTable, entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		return nil
	case entry.MessageSchemaChange:
		changes, err := entry.ParseSchemaChange(message)
		for _, change := range changes {
			if change.Before != nil && change.After != nil && change.Before.Table.ID == change.After.Table.ID && change.AddedValue == nil && !change.AffectsRows() {
				continue
			}
			for _, version := range []*schema.SliceTable{change.Before, change.After} {
				if version != nil {
					report(version.Table.Name, reasonAltered)
				}
			}
		}
		return err
	case entry.MessageTruncate:
		_, sources, err := reader.ParseTruncate(message)
		if err != nil {
			return err
		}
		for _, source := range sources {
			report(source.Name, "it has been truncated since the subscriber's position")
		}
		return nil
	case entry.MessageCopyRequired:
		required, err := entry.ParseCopyRequired(message)
		report(required.Table, "it awaits a copy")
		return err
	case entry.MessageFailure:
		failure, err := entry.ParseFailure(message)
		reason := "one of its pending changes cannot be replicated"
		if err == nil && strings.HasSuffix(failure.Error.Cause, publication.ErrMissingValue.Error()) { // only a relay can supply it
			reason = "a pending UPDATE moves a row into its row filter, and the change log lacks that row's TOAST value"
		}
		for name, table := range b.tables {
			if failure.Table == 0 || failure.Table == table.table.OID {
				report(name, reason)
			}
		}
		return err
	default:
		return fmt.Errorf("the entry at %s has a message of kind %q, whose effect on the subscriber is unknown", reader.Header.LSN, message.GetKind())
	}
}

// requireNoLaterDDL fails if a compared table has had DDL since the snapshot. A query resolves names, partitions
// and labels in the current catalog, whatever its snapshot.
func (b *backlog) requireNoLaterDDL(ctx context.Context) error {
	currentLSN, _, err := b.waitForRelay(ctx)
	if err != nil {
		return err
	}
	var ddlErr error
	err = b.findDDL(ctx, relayset.LogRange{StartLSN: b.endLSN, EndLSN: currentLSN}, func(name schema.TableName, reason string) {
		if table := b.tables[name]; table != nil {
			ddlErr = outdatedError{fmt.Errorf("table %s: %s", table.result.Table, reason)}
		}
	}, func(*entry.Header) {})
	return errors.Join(err, ddlErr)
}
