package toast

import (
	"bytes"
	"context"
	"errors"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/hosts"
)

const (
	// renewalInterval separates two renewals, so the publisher keeps dead rows for about twice that time.
	renewalInterval = 100 * time.Millisecond
	// maxSnapshotAge bounds that time while the decoder is behind.
	maxSnapshotAge = 20 * time.Second
	// maxFlushDelay exceeds the time for which a commit is visible but not flushed, which is three times wal_writer_delay.
	maxFlushDelay = time.Second
)

// needsSnapshotsSQL tells whether one of the tables has a TOAST relation that has pages, and that the role may read.
const needsSnapshotsSQL = `SELECT has_schema_privilege('pg_toast', 'USAGE') AND EXISTS (SELECT FROM pg_class
	WHERE oid = ANY ($1) AND CASE WHEN has_table_privilege(reltoastrelid, 'SELECT') THEN pg_relation_size(reltoastrelid) > 0 END)`

// snapshotPair holds a snapshot that contains no transaction of the WAL that has yet to be processed, and the one that will replace it.
type snapshotPair struct{ older, newer *chunkReader }

// openSnapshots returns nil if snapshots would show no value of the tables.
func openSnapshots(ctx context.Context, primary hosts.Primary, tables []pg.OID) (_ *snapshotPair, err error) {
	const lockTimeout = 100 * time.Millisecond // a wait delays the values of all other tables
	older, err := connectReader(ctx, primary, lockTimeout)
	if err != nil {
		return nil, err
	}
	queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	isNeeded := false
	if err = older.conn.QueryRow(queryCtx, needsSnapshotsSQL, tables).Scan(&isNeeded); sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		isNeeded, err = true, nil
	}
	p := &snapshotPair{older: older}
	if err == nil && isNeeded {
		if err = older.renewSnapshot(ctx); err == nil {
			p.newer, err = connectReader(ctx, primary, lockTimeout)
		}
	}
	if p.newer != nil {
		err = p.newer.renewSnapshot(ctx)
	}
	if err != nil || !isNeeded {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *snapshotPair) close() {
	p.older.close()
	if p.newer != nil {
		p.newer.close()
	}
}

// isRenewalDue reports whether the older snapshot should be replaced. All WAL below processedLSN has been processed, and
// observed is the latest observation of the primary.
func (p *snapshotPair) isRenewalDue(processedLSN pg.LSN, observed hosts.Primary, now time.Time) bool {
	// The insert position can be ahead of the flushed WAL for long, through the records of open transactions.
	isNewerSufficient := processedLSN >= p.newer.insertLSN || processedLSN >= observed.Status.FlushLSN && observed.ObservedAt.Sub(p.newer.takenAt) > maxFlushDelay
	hasNewWAL := processedLSN > p.older.insertLSN
	return now.Sub(p.older.takenAt) > maxSnapshotAge || hasNewWAL && isNewerSufficient && now.Sub(p.newer.takenAt) >= renewalInterval
}

func (p *snapshotPair) renewOlder(ctx context.Context) error {
	p.older, p.newer = p.newer, p.older
	return p.newer.renewSnapshot(ctx)
}

// readValues sets each nil element of values to the stored form of its request's value, if a snapshot has that.
func (p *snapshotPair) readValues(ctx context.Context, requests []request, values [][]byte) error {
	for _, reader := range []*chunkReader{p.older, p.newer} {
		indexesByRelation := map[pg.OID][]int{}
		for index, requested := range requests {
			if values[index] == nil {
				indexesByRelation[requested.RelationOID] = append(indexesByRelation[requested.RelationOID], index)
			}
		}
		for _, indexes := range indexesByRelation {
			if err := reader.readValues(ctx, requests, indexes, values); err != nil {
				return err
			}
		}
	}
	return nil
}

// readValues sets the elements of values at indexes, whose requests have the same relation.
func (r *chunkReader) readValues(ctx context.Context, requests []request, indexes []int, values [][]byte) error {
	selected := make([]request, len(indexes))
	for position, index := range indexes {
		selected[position] = requests[index]
	}
	firstPieces, err := r.readPieces(ctx, selected, 0)
	if err != nil {
		return err
	}
	for position, requested := range selected {
		var value bytes.Buffer
		err := copyPieces(&value, requested.StoredSize, func(pieceIndex int) ([]byte, error) {
			if pieceIndex == 0 {
				return firstPieces[position], nil
			}
			value.Grow(requested.StoredSize - value.Len())
			pieces, err := r.readPieces(ctx, []request{requested}, pieceIndex)
			if err != nil {
				return nil, err
			}
			return pieces[0], nil
		})
		if err == nil {
			values[indexes[position]] = value.Bytes()
		} else if !errors.Is(err, ErrUnavailable) {
			return err
		}
	}
	return nil
}
