package copysource

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/copystandby"
)

// maxStandbyKeyCount limits the keys of one table that change between the two snapshots, and so the memory for their TIDs.
const maxStandbyKeyCount = 500_000

var errTooManyStandbyKeys = errors.New("too many of its rows changed while the standby replayed the copy's snapshot")

// rowTID is a block number, followed by the 16 bits of a line pointer number.
type rowTID int64

func getFirstTID(block int64) rowTID { return rowTID(block << 16) }

// selectTIDs returns the part of sorted that is in blocks.
func selectTIDs(sorted []rowTID, blocks protocol.BlockRange) []rowTID {
	start, _ := slices.BinarySearch(sorted, getFirstTID(blocks.FirstBlock))
	end, _ := slices.BinarySearch(sorted, getFirstTID(blocks.EndBlock))
	return sorted[start:end]
}

func formatTIDs(tids []rowTID) string {
	elements := make([]string, len(tids))
	for index, tid := range tids {
		elements[index] = fmt.Sprintf(`"(%d,%d)"`, tid>>16, tid&0xffff)
	}
	return "'{" + strings.Join(elements, ",") + "}'::pg_catalog.tid[]"
}

// tidCollector parses the binary COPY output of one column of type tid. Each Write must receive whole rows.
type tidCollector struct{ tids []rowTID }

func (c *tidCollector) Write(data []byte) (int, error) {
	const rowPrefix, tidSize = "\x00\x01\x00\x00\x00\x06", 6 // the numbers of columns and bytes
	for rest := bytes.TrimPrefix(data, []byte(pg.CopyHeader)); len(rest) > 0 && string(rest) != pg.CopyTrailer; rest = rest[tidSize:] {
		var isRow bool
		if rest, isRow = bytes.CutPrefix(rest, []byte(rowPrefix)); !isRow || len(rest) < tidSize {
			return 0, fmt.Errorf("parse the COPY output of TIDs: %w", codec.ErrMalformed)
		}
		c.tids = append(c.tids, getFirstTID(int64(binary.BigEndian.Uint32(rest)))+rowTID(binary.BigEndian.Uint16(rest[4:])))
	}
	return len(data), nil
}

// findChangedTIDs returns the TIDs at which the table's rows can differ between the snapshots of the primary and of session, or why they are
// unknown. The result includes knownTIDs, which is nil or the result for another session.
func (r *rangeReader) findChangedTIDs(ctx context.Context, session *copystandby.Session, knownTIDs map[protocol.ScanID][]rowTID,
) (changedTIDs map[protocol.ScanID][]rowTID, obstacle, err error) {
	source, target := r.standby, r.table.target
	if !source.comparison.isUnchanged(target, 0, source.endLSN, 0) {
		return nil, errors.New("it was altered while the standby replayed the copy's snapshot"), nil
	}
	if !source.comparison.hasChanges(target) {
		return map[protocol.ScanID][]rowTID{}, nil, nil
	}
	keyColumns, err := r.listLookupColumns(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(keyColumns) == 0 {
		return nil, errors.New("it is being written, and has no key or does not publish all of its changes"), nil
	}
	extractor := &keyExtractor{table: target.Table, columns: keyColumns, values: make([]entry.Value, len(target.Table.Columns))}
	changed := newKeySet(r.snapshot.connections.resources.temporaryDirectory, maxKeySetSize)
	defer changed.close()
	visitMessage := extractor.newKeyVisitor(func(key entry.Tuple) error {
		if changed.spilledCount+int64(len(changed.keys)) >= maxStandbyKeyCount {
			return errTooManyStandbyKeys
		}
		return changed.addKey(key)
	})
	err = r.snapshot.planner.readMissingKeys(ctx, &r.snapshot.Plan.Snapshot, source.endLSN, r.snapshot.state, target.Table.Name,
		func(messages []byte) error { return entry.ForEachMessage(messages, visitMessage) })
	if err == nil {
		changedTIDs, err = r.lookUpTIDs(ctx, session, extractor, changed, knownTIDs)
	}
	if errors.Is(err, errTooManyStandbyKeys) || errors.Is(err, errNotRefreshable) {
		return nil, err, nil
	}
	return changedTIDs, nil, err
}

// listLookupColumns returns the columns of a key that the log has for every change of the table, and that the publisher has indexed.
func (r *rangeReader) listLookupColumns(ctx context.Context) ([]int, error) {
	table, identityColumns := r.table.target.Table, r.table.listIdentityColumns()
	isIdentityIndexed := table.Identity == schema.IdentityKey
	var keyNames []string
	if !isIdentityIndexed {
		err := r.conn.QueryRow(ctx, `SELECT ARRAY(SELECT attname::text FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
			WHERE indrelid = $1 AND indisprimary)`, table.OID).Scan(&keyNames)
		if err != nil {
			return nil, err
		}
	}
	var keyColumns []int
	for index, column := range table.Columns {
		if isKey := isIdentityIndexed && column.IsKey || slices.Contains(keyNames, column.Name); isKey && slices.Contains(identityColumns, index) {
			keyColumns = append(keyColumns, index)
		} else if isKey {
			return nil, nil
		}
	}
	return keyColumns, nil
}

// lookUpTIDs returns the TIDs of the keys in both snapshots. knownTIDs, unless nil, already has those of the primary.
func (r *rangeReader) lookUpTIDs(ctx context.Context, session *copystandby.Session, extractor *keyExtractor, changed *keySet,
	knownTIDs map[protocol.ScanID][]rowTID,
) (map[protocol.ScanID][]rowTID, error) {
	changedTIDs := map[protocol.ScanID][]rowTID{}
	for id, tids := range knownTIDs {
		changedTIDs[id] = slices.Clone(tids)
	}
	err := changed.visitChunks(maxLookupKeyCount, func(keys []string) error {
		condition, err := extractor.buildCondition(keys)
		if err != nil {
			return err
		}
		for _, scan := range r.table.scans {
			if !r.standby.comparison.hasChangesOf(scan.LeafOIDs) {
				continue
			}
			query := "SELECT pgfanout_tid FROM (SELECT ctid AS pgfanout_tid, " + strings.TrimPrefix(scan.query, "SELECT ") + " AND " + condition + ") changed"
			collector := &tidCollector{tids: changedTIDs[scan.id]}
			if knownTIDs == nil {
				if err = publisher.CopyScan(ctx, r.conn, r.snapshot.name, scan.Scan, query, collector); err != nil {
					return err
				}
			}
			if err = session.CopyScan(ctx, scan.Scan, query, collector); err != nil {
				return err
			}
			changedTIDs[scan.id] = collector.tids
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for id, tids := range changedTIDs {
		slices.Sort(tids)
		changedTIDs[id] = slices.Compact(tids)
	}
	return changedTIDs, nil
}
