package apply

import (
	"pgfanout/internal/apply/order"
	"pgfanout/internal/config"
)

// reloadSubscription returns the subscription with the changes of the file that must not wait for the applier's restart. They never
// delete more data than the settings at its start, and neither does an absent key, because the file may be partly written.
func (a *applier) reloadSubscription() (next *config.Subscription, hasChangedRetention bool) {
	current := a.subscription
	cfg, err := a.config.Reload()
	if err != nil {
		return current, false
	}
	configured, err := cfg.GetSubscription(current.Name)
	if err != nil {
		return current, false
	}
	next = new(*current)
	next.Publications = configured.Publications // they take effect only if a relay has them too
	next.IgnoredLogicalSlots = configured.IgnoredLogicalSlots
	if !a.initialSubscription.KeepsPartitions() && configured.RemovedPartitions != "" {
		next.RemovedPartitions = configured.RemovedPartitions
	}
	if a.initialSubscription.GetSchemaChanges() == config.SchemaChangesAll {
		next.SchemaChanges = configured.SchemaChanges
	}
	return next, next.RemovedPartitions != current.RemovedPartitions || next.SchemaChanges != current.SchemaChanges
}

// requireCurrentSettings precedes an entry that can delete the subscriber's data. The next session reloads the settings.
func (a *applier) requireCurrentSettings() error {
	if _, hasChangedRetention := a.reloadSubscription(); hasChangedRetention {
		return order.NewRestart("removed_partitions or schema_changes has changed")
	}
	return nil
}
