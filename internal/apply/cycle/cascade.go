package cycle

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// cascade is a table that comes from a built-in subscription, and can leave the subscriber through a logical slot.
type cascade struct {
	Table, Origin, SlotName string
}

// cascadesSQL returns the cascades of the tables $1 with the origins $2. A built-in subscription reads a permanent slot of
// pgoutput, and the slots of its table synchronization have the same consumer. The functions that list a partition
// tree or a publication's tables would wait for locks. A table that is yet to be created may join a published schema.
const cascadesSQL = `
	SELECT DISTINCT ON (origin, slot_name) name, origin, slot_name::text FROM unnest($1::text[], $2::text[]) t (name, origin), pg_replication_slots s
	WHERE database = current_database() AND plugin = 'pgoutput' AND NOT temporary AND slot_name !~ '^pg_[0-9]+_sync_[0-9]+_[0-9]+$' AND %s
		AND (EXISTS (SELECT FROM pg_publication WHERE puballtables) OR to_regclass(name) IS NULL AND EXISTS (SELECT FROM pg_publication_namespace) OR EXISTS (
			WITH RECURSIVE
				ancestors (oid) AS (SELECT to_regclass(name)::oid UNION SELECT inhparent FROM pg_inherits JOIN ancestors ON inhrelid = oid),
				descendants (oid) AS (SELECT to_regclass(name)::oid UNION SELECT inhrelid FROM pg_inherits JOIN descendants ON inhparent = oid)
			SELECT FROM (TABLE ancestors UNION TABLE descendants) family JOIN pg_class c USING (oid)
			WHERE EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = c.oid) OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnnspid = relnamespace)))
	ORDER BY origin, slot_name, name`

// HasAcceptedCascades reports whether the subscriber has the table of the operator's confirmations.
func HasAcceptedCascades(ctx context.Context, subscriber *pgx.Conn) (exists bool, err error) {
	err = subscriber.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_tables WHERE schemaname = 'pgfanout' AND tablename = 'accepted_cascades')").Scan(&exists)
	return exists, err
}

// listCascades returns one table for each pair of an origin and a slot that the operator has not accepted.
func listCascades(ctx context.Context, subscriber *pgx.Conn, tables []protocol.TableOrigins) ([]cascade, error) {
	var names, origins []string
	for _, table := range tables {
		for _, origin := range table.Origins {
			if isSlot(origin) {
				names = append(names, table.Table)
				origins = append(origins, string(origin))
			}
		}
	}
	condition := "true"
	if exists, err := HasAcceptedCascades(ctx, subscriber); err != nil {
		return nil, err
	} else if exists {
		condition = "NOT EXISTS (SELECT FROM pgfanout.accepted_cascades a WHERE (a.origin, a.slot_name) = (t.origin, s.slot_name::text COLLATE \"default\"))"
	}
	rows, _ := subscriber.Query(ctx, fmt.Sprintf(cascadesSQL, condition), names, origins) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[cascade])
}

// RequireAccepted returns a failure if one of tables, for which FindRoute returned r, is in a cascade that the operator has not accepted.
func (r Route) RequireAccepted(ctx context.Context, subscriber *pgx.Conn, tables []protocol.TableOrigins) error {
	if r.id == 0 {
		return nil
	}
	cascades, err := listCascades(ctx, subscriber, tables)
	if err != nil || len(cascades) == 0 {
		return err
	}
	statement := "INSERT INTO pgfanout.accepted_cascades VALUES "
	for index, current := range cascades {
		if index > 0 {
			statement += ", "
		}
		statement += fmt.Sprintf("(%s, %s)", pg.QuoteLiteral(current.Origin), pg.QuoteLiteral(current.SlotName))
	}
	first := cascades[0]
	return failure.New(failure.CodePossibleCycle, "possible replication cycle: table %s comes from a built-in subscription (%s), and this subscriber publishes it to the consumer of slot %s",
		first.Table, first.Origin, first.SlotName).WithRepairSQL(statement + " ON CONFLICT DO NOTHING")
}
