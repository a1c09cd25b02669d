package datastore

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/decode/wal"
)

func TestLimitFloorKeepsForeignDirectoryNamedReserve(t *testing.T) {
	store, err := New(Options{FS: vfs.OS, Directory: t.TempDir(), Logger: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	foreignPath := store.getPath("reserve", "backup")
	if err := errors.Join(os.Mkdir(store.getPath("reserve"), 0o700), os.WriteFile(foreignPath, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	store.createReserve()
	store.metadata.Fingerprints = []wal.Fingerprint{{StartLSN: 100, EndLSN: 100}}
	store.RecordFingerprint(wal.Fingerprint{StartLSN: 100, EndLSN: 300})
	if floor := store.LimitFloor(200); floor != 200 {
		t.Errorf("floor: expected 200, actual %d", floor)
	}
	if _, err := os.Stat(foreignPath); err != nil {
		t.Error(err)
	}
}
