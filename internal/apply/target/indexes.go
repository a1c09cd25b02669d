package target

import (
	_ "embed"
	"fmt"
	"strings"
)

// A copy into an empty table drops the table's plain indexes and creates them again after the rows,
// because a sorted build costs a quarter as much as inserting each row (journal/initial-copy-speed.md).
// The pipeline returns no rows, so the server makes every decision, and keeps what it needs in two
// settings that end with the transaction:
//
//	pgfanout.empty_tables  the OIDs of the tables that were empty, each preceded by a comma
//	pgfanout.index_script  the SQL that creates the dropped indexes

//go:embed drop_indexes.sql
var dropIndexesSQL string

// WriteEmptinessCheck queues a statement that permits WriteIndexRemoval if the table is empty now.
func (w *Writer) WriteEmptinessCheck(t *Table) {
	w.Conn.Queue(fmt.Sprintf(`SELECT pg_catalog.set_config('pgfanout.empty_tables',
		pg_catalog.concat(pg_catalog.current_setting('pgfanout.empty_tables', true), ',%d'), true)
		WHERE NOT EXISTS (SELECT FROM %s)`, t.OID, t.name))
}

// WriteIndexRemoval queues a statement that drops those indexes of the table that can be created
// again exactly, if any. It then holds an ACCESS EXCLUSIVE lock until the end of the transaction.
// Only rows of this table may be inserted until WriteIndexCreation.
func (w *Writer) WriteIndexRemoval(t *Table) {
	w.Conn.Queue(strings.Replace(dropIndexesSQL, ":table_oid", fmt.Sprint(t.OID), 1))
}

// WriteIndexCreation queues a statement that creates the indexes that WriteIndexRemoval dropped.
func (w *Writer) WriteIndexCreation() {
	w.Conn.Queue(`DO $$ BEGIN EXECUTE pg_catalog.current_setting('pgfanout.index_script'); END $$`)
}
