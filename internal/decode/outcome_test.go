package decode

import (
	"os"
	"path/filepath"
	"testing"

	"pgfanout/internal/format/entry"
	"pgfanout/testbed/pgserver"
)

func TestPreparedTransactionEndsWithoutVerdictRecord(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE item (id int PRIMARY KEY)")
	f.runScript("BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'lost'\nBEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'kept'")
	requireNoError(t, f.server.Stop(t.Context()))
	stateFiles, err := filepath.Glob(filepath.Join(f.server.DataDirectory, "pg_twophase", "*"))
	requireNoError(t, err)
	requireNoError(t, os.Remove(stateFiles[0]))
	f.startAgain()
	f.runScript("CHECKPOINT\nCOMMIT PREPARED 'kept'")
	r := f.decodeAll()
	r.requireNothingHeld()
	entries := r.parseOutput()
	if len(entries) != 4 || entries[2].Kind != entry.RollbackPrepared || entries[2].GID != "lost" || entries[3].Kind != entry.CommitPrepared {
		t.Errorf("expected two PREPAREs, the rollback of GID lost and a commit, actual %+v", entries)
	}
}
