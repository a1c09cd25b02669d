package topology

import (
	"maps"
	"os"

	"github.com/pelletier/go-toml/v2"
)

// Keys holds keys of one table of the configuration file, such as {"two_phase": false}.
type Keys map[string]any

func mergeKeys(defaults, overrides Keys) Keys {
	maps.Copy(defaults, overrides)
	return defaults
}

// WriteConfig atomically rewrites the configuration file from the topology's current fields.
func (t *Topology) WriteConfig() error { return t.WriteConfigTo(t.ConfigPath) }

// WriteConfigTo is WriteConfig for another path. It gives one process a different view, for
// example the address of a proxy in place of a relay's.
func (t *Topology) WriteConfigTo(path string) error {
	var relays, subscriptions []Keys
	for _, relay := range t.Relays {
		relays = append(relays, mergeKeys(Keys{"name": relay.Name, "address": relay.Address, "data_directory": relay.DataDirectory}, relay.Keys))
	}
	for _, subscriber := range t.Subscribers {
		subscriptions = append(subscriptions,
			mergeKeys(Keys{"name": subscriber.Name, "publications": subscriber.Publications, "dsn": subscriber.GetDSN()}, subscriber.Keys))
	}
	file := Keys{"publisher": Keys{"dsn": t.Publisher.GetDSN()}, "relay": relays}
	if len(subscriptions) > 0 {
		file["subscription"] = subscriptions
	}
	content, err := toml.Marshal(mergeKeys(file, t.Keys))
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
