package config

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const dsnExample = `dsn = "host=127.0.0.1 port=5432 user=postgres dbname=orders"`

var (
	errInvalidDSN = errors.New("dsn is not a valid connection string (check its port, sslmode, quotes and empty values, and the PG* environment variables): write " +
		dsnExample + " or a postgres:// URL with special characters, such as @, percent-encoded")

	// misplacedPassword matches a value that has absorbed the password's keyword, or a whole URL.
	misplacedPassword = regexp.MustCompile(`(?i)(pass|password|passwd|pwd)\s*[=:]|:/|:.*@`)
	// misplacedKeyword is misplacedPassword for the value of a setting, which is free text.
	misplacedKeyword = regexp.MustCompile(`(?i)(^|[\s,;?&])(password|passwd|pwd)\s*=|://`)
	// misplacedAtSign matches a URL with an @ in its host or database, where the end of a password may have gone.
	misplacedAtSign = regexp.MustCompile(`^postgres(ql)?://[^?]*[/@][^?]*@`)
	// settingName matches every name that the server or libpq accepts. Any other word may be the end of a password, which the server would print.
	settingName = regexp.MustCompile(`(?i)^(_[\pL\pN_$.]*|\pL[\pL\pN$]*[_.][\pL\pN_$.]*|datestyle|intervalstyle|timezone|geqo|jit|role|seed|xmlbinary|xmloption|` +
		`options|replication|hostaddr|keepalives|requirepeer|requiressl|(ssl|gss)[a-z]+)$`)
)

// ParseDSN parses a libpq connection string or URL. Its error never quotes dsn, and it refuses a dsn in
// which a part of the password may have become a value that connection errors print.
func ParseDSN(dsn string) (*pgx.ConnConfig, error) {
	dsn = strings.TrimSpace(dsn)
	if dsn == "" {
		return nil, errors.New(`dsn is not set: add ` + dsnExample + `, or dsn = "postgres://" to use the PG* environment variables`)
	}
	parsed, err := pgx.ParseConfig(dsn)
	if pathError, isFound := errors.AsType[*fs.PathError](err); isFound && !misplacedPassword.MatchString(pathError.Path) {
		return nil, fmt.Errorf("dsn names a file that cannot be read: %w", pathError)
	}
	if err != nil || misplacedAtSign.MatchString(dsn) || hasMisplacedPassword(parsed) {
		return nil, errInvalidDSN
	}
	if err := applyClientKeywords(parsed); err != nil {
		return nil, fmt.Errorf("dsn: %w", err)
	}
	return parsed, nil
}

// CheckDSN returns the error of ParseDSN.
func CheckDSN(dsn string) error {
	_, err := ParseDSN(dsn)
	return err
}

func listTargets(parsed *pgx.ConnConfig) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: parsed.Host, Port: parsed.Port, TLSConfig: parsed.TLSConfig}}, parsed.Fallbacks...)
}

func hasMisplacedPassword(parsed *pgx.ConnConfig) bool {
	values := []string{parsed.User, parsed.Database}
	for _, target := range listTargets(parsed) {
		if strings.Contains(target.Host, "@") && !strings.HasPrefix(target.Host, "/") {
			return true
		}
		values = append(values, target.Host)
	}
	for name, value := range parsed.RuntimeParams {
		if !settingName.MatchString(name) || misplacedKeyword.MatchString(value) {
			return true
		}
	}
	return slices.ContainsFunc(values, misplacedPassword.MatchString)
}

// applyClientKeywords consumes the keywords of libpq that the driver would send to the server as settings.
func applyClientKeywords(parsed *pgx.ConnConfig) (err error) {
	for _, name := range slices.Sorted(maps.Keys(parsed.RuntimeParams)) {
		switch value := parsed.RuntimeParams[name]; name {
		case "keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout", // netio.Dial sets keepalives
			"load_balance_hosts", "sslcompression", "gsslib", "gssdelegation": // only the primary is used, and no server compresses
		case "fallback_application_name":
			if parsed.RuntimeParams["application_name"] == "" {
				parsed.RuntimeParams["application_name"] = value
			}
		case "hostaddr":
			err = setHostAddresses(parsed, strings.Split(value, ","))
		case "ssl_min_protocol_version", "ssl_max_protocol_version":
			err = setTLSVersion(parsed, name, value)
		case "gssencmode":
			if value != "disable" && value != "prefer" {
				err = errors.New("GSSAPI encryption is not supported: set gssencmode=disable, and use sslmode")
			}
		case "sslcrl", "sslcrldir", "requirepeer", "requiressl", "sslkeylogfile", "scram_client_key", "scram_server_key",
			"oauth_issuer", "oauth_client_id", "oauth_client_secret", "oauth_scope":
			err = fmt.Errorf("the keyword %s is not supported: remove it", name)
		default:
			continue
		}
		if err != nil {
			return err
		}
		delete(parsed.RuntimeParams, name)
	}
	return nil
}

// setHostAddresses makes each host name resolve to the address at its index.
func setHostAddresses(parsed *pgx.ConnConfig, addresses []string) error {
	targets := slices.CompactFunc(listTargets(parsed), func(a, b *pgconn.FallbackConfig) bool { return a.Host == b.Host && a.Port == b.Port })
	if len(targets) != len(addresses) {
		return fmt.Errorf("hostaddr has %d addresses for %d hosts", len(addresses), len(targets))
	}
	addressesByHost := map[string][]string{}
	for index, target := range targets {
		if _, err := netip.ParseAddr(addresses[index]); err != nil || strings.HasPrefix(target.Host, "/") {
			return errors.New("hostaddr requires an IP address for each name in host; without a name, write the address as host")
		}
		addressesByHost[target.Host] = append(addressesByHost[target.Host], addresses[index])
	}
	parsed.LookupFunc = func(_ context.Context, host string) ([]string, error) { return addressesByHost[host], nil }
	return nil
}

func setTLSVersion(parsed *pgx.ConnConfig, name, value string) error {
	versions := map[string]uint16{"tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}
	version, isKnown := versions[strings.ToLower(value)]
	if !isKnown {
		return fmt.Errorf("%s: expected TLSv1, TLSv1.1, TLSv1.2 or TLSv1.3", name)
	}
	for _, target := range listTargets(parsed) {
		switch {
		case target.TLSConfig == nil:
		case name == "ssl_min_protocol_version":
			target.TLSConfig.MinVersion = version
		default:
			target.TLSConfig.MaxVersion = version
		}
	}
	return nil
}
