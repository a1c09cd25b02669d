package relay

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

var errRestartRequired = errors.New("the configuration of the publisher or of this relay has changed")

// settleDelay is the time for which a changed file must stay the same. The beginning of a file can be valid, and
// would remove the relays and subscriptions that follow it.
const settleDelay = time.Second

// configWatcher holds the latest valid contents of the configuration file.
type configWatcher struct {
	relayName string
	logger    *slog.Logger
	current   atomic.Pointer[config.Config]

	mutex sync.Mutex // serializes reloadFile and guards text
	text  []byte     // nil before the first reload
}

func newConfigWatcher(cfg *config.Config, relayName string, logger *slog.Logger) *configWatcher {
	w := &configWatcher{relayName: relayName, logger: logger}
	w.current.Store(cfg)
	return w
}

func (w *configWatcher) getConfig() *config.Config { return w.current.Load() }

// reloadFile keeps the previous configuration if the file is invalid for this relay, or is still being written.
// After a change it takes settleDelay.
func (w *configWatcher) reloadFile() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	path := w.getConfig().Path
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil || (w.text != nil && bytes.Equal(text, w.text)) {
		return err
	}
	cfg, err := config.Load(path)
	if err != nil {
		return err
	}
	settings, err := cfg.GetRelay(w.relayName)
	if err != nil {
		return fmt.Errorf("%w; stop this process to remove the relay", err)
	}
	if err := cfg.RequireRelayKeys(settings); err != nil {
		return err
	}
	if w.text != nil {
		time.Sleep(settleDelay)
		if settled, err := os.ReadFile(path); err != nil || !bytes.Equal(settled, text) {
			return err // the next call examines the new contents
		}
		w.logger.Info("configuration reloaded", "relay_count", len(cfg.Relays), "subscription_count", len(cfg.Subscriptions))
	}
	w.text = text
	w.current.Store(cfg)
	return nil
}

// checkUnchanged returns errRestartRequired if a key that is read only at the start differs from start.
func (w *configWatcher) checkUnchanged(start *config.Config) error {
	current := w.getConfig()
	startSettings, _ := start.GetRelay(w.relayName) // both configurations were validated
	currentSettings, _ := current.GetRelay(w.relayName)
	if *startSettings != *currentSettings || start.Publisher.DSN != current.Publisher.DSN || start.CredentialsDirectory != current.CredentialsDirectory ||
		start.HasPgoutputAddress() != current.HasPgoutputAddress() {
		return errRestartRequired
	}
	return nil
}

// findSubscription rereads the configuration before it refuses, so that a new applier need not retry.
func (w *configWatcher) findSubscription(name string) (*config.Subscription, error) {
	subscription, err := w.getConfig().GetSubscription(name)
	if err != nil && w.reloadFile() == nil {
		subscription, err = w.getConfig().GetSubscription(name)
	}
	if err != nil {
		return nil, protocol.NewError(protocol.CodeBlocked, "subscription %q is not in the configuration file of relay %s; add it there", name, w.relayName)
	}
	return subscription, nil
}
