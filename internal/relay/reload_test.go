package relay

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pgfanout/internal/config"
)

func TestBeginningOfConfigurationFileIsNotLoaded(t *testing.T) {
	const beginning = "[publisher]\ndsn = 'host=127.0.0.1'\n[[relay]]\nname = 'first'\naddress = '127.0.0.1:1'\ndata_directory = 'first'\n"
	const remainder = "[[relay]]\nname = 'second'\naddress = '127.0.0.1:2'\ndata_directory = 'second'\n"
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "pgfanout.toml")
		writeFile := func(text string) {
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Error(err)
			}
		}
		writeFile(beginning + remainder)
		cfg, err := config.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		watcher := newConfigWatcher(cfg, "first", slog.New(slog.DiscardHandler))
		requireRelayCount := func(expected int) {
			t.Helper()
			if err := watcher.reloadFile(); err != nil || len(watcher.getConfig().Relays) != expected {
				t.Fatalf("relay count: expected %d, actual %d, error %v", expected, len(watcher.getConfig().Relays), err)
			}
		}
		requireRelayCount(2)
		writeFile(beginning)
		time.AfterFunc(900*time.Millisecond, func() { writeFile(beginning + remainder) })
		requireRelayCount(2)
		writeFile(beginning)
		requireRelayCount(1)
	})
}
