package pgoutput

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/pgoutput/auth"
	"pgfanout/internal/relay/pgoutput/wire"
)

// serveConnection calls finishLogin once the connection is authenticated or closed.
func (s *Server) serveConnection(ctx context.Context, socket net.Conn, finishLogin func()) {
	defer finishLogin()
	conn := wire.NewConn(socket)
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	consumer, parameters, err := s.authenticateClient(ctx, conn)
	if stopClosing(); consumer == nil {
		if err != nil {
			s.refusedLoginCount.Add(1)
		}
		if sqlconn.HasErrorCode(err, wire.CodeInvalidPassword, sqlconn.CodeInvalidAuthorization) {
			host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
			s.logFailure(ctx, "client "+host, err)
		}
		conn.CloseWithError(err)
		return
	}
	finishLogin()
	if err = s.serveSession(ctx, conn, consumer, parameters); err != nil {
		s.logFailure(ctx, "consumer "+consumer.Name, err)
	}
	conn.CloseWithError(err)
}

// authenticateClient returns the consumer and the startup parameters. After a cancel request it returns no consumer and no error.
func (s *Server) authenticateClient(ctx context.Context, conn *wire.Conn) (*config.Consumer, map[string]string, error) {
	packet, err := conn.ReceiveStartup(s.LoadCertificate)
	startup, isStartup := packet.(*pgproto3.StartupMessage)
	if request, isCancel := packet.(*pgproto3.CancelRequest); isCancel {
		s.cancelQuery(ctx, request)
	}
	if !isStartup {
		return nil, nil, err
	}
	if conn.Certificate == nil && !config.IsLoopbackAddress(conn.Socket.LocalAddr().String()) {
		return nil, nil, wire.NewError(sqlconn.CodeInvalidAuthorization, "relay %s requires TLS, except on a loopback address: set sslmode=require", s.Settings.Name)
	}
	cfg, user := s.Relay.GetConfig(), startup.Parameters["user"]
	verifiers := map[string]string{}
	for _, consumer := range cfg.Consumers {
		verifiers[consumer.Name] = consumer.PasswordVerifier
	}
	if err = auth.Authenticate(conn, user, verifiers); err == nil {
		err = conn.FinishLogin()
	}
	if err != nil {
		return nil, nil, err
	}
	consumer, err := cfg.GetConsumer(user)
	return consumer, startup.Parameters, err
}

// newUnavailableError makes libpq try the next host of its connection string, if it precedes AuthenticationOk.
func (s *Server) newUnavailableError(cause error) error {
	return wire.NewError(sqlconn.CodeCannotConnectNow, "relay %s cannot serve the consumer now: %v", s.Settings.Name, cause)
}

// checkAvailable returns an error if the consumer should use another relay.
func (s *Server) checkAvailable(consumer *config.Consumer) error {
	log, err := s.Relay.GetCurrentLog()
	if err != nil {
		return err
	}
	slots := s.slots.ListSlots(consumer.Name)
	for _, current := range slots {
		// Once no relay has that part of the log, the slot is lost, and retains none.
		if floor := log.GetFloor(); current.IsRetainingLog() && current.RestartLSN < floor {
			return fmt.Errorf("slot %s needs the change log from %s, but the log of this relay starts at %s", current.Name, current.RestartLSN, floor)
		}
		if err := checkAnnotations(log, current); err != nil {
			return err
		}
	}
	if slots = slices.DeleteFunc(slots, func(current slot.Slot) bool { return !current.IsRetainingLog() }); len(slots) == 0 {
		return s.Relay.CheckPreferred("")
	}
	return s.Relay.CheckPreferred(slices.MinFunc(slots, func(a, b slot.Slot) int { return cmp.Compare(a.RestartLSN, b.RestartLSN) }).Name)
}

// finishLogin connects to the publisher, and answers the startup message.
func (s *session) finishLogin(ctx context.Context, parameters map[string]string) error {
	switch strings.ToLower(parameters["replication"]) {
	case "database":
		s.isReplication = true
	case "", "false", "off", "no", "0":
	default:
		return wire.NewError(sqlconn.CodeFeatureNotSupported, "a pgfanout relay serves only logical replication: name a database, and set replication=database")
	}
	s.settings = maps.Clone(parameters)
	maps.DeleteFunc(s.settings, func(name, _ string) bool { return name == "user" || name == "database" || name == "replication" })
	if err := s.server.checkAvailable(s.consumer); err != nil {
		return s.server.newUnavailableError(err)
	}
	upstream, err := s.connectUpstream(ctx)
	if err != nil {
		return err
	}
	if requested := cmp.Or(parameters["database"], s.consumer.Name); requested != upstream.DatabaseName {
		return wire.NewError(wire.CodeInvalidDatabase, "database %.63q is not served by relay %s: expected %q", requested, s.server.Settings.Name, upstream.DatabaseName)
	}
	s.databaseName = upstream.DatabaseName
	s.conn.Send(&pgproto3.AuthenticationOk{})
	for name, value := range upstream.Parameters {
		s.conn.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	s.conn.Send(&s.key)
	return s.sendReady()
}

// convertConnectError passes on the publisher's refusal of a startup setting. Any other error may not occur on another relay.
func (s *Server) convertConnectError(err error) error {
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	if isRefusal && (strings.HasPrefix(refusal.Code, "22") || strings.HasPrefix(refusal.Code, "42") || strings.HasPrefix(refusal.Code, "0A")) {
		return refusal
	}
	return s.newUnavailableError(fmt.Errorf("connect to the publisher with the consumer's dsn: %w", err))
}
