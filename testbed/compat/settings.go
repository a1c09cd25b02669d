package compat

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/topology"
)

// replicationRole is the role of pgfanout's own connections. Its defaults do not affect the scripts.
const replicationRole = "replicator"

// unusualSettings are server defaults that change how values are written or read as text.
var unusualSettings = map[string]string{
	"datestyle": "SQL, DMY", "intervalstyle": "sql_standard", "timezone": "Asia/Kathmandu", "extra_float_digits": "-3", "bytea_output": "escape",
	"standard_conforming_strings": "off", "escape_string_warning": "off", "array_nulls": "off", "xmloption": "document",
}

// roleSettingValues lists the values from which each server's replicationRole draws its defaults.
var roleSettingValues = map[string][]string{
	"array_nulls":                         {"off"},
	"backslash_quote":                     {"off"},
	"bytea_output":                        {"escape"},
	"client_encoding":                     {"LATIN1", "SJIS"},
	"client_min_messages":                 {"debug1"},
	"constraint_exclusion":                {"on", "off"},
	"datestyle":                           {"SQL, DMY", "Postgres, MDY", "German"},
	"default_transaction_deferrable":      {"on"},
	"default_transaction_isolation":       {"repeatable read", "serializable"},
	"default_transaction_read_only":       {"on"},
	"exit_on_error":                       {"on"},
	"extra_float_digits":                  {"-15", "0"},
	"idle_in_transaction_session_timeout": {"10ms"},
	"idle_session_timeout":                {"3s"},
	"intervalstyle":                       {"sql_standard", "iso_8601", "postgres_verbose"},
	"lock_timeout":                        {"1ms"},
	"plan_cache_mode":                     {"force_generic_plan", "force_custom_plan"},
	"quote_all_identifiers":               {"on"},
	"search_path":                         {"", "absent"},
	"standard_conforming_strings":         {"off"},
	"statement_timeout":                   {"2s"},
	"synchronous_commit":                  {"off", "local"},
	"timezone":                            {"Asia/Shanghai", "Asia/Kolkata", "America/Havana"}, // CST and IST are ambiguous
	"transform_null_equals":               {"on"},
	"xmlbinary":                           {"hex"},
	"xmloption":                           {"document"},
}

// The copy of the table constants prints its row filter and parses it again, with a constant of each type
// whose text depends on a setting.
const (
	constantsTableSQL = "CREATE TABLE constants (at timestamptz, span interval, ratio float8, data bytea, note text, PRIMARY KEY (at, span, ratio, data, note))"
	constantsRowsSQL  = `INSERT INTO constants SELECT '2026-01-01 00:00+00'::timestamptz + make_interval(hours => n), make_interval(days => -1, hours => n),
			1 + n / 1e9, int4send(n + 100), chr(92) || n FROM generate_series(-40, 40) n;
		ALTER PUBLICATION leaves ADD TABLE constants WHERE (at >= '2026-01-01 00:00+00' AND span <> '-1 day +30 hours'
			AND ratio <> '1.000000031' AND data <> E'\\x00000084' AND note <> E'\\33')`
)

// generateRoleSQL creates replicationRole with a random subset of roleSettingValues.
func generateRoleSQL(random *rand.Rand) string {
	sql := "CREATE ROLE " + replicationRole + " LOGIN SUPERUSER;"
	for _, name := range slices.Sorted(maps.Keys(roleSettingValues)) {
		if drawPercent(random, 60) {
			statement := fmt.Sprintf("ALTER ROLE %s SET %s = %s;", replicationRole, name, pg.QuoteLiteral(chooseItem(random, roleSettingValues[name]...)))
			if name == "standard_conforming_strings" {
				statement = "DO $$ BEGIN IF current_setting('server_version_num')::int < 190000 THEN " + statement + " END IF; END $$;"
			}
			sql += statement
		}
	}
	return sql
}

// addRoleSettings makes pgfanout connect to every server as a role with unusual defaults.
func (r *round) addRoleSettings(ctx context.Context) error {
	random := rand.New(rand.NewPCG(^r.seed, 0))
	for _, subscriber := range r.top.Subscribers {
		if err := subscriber.Exec(ctx, generateRoleSQL(random)+constantsTableSQL); err != nil {
			return err
		}
		subscriber.Keys["dsn"] = subscriber.GetDSN() + " user=" + replicationRole
	}
	if err := r.top.Publisher.Exec(ctx, generateRoleSQL(random)+constantsTableSQL+";"+constantsRowsSQL); err != nil {
		return err
	}
	r.top.Keys["publisher"] = topology.Keys{"dsn": r.top.Publisher.GetDSN() + " user=" + replicationRole}
	return r.top.WriteConfig()
}
