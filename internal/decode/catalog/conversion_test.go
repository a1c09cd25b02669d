package catalog

import (
	"fmt"
	"slices"
	"testing"

	"pgfanout/testbed/pgserver"
)

// formatVersionUpdate returns the updates of pg_attribute by which a server with attribute versions converts
// a column to its present type.
func formatVersionUpdate(column int) string {
	return fmt.Sprintf(`DO $$ DECLARE version text := 'pg_attver=' || (pg_current_wal_insert_lsn() - '0/0'); BEGIN FOR number IN %d..4 LOOP
		UPDATE pg_attribute SET attoptions = ARRAY(SELECT option FROM unnest(attoptions) option WHERE option NOT LIKE 'pg_attver=%%') || version
		WHERE attrelid = 'seat'::regclass AND attnum = number; END LOOP; END $$;`, column)
}

func TestConversionsExcludeColumnsThatOnlyGetAnotherVersion(t *testing.T) {
	const rewrite = "ALTER TABLE seat ADD noise float8 DEFAULT random();"
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		p := startPublisher(t, pgserver.Options{Version: version})
		p.startMirror()
		for _, test := range []struct {
			sql      string
			expected []int16
		}{
			{"ALTER TABLE seat ALTER a TYPE int USING -a", []int16{1}},
			{"ALTER TABLE seat ALTER b TYPE int8, ALTER d TYPE int USING -d", []int16{2, 4}},
			{"ALTER TABLE seat ALTER c TYPE int USING -c, ALTER b TYPE int USING -b", []int16{2, 3}},
			{"SAVEPOINT s; ALTER TABLE seat ALTER a TYPE int USING -a; ROLLBACK TO s; ALTER TABLE seat ALTER b TYPE int USING -b", []int16{2}},
			{"ALTER TABLE seat ALTER a SET (n_distinct = 3), ALTER c RESET (n_distinct);" + rewrite, nil},
			{formatVersionUpdate(1) + rewrite, []int16{1}},
			{formatVersionUpdate(2) + formatVersionUpdate(3) + rewrite, []int16{2, 3}},
			{formatVersionUpdate(4) + formatVersionUpdate(2) + rewrite, []int16{2, 4}},
		} {
			p.execSQL("DROP TABLE IF EXISTS seat", "CREATE TABLE seat (a int, b int, c int, d int)", "INSERT INTO seat VALUES (1, 2, 3, 4)",
				"ALTER TABLE seat ALTER c SET (n_distinct = 7)", "BEGIN;"+test.sql)
			p.replayWAL()
			p.restoreMirror()
			p.execSQL("COMMIT")
			p.requireMirrored()
			var actual []int16
			for _, conversion := range p.changes[len(p.changes)-1].Conversions {
				if conversion.Column <= 4 {
					actual = append(actual, conversion.Column)
				}
			}
			if !slices.Equal(actual, test.expected) {
				t.Errorf("%s: expected the converted columns %v, actual %v", test.sql, test.expected, actual)
			}
		}
	})
}
