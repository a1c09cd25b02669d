package copysource

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/stream"
)

// rangeReader reads rows of one table on a connection of its own.
type rangeReader struct {
	snapshot      *Snapshot
	table         *copiedTable
	conn          *pgx.Conn
	standby       *standbySource // nil if only the primary is read
	output        stream.OutputBuffer
	beginLargeRow stream.LargeRowHook
}

// SendRange performs step 2 or 3 for one request.
func (s *Snapshot) SendRange(ctx context.Context, request *protocol.RangeRequest, send func(messages []byte) error,
	beginLargeRow stream.LargeRowHook,
) (result protocol.RangeResult, err error) {
	table := s.tables[request.Table.ToSchema()]
	if table == nil {
		return result, protocol.NewError(protocol.CodeBlocked, "invalid range request: the table is not in the snapshot's plan")
	}
	var standby *standbySource
	if s.copyDSN != "" && len(request.KeyColumns) == 0 {
		if standby, err = s.waitForStandby(ctx); err != nil {
			return result, err
		}
	}
	conn, err := s.connections.takeConnection(ctx)
	if err != nil {
		return result, s.planner.classifyAccessError(err)
	}
	defer s.connections.returnConnection(conn)

	reader := &rangeReader{snapshot: s, table: table, conn: conn, standby: standby, output: stream.OutputBuffer{Next: send}, beginLargeRow: beginLargeRow}
	if len(request.KeyColumns) > 0 {
		err = reader.sendChangedRows(ctx, request.KeyColumns, request.IsKeyed)
	} else {
		err = reader.sendBlocks(ctx, request.Blocks, &result)
	}
	if err == nil {
		result.EndLSN, err = publisher.ReadInsertLSN(ctx, conn)
	}
	if err != nil {
		return result, s.planner.classifyCopyError(table.describeError(ctx, conn, err))
	}
	if err := reader.output.Write(entry.AppendEnd(nil)); err != nil {
		return result, err
	}
	return result, reader.output.Flush()
}

func (r *rangeReader) sendBlocks(ctx context.Context, blocks protocol.BlockRange, result *protocol.RangeResult) error {
	for _, scan := range r.table.scans {
		if scan.id == blocks.ScanID && r.standby != nil {
			return r.sendBlocksFromStandby(ctx, scan, blocks, result)
		} else if scan.id == blocks.ScanID {
			return r.readRows(ctx, scan, scan.FormatBlockCondition(blocks.FirstBlock, blocks.EndBlock), r.output.Write)
		}
	}
	return protocol.NewError(protocol.CodeBlocked, "invalid range request: scan_id %d is not in the snapshot's plan", blocks.ScanID)
}

// readRows passes an Insert message to next for each row of the scan that satisfies condition. It holds
// locks only until it returns.
func (r *rangeReader) readRows(ctx context.Context, scan tableScan, condition string, next stream.MessageHandler) error {
	return publisher.CopyScan(ctx, r.conn, r.snapshot.name, scan.Scan, scan.query+" AND "+condition, r.newWriter(ctx, next))
}

func (r *rangeReader) newWriter(ctx context.Context, next stream.MessageHandler) spoolingRowWriter {
	return spoolingRowWriter{
		rowWriter: newRowWriter(r.table.target.Table, r.snapshot.state.Database.MajorVersion, next), directory: r.snapshot.connections.resources.temporaryDirectory,
		beginLargeRow: func(size int) (func() error, error) { return r.beginLargeRow(ctx, size) },
	}
}
