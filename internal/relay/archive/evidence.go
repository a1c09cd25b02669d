package archive

import (
	"context"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/publisher"
)

// queryTimeout limits a connection to the publisher and its query.
const queryTimeout = 10 * time.Second

// commit identifies a commit record.
type commit struct {
	xid    pg.XID
	time   pg.Timestamp
	endLSN pg.LSN
}

// branchPoint is a position at which a valid chain of records can change between the publisher's WAL and a clone's.
type branchPoint struct {
	lsn   pg.LSN
	cause string
}

func newRestartPoint(lsn pg.LSN, restartTime time.Time) branchPoint {
	return branchPoint{lsn: lsn, cause: fmt.Sprintf("a server has stopped, started or been promoted (last at %s)", formatTime(restartTime))}
}

// evidence decides which part of a valid chain of records is the publisher's. It has no I/O.
type evidence struct {
	majorVersion int
	// verifiedLSN is the end of the WAL that may be decoded.
	verifiedLSN pg.LSN
	// lastCommit is the last commit that has not been compared with the publisher's timestamp, or zero.
	lastCommit commit
	// lastRestart is the last restart of a server, or zero.
	lastRestart branchPoint
	// lastSwitchLSN is the last switch record, or 0. Only its LSN ties the next segment to its own, and
	// two servers that run the same periodic job under archive_timeout have equal ones.
	lastSwitchLSN pg.LSN
	// unprovenLSN is the end of the last commit for which the publisher has no timestamp, or 0.
	unprovenLSN pg.LSN
}

func (e *evidence) addRecords(records []wal.Record) error {
	var last *wal.Record
	for index := range records {
		record := &records[index]
		if record.IsLocalCommit() {
			last = record
		} else if record.IsSwitch() {
			e.lastSwitchLSN = record.LSN
		} else if restartTime, isRestart := record.ParseRestart(); isRestart {
			e.lastRestart = newRestartPoint(record.LSN, restartTime)
		}
	}
	if last == nil {
		return nil
	}
	var end wal.TransactionEnd
	err := end.Parse(last, e.majorVersion)
	e.lastCommit = commit{xid: end.XID, time: end.Time, endLSN: last.EndLSN}
	return err
}

// compareCommit receives the publisher's record of lastCommit. One server has written the whole file, so an equal
// timestamp proves all of the file before that commit.
func (e *evidence) compareCommit(known commitTimestamp) error {
	archived := e.lastCommit
	e.lastCommit = commit{}
	switch {
	case known.time != nil && pg.NewTimestamp(*known.time) == archived.time:
		e.verifiedLSN = archived.endLSN
	case known.time != nil:
		return fmt.Errorf("it commits transaction %d at %s, but the publisher committed that at %s", archived.xid, formatTime(archived.time.ToTime()), formatTime(*known.time))
	case known.oldestXID != 0 && !archived.xid.Precedes(known.oldestXID):
		return fmt.Errorf("it commits transaction %d, which the publisher has not committed", archived.xid)
	default:
		e.unprovenLSN = archived.endLSN
	}
	return nil
}

// finishChain is called when the publisher's own WAL at lsn has continued the chain. The WAL up to trustedLSN is the publisher's.
func (e *evidence) finishChain(lsn, trustedLSN pg.LSN) error {
	last := e.lastRestart
	if e.unprovenLSN > e.verifiedLSN && e.lastSwitchLSN > last.lsn {
		last = branchPoint{lsn: e.lastSwitchLSN, cause: "archive_timeout, a base backup or pg_switch_wal has ended a segment early"}
	}
	if last.lsn >= e.verifiedLSN && last.lsn > trustedLSN {
		return fmt.Errorf("the archive cannot be distinguished from a clone's, because %s, and the publisher has no commit timestamp for that WAL; "+
			"if no clone of the publisher has written to the archive, add trusted_archive_lsn = %q to the relay's table", last.cause, last.lsn)
	}
	e.verifiedLSN = lsn
	return nil
}

func formatTime(value time.Time) string { return value.UTC().Format("2006-01-02 15:04:05.999999 UTC") }

// commitTimestamp is what the publisher knows about a transaction. It is zero without track_commit_timestamp.
type commitTimestamp struct {
	time      *time.Time
	oldestXID pg.XID // from which each commit has a timestamp, or 0
}

func readCommitTimestamp(ctx context.Context, host *publisher.Host, xid pg.XID) (known commitTimestamp, err error) {
	const query = `SELECT CASE WHEN is_tracked THEN pg_xact_commit_timestamp($1::int8::text::xid) END,
			CASE WHEN is_tracked THEN oldest_commit_ts_xid::text::int8 ELSE 0 END
		FROM pg_control_checkpoint(), CAST(current_setting('track_commit_timestamp') AS boolean) is_tracked`
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	conn, err := host.Connect(ctx, nil)
	if err != nil {
		return known, err
	}
	defer sqlconn.Close(conn)
	if err := conn.QueryRow(ctx, query, int64(xid)).Scan(&known.time, &known.oldestXID); err != nil {
		return known, fmt.Errorf("read the commit timestamp of transaction %d: %w", xid, err)
	}
	return known, nil
}
