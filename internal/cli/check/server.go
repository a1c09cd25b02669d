package check

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/sqlconn"
)

// server holds the properties of a publisher or a subscriber. Role and Database are quoted.
type server struct {
	// Instance identifies a running cluster. A system identifier would not, because copies share it.
	Instance                                      string
	Role, Database                                string
	MajorVersion, MaxPreparedCount                int
	MaxConnectionCount                            int // without those reserved for superusers
	MaxLockCount                                  int // max_locks_per_transaction
	IsStandby, HasFsync, CanSetReplicationRole    bool
	CanWriteOwnSchema, HasEnabledNativeSubscriber bool
}

func readServer(ctx context.Context, conn *pgx.Conn) (server, error) {
	const query = `
		SELECT extract(epoch FROM pg_postmaster_start_time()) || ':' || current_setting('port'),
			quote_ident(current_user), quote_ident(current_database()),
			current_setting('server_version_num')::int / 10000, current_setting('max_prepared_transactions')::int,
			current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int,
			current_setting('max_locks_per_transaction')::int,
			pg_is_in_recovery(), current_setting('fsync')::bool, has_parameter_privilege('session_replication_role', 'SET'),
			coalesce((SELECT has_schema_privilege(oid, 'USAGE') AND has_schema_privilege(oid, 'CREATE') FROM pg_namespace WHERE nspname = 'pgfanout'),
				has_database_privilege(current_database(), 'CREATE')),
			EXISTS (SELECT FROM pg_subscription s JOIN pg_database d ON d.oid = s.subdbid WHERE s.subenabled AND d.datname = current_database())`
	rows, _ := conn.Query(ctx, query) // CollectOneRow returns the error
	properties, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[server])
	if err != nil {
		return server{}, fmt.Errorf("read the settings of PostgreSQL %s (15 to 19 are supported): %w", conn.PgConn().ParameterStatus("server_version"), err)
	}
	return properties, nil
}

// checkReplicationAccess examines what only a physical replication connection needs.
func (c *checker) checkReplicationAccess(ctx context.Context, conn *pgx.Conn) error {
	if CountErrors(c.findings) == 0 {
		replicationConfig := conn.Config().Config.Copy()
		replicationConfig.ValidateConnect = nil // it runs SQL, which a physical connection rejects
		sqlconn.ConfigureReplication(replicationConfig, sqlconn.Settings{"application_name": "pgfanout check"})
		replication, err := pgconn.ConnectConfig(ctx, replicationConfig)
		if err != nil {
			c.addFinding(SeverityError, "a physical replication connection fails: "+err.Error(),
				fmt.Sprintf("add `host replication %s RELAY_ADDRESS/32 scram-sha-256` to pg_hba.conf and reload; max_wal_senders must have a free entry", c.primary.Role))
		} else {
			sqlconn.Close(replication)
		}
	}
	const query = `SELECT current_setting('max_replication_slots')::int, count(*) FILTER (WHERE slot_name NOT LIKE 'pgfanout%') FROM pg_replication_slots`
	var limit, otherCount int
	if err := conn.QueryRow(ctx, query).Scan(&limit, &otherCount); err != nil {
		return err
	}
	if required := otherCount + len(c.config.Relays) + 1; limit > 0 && limit < required {
		c.addFinding(SeverityError, fmt.Sprintf("max_replication_slots is %d, but the relays and %d other slots need %d, "+
			"including a free one without which a crash can undo the relays' positions and lose every subscription's slot", limit, otherCount, required),
			formatRestartFix("max_replication_slots", required))
	}
	return nil
}

func formatRestartFix(setting string, value int) string {
	return fmt.Sprintf("ALTER SYSTEM SET %s = %d; then restart the server", setting, value)
}
