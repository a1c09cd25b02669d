package config

import (
	"errors"
	"fmt"
)

// RequirePublisherDSN returns an error unless the publisher's DSN is present and valid, and has the hosts of wait_for_standbys. copy_dsn may be absent.
func (c *Config) RequirePublisherDSN() error {
	if _, err := c.Publisher.GetStandbyQuorum(); err != nil {
		return fmt.Errorf("%s: [publisher]: %w", c.Path, err)
	}
	if c.Publisher.CopyDSN != "" {
		if err := CheckDSN(c.Publisher.CopyDSN); err != nil {
			return fmt.Errorf("%s: [publisher]: copy_dsn: %w", c.Path, err)
		}
	}
	return nil
}

// RequireSubscriberDSN returns an error unless the subscription's DSN is present and valid.
func (c *Config) RequireSubscriberDSN(subscription *Subscription) error {
	if err := CheckDSN(subscription.DSN); err != nil {
		return fmt.Errorf("%s: subscription %q: %w", c.Path, subscription.Name, err)
	}
	return nil
}

// RequireDataDirectory returns an error unless the relay has a data_directory.
func (c *Config) RequireDataDirectory(relay *Relay) error {
	if relay.DataDirectory == "" {
		return fmt.Errorf(`%s: relay %q has no data_directory: add data_directory = "/var/lib/pgfanout/%[2]s"`, c.Path, relay.Name)
	}
	return nil
}

// RequireRelayKeys returns an error unless the file has every key that the relay's process needs.
func (c *Config) RequireRelayKeys(relay *Relay) error {
	err := errors.Join(c.RequirePublisherDSN(), c.RequireDataDirectory(relay))
	for index := 0; index < len(c.Consumers) && relay.PgoutputAddress != ""; index++ {
		err = errors.Join(err, c.RequireConsumerKeys(&c.Consumers[index]))
	}
	return err
}
