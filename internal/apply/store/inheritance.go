package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// IsInheritanceUnchecked reports whether an earlier release has written the tables, and neither MarkInheritanceChecked
// nor pgfanout.keep_inheritance has run since. It also reads a store that Inspect has returned.
func (s *Store) IsInheritanceUnchecked(ctx context.Context) (isUnchecked bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.unchecked_inheritance WHERE subscription_id = $1)", s.ID).Scan(&isUnchecked)
	if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable) {
		err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.positions WHERE subscription_id = $1)", s.ID).Scan(&isUnchecked)
	}
	return isUnchecked, err
}

// MarkInheritanceChecked ends IsInheritanceUnchecked.
func (s *Store) MarkInheritanceChecked(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, "DELETE FROM pgfanout.unchecked_inheritance WHERE subscription_id = $1", s.ID)
	return err
}

// InheritingTable is an ordinary table of the subscriber that is no partition.
type InheritingTable struct {
	OID pg.OID
	schema.TableName
	ParentOIDs  []pg.OID
	HasChildren bool
	IsCreated   bool // by the subscription
	WasFollowed bool // see MarkFollowedChild
}

// ListInheritingTables returns those of names that can have an inheritance link. It locks none of them, and also reads a
// store that Inspect has returned.
func (s *Store) ListInheritingTables(ctx context.Context, names []schema.TableName) ([]InheritingTable, error) {
	var isCreated, wasFollowed string
	err := s.Conn.QueryRow(ctx, `SELECT
		CASE WHEN to_regclass('pgfanout.owned_objects') IS NULL THEN 'false' ELSE $1 END, CASE WHEN to_regclass('pgfanout.followed_children') IS NULL THEN 'false' ELSE $2 END`,
		fmt.Sprintf("(SELECT state FROM pgfanout.owned_objects WHERE subscription_id = %d AND table_oid = c.oid ORDER BY id + 0 DESC LIMIT 1) IS NOT DISTINCT FROM '%s'", s.ID, ObjectCreated),
		"EXISTS (SELECT FROM pgfanout.followed_children WHERE table_oid = c.oid)").Scan(&isCreated, &wasFollowed)
	if err != nil {
		return nil, err
	}
	quotedNames := make([]string, len(names))
	for index, name := range names {
		quotedNames[index] = name.Quote()
	}
	rows, _ := s.Conn.Query(ctx, `SELECT c.oid, nspname::text, relname::text, ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno),
			EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid), `+isCreated+`, `+wasFollowed+`
		FROM unnest($1::text[]) name JOIN pg_class c ON c.oid = to_regclass(name) JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind = 'r' AND NOT relispartition`, quotedNames) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[InheritingTable])
}
