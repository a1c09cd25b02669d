package publisher

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
)

const (
	// ConsumerSchema precedes pg_catalog in a consumer's search_path. The schema pgfanout cannot, because its tables would hide the user's.
	ConsumerSchema = "pgfanout_consumers"
	// ConsumerSetting names the consumer whose slots the view shows. It is no secret: every role may read the native view too.
	ConsumerSetting = "pgfanout.consumer"

	consumerView = ConsumerSchema + ".pg_replication_slots"
)

// consumerViewSQL has the columns of PostgreSQL 18's pg_replication_slots. It decodes what encodeSlot writes.
const consumerViewSQL = `CREATE OR REPLACE VIEW ` + consumerView + ` WITH (security_barrier) AS
	SELECT split_part(s.name, '/', 2)::name AS slot_name, 'pgoutput'::name AS plugin, 'logical'::text AS slot_type, d.oid AS datoid, d.datname AS database,
		consumer ? 'temporary' AS temporary, consumer ? 'holder' AS active, NULL::int AS active_pid, NULL::xid AS xmin, NULL::xid AS catalog_xmin,
		CASE WHEN NOT is_lost THEN restart_lsn END AS restart_lsn, nullif(confirmed_lsn, '0/0') AS confirmed_flush_lsn,
		CASE WHEN is_lost THEN 'lost' ELSE 'reserved' END AS wal_status, NULL::bigint AS safe_wal_size,
		consumer ? 'two_phase' AS two_phase, (consumer->>'two_phase_lsn')::pg_lsn AS two_phase_at, NULL::timestamptz AS inactive_since,
		false AS conflicting, CASE WHEN is_lost THEN 'wal_removed' END AS invalidation_reason, true AS failover, false AS synced
	FROM pgfanout.slots s, pg_database d, LATERAL (SELECT state = 'lost' AS is_lost,
		coalesce(CASE WHEN state <> 'lost' THEN nullif(split_part(lost_reason, '` + consumerSeparator + `', 2), '') END, '{}')::jsonb AS consumer) decoded
	WHERE d.datname = current_database() AND starts_with(s.name, current_setting('` + ConsumerSetting + `', true) || '/');
	GRANT SELECT ON ` + consumerView + ` TO PUBLIC; GRANT USAGE ON SCHEMA ` + ConsumerSchema + ` TO PUBLIC`

// ErrConsumerSchema reports that conn's role cannot provide the view of the consumers' slots.
var ErrConsumerSchema = errors.New("the view pg_replication_slots and the SQL functions for slots lack the slots of a consumer, because the relay's role neither owns nor may create the schema " + ConsumerSchema)

// CheckConsumerView returns ErrConsumerSchema unless the view exists or can be created. It does not trust a schema of
// another role, who could hide any catalog or function from the consumers.
func CheckConsumerView(ctx context.Context, conn *pgx.Conn) (hasSchema, hasView bool, err error) {
	var isUsable bool
	err = conn.QueryRow(ctx, `SELECT n.oid IS NOT NULL, EXISTS (SELECT FROM pg_class WHERE relnamespace = n.oid AND relname = 'pg_replication_slots'),
			CASE WHEN n.oid IS NULL THEN has_database_privilege(current_database(), 'CREATE') ELSE pg_get_userbyid(nspowner) = current_user END
		FROM (SELECT) one_row LEFT JOIN pg_namespace n ON nspname = $1`, ConsumerSchema).Scan(&hasSchema, &hasView, &isUsable)
	if err == nil && !isUsable {
		err = ErrConsumerSchema
	}
	return hasSchema, hasView, err
}

// CreateConsumerView also creates the functions for slots. It writes nothing if the view exists.
func CreateConsumerView(ctx context.Context, conn *pgx.Conn) error {
	if _, hasView, err := CheckConsumerView(ctx, conn); hasView || err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, publisherSchema.LockSQL+";"+sqlconn.FormatEventTriggerSuppression(true)); err != nil {
			return err
		}
		hasSchema, _, err := CheckConsumerView(ctx, conn)
		if err == nil && !hasSchema {
			_, err = tx.Exec(ctx, "CREATE SCHEMA "+ConsumerSchema)
		}
		if err == nil {
			_, err = tx.Exec(ctx, consumerViewSQL+";"+consumerFunctionsSQL)
		}
		return err
	})
}

// dropConsumerView reverses CreateConsumerView. It keeps a schema that has other objects.
func dropConsumerView(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SET LOCAL lock_timeout = '10s';"+sqlconn.FormatEventTriggerSuppression(true)+`DO $$ BEGIN
		IF EXISTS (SELECT FROM pg_namespace WHERE nspname = '`+ConsumerSchema+`' AND pg_has_role(nspowner, 'USAGE')) THEN
			DROP VIEW IF EXISTS `+consumerView+`;
			DROP FUNCTION IF EXISTS `+consumerFunctions+`;
			BEGIN DROP SCHEMA `+ConsumerSchema+`; EXCEPTION WHEN dependent_objects_still_exist THEN END;
		END IF; END $$`)
	if err != nil {
		return fmt.Errorf("drop the schema %s: %w", ConsumerSchema, err)
	}
	return nil
}
