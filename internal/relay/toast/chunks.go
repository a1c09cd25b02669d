package toast

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

const (
	applicationName = "pgfanout toast"
	// pieceChunkCount is the number of a value's chunks that one statement reads, which is about 1 MiB.
	pieceChunkCount = 512
	// queryTimeout limits a connection attempt or one statement.
	queryTimeout = 5 * time.Second
	// idleTimeout is the time after which a currentReader closes its connection.
	idleTimeout = 10 * time.Second
)

// openPiecesSQL opens a cursor with a range of chunks of each value. It reads them in a subtransaction that it rolls back, so no
// lock remains while the server waits for its client, and a relation that is locked, dropped or forbidden only yields no rows.
// Planning it runs no code of the table's owner, because a TOAST relation has only its built-in index.
const openPiecesSQL = `DO $$ DECLARE ids oid[]; xmins text[]; pieces bytea[]; result refcursor = 'pieces'; BEGIN
	BEGIN
		EXECUTE format('SELECT array_agg(chunk_id), array_agg(first_xmin), array_agg(piece) FROM (
			SELECT chunk_id, min(xmin::text) AS first_xmin, string_agg(chunk_data, NULL::bytea ORDER BY chunk_seq) AS piece FROM %%s
			WHERE tableoid = $1 AND chunk_id = ANY ($2) AND chunk_seq >= $3 AND chunk_seq < $4 GROUP BY chunk_id) grouped', '%[1]d'::regclass)
		INTO ids, xmins, pieces USING '%[1]d'::oid, '{%[2]s}'::oid[], %[3]d, %[4]d;
		RAISE EXCEPTION 'release the locks';
	EXCEPTION WHEN raise_exception OR lock_not_available OR syntax_error_or_access_rule_violation THEN END;
	OPEN result FOR SELECT id, first_xmin::int8, piece FROM unnest(ids, xmins, pieces) found (id, first_xmin, piece);
END $$`

// chunkReader is a connection that reads TOAST relations in one snapshot at a time.
type chunkReader struct {
	conn        *pgx.Conn
	incarnation pg.Incarnation

	// These describe the snapshot.
	xids      pg.Snapshot
	insertLSN pg.LSN // follows the records of all transactions that it contains
	takenAt   time.Time
}

// connectReader fails unless the host is still the same incarnation, because a value's OID means nothing in another history.
func connectReader(ctx context.Context, primary hosts.Primary, lockTimeout time.Duration) (*chunkReader, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	conn, err := primary.Host.Connect(ctx, sqlconn.Settings{
		"application_name": applicationName, "enable_seqscan": "off", "jit": "off", "max_parallel_workers_per_gather": "0",
		"lock_timeout": fmt.Sprint(lockTimeout.Milliseconds()), "statement_timeout": fmt.Sprint(queryTimeout.Milliseconds()),
		// The server releases the snapshot of a paused or unreachable relay. Only tcp_user_timeout interrupts a blocked send.
		"idle_in_transaction_session_timeout": fmt.Sprint((maxSnapshotAge + 2*queryTimeout).Milliseconds()),
		"tcp_user_timeout":                    fmt.Sprint((2 * queryTimeout).Milliseconds()),
	})
	if err != nil {
		return nil, err
	}
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err == nil && status.GetIncarnation() != primary.Status.GetIncarnation() {
		err = fmt.Errorf("publisher %s has restarted or changed its role", primary.Host)
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return &chunkReader{conn: conn, incarnation: status.GetIncarnation()}, nil
}

func (r *chunkReader) close() { sqlconn.Close(r.conn) }

// renewSnapshot ends any transaction, and starts one.
func (r *chunkReader) renewSnapshot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	script := "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT pg_current_snapshot(), pg_current_wal_insert_lsn()"
	if r.conn.PgConn().TxStatus() != 'I' {
		script = "COMMIT; " + script
	}
	results, err := r.conn.PgConn().Exec(ctx, script).ReadAll()
	if err != nil {
		return err
	}
	row := results[len(results)-1].Rows[0]
	if r.xids, err = pg.ParseSnapshot(string(row[0])); err == nil {
		r.insertLSN, err = pg.ParseLSN(string(row[1]))
	}
	r.takenAt = time.Now()
	return err
}

func (r *chunkReader) releaseSnapshot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return r.conn.PgConn().Exec(ctx, "COMMIT").Close()
}

// isSameValue reports whether a chunk that xmin has inserted provably belongs to the requested value. Another value gets its OID only
// after the mover has ended, and a transaction has deleted the value, and pruning has removed it. That transaction was neither ended nor
// prepared while the mover held the row. Its XID also precedes xmin, because an open transaction prevents the pruning of later ones, and a new one has a later XID.
func (r *chunkReader) isSameValue(xmin pg.XID, requested request) bool {
	if !r.xids.HasEnded(requested.xid) || xmin == requested.xid {
		return true
	}
	// A visible chunk whose xmin seems to follow the snapshot is frozen, and from before a wraparound.
	return requested.OldestOpenXID != 0 && (!requested.OldestOpenXID.Precedes(xmin) || !xmin.Precedes(r.xids.Xmax))
}

// readPieces returns the piece at pieceIndex of each requested value, or nil. All requests have the same relation.
func (r *chunkReader) readPieces(ctx context.Context, requests []request, pieceIndex int) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	valueOIDs := make([]string, len(requests))
	indexes := map[pg.OID][]int{}
	for index, requested := range requests {
		valueOIDs[index] = fmt.Sprint(uint32(requested.ValueOID))
		indexes[requested.ValueOID] = append(indexes[requested.ValueOID], index)
	}
	script := fmt.Sprintf(openPiecesSQL, uint32(requests[0].RelationOID), strings.Join(valueOIDs, ","), pieceIndex*pieceChunkCount, (pieceIndex+1)*pieceChunkCount)
	batch := &pgconn.Batch{}
	batch.ExecParams(script, nil, nil, nil, nil)
	batch.ExecParams("FETCH ALL pieces", nil, nil, nil, []int16{pgx.BinaryFormatCode})
	batch.ExecParams("CLOSE pieces", nil, nil, nil, nil)
	results, err := r.conn.PgConn().ExecBatch(ctx, batch).ReadAll()
	if err != nil {
		return nil, err
	}
	pieces := make([][]byte, len(requests))
	for _, result := range results {
		for _, row := range result.Rows {
			for _, index := range indexes[pg.OID(binary.BigEndian.Uint32(row[0]))] {
				if r.isSameValue(pg.XID(binary.BigEndian.Uint64(row[1])), requests[index]) {
					pieces[index] = row[2]
				}
			}
		}
	}
	return pieces, nil
}

// copyPieces writes the pieces of a value, which readPiece returns by index. It returns ErrUnavailable unless they have storedSize bytes.
func copyPieces(output io.Writer, storedSize int, readPiece func(pieceIndex int) ([]byte, error)) error {
	for pieceIndex := 0; storedSize > 0; pieceIndex++ {
		piece, err := readPiece(pieceIndex)
		if err != nil {
			return err
		}
		if storedSize -= len(piece); len(piece) == 0 || storedSize < 0 {
			return ErrUnavailable
		}
		if _, err = output.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// currentReader reads values in new snapshots, on a connection that all streams share. It is safe for concurrent use.
type currentReader struct {
	getPrimary func() (hosts.Primary, error)

	mutex     sync.Mutex
	reader    *chunkReader // nil while there is no connection
	idleTimer *time.Timer
}

func (c *currentReader) copyValue(ctx context.Context, output io.Writer, requested request) error {
	return copyPieces(output, requested.StoredSize, func(pieceIndex int) ([]byte, error) { return c.readPiece(ctx, requested, pieceIndex) })
}

func (c *currentReader) readPiece(ctx context.Context, requested request, pieceIndex int) (_ []byte, err error) {
	// A longer lock is that of a rewrite, which removes the value, or of a prepared transaction, which a copy reports.
	const lockTimeout = 2 * time.Second
	c.mutex.Lock()
	defer c.mutex.Unlock()
	primary, err := c.getPrimary()
	if err != nil {
		return nil, err
	}
	if c.reader != nil && c.reader.incarnation != primary.Status.GetIncarnation() {
		c.disconnect()
	}
	if c.reader == nil {
		if c.reader, err = connectReader(ctx, primary, lockTimeout); err != nil {
			return nil, err
		}
		c.idleTimer = time.AfterFunc(idleTimeout, c.close)
	}
	c.idleTimer.Reset(idleTimeout)
	var pieces [][]byte
	if err = c.reader.renewSnapshot(ctx); err == nil {
		pieces, err = c.reader.readPieces(ctx, []request{requested}, pieceIndex)
	}
	if err == nil {
		err = c.reader.releaseSnapshot(ctx)
	}
	if err != nil {
		c.disconnect()
		return nil, err
	}
	return pieces[0], nil
}

// disconnect requires the mutex and a connection.
func (c *currentReader) disconnect() {
	c.idleTimer.Stop()
	c.reader.close()
	c.reader = nil
}

func (c *currentReader) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reader != nil {
		c.disconnect()
	}
}
