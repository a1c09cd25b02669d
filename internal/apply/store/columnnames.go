package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// RecordNames stores the present names of the recorded columns and enum labels, by which a restore finds them again. conn must be outside a transaction.
func RecordNames(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pgfanout.record_column_names(), pgfanout.record_label_names()")
	return err
}

// AddColumnNames is RecordNames for the columns of table and its ancestors, in the transaction that has altered them.
func (s *Store) AddColumnNames(ctx context.Context, table pg.OID) error {
	_, err := s.Conn.Exec(ctx, "SELECT pgfanout.add_column_names($1)", table)
	return err
}

// RebindRestoredColumns must precede any use of the records of columns, because a dump and restore changes OIDs and attnums.
func (s *Store) RebindRestoredColumns(ctx context.Context) error {
	if _, err := s.Conn.Exec(ctx, "SELECT pgfanout.rebind_restored_columns()"); err != nil {
		return err
	}
	return RecordNames(ctx, s.Conn)
}
