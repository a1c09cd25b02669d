package config

import (
	"cmp"
	"slices"
)

// SchemaChanges selects the publisher's schema changes that an applier performs.
type SchemaChanges string

// The values of schema_changes.
const (
	SchemaChangesNone     SchemaChanges = "none"
	SchemaChangesAdditive SchemaChanges = "additive"
	SchemaChangesAll      SchemaChanges = "all"
)

// RemovedPartitions selects what happens to the rows of a dropped or detached partition.
type RemovedPartitions string

// The values of removed_partitions.
const (
	RemovedPartitionsDelete RemovedPartitions = "delete"
	RemovedPartitionsKeep   RemovedPartitions = "keep"
)

// GetSchemaChanges returns schema_changes or its default.
func (s *Subscription) GetSchemaChanges() SchemaChanges {
	return cmp.Or(s.SchemaChanges, SchemaChangesAdditive)
}

// GetRemovedPartitions returns removed_partitions or its default.
func (s *Subscription) GetRemovedPartitions() RemovedPartitions {
	return cmp.Or(s.RemovedPartitions, RemovedPartitionsDelete)
}

// KeepsPartitions reports whether removed_partitions is "keep".
func (s *Subscription) KeepsPartitions() bool {
	return s.GetRemovedPartitions() == RemovedPartitionsKeep
}

// checkChoice rejects a key that is set to none of choices.
func checkChoice[T ~string](v validator, prefix, key string, value T, choices ...T) {
	if _, isSet := v.lines[prefix+key]; isSet && !slices.Contains(choices, value) {
		v.addError(prefix+key, "%s is %q: write one of %q, or remove the key", key, value, choices)
	}
}
