package consumerbench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/topology"
)

const (
	// payloadOffset is the size of the header of XLogData.
	payloadOffset = 25
	// confirmInterval also bounds the wait for a keepalive.
	confirmInterval = 200 * time.Millisecond
)

// endPosition is the end of a load, which is unknown while that runs.
type endPosition struct{ lsn atomic.Uint64 }

func (p *endPosition) getLSN() pg.LSN {
	if lsn := p.lsn.Load(); lsn != 0 {
		return pg.LSN(lsn)
	}
	return ^pg.LSN(0)
}

// stream counts the messages of a slot.
type stream struct {
	client                     *oracle.Client
	countedOID                 []byte
	commitCount, addedRowCount int64 // the latter in countedTable
}

func (s source) connect(ctx context.Context) (client *oracle.Client, err error) {
	err = topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
		client, err = oracle.ConnectClient(ctx, s.dsn)
		return err
	})
	return client, err
}

func (s source) createSlot(ctx context.Context, name string) error {
	client, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.RunCommand(ctx, "CREATE_REPLICATION_SLOT "+name+" LOGICAL pgoutput (SNAPSHOT 'nothing', TWO_PHASE)")
	return err
}

func (s source) openStream(ctx context.Context, slot, publication string, isBinary bool) (*stream, error) {
	client, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	if err := client.StartStream(ctx, slot, 0, "proto_version '3'", "publication_names '"+publication+"'", fmt.Sprintf("binary '%t'", isBinary)); err != nil {
		client.Close()
		return nil, err
	}
	return &stream{client: client}, nil
}

// drainSlot reads a slot up to endLSN, and drops it.
func (s source) drainSlot(ctx context.Context, slot, publication string, isBinary bool, endLSN pg.LSN) (*stream, error) {
	opened, err := s.openStream(ctx, slot, publication, isBinary)
	if err != nil {
		return nil, err
	}
	defer opened.client.Close()
	if err = opened.readUntil(ctx, func() pg.LSN { return endLSN }); err == nil {
		err = opened.client.FinishStream(ctx)
	}
	if err == nil {
		_, err = opened.client.RunCommand(ctx, "DROP_REPLICATION_SLOT "+slot)
	}
	return opened, err
}

// readUntil confirms its position regularly. It bypasses oracle.Client's copy of each message, which would limit the rate.
func (s *stream) readUntil(ctx context.Context, getEndLSN func() pg.LSN) error {
	conn, sentLSN := s.client.Conn, &s.client.SentLSN
	defer func() { _ = conn.Conn().SetReadDeadline(time.Time{}) }()
	err := conn.Conn().SetReadDeadline(time.Now().Add(confirmInterval))
	for err == nil && *sentLSN < getEndLSN() {
		var received pgproto3.BackendMessage
		received, err = conn.Frontend().Receive()
		switch received := received.(type) {
		case *pgproto3.CopyData:
			s.countMessage(received.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(received)
		case nil:
			if errors.Is(err, os.ErrDeadlineExceeded) {
				err = errors.Join(ctx.Err(), s.client.Confirm(ctx, *sentLSN), conn.Conn().SetReadDeadline(time.Now().Add(confirmInterval)))
			}
		}
	}
	return err
}

func (s *stream) countMessage(data []byte) {
	lsn := pg.LSN(binary.BigEndian.Uint64(data[1:]))
	if data[0] == 'k' {
		s.client.SentLSN = max(s.client.SentLSN, lsn)
		return
	}
	switch kind, body := data[payloadOffset], data[payloadOffset+1:]; {
	case kind == 'C' || kind == 'K':
		s.commitCount++
		s.client.SentLSN = lsn
	case kind == 'R' && bytes.HasPrefix(body[4:], []byte("public\x00"+countedTable+"\x00")):
		s.countedOID = bytes.Clone(body[:4])
	case kind == 'I' && bytes.Equal(body[:4], s.countedOID):
		s.addedRowCount++
	case kind == 'D' && bytes.Equal(body[:4], s.countedOID):
		s.addedRowCount--
	}
}
