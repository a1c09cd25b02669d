// Package config reads the TOML file that describes the publisher, the relays and the
// subscriptions.
package config

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
)

// DefaultMaxSlotLag is the value of max_slot_lag if the key is absent.
const DefaultMaxSlotLag ByteSize = 512 << 30

// Config is a whole configuration file, with defaults applied.
type Config struct {
	// Path is the file that Load read.
	Path string `toml:"-"`
	// MaxSlotLag is the WAL distance beyond which a slot is lost.
	MaxSlotLag ByteSize `toml:"max_slot_lag"`
	// MaxLogSize limits a relay's change log; 0 means 80% of its volume.
	MaxLogSize ByteSize `toml:"max_log_size"`
	// CredentialsDirectory holds the TLS credentials, which addresses other than loopback require.
	CredentialsDirectory string `toml:"credentials_directory"`
	// IgnoredLogicalSlots names the slots of built-in replication that the relays' tables cannot stop.
	IgnoredLogicalSlots []string `toml:"ignored_logical_slots"`

	// subscriptionIndexes spares GetSubscription a search, unless Subscriptions has changed since Load.
	subscriptionIndexes map[string]int
	// SubscriptionDefaults is already part of Subscriptions.
	SubscriptionDefaults Subscription `toml:"subscription_defaults"`

	Publisher     Publisher      `toml:"publisher"`
	Relays        []Relay        `toml:"relay"`
	Subscriptions []Subscription `toml:"subscription"`
	Consumers     []Consumer     `toml:"consumer"`
}

// Publisher is the [publisher] table.
type Publisher struct {
	DSN string `toml:"dsn"`
	// CopyDSN lists the standbys from which copies and verify read tables; empty selects the primary.
	CopyDSN string `toml:"copy_dsn"`
	// WaitForStandbys names the standbys that must flush WAL before a relay decodes it; see GetStandbyQuorum.
	WaitForStandbys string `toml:"wait_for_standbys"`
}

// Relay is a [[relay]] table.
type Relay struct {
	Name          string `toml:"name"`
	Address       string `toml:"address"`
	DataDirectory string `toml:"data_directory"`
	// ListenAddress is the address to bind; the default is Address.
	ListenAddress string `toml:"listen_address"`
	// Machine names the machine on which `pgfanout up --machine` runs the relay.
	Machine string `toml:"machine"`
	// MetricsAddress serves /metrics and /healthz; empty disables them.
	MetricsAddress string `toml:"metrics_address"`
	// PgoutputAddress is the address to bind for the consumers; empty disables them on this relay.
	PgoutputAddress string `toml:"pgoutput_address"`
	// SegmentSize is the size at which the change log starts a new segment; 0 selects the default.
	SegmentSize ByteSize `toml:"segment_size"`
	// BufferSize is the memory for open transactions, above which they spill; 0 selects the default.
	BufferSize ByteSize `toml:"buffer_size"`
	// RestoreCommand copies an archived WAL segment; empty disables the archive.
	RestoreCommand string `toml:"restore_command"`
	// TrustedArchiveLSN declares that the restarts in the archived WAL up to it are the publisher's.
	TrustedArchiveLSN pg.LSN `toml:"trusted_archive_lsn"`
}

// Subscription is a [[subscription]] table.
type Subscription struct {
	Name         string   `toml:"name"`
	Publications []string `toml:"publications"`
	DSN          string   `toml:"dsn"`
	// TwoPhase is nil if the key is absent; use IsTwoPhase.
	TwoPhase *bool `toml:"two_phase"`
	// SchemaChanges and RemovedPartitions are empty if the key is absent; use their Get methods.
	SchemaChanges     SchemaChanges     `toml:"schema_changes"`
	RemovedPartitions RemovedPartitions `toml:"removed_partitions"`
	// CoalesceResolvedPrepares applies a prepared transaction as an ordinary one if its verdict is in the change log.
	CoalesceResolvedPrepares *bool `toml:"coalesce_resolved_prepares"`
	// RowLocalTriggers names, as SCHEMA.FUNCTION, the trigger functions that may run in parallel batches without a proof. It is empty by default, because a
	// function that depends on its transaction or on other rows then computes wrong results. See journal/decisions/batched-triggers.md for the gain.
	RowLocalTriggers []string `toml:"row_local_triggers"`
	// BusyWait allows or forbids polling on the subscriber. If it is nil, the applier decides by the number of cores.
	BusyWait *bool `toml:"busy_wait"`
	// MaxConnections limits the connections that write to the subscriber; 0 selects the default.
	MaxConnections int `toml:"max_connections"`
	// MaxCopyConnections limits the ranges that a copy reads and writes at once; 0 selects the default.
	MaxCopyConnections int `toml:"max_copy_connections"`
	// MaxCopyRate limits the bytes of rows that a copy reads in a second; 0 means no limit.
	MaxCopyRate    ByteSize `toml:"max_copy_rate"`
	Machine        Machines `toml:"machine"`
	MetricsAddress string   `toml:"metrics_address"`
	// MinTimeline excludes the hosts of DSN with a lower timeline. A command sets it once it has found the primary.
	MinTimeline pg.TimelineID `toml:"-"`
	// PrimaryAddress is that primary. Another host on MinTimeline has another history.
	PrimaryAddress string `toml:"-"`
	// IgnoredLogicalSlots is that of the Config.
	IgnoredLogicalSlots []string `toml:"-"`
}

// IsTwoPhase reports whether prepared transactions are delivered as prepared.
func (s *Subscription) IsTwoPhase() bool { return s.TwoPhase == nil || *s.TwoPhase }

// GetRelay returns the relay of the given name.
func (c *Config) GetRelay(name string) (*Relay, error) {
	return findByName(c, "relay", c.Relays, name, func(item *Relay) string { return item.Name })
}

// GetSubscription returns the subscription of the given name.
func (c *Config) GetSubscription(name string) (*Subscription, error) {
	if index := c.subscriptionIndexes[name]; index < len(c.Subscriptions) && c.Subscriptions[index].Name == name {
		return &c.Subscriptions[index], nil
	}
	return findByName(c, "subscription", c.Subscriptions, name, func(item *Subscription) string { return item.Name })
}

func findByName[T any](c *Config, table string, items []T, name string, getName func(*T) string) (*T, error) {
	for index := range items {
		if getName(&items[index]) == name {
			return &items[index], nil
		}
	}
	names := make([]string, len(items))
	for index := range items {
		names[index] = getName(&items[index])
	}
	return nil, c.newMissingNameError(table, name, names)
}

func (c *Config) newMissingNameError(table, name string, names []string) error {
	if len(names) == 0 {
		return fmt.Errorf("%s has no [[%s]]: add one with name = %q", c.Path, table, name)
	}
	return fmt.Errorf("%s has no [[%s]] named %q; its names are: %s", c.Path, table, name, strings.Join(names, ", "))
}

// IsCoalescing returns coalesce_resolved_prepares or its default.
func (s *Subscription) IsCoalescing() bool {
	return s.CoalesceResolvedPrepares != nil && *s.CoalesceResolvedPrepares
}
