package oracle

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

const firstVersionWithGeneratedColumns = 18

// Recorder retains the WAL of one database, and pgoutput's ability to decode it, from its start on.
// It holds no connection, so the server may restart.
type Recorder struct {
	// State is the schema at the start.
	State *schema.State

	server        *pgserver.Server
	database      string
	name          string            // of the publication, and the prefix of both slots
	bootstrap     catalog.Bootstrap // without its mirror
	encodedMirror []byte
}

// StartRecorder creates a publication of all tables, a physical slot and a logical slot. Transactions
// that write while it runs are only on one side of the comparison. The publication makes the server
// refuse UPDATE and DELETE on tables without a replica identity.
func StartRecorder(ctx context.Context, server *pgserver.Server, database string) (*Recorder, error) {
	r := &Recorder{server: server, database: database}
	return r, r.useConnection(ctx, func(conn *pgx.Conn) error {
		if err := r.loadBootstrap(ctx, conn); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, "SELECT pg_create_logical_replication_slot($1, 'pgoutput', false, true)", r.GetLogicalSlot())
		return err
	})
}

// GetLogicalSlot returns the name of the logical slot, which a relay's ignored_logical_slots must list.
func (r *Recorder) GetLogicalSlot() string { return r.name + "_logical" }

func (r *Recorder) loadBootstrap(ctx context.Context, conn *pgx.Conn) error {
	if err := conn.QueryRow(ctx, "SELECT 'oracle_' || oid FROM pg_database WHERE datname = current_database()").Scan(&r.name); err != nil {
		return err
	}
	statement := "CREATE PUBLICATION " + r.name + " FOR ALL TABLES"
	if r.server.Version >= firstVersionWithGeneratedColumns {
		statement += " WITH (publish_generated_columns = stored)"
	}
	if _, err := conn.Exec(ctx, statement); err != nil {
		return err
	}
	startLSN, err := queryLSN(ctx, conn, "SELECT lsn FROM pg_create_physical_replication_slot('"+r.name+"_physical', true)")
	if err != nil {
		return err
	}
	bootstrap, err := catalog.Load(ctx, conn, startLSN, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	r.State = bootstrap.Mirror.GetState()
	r.encodedMirror = bootstrap.Mirror.AppendCheckpoint(nil)
	r.bootstrap = *bootstrap
	r.bootstrap.Mirror = nil
	return nil
}

func (r *Recorder) useConnection(ctx context.Context, use func(*pgx.Conn) error) error {
	conn, err := r.server.Connect(ctx, r.database)
	if err != nil {
		return err
	}
	return errors.Join(use(conn), conn.Close(ctx))
}

func queryLSN(ctx context.Context, conn *pgx.Conn, query string) (pg.LSN, error) {
	var text string
	if err := conn.QueryRow(ctx, "SELECT ("+query+")::text").Scan(&text); err != nil {
		return 0, err
	}
	return pg.ParseLSN(text)
}

// NewBootstrap returns the start of the recording, with a new mirror for one decoder.
func (r *Recorder) NewBootstrap() (_ *catalog.Bootstrap, err error) {
	bootstrap := r.bootstrap
	bootstrap.Origins = catalog.ReadReplicationOrigins(codec.NewReader(bootstrap.Origins.AppendState(nil)))
	bootstrap.Mirror, err = catalog.ReadCheckpoint(r.encodedMirror)
	return &bootstrap, err
}

// ReadWAL flushes WAL, and returns its bytes from the bootstrap's StartLSN along the latest timeline.
func (r *Recorder) ReadWAL(ctx context.Context) (data []byte, err error) {
	var endLSN pg.LSN
	err = r.useConnection(ctx, func(conn *pgx.Conn) (err error) {
		if _, err = conn.Exec(ctx, "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'pgfanout', '')"); err == nil {
			endLSN, err = queryLSN(ctx, conn, "SELECT pg_current_wal_flush_lsn()")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	segmentSize := pg.LSN(r.bootstrap.SegmentSize)
	data = make([]byte, 0, endLSN-r.bootstrap.StartLSN)
	for lsn := r.bootstrap.StartLSN; lsn < endLSN; lsn = r.bootstrap.StartLSN + pg.LSN(len(data)) {
		pattern := fmt.Sprintf("????????%08X%08X", uint32(lsn>>32), uint32(lsn)/uint32(segmentSize))
		paths, _ := filepath.Glob(filepath.Join(r.server.DataDirectory, "pg_wal", pattern))
		if len(paths) == 0 {
			return nil, fmt.Errorf("the WAL segment of %s is missing", lsn)
		}
		segment, err := os.ReadFile(paths[len(paths)-1])
		if err != nil {
			return nil, err
		}
		data = append(data, segment[lsn%segmentSize:min(segmentSize, lsn%segmentSize+endLSN-lsn)]...)
	}
	return data, nil
}

// ReadExpected returns all transactions since the start, as pgoutput decodes them with binary and
// two_phase. Call it after ReadWAL, which flushes them.
func (r *Recorder) ReadExpected(ctx context.Context) ([]Transaction, error) {
	parser := pgoutputParser{relations: map[uint64]pgoutputRelation{}}
	err := r.useConnection(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, `SELECT data FROM pg_logical_slot_peek_binary_changes($1, NULL, NULL,
			'proto_version', '3', 'binary', 'true', 'two_phase', 'true', 'publication_names', $2)`, r.name+"_logical", r.name)
		var message []byte
		_, err := pgx.ForEachRow(rows, []any{&message}, func() error { return parser.parseMessage(message) })
		return err
	})
	return parser.transactions, err
}

// DropLogicalSlot lets the server start with a lower wal_level. ReadExpected fails afterwards.
func (r *Recorder) DropLogicalSlot(ctx context.Context) error {
	return r.server.Exec(ctx, r.database, "SELECT pg_drop_replication_slot($1)", r.name+"_logical")
}
