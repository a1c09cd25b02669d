package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// DroppedObject is an object of the subscriber's own that repair SQL has dropped and could not create again.
type DroppedObject struct {
	ID                     int64
	Description, CreateSQL string
}

// GetDroppedObjectSQL returns the statement that saves an object until the next schema change of table.
func GetDroppedObjectSQL(table pg.OID, descriptionExpression, statementExpression string) string {
	return fmt.Sprintf("INSERT INTO pgfanout.dropped_objects (table_oid, description, statement) VALUES (%d, %s, %s)", table, descriptionExpression, statementExpression)
}

// LockDroppedObjects returns the objects of a table and of its ancestors that no applier has attempted to create, in the
// order of their creation. It skips those of a prepared transaction.
func (s *Store) LockDroppedObjects(ctx context.Context, table schema.TableName) ([]DroppedObject, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT id, description, statement FROM pgfanout.dropped_objects WHERE error IS NULL AND table_oid = ANY (ARRAY(
			WITH RECURSIVE tree (member) AS (SELECT to_regclass($1)::oid UNION SELECT inhparent FROM tree JOIN pg_inherits ON inhrelid = member) TABLE tree))
		ORDER BY id FOR UPDATE SKIP LOCKED`, table.Quote()) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[DroppedObject])
}

// FinishDroppedObject records why an object could not be created, or forgets it if cause is "".
func (s *Store) FinishDroppedObject(ctx context.Context, id int64, cause string) error {
	_, err := s.Conn.Exec(ctx, `WITH created AS (DELETE FROM pgfanout.dropped_objects WHERE id = $1 AND $2 = '')
		UPDATE pgfanout.dropped_objects SET error = $2 WHERE id = $1 AND $2 <> ''`, id, cause)
	return err
}
