package compat

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/logcheck"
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
	transactions, endLSN, err := logcheck.ReadLog(ctx, top, c.endLSN)
	if err != nil {
		return err
	}
	c.transactions = append(c.transactions, transactions...)
	c.endLSN = endLSN
	return nil
}

// isPgoutputFailure matches the error with which the server's own decoding fails on some WAL. Version 15 says "filenode".
func isPgoutputFailure(err error) bool {
	const internalError = "XX000"
	serverErr, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverErr.Code == internalError &&
		(strings.HasPrefix(serverErr.Message, "could not map filenumber") || strings.HasPrefix(serverErr.Message, "could not map filenode"))
}

// compare compares the collected entries with pgoutput, which also publishes the relay's own tables.
func (c *logComparison) compare(ctx context.Context, statistics *Statistics) error {
	expected, err := c.recorder.ReadExpected(ctx)
	if isPgoutputFailure(err) {
		statistics.PgoutputFailureCount.Add(1)
		return nil
	} else if err != nil {
		return err
	}
	if expected, err = logcheck.Compare(expected, c.transactions, c.startLSN, c.endLSN); err != nil {
		return err
	}
	for _, transaction := range expected {
		statistics.TransactionCount.Add(1)
		statistics.ChangeCount.Add(int64(len(transaction.Changes)))
	}
	return nil
}
