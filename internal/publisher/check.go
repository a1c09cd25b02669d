package publisher

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// SubjectWALLevel is the Subject of the finding that wal_level is not logical.
const SubjectWALLevel = "wal_level"

// SubjectSlotLimit is the Subject of the finding that max_slot_wal_keep_size is not set.
const SubjectSlotLimit = "max_slot_wal_keep_size"

// Finding is a property of the publisher that prevents replication.
type Finding struct {
	Subject string // the setting or privilege
	Problem string
	Fix     string
}

func (f Finding) Error() string { return f.Problem + "; fix: " + f.Fix }

// IsSetting reports whether the finding concerns a setting, which each host has for itself.
func (f Finding) IsSetting() bool { return strings.HasPrefix(f.Fix, "ALTER SYSTEM") }

// serverProperties holds the input of Check. The names of the role and the database are quoted.
type serverProperties struct {
	MajorVersion, BlockSize, WALBlockSize                     int
	MaxWALSenders, MaxReplicationSlots                        int
	WALLevel, MaxSlotWALKeepSize, SynchronousStandbyNames     string
	Role, Database                                            string
	HasFullPageWrites, CanReplicate, CanReadStatistics        bool
	HasSchema, CanCreateSchema, CanUseSchema, CanUseOwnTables bool
}

const propertiesQuery = `
	SELECT current_setting('server_version_num')::int / 10000, current_setting('block_size')::int, current_setting('wal_block_size')::int,
		current_setting('max_wal_senders')::int, current_setting('max_replication_slots')::int,
		current_setting('wal_level'), current_setting('max_slot_wal_keep_size'), current_setting('synchronous_standby_names'),
		quote_ident(current_user), quote_ident(current_database()),
		current_setting('full_page_writes')::bool, (SELECT rolsuper OR rolreplication FROM pg_roles WHERE rolname = current_user),
		pg_has_role('pg_read_all_stats', 'USAGE'),
		n.oid IS NOT NULL, has_database_privilege(current_database(), 'CREATE'),
		coalesce(has_schema_privilege(n.oid, 'USAGE') AND (has_schema_privilege(n.oid, 'CREATE') OR EXISTS (SELECT FROM pg_class WHERE relnamespace = n.oid)), false),
		NOT EXISTS (
			SELECT FROM pg_class c, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege
			WHERE c.relnamespace = n.oid AND c.relkind = 'r' AND NOT has_table_privilege(c.oid, privilege))
	FROM (SELECT) one LEFT JOIN pg_namespace n ON n.nspname = 'pgfanout'`

// Check returns every setting and privilege of conn's server and role that a relay cannot work
// with. It changes nothing.
func Check(ctx context.Context, conn *pgx.Conn) ([]Finding, error) {
	rows, _ := conn.Query(ctx, propertiesQuery) // CollectOneRow returns the error
	properties, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[serverProperties])
	if err != nil {
		return nil, fmt.Errorf("read the publisher's settings: %w", err)
	}
	return properties.listFindings(), nil
}

func (p *serverProperties) listFindings() []Finding {
	const reload, restart = " SELECT pg_reload_conf();", " then restart the server"
	var findings []Finding
	require := func(isMet bool, subject, problem, fix string) {
		if !isMet {
			findings = append(findings, Finding{Subject: subject, Problem: problem, Fix: fix})
		}
	}
	require(p.MajorVersion >= pg.MinMajorVersion && p.MajorVersion <= pg.MaxMajorVersion, "server_version",
		fmt.Sprintf("the publisher runs PostgreSQL %d", p.MajorVersion), fmt.Sprintf("use PostgreSQL %d to %d", pg.MinMajorVersion, pg.MaxMajorVersion))
	require(p.BlockSize == 8192 && p.WALBlockSize == 8192, "block_size",
		fmt.Sprintf("the publisher has block_size = %d and wal_block_size = %d", p.BlockSize, p.WALBlockSize), "use a build with 8192 for both")
	require(p.WALLevel == "logical", SubjectWALLevel,
		"the publisher has wal_level = "+p.WALLevel, "ALTER SYSTEM SET wal_level = logical;"+restart)
	require(p.HasFullPageWrites, "full_page_writes",
		"the publisher has full_page_writes = off, so its WAL does not describe catalog changes completely",
		"ALTER SYSTEM SET full_page_writes = on;"+reload+" CHECKPOINT;")
	require(p.MaxSlotWALKeepSize != "-1", SubjectSlotLimit,
		"the publisher has max_slot_wal_keep_size = -1, so a stopped relay would retain WAL without limit",
		"ALTER SYSTEM SET max_slot_wal_keep_size = '100GB';"+reload)
	require(p.MaxWALSenders > 0, "max_wal_senders",
		"the publisher has max_wal_senders = 0", "ALTER SYSTEM SET max_wal_senders = 10;"+restart)
	require(p.MaxReplicationSlots > 0, "max_replication_slots",
		"the publisher has max_replication_slots = 0", "ALTER SYSTEM SET max_replication_slots = 10;"+restart)
	require(p.CanReplicate, "REPLICATION",
		"role "+p.Role+" lacks the REPLICATION attribute", "ALTER ROLE "+p.Role+" REPLICATION;")
	require(p.SynchronousStandbyNames == "" || p.CanReadStatistics, "pg_read_all_stats",
		"role "+p.Role+" cannot read the positions of the synchronous standbys", "GRANT pg_read_all_stats TO "+p.Role+";")
	require(p.HasSchema || p.CanCreateSchema, "CREATE",
		"role "+p.Role+" cannot create the schema pgfanout in database "+p.Database, "CREATE SCHEMA pgfanout AUTHORIZATION "+p.Role+";")
	require(!p.HasSchema || (p.CanUseSchema && p.CanUseOwnTables), "USAGE",
		"role "+p.Role+" cannot write to the schema pgfanout",
		"GRANT ALL ON SCHEMA pgfanout TO "+p.Role+"; GRANT ALL ON ALL TABLES IN SCHEMA pgfanout TO "+p.Role+";")
	return findings
}
