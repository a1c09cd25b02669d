package relay

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/protocol"
)

func TestPrimaryOutlastsDamagedFileAndFailedWrite(t *testing.T) {
	promoted := protocol.SubscriberPrimary{Address: "b:5432", Timeline: 2}
	former := protocol.SubscriberPrimary{Address: "a:5432", Timeline: 1}
	requirePromoted := func(registry *primaryRegistry, primary protocol.SubscriberPrimary) {
		t.Helper()
		request := &protocol.PrimaryRequest{Primary: primary, Addresses: []string{former.Address, promoted.Address}}
		if actual, err := registry.recordPrimary(request, slog.New(slog.DiscardHandler)); err != nil || actual != promoted {
			t.Fatalf("stored primary: expected %v, actual %v, error %v", promoted, actual, err)
		}
	}
	directory := filepath.Join(t.TempDir(), "missing")
	registry := &primaryRegistry{filesystem: vfs.OS, path: filepath.Join(directory, primariesFile)}
	requirePromoted(registry, promoted)
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	requirePromoted(registry, former)
	if err := os.WriteFile(registry.path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	requirePromoted(&primaryRegistry{filesystem: vfs.OS, path: registry.path}, former)
}

func TestHigherEpochCountsOnlyIfItsApplierHasRunSince(t *testing.T) {
	start := time.Now()
	for epochAge, expected := range map[time.Duration]bool{time.Hour: true, time.Second: false} {
		var registry primaryRegistry
		registry.recordEpoch(&protocol.PrimaryRequest{Epoch: 2}, start)
		if actual, _ := registry.recordEpoch(&protocol.PrimaryRequest{Epoch: 1, EpochAge: epochAge}, start.Add(time.Minute)); actual != expected {
			t.Errorf("HasLaterEpoch for EpochAge %s: expected %t, actual %t", epochAge, expected, actual)
		}
	}
}
