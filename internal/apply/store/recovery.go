package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// ReadState returns the stored state, and the verdicts that its last record announces.
func (s *Store) ReadState(ctx context.Context) (*State, []Verdict, error) {
	state := &State{Prepared: map[pg.LSN]Prepared{}}
	var verdicts []Verdict
	var encoded []byte
	rows, _ := s.Conn.Query(ctx, "SELECT sequence, record FROM pgfanout.positions WHERE subscription_id = $1 ORDER BY sequence", s.ID)
	_, err := pgx.ForEachRow(rows, []any{&state.Sequence, &encoded}, func() error {
		record, err := parseRecord(encoded)
		if err != nil {
			return fmt.Errorf("read row %d of pgfanout.positions: %w", state.Sequence, err)
		}
		// A record commits only after the verdicts of its predecessor.
		state.ApplyVerdicts(verdicts...)
		state.Apply(record)
		verdicts = record.Verdicts
		return nil
	})
	return state, verdicts, err
}

// ReadVisibleState returns the state for display, without changing anything. Its Prepared also has the
// transactions that ran ahead of the position, with the subscriber's time of their PREPARE.
func (s *Store) ReadVisibleState(ctx context.Context) (*State, error) {
	state, verdicts, err := s.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	if err = sqlconn.SetEncoding(ctx, s.Conn, state.Encoding); err != nil {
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
	for lsn, gid := range gids {
		if _, isTracked := state.Prepared[lsn]; isTracked {
			continue
		}
		var preparedAt time.Time
		err = s.Conn.QueryRow(ctx, "SELECT coalesce(min(prepared), now()) FROM pg_catalog.pg_prepared_xacts WHERE gid = $1 AND database = current_database()", gid).Scan(&preparedAt)
		if err != nil {
			return nil, err
		}
		state.Prepared[lsn] = Prepared{LSN: lsn, GID: gid, Time: pg.NewTimestamp(preparedAt)}
	}
	return state, nil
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

// Recover settles the announced verdicts and returns the state, with the GIDs of the transactions
// that are prepared but not tracked, because they ran ahead of the position. The store must be
// fenced. Afterwards its connection uses the publisher's encoding.
func (s *Store) Recover(ctx context.Context) (state *State, preparedAheadGIDs map[pg.LSN]string, err error) {
	state, verdicts, err := s.ReadState(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err = sqlconn.SetEncoding(ctx, s.Conn, state.Encoding); err != nil {
		return nil, nil, err
	}
	if preparedAheadGIDs, err = s.ListPrepared(ctx); err != nil {
		return nil, nil, err
	}
	for _, verdict := range verdicts {
		hasOutcome, err := s.settleVerdict(ctx, verdict, preparedAheadGIDs)
		if err != nil {
			return nil, nil, err
		}
		if !hasOutcome {
			break
		}
		state.ApplyVerdicts(verdict)
	}
	for lsn := range state.Prepared {
		delete(preparedAheadGIDs, lsn)
	}
	if state.Generation != 0 && state.Sequence != s.RecoveredSequence {
		err = s.ReplaceState(ctx, state)
	}
	return state, preparedAheadGIDs, err
}

// settleVerdict ends the transaction if it is still prepared. hasOutcome is false if it was ended by hand
// with the other outcome. The verdict then arrives again, and is a conflict.
func (s *Store) settleVerdict(ctx context.Context, verdict Verdict, prepared map[pg.LSN]string) (hasOutcome bool, err error) {
	if gid, isPrepared := prepared[verdict.PrepareLSN]; isPrepared {
		if err := s.EndPrepared(ctx, gid, verdict.IsCommit); err != nil {
			return false, err
		}
		delete(prepared, verdict.PrepareLSN)
	}
	var isCommitted bool
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.markers WHERE subscription_id = $1 AND prepare_lsn = $2)",
		s.ID, int64(verdict.PrepareLSN)).Scan(&isCommitted)
	return isCommitted == verdict.IsCommit, err
}

// ListCommitted returns the prepare LSNs that have a marker. After Recover, these transactions were
// committed by hand.
func (s *Store) ListCommitted(ctx context.Context) ([]pg.LSN, error) {
	rows, _ := s.Conn.Query(ctx, "SELECT prepare_lsn FROM pgfanout.markers WHERE subscription_id = $1", s.ID)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (pg.LSN, error) {
		lsn, err := pgx.RowTo[int64](row)
		return pg.LSN(lsn), err
	})
}

// ReplaceState durably replaces all records by one. It keeps the markers of the transactions whose
// PREPARE can arrive again. The store must be fenced.
func (s *Store) ReplaceState(ctx context.Context, state *State) error {
	state.Sequence++
	unresolvedLSNs := []int64{}
	for _, lsn := range slices.AppendSeq(state.ListUnprepared(), maps.Keys(state.Prepared)) {
		unresolvedLSNs = append(unresolvedLSNs, int64(lsn))
	}
	_, err := s.Conn.Exec(ctx, `WITH positions AS (DELETE FROM pgfanout.positions WHERE subscription_id = $1),
		markers AS (DELETE FROM pgfanout.markers WHERE subscription_id = $1 AND prepare_lsn < $4 AND prepare_lsn <> ALL ($5))
		INSERT INTO pgfanout.positions VALUES ($1, $2, $3)`,
		s.ID, state.Sequence, appendRecord(nil, state.ToRecord()), int64(state.Position.LSN), unresolvedLSNs)
	return err
}

// InsertRecord durably adds a record in a transaction of its own.
func (s *Store) InsertRecord(ctx context.Context, sequence int64, record *Record) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.positions VALUES ($1, $2, $3)", s.ID, sequence, appendRecord(nil, record))
	return err
}

// DeleteObsolete deletes the records from firstSequence up to but excluding the complete record
// endSequence, and the markers of the given committed transactions. No batch may still await them.
func DeleteObsolete(ctx context.Context, conn *pgx.Conn, id ID, firstSequence, endSequence int64, prepareLSNs []int64) error {
	_, err := conn.Exec(ctx, `WITH markers AS (DELETE FROM pgfanout.markers WHERE subscription_id = $1 AND prepare_lsn = ANY ($4))
		DELETE FROM pgfanout.positions WHERE subscription_id = $1 AND sequence >= $2 AND sequence < $3`,
		id, firstSequence, endSequence, prepareLSNs)
	return err
}

// Flush returns when every transaction that committed before the call is durable. It writes a
// message because a commit waits for the WAL only if its transaction wrote some.
func Flush(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pg_catalog.pg_logical_emit_message(true, 'pgfanout', '')")
	return err
}

// Clear rolls back the subscription's prepared transactions, whose GIDs it returns, and deletes its
// position. The store must be fenced.
func (s *Store) Clear(ctx context.Context, isDropped bool) (gids []string, err error) {
	// The position goes first: without it, an applier rolls back whatever a crash here leaves prepared.
	_, err = s.Conn.Exec(ctx, `WITH positions AS (DELETE FROM pgfanout.positions WHERE subscription_id = $1),
		markers AS (DELETE FROM pgfanout.markers WHERE subscription_id = $1),
		adopted AS (DELETE FROM pgfanout.adopted_transactions WHERE subscription_id = $1)
		UPDATE pgfanout.subscriptions SET may_replace_rows = true, is_dropped = $2, stop_lsn = NULL, stop_error = NULL WHERE id = $1`,
		s.ID, isDropped)
	if err != nil {
		return nil, err
	}
	return s.RollBackPrepared(ctx, func(pg.LSN) bool { return true })
}
