package compat

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/topology"
)

// logComparison collects the entries of a relay's change log that end after startLSN.
type logComparison struct {
	recorder         *oracle.Recorder
	startLSN, endLSN pg.LSN
	transactions     []oracle.Transaction
}

// readLog adds the entries up to the publisher's current position.
func (c *logComparison) readLog(ctx context.Context, top *topology.Topology) error {
	ctx, cancel := context.WithTimeout(ctx, topology.DefaultTimeout)
	defer cancel()
	targetLSN, err := top.MarkPosition(ctx)
	if err != nil {
		return err
	}
	cfg, err := config.Load(top.ConfigPath)
	if err != nil {
		return err
	}
	relays, err := relayset.New(cfg, relayset.Operator)
	if err != nil {
		return err
	}
	defer relays.Close()
	stream, err := relays.OpenLog(ctx, c.endLSN)
	if err != nil {
		return err
	}
	defer stream.Close()
	reader := logreader.New(stream.Receive)
	if _, err = reader.Next(); err != nil {
		return err
	}
	state := reader.State
	var messages []byte
	for reader.IsInEntry() || reader.Header.EndLSN < targetLSN {
		message, err := reader.Next()
		if err != nil {
			return err
		}
		messages = append(messages, message...)
	}
	transactions, err := oracle.ParseEntries(state, messages)
	c.transactions, c.endLSN = append(c.transactions, transactions...), reader.Header.EndLSN
	return err
}

// compare compares the collected entries with pgoutput, which also publishes the relay's own tables.
func (c *logComparison) compare(ctx context.Context, statistics *Statistics) error {
	expected, err := c.recorder.ReadExpected(ctx)
	// The server's own decoding fails on some WAL, with errors such as "could not map filenumber".
	const internalError = "XX000"
	if serverErr, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverErr.Code == internalError {
		statistics.PgoutputFailureCount.Add(1)
		return nil
	} else if err != nil {
		return err
	}
	expected = slices.DeleteFunc(expected, func(t oracle.Transaction) bool {
		isInternal := t.Kind == entry.Commit && len(t.Changes) > 0 && strings.HasPrefix(t.Changes[0].Table, "pgfanout.")
		return isInternal || t.EndLSN <= c.startLSN || t.EndLSN > c.endLSN
	})
	if len(expected) == 0 {
		return errors.New("pgoutput sent no transaction")
	}
	omitRolledBackChanges(expected)
	if err = oracle.Compare(expected, c.transactions); err != nil {
		return err
	}
	for _, transaction := range expected {
		statistics.TransactionCount.Add(1)
		statistics.ChangeCount.Add(int64(len(transaction.Changes)))
	}
	return nil
}

// omitRolledBackChanges empties the prepared transactions that were rolled back. pgoutput decodes them
// after the rollback, when it may no longer see their own DDL.
func omitRolledBackChanges(transactions []oracle.Transaction) {
	prepares := map[pg.XID]*oracle.Transaction{}
	for index := range transactions {
		switch transaction := &transactions[index]; {
		case transaction.Kind == entry.Prepare:
			prepares[transaction.XID] = transaction
		case transaction.Kind == entry.RollbackPrepared && prepares[transaction.XID] != nil:
			prepares[transaction.XID].Changes = nil
		}
	}
}
