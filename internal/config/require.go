package config

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/jackc/pgx/v5"
)

// RequirePublisherDSN returns an error unless the publisher's DSN is present and valid.
func (c *Config) RequirePublisherDSN() error {
	if err := CheckDSN(c.Publisher.DSN); err != nil {
		return fmt.Errorf("%s: [publisher]: %w", c.Path, err)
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

// CheckDSN returns an error unless dsn is a libpq connection string or URL. The error never quotes
// dsn, because the driver cannot redact a password in a string that it failed to parse.
func CheckDSN(dsn string) error {
	const example = `dsn = "host=127.0.0.1 port=5432 user=postgres dbname=orders"`
	if strings.TrimSpace(dsn) == "" {
		return errors.New(`dsn is not set: add ` + example + `, or dsn = "postgres://" to use the PG* environment variables`)
	}
	_, err := pgx.ParseConfig(dsn)
	var pathError *fs.PathError
	switch {
	case err == nil:
		return nil
	case errors.As(err, &pathError):
		return fmt.Errorf("dsn names a file that cannot be read: %w", pathError)
	}
	return errors.New("dsn is not a valid connection string (check its port, sslmode and quotes, and the PG* environment variables): write " +
		example + " or a postgres:// URL with special characters percent-encoded")
}

// RequireRelayKeys returns an error unless the file has every key that the relay's process needs.
func (c *Config) RequireRelayKeys(relay *Relay) error {
	return errors.Join(c.RequirePublisherDSN(), c.RequireDataDirectory(relay))
}
