package apply

import (
	"pgfanout/internal/config"
)

// reloadSubscription returns current with the changes of the file that must not wait for the applier's restart: ignored_logical_slots,
// and those that retain data. It follows none that deletes data, because the file may be incomplete while it is being written.
func reloadSubscription(path string, current *config.Subscription) (next *config.Subscription, retainsMore bool) {
	cfg, err := config.Load(path)
	if err != nil {
		return current, false
	}
	configured, err := cfg.GetSubscription(current.Name)
	if err != nil {
		return current, false
	}
	next = new(*current)
	next.IgnoredLogicalSlots = configured.IgnoredLogicalSlots
	if configured.KeepsPartitions() {
		next.RemovedPartitions = configured.RemovedPartitions
	}
	if current.GetSchemaChanges() == config.SchemaChangesAll && configured.SchemaChanges != "" {
		next.SchemaChanges = configured.SchemaChanges
	}
	return next, next.RemovedPartitions != current.RemovedPartitions || next.SchemaChanges != current.SchemaChanges
}

// requireCurrentSettings precedes an entry that can delete the subscriber's data. The next session reloads the settings.
func (a *applier) requireCurrentSettings() error {
	if _, retainsMore := reloadSubscription(a.config.Path, a.subscription); retainsMore {
		return errRestart
	}
	return nil
}
