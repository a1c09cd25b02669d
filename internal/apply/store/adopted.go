package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// ListAdopted returns the adopted transactions that await their verdicts, by prepare LSN.
func (s *Store) ListAdopted(ctx context.Context) (map[pg.LSN]order.Adopted, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT prepare_lsn, prepare_time, publisher_xid, local_xid, coalesce(gid, '')
		FROM pgfanout.adopted_transactions LEFT JOIN pg_catalog.pg_prepared_xacts ON transaction::text::int8 = local_xid
		WHERE subscription_id = $1`, s.ID) // CollectRows returns the error
	list, err := pgx.CollectRows(rows, pgx.RowToStructByPos[order.Adopted])
	byLSN := map[pg.LSN]order.Adopted{}
	for _, adopted := range list {
		byLSN[adopted.LSN] = adopted
	}
	return byLSN, err
}

// mapAdoptedLSNs returns the prepare LSNs of the adopted transactions by their XIDs on the subscriber.
func (s *Store) mapAdoptedLSNs(ctx context.Context) (map[pg.XID]pg.LSN, error) {
	adoptions, err := s.ListAdopted(ctx)
	adoptedLSNs := map[pg.XID]pg.LSN{}
	for lsn, adoption := range adoptions {
		adoptedLSNs[adoption.LocalXID] = lsn
	}
	return adoptedLSNs, err
}

// AddAdopted records a transaction as the subscription's own.
func (s *Store) AddAdopted(ctx context.Context, adopted order.Adopted) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.adopted_transactions VALUES ($1, $2, $3, $4, $5, pg_catalog.pg_current_xact_id()::xid)",
		s.ID, int64(adopted.LSN), adopted.Time, adopted.PublisherXID, adopted.LocalXID)
	return err
}

// EndAdopted ends an adopted transaction and deletes its row. If the transaction has already ended, as
// after a crash between the two, it must have had the same outcome.
func (s *Store) EndAdopted(ctx context.Context, adopted order.Adopted, isCommit bool) error {
	var isRestored bool
	err := s.Conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgfanout.adopted_transactions
		WHERE subscription_id = $1 AND prepare_lsn = $2 AND xmin <> recorded_xid)`, s.ID, int64(adopted.LSN)).Scan(&isRestored)
	switch {
	case err != nil:
		return err
	case isRestored && isCommit:
		return failure.New(failure.CodeConflict, "the subscriber was restored from a dump, which lacks the adopted prepared transaction; copy the rows again with `pgfanout resync`")
	case isRestored:
		return s.DeleteAdopted(ctx, adopted.LSN)
	}
	statuses, err := sqlconn.ReadTransactionStatuses(ctx, s.Conn, []pg.XID{adopted.LocalXID})
	if err != nil {
		return err
	}
	if status := statuses[adopted.LocalXID]; status == "in progress" {
		err = s.EndPrepared(ctx, adopted.GID, isCommit)
	} else if (status == "committed") != isCommit {
		err = failure.New(failure.CodeConflict, "the adopted transaction was ended manually on the subscriber, where its status is %q", status)
	} else if status == "aborted" {
		_, err = s.Conn.Exec(ctx, "INSERT INTO pgfanout.lost_adopted_transactions VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
			s.ID, adopted.LocalXID, adopted.PublisherXID)
	}
	if err != nil {
		return err
	}
	return s.DeleteAdopted(ctx, adopted.LSN)
}

// DeleteAdopted stops tracking an adopted transaction.
func (s *Store) DeleteAdopted(ctx context.Context, lsn pg.LSN) error {
	_, err := s.Conn.Exec(ctx, "DELETE FROM pgfanout.adopted_transactions WHERE subscription_id = $1 AND prepare_lsn = $2", s.ID, int64(lsn))
	return err
}

// SetAdoptionSource records what the position is taken from, and reverses an earlier Clear.
func (s *Store) SetAdoptionSource(ctx context.Context, source string) error {
	_, err := s.Conn.Exec(ctx, "UPDATE pgfanout.subscriptions SET adopted_from = $2, is_dropped = false, may_replace_rows = false WHERE id = $1", s.ID, source)
	return err
}

// ReadAdoptionSource returns the value of SetAdoptionSource, or "".
func (s *Store) ReadAdoptionSource(ctx context.Context) (source string, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT coalesce(adopted_from, '') FROM pgfanout.subscriptions WHERE id = $1", s.ID).Scan(&source)
	return source, err
}
