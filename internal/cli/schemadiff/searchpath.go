package schemadiff

import (
	"context"
	"regexp"
	"slices"
)

// searchPathsSQL returns the defaults of search_path for the database and its roles, each with the role that "$user" denotes.
const searchPathsSQL = `SELECT substr(setting, length('search_path=') + 1), coalesce(nullif(setrole, 0)::regrole::text, '')
	FROM pg_db_role_setting, unnest(setconfig) setting
	WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND starts_with(setting, 'search_path=')`

// The session's own search_path hides that of the server's configuration files, which only some roles may read.
const (
	fileSettingsPrivilegeSQL = `SELECT '', has_table_privilege('pg_file_settings', 'SELECT') AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')`
	fileSearchPathSQL        = ` UNION (SELECT setting, '' FROM pg_file_settings WHERE lower(name) = 'search_path' ORDER BY seqno DESC LIMIT 1)`
)

var searchPathElementPattern = regexp.MustCompile(`(?:"[^"]*")+|[^\s,"]+`)

// standardNamespaces is the search_path without any setting. A name is resolved for it too, because a role or a session can
// override the database's search_path: a match in that must not prevent the fallback of selectByNamespace to all schemas.
var standardNamespaces = []string{"public"}

// defaultNamespaces has the schemas that a new session of the publisher may search.
type defaultNamespaces struct{ ofDatabase, ofRoles []string }

func readDefaultNamespaces(ctx context.Context, reader *catalogReader) defaultNamespaces {
	sql := searchPathsSQL
	if queryFlags(ctx, reader, fileSettingsPrivilegeSQL)[""] {
		sql += fileSearchPathSQL
	}
	namespaces := defaultNamespaces{ofDatabase: slices.Clone(standardNamespaces)}
	for _, row := range queryRows[struct{ SearchPath, Role string }](ctx, reader, sql) {
		for _, element := range searchPathElementPattern.FindAllString(row.SearchPath, -1) {
			switch {
			case row.Role == "":
				namespaces.ofDatabase = append(namespaces.ofDatabase, element)
			case parseIdentifier(element) == "$user":
				namespaces.ofRoles = append(namespaces.ofRoles, row.Role)
			default:
				namespaces.ofRoles = append(namespaces.ofRoles, element)
			}
		}
	}
	return namespaces
}
