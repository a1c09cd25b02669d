package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// Departure is what has been recorded since a table was retired. It is the zero value for any other table.
type Departure struct {
	// Version is the publisher's table when it left the slice, or nil.
	Version *schema.SliceTable
	// SavedColumns lists the replicated columns if another table has a copy of the rows.
	SavedColumns []string
}

// AddDeparture follows the retirement of table.
func (s *Store) AddDeparture(ctx context.Context, table pg.OID, departure Departure) error {
	var definition []byte
	if departure.Version != nil {
		definition = entry.AppendSchemaChange(nil, []schema.TableChange{{Before: departure.Version}})
	}
	_, err := s.Conn.Exec(ctx, `INSERT INTO pgfanout.departures (ownership_id, definition, saved_columns)
		SELECT id, $3, $4 FROM pgfanout.get_ownership($1, $2::oid) WHERE state = 'retired'`, s.ID, table, definition, departure.SavedColumns)
	return err
}

const departureSQL = `WITH records AS MATERIALIZED (SELECT id, state FROM pgfanout.owned_objects WHERE subscription_id = $1 AND table_oid = $2::oid),
	valid AS MATERIALIZED (SELECT * FROM pgfanout.departures WHERE format_version = 1
		AND ownership_id = ANY (ARRAY(SELECT id FROM records WHERE id > ALL (SELECT id FROM records WHERE state <> 'retired'))))
SELECT (SELECT definition FROM valid WHERE definition IS NOT NULL ORDER BY ownership_id LIMIT 1), (SELECT saved_columns FROM valid WHERE saved_columns IS NOT NULL LIMIT 1)`

// ReadDeparture combines what AddDeparture has stored since table was last in the slice.
func (id ID) ReadDeparture(ctx context.Context, conn *pgx.Conn, table pg.OID) (departure Departure, err error) {
	var definition []byte
	if err = conn.QueryRow(ctx, departureSQL, id, table).Scan(&definition, &departure.SavedColumns); definition == nil {
		return departure, err
	}
	changes, err := entry.ParseSchemaChange(definition)
	if err == nil && len(changes) == 1 {
		departure.Version = changes[0].Before
	}
	return departure, err
}
