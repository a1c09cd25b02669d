// Package publisher holds the SQL and replication commands that pgfanout runs on the publisher. It
// has no retry loops; callers set timeouts through their contexts.
//
// The role needs the REPLICATION attribute, the right to create the schema pgfanout, SELECT on the
// published tables and, with synchronous standbys, pg_read_all_stats. Check reports what is missing.
package publisher

import (
	"context"
	"fmt"
	"maps"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/netio"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
)

const (
	defaultConnectTimeout = 3 * time.Second
	// acknowledgmentTimeout equals the time in which the keepalives of netio.Dial end a connection. They do not apply
	// while a query is unacknowledged.
	acknowledgmentTimeout = 15 * time.Second
)

// sessionSettings add to those of sqlconn.Configure. No code of a user runs on these connections.
var sessionSettings = sqlconn.Settings{
	"search_path": "pg_catalog",
	"TimeZone":    "UTC",
	// This bounds the time for which a paused or unreachable relay delays a fast shutdown.
	"wal_sender_timeout": "5s",
}

// Host is one server of publisher.dsn or publisher.copy_dsn.
type Host struct {
	dsn      string
	config   *pgx.ConnConfig
	startups sqlconn.StartupLimiter
}

func parseDSN(dsn string) (*pgx.ConnConfig, error) {
	parsed, err := config.ParseDSN(dsn)
	if err != nil {
		return nil, fmt.Errorf("publisher.dsn: %w", err)
	}
	if parsed.ConnectTimeout == 0 {
		parsed.ConnectTimeout = defaultConnectTimeout
	}
	parsed.DialFunc = netio.Dial
	if parsed.RuntimeParams["application_name"] == "" {
		parsed.RuntimeParams["application_name"] = "pgfanout"
	}
	sqlconn.Configure(&parsed.Config, sessionSettings)
	return parsed, nil
}

// Connect connects to the primary of dsn that has the highest timeline.
func Connect(ctx context.Context, dsn string) (*pgx.Conn, error) {
	parsed, err := parseDSN(dsn)
	if err != nil {
		return nil, err
	}
	return sqlconn.ConnectPrimary(ctx, sqlconn.SplitHosts(parsed), epochExpression)
}

// ParseHosts returns the hosts of dsn in their order.
func ParseHosts(dsn string) ([]*Host, error) {
	parsed, err := parseDSN(dsn)
	if err != nil {
		return nil, err
	}
	var hosts []*Host
	for _, connConfig := range sqlconn.SplitHosts(parsed) {
		hosts = append(hosts, &Host{dsn: dsn, config: connConfig})
	}
	return hosts, nil
}

// GetHost returns the host of a connection that Connect has opened for dsn.
func GetHost(dsn string, conn *pgx.Conn) *Host { return &Host{dsn: dsn, config: conn.Config()} }

// ParseCopyHosts is ParseHosts for publisher.copy_dsn.
func ParseCopyHosts(dsn string) ([]*Host, error) {
	if _, err := config.ParseDSN(dsn); err != nil {
		return nil, fmt.Errorf("publisher.copy_dsn: %w", err)
	}
	return ParseHosts(dsn)
}

func (h *Host) String() string {
	return net.JoinHostPort(h.config.Host, strconv.Itoa(int(h.config.Port)))
}

// reloadConfig reads the password, service and TLS files again, so that they can be rotated. While one
// is unreadable, it returns the values from the start.
func (h *Host) reloadConfig() *pgx.ConnConfig {
	hosts, _ := ParseHosts(h.dsn)
	for _, current := range hosts {
		if current.String() == h.String() {
			return current.config
		}
	}
	return h.config.Copy()
}

// Connect opens an SQL connection whose settings override the defaults of this package.
func (h *Host) Connect(ctx context.Context, overrides sqlconn.Settings) (*pgx.Conn, error) {
	return h.connectWithConfig(ctx, h.buildConfig(overrides))
}

func (h *Host) connectWithConfig(ctx context.Context, connConfig *pgx.ConnConfig) (conn *pgx.Conn, err error) {
	err = h.startups.LimitAttempt(&connConfig.Config, func() (err error) {
		conn, err = pgx.ConnectConfig(ctx, connConfig)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err = netio.SetAcknowledgmentTimeout(conn.PgConn().Conn(), acknowledgmentTimeout); err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}

func (h *Host) buildConfig(overrides sqlconn.Settings) *pgx.ConnConfig {
	connConfig := h.reloadConfig()
	settings := maps.Clone(sessionSettings)
	maps.Copy(settings, overrides)
	sqlconn.Configure(&connConfig.Config, settings)
	return connConfig
}

// connectForReplication opens a physical replication connection.
func (h *Host) connectForReplication(ctx context.Context) (conn *pgconn.PgConn, err error) {
	connConfig := &h.reloadConfig().Config
	sqlconn.ConfigureReplication(connConfig, sessionSettings)
	err = h.startups.LimitAttempt(connConfig, func() (err error) {
		conn, err = pgconn.ConnectConfig(ctx, connConfig)
		return err
	})
	if sqlconn.HasErrorCode(err, sqlconn.CodeInvalidAuthorization) {
		return nil, fmt.Errorf("%w; add a line for the database \"replication\" and this role to the publisher's pg_hba.conf", err)
	}
	return conn, err
}
