package decode

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func TestPreparedTransactionEndsWithoutVerdictRecord(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE item (id int PRIMARY KEY)")
	f.runScript("BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'lost'\nBEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'kept'")
	requireNoError(t, f.server.Stop(t.Context()))
	stateFiles, err := filepath.Glob(filepath.Join(f.server.DataDirectory, "pg_twophase", "*"))
	requireNoError(t, err)
	state, err := os.ReadFile(stateFiles[0])
	requireNoError(t, errors.Join(err, os.Remove(stateFiles[0])))
	f.startAgain()
	f.runScript("CHECKPOINT\nCOMMIT PREPARED 'kept'")
	r := f.decodeAll()
	entries := r.parseOutput()
	if len(entries) != 4 || entries[2].Kind != entry.RollbackPrepared || entries[2].GID != "lost" || entries[3].Kind != entry.CommitPrepared {
		t.Errorf("expected two PREPAREs, the rollback of GID lost and a commit, actual %+v", entries)
	}
	requireNoError(t, errors.Join(f.server.Stop(t.Context()), os.WriteFile(stateFiles[0], state, 0o644)))
	f.startAgain()
	f.runScript("COMMIT PREPARED 'lost'")
	r = f.decodeAll()
	r.requireNothingHeld()
	var change *schema.Change
	requireNoError(t, entry.ForEachMessage(r.messages, func(message entry.Message) (err error) {
		if message.GetKind() == entry.MessageSchema {
			change, err = entry.ParseSchema(message)
		}
		return err
	}))
	if change == nil || len(change.Rewritten) != 1 || len(change.Discarded) != 1 {
		t.Errorf("expected that the restored transaction requires a copy of its table, actual change %+v", change)
	}
}
