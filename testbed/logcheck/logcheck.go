// Package logcheck compares the change log of a running relay with the publisher's logical decoding.
package logcheck

import (
	"context"
	"errors"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/topology"
)

// ReadLog returns the entries from startLSN up to the publisher's current position, and their end.
func ReadLog(ctx context.Context, top *topology.Topology, startLSN pg.LSN) ([]oracle.Transaction, pg.LSN, error) {
	ctx, cancel := context.WithTimeout(ctx, topology.DefaultTimeout)
	defer cancel()
	targetLSN, err := top.MarkPosition(ctx)
	if err != nil {
		return nil, 0, err
	}
	cfg, err := config.Load(top.ConfigPath)
	if err != nil {
		return nil, 0, err
	}
	relays, err := relayset.New(cfg, relayset.Operator)
	if err != nil {
		return nil, 0, err
	}
	defer relays.Close()
	stream, err := relays.OpenLog(ctx, startLSN)
	if err != nil {
		return nil, 0, err
	}
	defer stream.Close()
	reader := logreader.New(stream.Receive)
	if _, err = reader.Next(); err != nil {
		return nil, 0, err
	}
	state := reader.State
	var messages []byte
	for reader.IsInEntry() || reader.Header.EndLSN < targetLSN {
		message, err := reader.Next()
		if err != nil {
			return nil, 0, err
		}
		messages = append(messages, message...)
	}
	transactions, err := oracle.ParseEntries(state, messages)
	return transactions, reader.Header.EndLSN, err
}

// Compare compares the entries from startLSN to endLSN with the transactions of pgoutput, which also
// publishes the relay's own tables. It returns the transactions that it compared.
func Compare(expected, actual []oracle.Transaction, startLSN, endLSN pg.LSN) ([]oracle.Transaction, error) {
	expected = slices.DeleteFunc(expected, func(t oracle.Transaction) bool {
		isInternal := t.Kind == entry.Commit && len(t.Changes) > 0 && strings.HasPrefix(t.Changes[0].Table, "pgfanout.")
		return isInternal || t.EndLSN <= startLSN || t.EndLSN > endLSN
	})
	if len(expected) == 0 {
		return nil, errors.New("pgoutput sent no transaction")
	}
	omitRolledBackChanges(expected)
	return expected, oracle.Compare(expected, actual)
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
