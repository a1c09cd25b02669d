package sqlconn

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
)

// Settings holds the values of configuration parameters by name.
type Settings map[string]string

// commonSettings replace each default of a server, database or role that could change a result, end
// a session or weaken a commit. A value that a session has set also survives a reload of the server.
//
// TimeZone and the field order of DateStyle remain, because a subscriber's own defaults and triggers
// depend on them. No text that pgfanout sends or parses does.
var commonSettings = Settings{
	// The text form of values.
	"array_nulls":        "on",
	"bytea_output":       "hex",
	"DateStyle":          "ISO", // the other styles print time zone abbreviations, which are ambiguous
	"extra_float_digits": "3",
	"IntervalStyle":      "postgres",
	"lc_monetary":        "C",
	"xmlbinary":          "base64",
	"xmloption":          "content",

	// The meaning of a statement.
	"backslash_quote":             "safe_encoding",
	"constraint_exclusion":        "partition",
	"gin_fuzzy_search_limit":      "0",
	"quote_all_identifiers":       "off",
	"row_security":                "off",                 // a policy raises an error instead of hiding rows
	"search_path":                 "pg_catalog, pg_temp", // a function or operator in any other schema could be a better match
	"standard_conforming_strings": "on",
	"transform_null_equals":       "off",

	// Transactions.
	"client_min_messages":            "warning", // see RunDurably
	"default_transaction_deferrable": "off",
	"default_transaction_isolation":  "read committed",
	"default_transaction_read_only":  "off",
	"stats_fetch_consistency":        "cache",
	"synchronous_commit":             "on",

	// The end of a statement or session.
	"exit_on_error":                       "off",
	"idle_in_transaction_session_timeout": "0",
	"idle_session_timeout":                "0",
	"lock_timeout":                        "0",
	"statement_timeout":                   "0",
	// The server releases the locks and the snapshot of a client whose machine has failed.
	"tcp_keepalives_count":    "5",
	"tcp_keepalives_idle":     "10",
	"tcp_keepalives_interval": "3",
	"tcp_user_timeout":        "0", // it would also end a connection whose client reads slowly

	// Overhead.
	"jit":             "off",
	"plan_cache_mode": "auto",
}

// versionedSettings are like commonSettings, but only some versions of PostgreSQL have them.
var versionedSettings = Settings{
	"debug_parallel_query":             "off",
	"force_parallel_mode":              "off",
	"restrict_nonsystem_relation_kind": "",
	"transaction_timeout":              "0",
}

const (
	// settingsStatementCount is the number of statements of buildSettingsScript.
	settingsStatementCount = 2
	// setupTimeout limits the first query of a connection, unless the DSN has a longer connect_timeout.
	setupTimeout = ConnectTimeout / 2
)

// ErrPoolExhausted reports a login without an answer to the first query. A connection pooler accepts
// any login, and assigns a backend only for a query.
var ErrPoolExhausted = errors.New("the login succeeded but the first query timed out, as when a connection pool is exhausted")

// Configure makes every SQL connection that is opened with connConfig use commonSettings, and then
// overrides. They are set by SQL, because a connection pooler refuses most startup parameters.
func Configure(connConfig *pgconn.Config, overrides Settings) {
	connConfig.RuntimeParams["client_encoding"] = "UTF8"
	connConfig.OnNotice = observeNotice
	script := buildSettingsScript(overrides)
	timeout := max(setupTimeout, connConfig.ConnectTimeout)
	connConfig.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := refuseSharedBackend(ctx, conn, connConfig); err != nil {
			return err
		}
		pid, err := queryBackendPID(ctx, conn, script, settingsStatementCount)
		getState(conn).backendPID = pid
		return err
	}
}

// ConfigureReplication is Configure for a physical replication connection, which runs no SQL.
func ConfigureReplication(connConfig *pgconn.Config, overrides Settings) {
	connConfig.AfterConnect = nil
	connConfig.RuntimeParams["replication"] = "true"
	connConfig.RuntimeParams["client_encoding"] = "UTF8"
	maps.Copy(connConfig.RuntimeParams, commonSettings)
	maps.Copy(connConfig.RuntimeParams, overrides)
}

// buildSettingsScript returns statements that end with a semicolon.
func buildSettingsScript(overrides Settings) string {
	settings := maps.Clone(commonSettings)
	maps.Copy(settings, versionedSettings)
	maps.Copy(settings, overrides)
	var rows []string
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		rows = append(rows, fmt.Sprintf("(%s, %s)", pg.QuoteLiteral(name), pg.QuoteLiteral(settings[name])))
	}
	return `SET statement_timeout = 0;
		SELECT pg_catalog.count(pg_catalog.set_config(name, value, false)) FROM (VALUES ` + strings.Join(rows, ", ") + `) settings (name, value)
		WHERE pg_catalog.current_setting(name, true) IS NOT NULL;`
}

// GetBackendPID returns the PID of the backend of a configured connection. Behind a connection
// pooler, conn.PID is a number that the pooler chose. Any goroutine may call it and IsPooled while another uses conn.
func GetBackendPID(conn *pgconn.PgConn) uint32 { return getState(conn).backendPID }

// IsPooled reports whether a configured connection passes through a connection pooler.
func IsPooled(conn *pgconn.PgConn) bool { return GetBackendPID(conn) != conn.PID() }

// FormatEventTriggerSuppression returns a statement after which DDL fires no ordinary event trigger, if the role may have that.
// The function of such a trigger can depend on a search_path that pgfanout's connections lack.
func FormatEventTriggerSuppression(isLocal bool) string {
	return fmt.Sprintf(`SELECT pg_catalog.set_config('session_replication_role', 'replica', %t)
		WHERE pg_catalog.has_parameter_privilege('session_replication_role', 'SET');`, isLocal)
}
