package store

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// DroppedObject is an object of the subscriber's own that repair SQL has dropped and could not create again.
type DroppedObject struct {
	ID                     int64
	Description, CreateSQL string
}

// DropCause is the schema change for which repair SQL drops objects.
type DropCause struct {
	Subscription ID
	Table        pg.OID
	LSN          pg.LSN // of the transaction; 0 for a copy
}

// GetDroppedObjectSQL returns the statement that saves an object until the applier has performed cause.
func GetDroppedObjectSQL(cause DropCause, descriptionExpression, statementExpression string) string {
	return fmt.Sprintf("INSERT INTO pgfanout.dropped_objects (subscription_id, table_oid, lsn, description, statement) VALUES (%d, %d, '%s', %s, %s)",
		cause.Subscription, cause.Table, cause.LSN, descriptionExpression, statementExpression)
}

// HasDroppedObjects reports whether any object is left to the subscription's applier.
func (s *Store) HasDroppedObjects(ctx context.Context) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.dropped_objects WHERE NOT is_manual AND subscription_id = $1)", s.ID).Scan(&exists)
	return exists, err
}

// LockAbandonedObjects returns the objects whose schema change precedes appliedLSN, and so was rolled back or skipped.
func (s *Store) LockAbandonedObjects(ctx context.Context, appliedLSN pg.LSN) ([]DroppedObject, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT id, description, statement FROM pgfanout.dropped_objects
		WHERE NOT is_manual AND subscription_id = $1 AND lsn > '0/0' AND lsn < $2::text::pg_lsn ORDER BY id FOR UPDATE SKIP LOCKED`, s.ID, appliedLSN.String()) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[DroppedObject])
}

// LockDroppedObjects returns the objects of a table and of its ancestors that are left to an applier, in the
// order of their creation. It skips those of a prepared transaction.
func (s *Store) LockDroppedObjects(ctx context.Context, table schema.TableName) ([]DroppedObject, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT id, description, statement FROM pgfanout.dropped_objects WHERE NOT is_manual AND table_oid = ANY (ARRAY(
			WITH RECURSIVE tree (member) AS (SELECT to_regclass($1)::oid UNION SELECT inhparent FROM tree JOIN pg_inherits ON inhrelid = member) TABLE tree))
		ORDER BY id FOR UPDATE SKIP LOCKED`, table.Quote()) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[DroppedObject])
}

// DeleteDroppedObject records that an object exists again.
func (s *Store) DeleteDroppedObject(ctx context.Context, id int64) error {
	_, err := s.Conn.Exec(ctx, "DELETE FROM pgfanout.dropped_objects WHERE id = $1", id)
	return err
}

// GetManualRestorationSQL returns the statement with which an operator lets the applier continue without objects.
func GetManualRestorationSQL(objects []DroppedObject) string {
	ids := make([]string, len(objects))
	for index, object := range objects {
		ids[index] = fmt.Sprint(object.ID)
	}
	return "UPDATE pgfanout.dropped_objects SET is_manual = true WHERE id IN (" + strings.Join(ids, ", ") + ")"
}
