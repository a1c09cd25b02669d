package oracle

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
)

// Message is the payload of one XLogData message, with its WAL start.
type Message struct {
	WALStart pg.LSN
	Data     []byte
}

// Client is a client of the logical replication protocol, built on pglogrepl. It works with a server and with a relay alike.
type Client struct {
	Conn *pgconn.PgConn
	// SentLSN is the position up to which the server has announced or sent everything.
	SentLSN pg.LSN
}

// ConnectClient opens a replication connection.
func ConnectClient(ctx context.Context, dsn string) (*Client, error) {
	conn, err := pgconn.Connect(ctx, dsn+" replication=database")
	return &Client{Conn: conn}, err
}

// Close closes the connection.
func (c *Client) Close() { _ = c.Conn.Close(context.Background()) }

// RunCommand returns the first row of a command's result as text, or nil.
func (c *Client) RunCommand(ctx context.Context, command string) (row []string, err error) {
	results, err := c.Conn.Exec(ctx, command).ReadAll()
	if err == nil && len(results) > 0 && len(results[0].Rows) > 0 {
		for _, value := range results[0].Rows[0] {
			row = append(row, string(value))
		}
	}
	return row, err
}

// StartStream runs START_REPLICATION. Each of options is a name and a quoted value.
func (c *Client) StartStream(ctx context.Context, slot string, startLSN pg.LSN, options ...string) error {
	c.SentLSN = 0
	return pglogrepl.StartReplication(ctx, c.Conn, slot, pglogrepl.LSN(startLSN), pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: options})
}

// Confirm sends a standby status update that requests a reply.
func (c *Client) Confirm(ctx context.Context, lsn pg.LSN) error {
	return pglogrepl.SendStandbyStatusUpdate(ctx, c.Conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(lsn), ReplyRequested: true})
}

// FinishStream sends CopyDone, and waits until the server accepts commands.
func (c *Client) FinishStream(ctx context.Context) error {
	_, err := pglogrepl.SendStandbyCopyDone(ctx, c.Conn)
	return err
}

// ReadMessage returns the next message, which has no Data for a keepalive.
func (c *Client) ReadMessage(ctx context.Context) (Message, error) {
	for {
		received, err := c.Conn.ReceiveMessage(ctx)
		switch received := received.(type) {
		case nil:
			return Message{}, err
		case *pgproto3.ErrorResponse:
			return Message{}, pgconn.ErrorResponseToPgError(received)
		case *pgproto3.CopyData:
			return c.parseCopyData(ctx, received.Data)
		case *pgproto3.NoticeResponse, *pgproto3.ParameterStatus:
		default:
			return Message{}, fmt.Errorf("unexpected message %T in a stream", received)
		}
	}
}

func (c *Client) parseCopyData(ctx context.Context, data []byte) (Message, error) {
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if c.SentLSN = max(c.SentLSN, pg.LSN(keepalive.ServerWALEnd)); keepalive.ReplyRequested && err == nil {
			err = pglogrepl.SendStandbyStatusUpdate(ctx, c.Conn, pglogrepl.StandbyStatusUpdate{})
		}
		return Message{}, err
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	message := Message{WALStart: pg.LSN(record.WALStart), Data: slices.Clone(record.WALData)}
	if err == nil && message.IsOutcome() {
		c.SentLSN = max(c.SentLSN, message.WALStart)
	}
	return message, err
}

// IsOutcome reports whether the message is a Commit, a Prepare, a verdict or a nontransactional Message.
func (m Message) IsOutcome() bool {
	return len(m.Data) > 0 && (slices.Contains([]byte("CPKr"), m.Data[0]) || m.Data[0] == 'M' && m.Data[1] == 0)
}

// ReadUntil returns the messages until the server has sent everything below endLSN. With an error it returns those so far.
func (c *Client) ReadUntil(ctx context.Context, endLSN pg.LSN) (messages []Message, err error) {
	// A server sends a keepalive only when it is idle and asked, or when its client has not confirmed its position.
	const silenceTimeout = 200 * time.Millisecond
	for c.SentLSN < endLSN {
		readCtx, cancel := context.WithTimeout(ctx, silenceTimeout)
		message, err := c.ReadMessage(readCtx)
		if cancel(); pgconn.Timeout(err) && ctx.Err() == nil {
			err = c.Confirm(ctx, 0)
		}
		if err != nil {
			return messages, err
		}
		if message.Data != nil {
			messages = append(messages, message)
		}
	}
	return messages, nil
}
