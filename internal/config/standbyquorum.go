package config

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const standbyNameSyntax = `(?:"[^"]+"|[^\s,()"]+)`

var (
	standbyNamePattern  = regexp.MustCompile(standbyNameSyntax)
	standbyListPattern  = regexp.MustCompile(`^\s*` + standbyNameSyntax + `(?:\s*,\s*` + standbyNameSyntax + `)*\s*$`)
	standbyCountPattern = regexp.MustCompile(`(?is)^\s*(?:(any|first)\s+)?(\d{1,9})\s*\((.*)\)\s*$`)
)

// StandbyQuorum is the value of wait_for_standbys.
type StandbyQuorum struct {
	// Size is the number of standbys that must flush WAL before a relay decodes it, or 0 for "none".
	Size int
	// IsOrdered selects the first Size standbys that stream, instead of any.
	IsOrdered bool
	// IsDefault is true if the key is not set.
	IsDefault bool
	// Addresses has the host and port of each named host of the dsn, in the order of the names.
	Addresses []string
}

// GetStandbyQuorum parses wait_for_standbys, and resolves its names to the hosts of the dsn.
func (p Publisher) GetStandbyQuorum() (StandbyQuorum, error) {
	quorum, names, err := parseStandbyQuorum(p.WaitForStandbys)
	if err != nil {
		return quorum, err
	}
	parsed, err := ParseDSN(p.DSN)
	if err != nil {
		return quorum, err
	}
	var addresses []string
	for _, target := range listTargets(parsed) {
		if address := net.JoinHostPort(target.Host, strconv.Itoa(int(target.Port))); !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	for _, name := range names {
		matches := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
			host, _, _ := net.SplitHostPort(address) // JoinHostPort has produced it
			return name != "*" && !strings.EqualFold(name, host) && !strings.EqualFold(name, address)
		})
		if len(matches) == 0 {
			return quorum, fmt.Errorf("wait_for_standbys names %q, which is no host of dsn: expected one of %s, with or without its port", name, strings.Join(addresses, ", "))
		}
		quorum.Addresses = append(quorum.Addresses, slices.DeleteFunc(matches, func(address string) bool { return slices.Contains(quorum.Addresses, address) })...)
	}
	if maxSize := min(len(quorum.Addresses), len(addresses)-1); !quorum.IsDefault && quorum.Size > maxSize {
		return quorum, fmt.Errorf("wait_for_standbys requires %d standbys, but at most %d of the named hosts of dsn can be standbys", quorum.Size, maxSize)
	}
	return quorum, nil
}

// parseStandbyQuorum returns no Addresses.
func parseStandbyQuorum(text string) (quorum StandbyQuorum, names []string, err error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "":
		return StandbyQuorum{Size: 1, IsDefault: true}, []string{"*"}, nil
	case "none":
		return StandbyQuorum{}, nil, nil
	}
	quorum, list := StandbyQuorum{Size: 1, IsOrdered: true}, text
	if match := standbyCountPattern.FindStringSubmatch(text); match != nil {
		quorum.Size, _ = strconv.Atoi(match[2]) // the pattern matches at most 9 digits
		quorum.IsOrdered, list = !strings.EqualFold(match[1], "any"), match[3]
	}
	if quorum.Size == 0 || !standbyListPattern.MatchString(list) {
		return quorum, nil, fmt.Errorf(`wait_for_standbys = %q is invalid: write "none", or hosts of dsn in the syntax of synchronous_standby_names, as in "ANY 1 (db1, db2)"`, text)
	}
	for _, name := range standbyNamePattern.FindAllString(list, -1) {
		names = append(names, strings.Trim(name, `"`))
	}
	return quorum, names, nil
}
