// Package sqlconn holds the connection functions that the publisher's and the subscribers' clients share.
package sqlconn

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/netio"
	"pgfanout/internal/config"
)

const (
	// ConnectTimeout limits ConnectSubscriber, unless the DSN has a longer connect_timeout.
	ConnectTimeout = 10 * time.Second
	closeTimeout   = 100 * time.Millisecond
)

// ConnectSubscriber opens a connection with the settings of Configure.
// applicationName applies unless the DSN has one.
func ConnectSubscriber(ctx context.Context, subscription *config.Subscription, applicationName string, overrides Settings) (*pgx.Conn, error) {
	connConfig, err := config.ParseDSN(subscription.DSN)
	if err != nil {
		return nil, err
	}
	Configure(&connConfig.Config, overrides)
	guardStatements(connConfig)
	connConfig.DialFunc = netio.Dial
	if connConfig.RuntimeParams["application_name"] == "" {
		connConfig.RuntimeParams["application_name"] = applicationName
	}
	conn, err := connectSubscriber(ctx, connConfig)
	if err == nil && subscription.MinTimeline != 0 && (GetTimeline(conn) < subscription.MinTimeline ||
		GetTimeline(conn) == subscription.MinTimeline && FormatHostAddress(conn.Config()) != subscription.PrimaryAddress) {
		Close(conn)
		return nil, fmt.Errorf("the subscriber's primary on timeline %d has become unreachable", subscription.MinTimeline)
	}
	return conn, err
}

// FormatHostAddress returns the address of a result of SplitHosts.
func FormatHostAddress(host *pgx.ConnConfig) string {
	return net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port)))
}

// ConnectSameSubscriber opens another connection to the host of a result of ConnectSubscriber.
func ConnectSameSubscriber(ctx context.Context, conn *pgx.Conn) (*pgx.Conn, error) {
	return connectSubscriber(ctx, conn.Config())
}

// ConnectSubscriberHost connects to a result of SplitHosts, which can be a standby.
func ConnectSubscriberHost(ctx context.Context, host *pgx.ConnConfig) (*pgx.Conn, error) {
	Configure(&host.Config, nil)
	host.DialFunc = netio.Dial
	return connectHost(ctx, host)
}

func connectSubscriber(ctx context.Context, connConfig *pgx.ConnConfig) (conn *pgx.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(ConnectTimeout, connConfig.ConnectTimeout))
	defer cancel()
	if hosts := SplitHosts(connConfig); len(hosts) > 1 {
		conn, err = ConnectPrimary(ctx, hosts, "0")
	} else {
		conn, err = connectHost(ctx, connConfig)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to the subscriber: %w", err)
	}
	return conn, nil
}

// Close closes conn without waiting for a silent server.
func Close(conn interface{ Close(context.Context) error }) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = conn.Close(ctx) // the socket is closed in any case
}

// The SQLSTATE codes that pgfanout distinguishes.
const (
	CodeFeatureNotSupported     = "0A000"
	CodeInvalidParameterValue   = "22023"
	CodeUntranslatableCharacter = "22P05"
	CodeNotNullViolation        = "23502"
	CodeCheckViolation          = "23514"
	CodeInvalidAuthorization    = "28000"
	CodeInsufficientPrivilege   = "42501"
	CodeSyntaxError             = "42601"
	CodeUndefinedObject         = "42704"
	CodeUndefinedColumn         = "42703"
	CodeUndefinedTable          = "42P01"
	CodeOutOfMemory             = "53200"
	CodeTooManyConnections      = "53300"
	CodeLockNotAvailable        = "55P03"
	CodeCannotConnectNow        = "57P03" // the server is starting or shutting down
	CodeUndefinedFile           = "58P01" // a WAL segment was removed
)

// GetErrorCode returns the SQLSTATE of a server's error, or "" for any other error.
func GetErrorCode(err error) string {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return serverError.Code
	}
	return ""
}

// HasErrorCode reports whether err is a server's error with the given SQLSTATE.
func HasErrorCode(err error, codes ...string) bool { return slices.Contains(codes, GetErrorCode(err)) }
