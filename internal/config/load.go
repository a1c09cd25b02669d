package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"pgfanout/internal/base/filecache"
)

// Load reads and validates a configuration file, applies the defaults, and resolves relative paths
// against the file's directory. Errors name the line and never quote a DSN.
//
// A DSN or a data_directory may be absent, because a machine needs only those of its own
// processes; the Require methods check them.
func Load(path string) (*Config, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("resolve %s: %w", path, err)
	}
	data, err := os.ReadFile(absolutePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; name the configuration file with -c FILE, or create one with `pgfanout init`", err)
	} else if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	return parseConfig(absolutePath, data)
}

var reloadCache filecache.Cache[*Config]

// Reload returns the present contents of c.Path, which it parses only after a change. The result must not be modified.
func (c *Config) Reload() (*Config, error) { return reloadCache.Load(c.Path, parseConfig) }

func parseConfig(path string, data []byte) (*Config, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; save the file as UTF-8", path, err)
	}
	source := &source{path: path, lines: map[string]int{}}
	if source.indexKeys(data); len(source.errors) > 0 {
		return nil, errors.Join(source.errors...)
	}
	config := &Config{Path: path, MaxSlotLag: DefaultMaxSlotLag}
	if err := toml.NewDecoder(bytes.NewReader(data)).Decode(config); err != nil {
		return nil, describeDecodeError(path, err)
	}
	config.applyDefaults()
	source.applySubscriptionDefaults(config)
	source.resolvePaths(config)
	config.subscriptionIndexes = make(map[string]int, len(config.Subscriptions))
	for index := range config.Subscriptions {
		config.subscriptionIndexes[config.Subscriptions[index].Name] = index
		config.Subscriptions[index].IgnoredLogicalSlots = config.IgnoredLogicalSlots
	}
	if source.validateConfig(config); len(source.errors) > 0 {
		return nil, errors.Join(source.errors...)
	}
	return config, nil
}

// describeDecodeError omits the source excerpt of a toml.DecodeError, which may hold a password.
func describeDecodeError(path string, err error) error {
	message := strings.TrimPrefix(err.Error(), "toml: ")
	var decodeError *toml.DecodeError
	if !errors.As(err, &decodeError) {
		return fmt.Errorf("%s: %s", path, message)
	}
	line, _ := decodeError.Position()
	return fmt.Errorf("%s:%d: %s", path, line, message)
}

func (c *Config) applyDefaults() {
	for index := range c.Relays {
		if relay := &c.Relays[index]; relay.ListenAddress == "" {
			relay.ListenAddress = relay.Address
		}
	}
}
