package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/verifier"
)

const (
	// defaultMaxSlots equals the default of max_replication_slots.
	defaultMaxSlots = 10
	maxSlotsLimit   = 1000
)

// Consumer is a [[consumer]] table: a login of PostgreSQL's logical replication protocol on the relays.
type Consumer struct {
	Name         string   `toml:"name"`
	Publications []string `toml:"publications"`
	// PasswordVerifier has the format of package verifier.
	PasswordVerifier string `toml:"password_verifier"`
	// DSN is that of the consumer's own role on the publisher.
	DSN string `toml:"dsn"`
	// MessagePrefixes selects the logical messages that the consumer may receive; see MatchesPrefix. It is nil if the key is absent.
	MessagePrefixes []string `toml:"message_prefixes"`
	// MaxSlots is 0 if the key is absent; use GetMaxSlots.
	MaxSlots int `toml:"max_slots"`
}

// GetMaxSlots returns max_slots or its default.
func (c *Consumer) GetMaxSlots() int { return cmp.Or(c.MaxSlots, defaultMaxSlots) }

// GrantsAccessOf reports whether a connection that has logged in under an earlier version of the consumer may continue.
func (c *Consumer) GrantsAccessOf(earlier *Consumer) bool {
	isRemoved := func(name string) bool { return !slices.Contains(c.Publications, name) }
	return c.PasswordVerifier == earlier.PasswordVerifier && c.DSN == earlier.DSN && !slices.ContainsFunc(earlier.Publications, isRemoved) &&
		slices.Equal(c.MessagePrefixes, earlier.MessagePrefixes)
}

// MatchesPrefix reports whether an element of message_prefixes selects the prefix of a logical message. A final * stands for any text.
func MatchesPrefix(pattern, prefix string) bool {
	start, isWildcard := strings.CutSuffix(pattern, "*")
	return prefix == pattern || isWildcard && strings.HasPrefix(prefix, start)
}

// HasPgoutputAddress reports whether any relay accepts consumers.
func (c *Config) HasPgoutputAddress() bool {
	return slices.ContainsFunc(c.Relays, func(relay Relay) bool { return relay.PgoutputAddress != "" })
}

// GetConsumer returns the consumer of the given name.
func (c *Config) GetConsumer(name string) (*Consumer, error) {
	return findByName(c, "consumer", c.Consumers, name, func(item *Consumer) string { return item.Name })
}

// RequireConsumerKeys returns an error unless the consumer has the keys that a relay with a pgoutput_address needs.
func (c *Config) RequireConsumerKeys(consumer *Consumer) error {
	err := CheckDSN(consumer.DSN)
	if consumer.PasswordVerifier == "" {
		err = errors.Join(err, errors.New("password_verifier is not set: create it with `pgfanout password-verifier`"))
	}
	if err != nil {
		return fmt.Errorf("%s: consumer %q: %w", c.Path, consumer.Name, err)
	}
	return nil
}

func (v validator) validateConsumer(prefix string, consumer *Consumer) {
	if !subscriptionNamePattern.MatchString(consumer.Name) {
		v.addError(prefix+"name", `consumer name %q is invalid: write 1 to 40 letters, digits, underscores and hyphens, such as name = "reports"`, consumer.Name)
	}
	v.checkUnique(prefix+"name", "consumer name", "", consumer.Name)
	v.checkPublications(prefix, fmt.Sprintf("consumer %q", consumer.Name), consumer.Publications)
	if _, err := verifier.Parse(consumer.PasswordVerifier); err != nil && consumer.PasswordVerifier != "" {
		v.addError(prefix+"password_verifier", "password_verifier is invalid (%v): create it with `pgfanout password-verifier`", err)
	}
	for _, pattern := range consumer.MessagePrefixes {
		if strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			v.addError(prefix+"message_prefixes", `message_prefixes has %q, but a * must be last: write a whole prefix, or its start, such as "outbox.*"`, pattern)
		}
	}
	if _, isSet := v.lines[prefix+"max_slots"]; isSet && (consumer.MaxSlots < 1 || consumer.MaxSlots > maxSlotsLimit) {
		v.addError(prefix+"max_slots", "max_slots is %d: write 1 to %d, or remove the key", consumer.MaxSlots, maxSlotsLimit)
	}
}

func (v validator) checkPgoutputAddress(prefix string, relay *Relay, hasCredentials bool) {
	key := prefix + "pgoutput_address"
	if relay.PgoutputAddress == "" || !v.checkAddress(key, relay.PgoutputAddress) {
		return
	}
	if relay.PgoutputAddress == relay.Address || relay.PgoutputAddress == relay.ListenAddress || relay.PgoutputAddress == relay.MetricsAddress {
		v.addError(key, "pgoutput_address %q is already another address of the relay: choose another port", relay.PgoutputAddress)
	}
	v.checkUnique(key, "pgoutput_address", relay.Machine+getRelayHost(relay), relay.PgoutputAddress)
	if !hasCredentials && !IsLoopbackAddress(relay.PgoutputAddress) {
		v.addError(key, `pgoutput_address %q is reachable from other machines, which requires TLS: set credentials_directory = "credentials" `+
			"at the top of the file and run `pgfanout credentials`", relay.PgoutputAddress)
	}
}
