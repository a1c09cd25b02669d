package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// SliceRemoval is what has been recorded since a table was retired. It is the zero value for any other table.
type SliceRemoval struct {
	// Version is the publisher's table when it left the slice, or nil.
	Version *schema.SliceTable
	// SavedColumns lists the replicated columns if another table has a copy of the rows.
	SavedColumns []string
}

// AddSliceRemoval follows the retirement of table.
func (s *Store) AddSliceRemoval(ctx context.Context, table pg.OID, sliceRemoval SliceRemoval) error {
	var definition []byte
	if sliceRemoval.Version != nil {
		definition = entry.AppendSchemaChange(nil, []schema.TableChange{{Before: sliceRemoval.Version}})
	}
	_, err := s.Conn.Exec(ctx, `INSERT INTO pgfanout.departures (ownership_id, definition, saved_columns)
		SELECT id, $3, $4 FROM pgfanout.get_ownership($1, $2::oid) WHERE state = 'retired'`, s.ID, table, definition, sliceRemoval.SavedColumns)
	return err
}

const sliceRemovalSQL = `WITH records AS MATERIALIZED (SELECT id, state FROM pgfanout.owned_objects WHERE subscription_id = $1 AND table_oid = $2::oid),
	valid AS MATERIALIZED (SELECT * FROM pgfanout.departures WHERE format_version = 1
		AND ownership_id = ANY (ARRAY(SELECT id FROM records WHERE id > ALL (SELECT id FROM records WHERE state <> 'retired'))))
SELECT (SELECT definition FROM valid WHERE definition IS NOT NULL ORDER BY ownership_id LIMIT 1), (SELECT saved_columns FROM valid WHERE saved_columns IS NOT NULL LIMIT 1)`

// ReadSliceRemoval combines what AddSliceRemoval has stored since table was last in the slice.
func (id ID) ReadSliceRemoval(ctx context.Context, conn *pgx.Conn, table pg.OID) (sliceRemoval SliceRemoval, err error) {
	var definition []byte
	if err = conn.QueryRow(ctx, sliceRemovalSQL, id, table).Scan(&definition, &sliceRemoval.SavedColumns); definition == nil {
		return sliceRemoval, err
	}
	changes, err := entry.ParseSchemaChange(definition)
	if err == nil && len(changes) == 1 {
		sliceRemoval.Version = changes[0].Before
	}
	return sliceRemoval, err
}
