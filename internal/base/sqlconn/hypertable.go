package sqlconn

// IsHypertableSQL is the condition that the row c of pg_class is a hypertable of TimescaleDB. Such a table routes
// its rows to inheritance children, so a statement with ONLY finds none. query_to_xml defers the reference to
// the extension's catalog until the extension is known to exist.
const IsHypertableSQL = `(CASE WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_catalog.pg_extension WHERE extname = 'timescaledb')
	THEN pg_catalog.query_to_xml(pg_catalog.format('SELECT FROM _timescaledb_catalog.hypertable WHERE schema_name = %L AND table_name = %L',
		(SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = c.relnamespace), c.relname), false, true, '')::text <> '' ELSE false END)`
