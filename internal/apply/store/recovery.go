package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// ReadState returns the stored state, and the verdicts that its last record announces.
func (s *Store) ReadState(ctx context.Context) (*order.State, []order.Verdict, error) {
	reader := order.NewStateReader()
	var sequence int64
	var encoded []byte
	rows, _ := s.Conn.Query(ctx, "SELECT sequence, record FROM pgfanout.positions WHERE subscription_id = $1 ORDER BY sequence", s.ID)
	_, err := pgx.ForEachRow(rows, []any{&sequence, &encoded}, func() error {
		record, err := parseRecord(encoded)
		if err != nil {
			return fmt.Errorf("read row %d of pgfanout.positions: %w", sequence, err)
		}
		reader.AddRecord(sequence, record)
		return nil
	})
	return &reader.State, reader.Verdicts, err
}

// LoadState is like ReadState. Afterwards the connection uses the publisher's encoding.
func (s *Store) LoadState(ctx context.Context) (*order.State, []order.Verdict, error) {
	state, verdicts, err := s.ReadState(ctx)
	if err == nil {
		err = sqlconn.SetEncoding(ctx, s.Conn, state.Encoding)
	}
	return state, verdicts, err
}

// ReadVisibleState returns the state for display, without changing anything. Its Prepared also has the
// transactions that were prepared before their position, with the subscriber's time of their PREPARE.
func (s *Store) ReadVisibleState(ctx context.Context) (*order.State, error) {
	state, verdicts, err := s.LoadState(ctx)
	if err != nil {
		return nil, err
	}
	gids, err := s.ListPrepared(ctx)
	if err != nil {
		return nil, err
	}
	for _, verdict := range verdicts {
		if _, isPrepared := gids[verdict.PrepareLSN]; isPrepared {
			break
		}
		state.ApplyVerdicts(verdict)
	}
	aheadLSNs := map[string]pg.LSN{}
	for lsn, gid := range gids {
		if _, isTracked := state.Prepared[lsn]; !isTracked {
			aheadLSNs[gid] = lsn
		}
	}
	var gid string
	var preparedAt time.Time
	rows, _ := s.Conn.Query(ctx, "SELECT gid, prepared FROM pg_catalog.pg_prepared_xacts WHERE gid = ANY ($1)", slices.Collect(maps.Keys(aheadLSNs)))
	_, err = pgx.ForEachRow(rows, []any{&gid, &preparedAt}, func() error {
		if lsn, isAhead := aheadLSNs[gid]; isAhead {
			state.Prepared[lsn] = order.Prepared{LSN: lsn, GID: gid, Time: pg.NewTimestamp(preparedAt)}
		}
		return nil
	})
	return state, err
}

// GetVerdictSQL returns the statement that ends a prepared transaction.
func GetVerdictSQL(gid string, isCommit bool) string {
	if isCommit {
		return "COMMIT PREPARED " + pg.QuoteLiteral(gid)
	}
	return "ROLLBACK PREPARED " + pg.QuoteLiteral(gid)
}

// EndPrepared commits or rolls back a prepared transaction.
func (s *Store) EndPrepared(ctx context.Context, gid string, isCommit bool) error {
	return s.Conn.PgConn().Exec(ctx, GetVerdictSQL(gid, isCommit)).Close()
}

// Recover is order.RunAnnouncedVerdicts for an operator's command.
func (s *Store) Recover(ctx context.Context) (state *order.State, own map[pg.LSN]order.OwnTransaction, err error) {
	err = s.yieldFenceToDDL(ctx, func() (err error) {
		state, own, err = order.RunAnnouncedVerdicts(ctx, s, 0)
		return err
	})
	return state, own, err
}

// UpdateState stores the result of Recover after update has changed it. It can call update repeatedly.
func (s *Store) UpdateState(ctx context.Context, update func(*order.State) error) error {
	return s.yieldFenceToDDL(ctx, func() error {
		state, _, err := order.RunAnnouncedVerdicts(ctx, s, 0)
		if err == nil {
			err = update(state)
		}
		if err != nil {
			return err
		}
		return s.ReplaceState(ctx, state)
	})
}

// ListCommitted returns the prepare LSNs that have a marker. After Recover, these transactions were
// committed manually.
func (s *Store) ListCommitted(ctx context.Context) ([]pg.LSN, error) {
	rows, _ := s.Conn.Query(ctx, "SELECT prepare_lsn FROM pgfanout.markers WHERE subscription_id = $1", s.ID)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (pg.LSN, error) {
		lsn, err := pgx.RowTo[int64](row)
		return pg.LSN(lsn), err
	})
}

// ReplaceState durably replaces all records by one. It keeps the markers of the transactions whose
// PREPARE can arrive again. The store must be fenced.
func (s *Store) ReplaceState(ctx context.Context, state *order.State) error {
	state.Sequence++
	unresolvedLSNs := []int64{}
	for _, lsn := range state.ListUnresolved() {
		unresolvedLSNs = append(unresolvedLSNs, int64(lsn))
	}
	record := state.ToRecord()
	return execDurably(ctx, s.Conn, `WITH positions AS (DELETE FROM pgfanout.positions WHERE subscription_id = $1),
		former AS (DELETE FROM pgfanout.incomplete_positions WHERE subscription_id = $1 AND sequence <> $2), `+formatIncompleteInsertion("$6")+`,
		markers AS (DELETE FROM pgfanout.markers WHERE subscription_id = $1 AND prepare_lsn < $4 AND prepare_lsn NOT IN (SELECT pg_catalog.unnest($5::int8[])))
		INSERT INTO pgfanout.positions VALUES ($1, $2, $3)`,
		s.ID, state.Sequence, appendRecord(nil, record), int64(state.Position.LSN), unresolvedLSNs, record.IsIncomplete)
}

// formatIncompleteInsertion returns the common table expression that stores order.Record.IsIncomplete for the subscription $1 and the sequence $2.
func formatIncompleteInsertion(isIncomplete string) string {
	return "incomplete AS (INSERT INTO pgfanout.incomplete_positions SELECT $1::int8, $2::int8 WHERE " + isIncomplete + " ON CONFLICT DO NOTHING)"
}

// InsertRecord durably adds a record in a transaction of its own.
func (s *Store) InsertRecord(ctx context.Context, sequence int64, record *order.Record) error {
	return execDurably(ctx, s.Conn, "WITH "+formatIncompleteInsertion("$4")+" INSERT INTO pgfanout.positions SELECT $1::int8, $2::int8, $3::bytea WHERE "+isSameStoreSQL,
		s.ID, sequence, appendRecord(nil, record), record.IsIncomplete)
}

// DeleteObsolete deletes a range of records, and the markers of the transactions that were committed in it.
func DeleteObsolete(ctx context.Context, conn *pgx.Conn, id ID, obsolete order.Cleanup) error {
	_, err := conn.Exec(ctx, `WITH markers AS (DELETE FROM pgfanout.markers WHERE subscription_id = $1 AND prepare_lsn = ANY ($4)),
		incomplete AS (DELETE FROM pgfanout.incomplete_positions WHERE subscription_id = $1 AND sequence >= $2 AND sequence < $3)
		DELETE FROM pgfanout.positions WHERE subscription_id = $1 AND sequence >= $2 AND sequence < $3`,
		id, obsolete.FirstSequence, obsolete.EndSequence, obsolete.PrepareLSNs)
	return err
}

// Clear rolls back the subscription's prepared transactions, whose GIDs it returns, and deletes its
// position. The store must be fenced.
func (s *Store) Clear(ctx context.Context, isDropped bool) (gids []string, err error) {
	// The position goes first: without it, an applier rolls back whatever a crash here leaves prepared.
	err = execDurably(ctx, s.Conn, `WITH positions AS (DELETE FROM pgfanout.positions WHERE subscription_id = $1),
		markers AS (DELETE FROM pgfanout.markers WHERE subscription_id = $1),
		incomplete AS (DELETE FROM pgfanout.incomplete_positions WHERE subscription_id = $1),
		adopted AS (DELETE FROM pgfanout.adopted_transactions WHERE subscription_id = $1)
		UPDATE pgfanout.subscriptions SET may_replace_rows = true, is_dropped = $2, stop_lsn = NULL, stop_error = NULL WHERE id = $1`,
		s.ID, isDropped)
	if err != nil {
		return nil, err
	}
	return s.RollBackPrepared(ctx, func(pg.LSN) bool { return true })
}
