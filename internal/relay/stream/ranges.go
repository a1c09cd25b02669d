package stream

import (
	"context"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

// rangeReader reads rows of one table on a connection of its own.
type rangeReader struct {
	snapshot *Snapshot
	table    *copiedTable
	conn     *pgx.Conn
	output   outputBuffer
}

// maxIdleConnectionCount bounds the connections that a snapshot keeps for later ranges.
const maxIdleConnectionCount = 4

// connectionPool spares a range of a small table the start of a backend. It is safe for concurrent use.
type connectionPool struct {
	mutex    sync.Mutex
	idle     []*pgx.Conn
	isClosed bool
}

func (p *connectionPool) takeConnection(ctx context.Context, host *publisher.Host, database schema.Database) (*pgx.Conn, error) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		return host.ConnectForCopy(ctx, database)
	}
	defer p.mutex.Unlock()
	conn := p.idle[0]
	p.idle = p.idle[1:]
	return conn, nil
}

func (p *connectionPool) returnConnection(conn *pgx.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleConnectionCount || conn.IsClosed() || conn.PgConn().TxStatus() != 'I' {
		sqlconn.Close(conn)
		return
	}
	p.idle = append(p.idle, conn)
}

func (p *connectionPool) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range p.idle {
		sqlconn.Close(conn)
	}
	p.idle = nil
	p.isClosed = true
}

// SendRange performs step 2 or 3 for one request.
func (s *Snapshot) SendRange(ctx context.Context, request *protocol.RangeRequest, send func(messages []byte) error) error {
	table := s.tables[request.Table.ToSchema()]
	if table == nil {
		return protocol.NewError(protocol.CodeBlocked, "invalid range request: the table is not in the snapshot's plan")
	}
	conn, err := s.idleConnections.takeConnection(ctx, s.host, s.state.Database)
	if err != nil {
		return s.options.classifyAccessError(err)
	}
	defer s.idleConnections.returnConnection(conn)
	pid := sqlconn.GetBackendPID(conn.PgConn())
	s.readerPIDs.Store(pid, true)
	defer s.readerPIDs.Delete(pid)

	reader := &rangeReader{snapshot: s, table: table, conn: conn, output: outputBuffer{next: send}}
	if len(request.KeyColumns) > 0 {
		err = reader.sendChangedRows(ctx, request.KeyColumns)
	} else {
		err = reader.sendBlocks(ctx, request.Blocks)
	}
	if err != nil {
		return s.options.classifyCopyError(table.describeError(ctx, conn, err))
	}
	if err := reader.output.write(entry.AppendEnd(nil)); err != nil {
		return err
	}
	return reader.output.flush()
}

func (r *rangeReader) sendBlocks(ctx context.Context, blocks protocol.BlockRange) error {
	for _, scan := range r.table.scans {
		if scan.id == blocks.ScanID {
			return r.readRows(ctx, scan, fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)'", blocks.FirstBlock, blocks.EndBlock), r.output.write)
		}
	}
	return protocol.NewError(protocol.CodeBlocked, "invalid range request: scan_id %d is not in the snapshot's plan", blocks.ScanID)
}

// readRows passes an Insert message to next for each row of the scan that satisfies condition. It holds
// locks only until it returns.
func (r *rangeReader) readRows(ctx context.Context, scan tableScan, condition string, next stage) error {
	err := publisher.ImportSnapshot(ctx, r.conn, r.snapshot.name, scan.Scan)
	if err == nil {
		err = publisher.CopyRows(ctx, r.conn, scan.query+" AND "+condition, newRowWriter(r.table.target.Table, next))
	}
	_, _ = r.conn.Exec(ctx, "ROLLBACK") // it fails only if the connection has ended, and with it the transaction
	return err
}
