package compat_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Snapshots hold 64-bit XIDs and WAL holds 32-bit ones, so a copy must relate them across the wraparound.
func TestCopyAcrossXIDWraparound(t *testing.T) {
	t.Parallel()
	const firstXID = 1<<32 - 3000
	s, _ := createScenario(t, nil)
	server := s.top.Publisher.Server
	topology.RequireNoError(t, s.top.Publisher.Exec(t.Context(), "VACUUM FREEZE"))
	server.SetSetting("autovacuum", "off")
	topology.RequireNoError(t, server.Stop(t.Context()))
	_, err := server.RunProgram(t.Context(), "pg_resetwal", "-x", fmt.Sprint(firstXID), "-u", fmt.Sprint(firstXID-1000), server.DataDirectory)
	topology.RequireNoError(t, err)
	// The server expects the commit log segment of the next XID. Reusing a file preserves its owner.
	segmentPath := filepath.Join(server.DataDirectory, "pg_xact", "0FFF")
	topology.RequireNoError(t, os.Rename(filepath.Join(server.DataDirectory, "pg_xact", "0000"), segmentPath))
	topology.RequireNoError(t, errors.Join(os.Truncate(segmentPath, 0), os.Truncate(segmentPath, 256<<10), server.Start(t.Context())))
	s.runSteps(
		"both> CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE added (id int PRIMARY KEY)",
		"p> CREATE PUBLICATION p FOR TABLE item", "start", "converge",
		"a> BEGIN; INSERT INTO item VALUES (-1); INSERT INTO added VALUES (-1)",
		"p> BEGIN; INSERT INTO item VALUES (-2); INSERT INTO added VALUES (-2); PREPARE TRANSACTION 'before'",
		"p> DO $$ BEGIN FOR i IN 1..4000 LOOP INSERT INTO item VALUES (i); INSERT INTO added VALUES (i); COMMIT; END LOOP; END $$",
		"p> ALTER PUBLICATION p ADD TABLE added", "expect SELECT count(*) FROM added => 4000",
		"kill relay", "a> COMMIT", "p> COMMIT PREPARED 'before'", "start", "converge")
	if epoch := s.top.Publisher.MustQueryText(t, "SELECT pg_current_xact_id()::text::int8 >> 32"); epoch != "1" {
		t.Fatalf("XID epoch: expected 1, actual %s", epoch)
	}
}

// A copy of a database has the same relation OIDs and file numbers as the original.
func TestOtherDatabasesAndTablespaces(t *testing.T) {
	t.Parallel()
	s, _ := createScenario(t, nil)
	publisher := s.top.Publisher
	const schema = "CREATE TABLE item (id int PRIMARY KEY, body text)"
	publisher.MustExec(t, schema+"; CREATE PUBLICATION p FOR TABLE item")
	location := filepath.Join(publisher.Server.Directory, "tablespace")
	topology.RequireNoError(t, pgserver.MakeDirectory(location))
	for _, sql := range []string{"CREATE DATABASE other TEMPLATE publisher", "CREATE TABLESPACE second LOCATION '" + location + "'"} {
		topology.RequireNoError(t, publisher.Server.Exec(t.Context(), "postgres", sql))
	}
	other := topology.Database{Server: publisher.Server, DatabaseName: "other"}
	const insert = "INSERT INTO item SELECT %d, string_agg(md5(g::text), '') FROM generate_series(1, 300) g"
	s.runSteps("s> "+schema, "start", "converge")
	other.MustExec(t, "BEGIN; ALTER TABLE item ADD extra int DEFAULT 1; "+fmt.Sprintf(insert, 9)+"; PREPARE TRANSACTION 'other'")
	s.runSteps("p> "+fmt.Sprintf(insert, 1), "p> BEGIN; ALTER TABLE item SET TABLESPACE second; "+fmt.Sprintf(insert, 2)+"; COMMIT",
		"converge", "expect SELECT count(*) FROM pg_prepared_xacts => 0", "kill relay")
	other.MustExec(t, "COMMIT PREPARED 'other'")
	other.MustExec(t, "TRUNCATE item; DROP PUBLICATION p")
	topology.RequireNoError(t, other.Drop(t.Context()))
	s.runSteps("p> UPDATE item SET id = id + 10", "p> ALTER TABLE item SET TABLESPACE pg_default", "p> "+fmt.Sprintf(insert, 3), "start", "converge")
	if copyCount := strings.Count(s.top.Subscribers[0].Applier.ReadLog(), "copying tables"); copyCount != 1 {
		t.Fatalf("copies: expected 1, actual %d", copyCount)
	}
}

// The test replaces current_setting in the publisher's database, so that it reports version 19.
func TestUnknownMajorVersionIsRefused(t *testing.T) {
	t.Parallel()
	s, _ := createScenario(t, nil)
	s.runSteps(`p> ALTER FUNCTION pg_catalog.current_setting(text) RENAME TO original_setting;
		CREATE FUNCTION pg_catalog.current_setting(text) RETURNS text LANGUAGE sql
		RETURN CASE $1 WHEN 'server_version_num' THEN '`+fmt.Sprint((pg.MaxMajorVersion+1)*10000)+`' ELSE original_setting($1) END`, "start")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if log := s.top.Relays[0].ReadLog(); !strings.Contains(log, "use PostgreSQL 15 to 19") {
			return fmt.Errorf("the relay's log does not name the supported versions:\n%s", log)
		}
		return nil
	}))
	if slotCount := s.top.Publisher.MustQueryText(t, "SELECT count(*) FROM pg_replication_slots"); slotCount != "0" {
		t.Fatalf("physical slots: expected 0, actual %s", slotCount)
	}
}
