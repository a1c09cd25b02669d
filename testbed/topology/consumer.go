package topology

import (
	"context"
	"fmt"
	"net"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/verifier"
)

// ConsumerPassword is the password of every consumer.
const ConsumerPassword = "consumer-password"

// Consumer is a [[consumer]] table. Its role on the publisher has the same name.
type Consumer struct {
	Name string
	// Keys is the whole table.
	Keys Keys

	topology *Topology
}

// AddConsumer creates a role that may read all tables, and adds its consumer to the configuration file. It gives each relay
// that lacks one a pgoutput_address, at which a running relay restarts.
func (t *Topology) AddConsumer(ctx context.Context, name string, publications ...string) (*Consumer, error) {
	for _, relay := range t.Relays {
		if relay.Keys["pgoutput_address"] != nil {
			continue
		}
		address, err := t.ReserveAddress()
		if err != nil {
			return nil, err
		}
		relay.Keys = mergeKeys(Keys{"pgoutput_address": address}, relay.Keys)
	}
	passwordVerifier, err := verifier.Create(ConsumerPassword)
	if err == nil {
		err = t.Publisher.Exec(ctx, "CREATE ROLE "+pg.QuoteIdentifier(name)+" LOGIN IN ROLE pg_read_all_data")
	}
	if err != nil {
		return nil, err
	}
	consumer := &Consumer{Name: name, topology: t, Keys: Keys{
		"name": name, "publications": publications, "password_verifier": passwordVerifier, "dsn": t.Publisher.GetDSN() + " user=" + name,
	}}
	consumers, _ := t.Keys["consumer"].([]Keys)
	t.Keys["consumer"] = append(consumers, consumer.Keys)
	return consumer, t.WriteConfig()
}

// GetDSN returns the connection string of the consumer's clients, with the given relays, or all if there are none.
func (c *Consumer) GetDSN(relays ...*Relay) string {
	if len(relays) == 0 {
		relays = c.topology.Relays
	}
	var hosts, ports []string
	for _, relay := range relays {
		host, port, _ := net.SplitHostPort(relay.GetPgoutputAddress())
		hosts, ports = append(hosts, host), append(ports, port)
	}
	return fmt.Sprintf("host=%s port=%s user=%s password=%s dbname=%s",
		strings.Join(hosts, ","), strings.Join(ports, ","), c.Name, ConsumerPassword, c.topology.Publisher.DatabaseName)
}

// GetPgoutputAddress returns the address that AddConsumer has given the relay.
func (r *Relay) GetPgoutputAddress() string { return r.Keys["pgoutput_address"].(string) }
