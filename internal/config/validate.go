package config

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const maxConnectionsLimit = 64

var (
	// A relay's name is part of a replication slot's name, which PostgreSQL restricts to these bytes.
	relayNamePattern        = regexp.MustCompile(`^[a-z0-9_]{1,40}$`)
	subscriptionNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_-]{0,39}$`)
	hostPattern             = regexp.MustCompile(`^[A-Za-z0-9_.:%-]*$`)
)

// IsLoopbackAddress reports whether address, a host and a port, is reachable from this machine only.
func IsLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback())
}

// IsLocalAddress reports whether a connection's remote address denotes a different server on each machine.
func IsLocalAddress(address net.Addr) bool {
	return address.Network() == "unix" || IsLoopbackAddress(address.String())
}

// validator checks the values of a decoded file.
type validator struct {
	*source
	// owners maps each value that must be unique to the key that has it.
	owners map[[2]string]string
}

func (s *source) validateConfig(config *Config) {
	v := validator{source: s, owners: map[[2]string]string{}}
	v.checkSize("max_slot_lag", config.MaxSlotLag)
	v.checkSize("max_log_size", config.MaxLogSize)
	if _, _, err := parseStandbyQuorum(config.Publisher.WaitForStandbys); err != nil {
		v.addError("publisher.wait_for_standbys", "%v", err)
	}
	if len(config.Relays) == 0 {
		v.addError("", "no relay is defined: add a [[relay]] table with name, address and data_directory")
	}
	for index := range config.Relays {
		v.validateRelay(fmt.Sprintf("relay.%d.", index), &config.Relays[index], config.CredentialsDirectory != "")
	}
	for index := range config.Subscriptions {
		v.validateSubscription(fmt.Sprintf("subscription.%d.", index), &config.Subscriptions[index])
	}
	for index := range config.Consumers {
		v.validateConsumer(fmt.Sprintf("consumer.%d.", index), &config.Consumers[index])
	}
}

func (v validator) validateRelay(prefix string, relay *Relay, hasCredentials bool) {
	if !relayNamePattern.MatchString(relay.Name) {
		v.addError(prefix+"name", `relay name %q is invalid: write 1 to 40 lower-case letters, digits and underscores, such as name = "relay1"`, relay.Name)
	}
	v.checkUnique(prefix+"name", "relay name", "", relay.Name)
	v.checkUnique(prefix+"data_directory", "data_directory", relay.Machine+getRelayHost(relay), relay.DataDirectory)
	v.checkSize(prefix+"segment_size", relay.SegmentSize)
	v.checkSize(prefix+"buffer_size", relay.BufferSize)
	v.validateRestoreCommand(prefix, relay)
	v.checkMetricsAddress(prefix, relay.Machine, relay.MetricsAddress)
	v.checkPgoutputAddress(prefix, relay, hasCredentials)
	if !v.checkAddress(prefix+"address", relay.Address) {
		return
	}
	if host := getRelayHost(relay); host == "" || net.ParseIP(host).IsUnspecified() {
		v.addError(prefix+"address", "address %q names no host: write the host that appliers connect to, and set listen_address = %[1]q", relay.Address)
		return
	}
	v.checkUnique(prefix+"address", "address", "", relay.Address)
	if v.checkAddress(prefix+"listen_address", relay.ListenAddress) && !hasCredentials &&
		(!IsLoopbackAddress(relay.Address) || !IsLoopbackAddress(relay.ListenAddress)) {
		v.addError(prefix+"address", `relay %q is reachable from other machines, which requires TLS: set credentials_directory = "credentials" `+
			"at the top of the file and run `pgfanout credentials`", relay.Name)
	}
}

func getRelayHost(relay *Relay) string {
	host, _, _ := net.SplitHostPort(relay.Address) // checkAddress reports the error
	return host
}

func (v validator) validateSubscription(prefix string, subscription *Subscription) {
	if !subscriptionNamePattern.MatchString(subscription.Name) {
		v.addError(prefix+"name", `subscription name %q is invalid: write 1 to 40 letters, digits, underscores and hyphens, such as name = "warehouse_1"`, subscription.Name)
	}
	v.checkUnique(prefix+"name", "subscription name", "", subscription.Name)
	for index, machine := range subscription.Machine.ListNames() {
		if machine == "" && len(subscription.Machine) > 0 || slices.Contains(subscription.Machine[:index], machine) {
			v.addError(prefix+"machine", `machine has an empty or repeated name %q: write different names, such as machine = ["depot-a", "depot-b"]`, machine)
			break
		}
		v.checkMetricsAddress(prefix, machine, subscription.MetricsAddress)
	}
	v.checkPublications(prefix, fmt.Sprintf("subscription %q", subscription.Name), subscription.Publications)
	checkChoice(v, prefix, "schema_changes", subscription.SchemaChanges, SchemaChangesAdditive, SchemaChangesAll, SchemaChangesNone)
	checkChoice(v, prefix, "removed_partitions", subscription.RemovedPartitions, RemovedPartitionsDelete, RemovedPartitionsKeep)
	for _, function := range subscription.RowLocalTriggers {
		if !strings.Contains(strings.Trim(function, "."), ".") || strings.HasSuffix(function, ")") {
			v.addError(prefix+"row_local_triggers", `row_local_triggers has %q: write a function with its schema, such as row_local_triggers = ["audit.record_change"]`, function)
		}
	}
	v.checkConnectionCount(prefix, "max_connections", subscription.MaxConnections)
	v.checkConnectionCount(prefix, "max_copy_connections", subscription.MaxCopyConnections)
	v.checkSize(prefix+"max_copy_rate", subscription.MaxCopyRate)
}

func (v validator) checkPublications(prefix, owner string, publications []string) {
	if len(publications) == 0 || slices.Contains(publications, "") {
		v.addError(prefix+"publications", `%s needs the names of its publications, such as publications = ["region_1"]`, owner)
	}
	for _, publication := range publications {
		v.checkUnique(prefix+"publications", "publication", prefix, publication)
	}
}

func (v validator) checkConnectionCount(prefix, key string, count int) {
	if _, isSet := v.lines[prefix+key]; isSet && (count < 0 || count > maxConnectionsLimit) {
		v.addError(prefix+key, "%s is %d: write 1 to %d, or remove the key", key, count, maxConnectionsLimit)
	}
}

func (v validator) checkSize(key string, size ByteSize) {
	const minimumSize ByteSize = 4 << 10
	if _, isSet := v.lines[key]; isSet && size < minimumSize {
		v.addError(key, `size %s is below the minimum of %s: add a unit, as in "512MiB", or remove the key to use the default`, size, minimumSize)
	}
}

func (v validator) checkAddress(key, address string) bool {
	host, port, err := net.SplitHostPort(address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 || !hostPattern.MatchString(host) {
		v.addError(key, `%s must be a host and a port, such as "127.0.0.1:7400"`, key[strings.LastIndex(key, ".")+1:])
		return false
	}
	return true
}

func (v validator) checkMetricsAddress(prefix, machine, address string) {
	if address != "" && v.checkAddress(prefix+"metrics_address", address) {
		v.checkUnique(prefix+"metrics_address", "address", machine, address)
	}
}

// checkUnique reports a value that an earlier key of the same kind and scope has.
func (v validator) checkUnique(key, kind, scope, value string) {
	identity := [2]string{kind + "\x00" + scope, value}
	if owner, isTaken := v.owners[identity]; isTaken && value != "" {
		v.addError(key, "%s %q is already used at line %d: change or remove one", kind, value, v.lines[owner])
	}
	v.owners[identity] = key
}
