package stream

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// ScanKeyUpdates answers a protocol.KeyUpdatesRequest. publications are in UTF-8.
func ScanKeyUpdates(ctx context.Context, log *changelog.Log, publications []string, lsn pg.LSN) (protocol.KeyUpdates, error) {
	result := protocol.KeyUpdates{ScannedLSN: log.GetEnd().LSN}
	scan := &keyUpdateScan{state: log.GetState(), descriptors: map[schema.TableID]*schema.Table{}, isUpdated: map[pg.OID]bool{}}
	encodedPublications, err := publication.EncodeNames(scan.state, publications)
	if err != nil || lsn >= result.ScannedLSN {
		return result, err
	}
	scanCtx, cancel := context.WithTimeout(ctx, protocol.KeyScanDuration)
	defer cancel()
	observe := func(messages []byte) error {
		return errors.Join(entry.ForEachMessage(messages, scan.observeMessage), scanCtx.Err())
	}
	err = readRange(scanCtx, logSource{Log: log}, lsn, result.ScannedLSN, observe)
	_, isUnreadable := errors.AsType[*ReadError](err)
	_, isGap := errors.AsType[*GapError](err)
	isUnknown := false // one entry is too large for a request
	switch {
	case errors.Is(err, context.DeadlineExceeded) && scan.scannedLSN > lsn:
		result.ScannedLSN, result.HasMore = scan.scannedLSN, true
	case errors.Is(err, context.DeadlineExceeded):
		isUnknown = true
	case err != nil && !isUnreadable && !isGap:
		return result, err
	}
	targets, _ := publication.ResolveSlice(scan.state, encodedPublications) // the copy reports a missing publication
	for _, target := range targets {
		if isUnknown || slices.ContainsFunc(target.GetSourceOIDs(), func(oid pg.OID) bool { return scan.isUpdated[oid] }) {
			result.TableOIDs = append(result.TableOIDs, target.Table.OID)
		}
	}
	return result, ctx.Err()
}

// keyUpdateScan finds the relations whose keys an UPDATE of the unfiltered log has changed.
type keyUpdateScan struct {
	state       *schema.State
	descriptors map[schema.TableID]*schema.Table
	header      entry.Header // of the current entry
	scannedLSN  pg.LSN       // the end of the last complete entry
	isUpdated   map[pg.OID]bool
}

func (s *keyUpdateScan) observeMessage(message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageBegin:
		return entry.ParseBegin(message, &s.header)
	case entry.MessageEnd:
		s.scannedLSN = s.header.EndLSN
	case entry.MessageTable:
		descriptor, err := entry.ParseTable(message)
		if err != nil {
			return err
		}
		s.descriptors[descriptor.ID] = descriptor
	case entry.MessageUpdate:
		row, err := entry.ParseRow(message)
		if err != nil || len(row.Old) == 0 {
			return err
		}
		return s.compareKeys(s.descriptors[row.Table], row)
	default:
	}
	return nil
}

// compareKeys compares the replica identity, or under REPLICA IDENTITY FULL the primary key.
func (s *keyUpdateScan) compareKeys(descriptor *schema.Table, row entry.Row) error {
	var keyNumbers []int16
	if descriptor.Identity == schema.IdentityKey {
		keyNumbers = descriptor.ListKeyNumbers()
	} else if definition := s.state.Relations.Get(descriptor.OID).Definition; definition != nil {
		if index := slices.IndexFunc(definition.Indexes, schema.Index.IsKey); index >= 0 {
			keyNumbers = definition.Indexes[index].Columns
		}
	}
	oldValues, newValues := make([]entry.Value, len(descriptor.Columns)), make([]entry.Value, len(descriptor.Columns))
	if err := errors.Join(row.Old.Split(oldValues), row.New.Split(newValues)); err != nil {
		return err
	}
	for index, column := range descriptor.Columns {
		if slices.Contains(keyNumbers, column.Number) && !newValues[index].IsUnchanged() && !bytes.Equal(oldValues[index], newValues[index]) {
			s.isUpdated[descriptor.OID] = true
		}
	}
	return nil
}
