package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// maxListedCount limits the tables that one finding names.
const maxListedCount = 5

// checkConsumer examines a consumer's slice, and its role. Only the privileges of that role confine the consumer's SQL.
func (c *checker) checkConsumer(ctx context.Context, consumer *config.Consumer) (summary string, err error) {
	if !c.config.HasPgoutputAddress() {
		c.addFinding(SeverityError, "no relay accepts its connections", `add pgoutput_address = "127.0.0.1:7432" to a [[relay]]`)
	}
	targets, err := c.publisher.ResolveTargets(&config.Subscription{Publications: consumer.Publications})
	if err != nil {
		c.addEncodedFinding(SeverityError, err.Error(), "")
	}
	for index := range targets {
		if err := targets[index].Check(); err != nil {
			c.addEncodedFinding(SeverityError, resolveObjectNames(ctx, c.publisher.Conn, err.Error()), "")
		} else if err := targets[index].CheckTypes(); err != nil {
			c.addEncodedFinding(SeverityWarning, "only NULL can be replicated in "+err.Error(), "")
		}
	}
	if _, _, err := publisher.CheckConsumerView(ctx, c.publisher.Conn); errors.Is(err, publisher.ErrConsumerSchema) {
		c.addFinding(SeverityWarning, err.Error(), "as a superuser, drop any such schema, and run CREATE SCHEMA "+publisher.ConsumerSchema+" AUTHORIZATION RELAY_ROLE;")
	} else if err != nil {
		return "", err
	}
	if err := c.config.RequireConsumerKeys(consumer); err != nil {
		return "", err
	}
	conn, err := publisher.Connect(ctx, consumer.DSN)
	if err != nil {
		return "", fmt.Errorf("connect with its dsn: %w", err)
	}
	defer sqlconn.Close(conn)
	role, err := c.checkConsumerRole(ctx, conn, consumer)
	if role != "" {
		err = c.checkConsumerPrivileges(ctx, conn, role, targets)
	}
	return fmt.Sprintf("may stream %d tables", len(targets)), err
}

// checkConsumerRole returns the quoted role, or "" if a finding makes its privileges on tables irrelevant.
func (c *checker) checkConsumerRole(ctx context.Context, conn *pgx.Conn, consumer *config.Consumer) (role string, err error) {
	const identitySQL = "SELECT pg_postmaster_start_time()::text || ' ' || (SELECT oid FROM pg_database WHERE datname = current_database()), session_user"
	var expected, actual, relayRole string
	if err = c.publisher.Conn.QueryRow(ctx, identitySQL).Scan(&expected, &relayRole); err == nil {
		err = conn.QueryRow(ctx, identitySQL).Scan(&actual, &role)
	}
	if err != nil {
		return "", err
	}
	if actual != expected {
		c.addFinding(SeverityError, "its dsn does not lead to the publisher's database", "copy the hosts and the dbname of publisher.dsn to the consumer's dsn")
		return "", nil
	}
	var privilegedRoles, ownedPublications []string
	err = conn.QueryRow(ctx, `SELECT ARRAY(SELECT rolname::text FROM pg_roles WHERE pg_has_role(oid, 'MEMBER') AND (rolsuper OR rolreplication OR rolcreaterole OR rolname = $1
			OR rolname IN ('pg_read_server_files', 'pg_write_server_files', 'pg_execute_server_program')) ORDER BY rolname <> session_user, 1),
		ARRAY(SELECT pubname::text FROM pg_publication WHERE pubname = ANY ($2) AND pg_has_role(pubowner, 'MEMBER') ORDER BY 1)`,
		c.publisher.DecodeText(relayRole), consumer.Publications).Scan(&privilegedRoles, &ownedPublications)
	if len(privilegedRoles) > 0 {
		c.addFinding(SeverityWarning, fmt.Sprintf("its SQL can read beyond its publications, because its dsn has the privileges of role %q, "+
			"which is the relay's role or an administrative role", privilegedRoles[0]), "create a role with only LOGIN and SELECT on the published columns, and name that role in the consumer's dsn")
		return "", err
	}
	for _, name := range ownedPublications {
		c.addFinding(SeverityWarning, fmt.Sprintf("it can widen publication %q, because its role owns that publication", name),
			fmt.Sprintf("ALTER PUBLICATION %s OWNER TO OTHER_ROLE;", pg.QuoteIdentifier(name)))
	}
	return pg.QuoteIdentifier(role), err
}

// tableAccess is what a role may read of one relation.
type tableAccess struct {
	OID  pg.OID
	Name string // quoted
	// ReachableNumbers has the columns that the role may select, also after SET ROLE, and DirectNumbers those that a copy can select.
	ReachableNumbers, DirectNumbers []int16
	HasRowSecurity                  bool
	// ReachableNames are the names of ReachableNumbers. LeafOIDs has the leaves of a partitioned table, and otherwise the relation itself.
	ReachableNames []string
	LeafOIDs       []pg.OID
}

// isConfinedTo reports whether the role reads through the relation only what target publishes of one of its leaves.
func (a *tableAccess) isConfinedTo(target *publication.Target, decodeText func(string) string) bool {
	return target != nil && (target.CopyFilters == nil || a.HasRowSecurity) && !slices.ContainsFunc(a.ReachableNames, func(name string) bool {
		return !slices.ContainsFunc(target.Table.Columns, func(column schema.Column) bool { return decodeText(column.Name) == name })
	})
}

// tableAccessSQL omits the catalogs and the views of extensions, which every role may read.
const tableAccessSQL = `WITH reachable AS (SELECT oid FROM pg_roles WHERE pg_has_role(oid, 'MEMBER'))
	SELECT c.oid::int8, c.oid::regclass::text,
		reachable_numbers,
		ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
			AND has_column_privilege(c.oid, attnum, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')),
		row_security_active(c.oid), reachable_names,
		ARRAY(WITH RECURSIVE tree (oid, kind) AS (SELECT c.oid, c.relkind UNION ALL
				SELECT child.oid, child.relkind FROM tree JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class child ON child.oid = inhrelid WHERE kind = 'p')
			SELECT oid::int8 FROM tree WHERE kind <> 'p')
	FROM pg_class c, LATERAL (SELECT array_agg(attnum) AS reachable_numbers, array_agg(attname::text) AS reachable_names FROM pg_attribute
		WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND EXISTS (
			SELECT FROM reachable r WHERE has_column_privilege(r.oid, c.oid, attnum, 'SELECT') AND has_schema_privilege(r.oid, relnamespace, 'USAGE'))) reachable_columns
	WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't' AND relnamespace::regnamespace::text <> '` + publisher.ConsumerSchema + `'
		AND (relkind = 'r' OR NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'))
	ORDER BY 2`

func (c *checker) checkConsumerPrivileges(ctx context.Context, conn *pgx.Conn, role string, targets []publication.Target) error {
	rows, _ := conn.Query(ctx, tableAccessSQL) // CollectRows returns the error
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[tableAccess])
	byOID := map[pg.OID]*publication.Target{}
	isCovered := map[pg.OID]bool{} // the partitions whose rows and columns are all published as those of an ancestor
	for index := range targets {
		target := &targets[index]
		byOID[target.Table.OID] = target
		for _, source := range target.Sources {
			isCovered[source.Table.OID] = target.CopyFilters == nil && len(source.Table.Columns) == len(target.Table.Columns)
		}
	}
	var outside, wider, unfiltered, unreadable []string
	for _, table := range tables {
		target := byOID[table.OID]
		if target == nil {
			isOutside := func(leaf pg.OID) bool {
				return !isCovered[leaf] && !table.isConfinedTo(byOID[leaf], c.publisher.DecodeText)
			}
			if len(table.ReachableNumbers) > 0 && slices.ContainsFunc(table.LeafOIDs, isOutside) {
				outside = append(outside, table.Name)
			}
			continue
		}
		if slices.ContainsFunc(table.ReachableNumbers, func(number int16) bool { return target.Table.FindColumnByNumber(number) < 0 }) {
			wider = append(wider, table.Name)
		}
		if len(table.ReachableNumbers) > 0 && target.CopyFilters != nil && !table.HasRowSecurity {
			unfiltered = append(unfiltered, table.Name)
		}
		for _, column := range target.Table.Columns {
			if !slices.Contains(table.DirectNumbers, column.Number) {
				unreadable = append(unreadable, table.Name)
				break
			}
		}
	}
	c.addTableFinding("its SQL can read %s, outside its publications", outside, "REVOKE SELECT ON %s FROM "+escapePercent(role)+"; -- or from the role through which it has the privilege")
	c.addTableFinding("its SQL can read unpublished columns of %s", wider, "REVOKE SELECT ON %s FROM "+escapePercent(role)+"; and grant SELECT on the published columns")
	c.addTableFinding("its SQL can read the rows outside the row filter of %s", unfiltered, "enable row security on %s, and give role "+escapePercent(role)+" a policy with the row filter")
	c.addTableFinding("it cannot copy the initial rows of %s", unreadable, "grant role "+escapePercent(role)+" SELECT on the published columns of %s, and USAGE on the schema")
	return err
}

func escapePercent(text string) string { return strings.ReplaceAll(text, "%", "%%") }

// addTableFinding adds a warning unless names is empty. Each format has one verb, for a list of tables.
func (c *checker) addTableFinding(messageFormat string, names []string, fixFormat string) {
	if len(names) == 0 {
		return
	}
	list := strings.Join(names[:min(len(names), maxListedCount)], ", ")
	fix := fmt.Sprintf(fixFormat, list)
	if len(names) > maxListedCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxListedCount)
	}
	c.addFinding(SeverityWarning, fmt.Sprintf(messageFormat, list), fix)
}
