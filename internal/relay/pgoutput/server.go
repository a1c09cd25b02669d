// Package pgoutput serves PostgreSQL's logical replication protocol, with the output plugin pgoutput, from a relay's change log.
// The publisher has no logical slot for its clients, and decodes nothing for them.
//
//	client --- wire, auth --- session --+-- command --+-- snapshot, slots          CREATE_REPLICATION_SLOT
//	                                    |             +-- changestream, message    START_REPLICATION
//	                                    +-- upstream                               any SQL, as the consumer's role
//
// The consumer's list of publications confines its streams, and the privileges of its role on the publisher confine its SQL.
package pgoutput

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/changelog"
	"pgfanout/internal/config"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/pgoutput/slots"
	"pgfanout/internal/relay/pgoutput/snapshot"
	"pgfanout/internal/relay/pgoutput/wire"
	"pgfanout/internal/relay/slotstore"
	"pgfanout/internal/relay/toast"
)

const (
	// maxLoginCount and maxLoginsPerHost limit the connections that have not authenticated, in total and from one IP address.
	maxLoginCount    = 1024
	maxLoginsPerHost = 64
	// maxSessionsPerConsumer limits the authenticated connections of one consumer.
	maxSessionsPerConsumer = 256
	acceptRetryDelay       = 100 * time.Millisecond
)

// Relay is what the server needs from its relay.
type Relay interface {
	slots.Relay
	GetConfig() *config.Config
	// GetPrimary returns the primary whose WAL the change log continues.
	GetPrimary() (hosts.Primary, error)
	// GetOldestActiveLSN returns a position in log below which every transaction has ended.
	GetOldestActiveLSN(log *changelog.Log) (pg.LSN, error)
	// Synchronize returns when log has all WAL that existed on the publisher at the call.
	Synchronize(ctx context.Context, log *changelog.Log) error
	// CreateSlotView calls publisher.CreateConsumerView on the primary.
	CreateSlotView(ctx context.Context) error
	// CheckPreferred returns an error if this relay has fallen behind another that can serve the named slot, or any slot for "".
	CheckPreferred(name string) error
	// RecordCorruption receives each error of reading the log.
	RecordCorruption(err error)
}

// Options configures a Server.
type Options struct {
	Relay           Relay
	Settings        config.Relay
	Slots           *slotstore.Store
	ToastValues     *toast.Values
	LoadCertificate wire.CertificateLoader
	Logger          *slog.Logger
}

// Server is safe for concurrent use.
type Server struct {
	Options
	slots    *slots.Manager
	exporter snapshot.Exporter

	refusedLoginCount atomic.Int64

	mutex        sync.Mutex // guards the fields below
	loginCount   int
	loginsByHost map[string]int
	sessions     map[uint32]*session // by the process ID that the client knows
	failures     *task.FailureLog
}

// NewServer returns a server whose Supervise must be called repeatedly, also if it has no listener.
func NewServer(options Options) *Server {
	return &Server{
		Options: options, slots: slots.NewManager(options.Settings.Name, options.Relay, options.Slots),
		loginsByHost: map[string]int{}, sessions: map[uint32]*session{}, failures: task.NewFailureLog(options.Logger, "serve a consumer"),
	}
}

// Serve returns when ctx is done and all connections have ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			s.logFailure(ctx, "pgoutput_address", err)
			_ = task.Sleep(ctx, acceptRetryDelay)
			continue
		}
		host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
		if !s.startLogin(host) {
			s.refusedLoginCount.Add(1)
			_ = socket.Close()
			continue
		}
		connections.Go(func() { s.serveConnection(ctx, socket, sync.OnceFunc(func() { s.finishLogin(host) })) })
	}
}

func (s *Server) startLogin(host string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.loginCount >= maxLoginCount || s.loginsByHost[host] >= maxLoginsPerHost {
		return false
	}
	s.loginCount++
	s.loginsByHost[host]++
	return true
}

func (s *Server) finishLogin(host string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loginCount--
	if s.loginsByHost[host]--; s.loginsByHost[host] == 0 {
		delete(s.loginsByHost, host)
	}
}

// logFailure does not repeat the error of a client that retries.
func (s *Server) logFailure(ctx context.Context, subject string, err error) {
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal {
		err = errors.New(strings.TrimSpace(refusal.Message + " " + refusal.Hint))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() == nil {
		s.failures.Record(fmt.Errorf("%s: %w", subject, err))
	}
}

// addSession gives a session its key for cancel requests.
func (s *Server) addSession(added *session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := s.countSessions()[added.consumer.Name]; count >= maxSessionsPerConsumer {
		return fmt.Errorf("consumer %q already has %d connections to relay %s", added.consumer.Name, count, s.Settings.Name)
	}
	for added.key.ProcessID == 0 || s.sessions[added.key.ProcessID] != nil {
		var random [8]byte
		_, _ = rand.Read(random[:]) // it never fails
		added.key = pgproto3.BackendKeyData{ProcessID: binary.BigEndian.Uint32(random[:]) >> 1, SecretKey: random[4:]}
	}
	s.sessions[added.key.ProcessID] = added
	return nil
}

func (s *Server) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, removed.key.ProcessID)
}

// countSessions requires the mutex.
func (s *Server) countSessions() map[string]int {
	counts := map[string]int{}
	for _, current := range s.sessions {
		counts[current.consumer.Name]++
	}
	return counts
}

// cancelQuery ignores a request with a wrong key, as PostgreSQL does.
func (s *Server) cancelQuery(ctx context.Context, request *pgproto3.CancelRequest) {
	s.mutex.Lock()
	target := s.sessions[request.ProcessID]
	s.mutex.Unlock()
	if target != nil && subtle.ConstantTimeCompare(target.key.SecretKey, request.SecretKey) == 1 {
		target.cancelQuery(ctx)
	}
}

// Supervise maintains the slots, and ends the sessions whose consumer has changed.
func (s *Server) Supervise(ctx context.Context) error {
	s.mutex.Lock()
	sessions := slices.Collect(maps.Values(s.sessions))
	s.mutex.Unlock()
	for _, current := range sessions {
		if consumer, err := s.Relay.GetConfig().GetConsumer(current.consumer.Name); err != nil || !consumer.GrantsAccessOf(current.consumer) {
			current.end(wire.NewError(wire.CodeAdministratorRequest, "the configuration of consumer %q has changed", current.consumer.Name))
		}
	}
	err := s.slots.Supervise(ctx)
	if errors.Is(err, changelog.ErrClosed) {
		return nil
	}
	return err
}

// IsSlotHeld reports whether a connection to this relay uses the named slot.
func (s *Server) IsSlotHeld(name string) bool { return s.slots.IsHeld(name) }

// Statistics describes the connections of a server.
type Statistics struct {
	SessionCounts     map[string]int // by consumer
	RefusedLoginCount int64
}

// GetStatistics returns the current values.
func (s *Server) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Statistics{SessionCounts: s.countSessions(), RefusedLoginCount: s.refusedLoginCount.Load()}
}
