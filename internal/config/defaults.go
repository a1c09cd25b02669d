package config

import (
	"fmt"
	"reflect"
	"slices"
)

const defaultsTable = "subscription_defaults"

// uniqueKeys identify one subscription, so [subscription_defaults] refuses them.
var uniqueKeys = []string{"name", "metrics_address"}

// applySubscriptionDefaults gives each subscription the keys of [subscription_defaults] that it lacks, with their lines.
func (s *source) applySubscriptionDefaults(config *Config) {
	defaults := reflect.ValueOf(config.SubscriptionDefaults)
	for field := range defaults.Type().Fields() {
		key := field.Tag.Get("toml")
		line, hasDefault := s.lines[defaultsTable+"."+key]
		if !hasDefault {
			continue
		}
		if slices.Contains(uniqueKeys, key) {
			s.addErrorAtLine(line, "%s must differ between subscriptions: move it to each [[subscription]]", key)
			continue
		}
		for index := range config.Subscriptions {
			if path := fmt.Sprintf("subscription.%d.%s", index, key); s.lines[path] == 0 {
				s.lines[path] = line
				reflect.ValueOf(&config.Subscriptions[index]).Elem().FieldByIndex(field.Index).Set(defaults.FieldByIndex(field.Index))
			}
		}
	}
}
