// Package pgserver runs temporary PostgreSQL servers for tests, benchmarks and the demo.
//
// A server trusts the superuser "postgres", shuts down when the process that started it exits, and
// has default settings that suit a publisher and a subscriber alike. A process that runs as root
// starts servers as an unprivileged user.
package pgserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/process"
)

const (
	startTimeout = 5 * time.Minute // includes crash recovery
	pollInterval = 10 * time.Millisecond
	// LogTailLength is the number of log lines in a failure message.
	LogTailLength = 30
)

var defaultSettings = map[string]string{
	"wal_level":                 "logical",
	"max_connections":           "200",
	"max_prepared_transactions": "200",
	"max_wal_senders":           "32",
	"max_replication_slots":     "32",
	"max_slot_wal_keep_size":    "16GB",
	"shared_buffers":            "32MB",
	// Written data survives SIGKILL without fsync; only the loss of the machine requires it.
	"fsync":                   "off",
	"unix_socket_directories": "",
	"timezone":                "UTC",
}

// Options describes a server. The zero value is valid.
type Options struct {
	// Version is the major version; 0 selects the newest that is installed.
	Version int
	// Settings override the defaults. ALTER SYSTEM overrides both.
	Settings map[string]string
	// InitdbArguments follow "--encoding=UTF8 --locale=C" and override them.
	InitdbArguments []string
	// NeedsUniqueSystemID runs initdb. Otherwise the data directory is a copy of a cached one, and
	// servers of one version share their system identifier.
	NeedsUniqueSystemID bool
	// Directory holds the data directory, which is reused if it exists, and the log. The default
	// is a temporary directory. Close removes either.
	Directory string
	// Port is the TCP port; 0 selects a free one.
	Port int
	// ListenAddress is the address to bind; the default is 127.0.0.1. With any other address the
	// server also trusts the clients in the subnets of its machine.
	ListenAddress string
	// FlushDelay is added to each flush of the WAL. It requires a C compiler.
	FlushDelay time.Duration
}

// Server is a data directory and a port, with or without a running postmaster. Its methods are
// safe for concurrent use.
type Server struct {
	Version         int
	Host            string
	Port            int
	BinaryDirectory string
	Directory       string
	DataDirectory   string
	LogPath         string

	options      Options
	reservedPort *Port // nil if Options.Port was set
	postmaster   atomic.Pointer[process.Process]

	settingsMutex sync.Mutex
	settings      map[string]string
}

// Start creates a server and waits until it accepts connections.
func Start(ctx context.Context, options Options) (*Server, error) {
	return create(ctx, options, func(s *Server) error { return s.initializeDataDirectory(ctx) })
}

// create starts a server. It calls initialize if the data directory does not exist.
func create(ctx context.Context, options Options, initialize func(*Server) error) (_ *Server, err error) {
	s := &Server{Version: options.Version, Port: options.Port, Directory: options.Directory, options: options}
	if s.Version == 0 {
		s.Version, err = FindNewestVersion()
		if err != nil {
			return nil, err
		}
	}
	s.BinaryDirectory, err = FindBinaries(s.Version)
	if err != nil {
		return nil, err
	}
	if s.Directory == "" {
		s.Directory, err = os.MkdirTemp("", "pgfanout-postgres-")
	} else {
		s.Directory, err = filepath.Abs(s.Directory)
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && options.Directory == "" {
			err = errors.Join(err, s.Close())
		}
	}()
	s.DataDirectory = filepath.Join(s.Directory, "data")
	s.LogPath = filepath.Join(s.Directory, "postgres.log")
	if s.Port == 0 {
		s.reservedPort, err = ReservePort()
		if err != nil {
			return nil, err
		}
		s.Port = s.reservedPort.Number
	}
	s.Host = cmp.Or(options.ListenAddress, "127.0.0.1")
	s.settings = maps.Clone(defaultSettings)
	s.settings["listen_addresses"] = s.Host
	s.settings["port"] = strconv.Itoa(s.Port)
	maps.Copy(s.settings, options.Settings)
	if s.Host == "*" || net.ParseIP(s.Host).IsUnspecified() {
		s.Host = "127.0.0.1"
	}
	if err := MakeDirectory(s.Directory); err != nil {
		return nil, err
	}
	if _, err := os.Stat(s.DataDirectory); err != nil {
		if err := initialize(s); err != nil {
			return nil, err
		}
	}
	if options.ListenAddress != "" && options.ListenAddress != "127.0.0.1" {
		rules := "host all all samenet trust\nhost replication all samenet trust\n"
		if err := os.WriteFile(filepath.Join(s.DataDirectory, "pg_hba.conf"), []byte(rules), 0o600); err != nil {
			return nil, err
		}
	}
	if err := s.Start(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

// SetSetting changes a setting from the next Start or Restart on.
func (s *Server) SetSetting(name, value string) {
	s.settingsMutex.Lock()
	defer s.settingsMutex.Unlock()
	s.settings[name] = value
}

func (s *Server) writeSettings() error {
	s.settingsMutex.Lock()
	defer s.settingsMutex.Unlock()
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(s.settings)) {
		content = fmt.Appendf(content, "%s = '%s'\n", name, strings.ReplaceAll(s.settings[name], "'", "''"))
	}
	return os.WriteFile(filepath.Join(s.DataDirectory, "postgresql.conf"), content, 0o644)
}

// Start starts the postmaster after Stop or Kill, on the same port, and waits until it accepts
// connections. It does nothing if the postmaster is running.
func (s *Server) Start(ctx context.Context) error {
	if s.IsRunning() {
		return nil
	}
	credential, err := GetCredential()
	if err != nil {
		return err
	}
	if err := s.writeSettings(); err != nil {
		return err
	}
	environment, err := s.buildEnvironment(ctx)
	if err != nil {
		return err
	}
	// PostgreSQL refuses to start if another process has received the ID in a killed postmaster's lock file.
	if err := os.RemoveAll(s.getLockPath()); err != nil {
		return err
	}
	postmaster, err := process.Start(process.Options{
		Path: filepath.Join(s.BinaryDirectory, "postgres"), Arguments: []string{"-D", s.DataDirectory},
		Environment: environment, Directory: "/", LogPath: s.LogPath, Credential: credential, ParentDeathSignal: syscall.SIGQUIT,
	})
	if err != nil {
		return err
	}
	s.postmaster.Store(postmaster)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !s.isReady(postmaster) {
		if !postmaster.IsRunning() || ctx.Err() != nil {
			postmaster.Kill()
			return fmt.Errorf("start PostgreSQL %d in %s: %w\n%s", s.Version, s.DataDirectory,
				cmp.Or(ctx.Err(), errors.New("the postmaster exited")), process.ReadLogTail(s.LogPath, LogTailLength))
		}
		time.Sleep(pollInterval)
	}
	return nil
}

func (s *Server) getLockPath() string { return filepath.Join(s.DataDirectory, "postmaster.pid") }

// isReady reads the status line of postmaster.pid.
func (s *Server) isReady(postmaster *process.Process) bool {
	content, _ := os.ReadFile(s.getLockPath()) // absent at first
	lines := strings.Split(string(content), "\n")
	if len(lines) < 8 || lines[0] != strconv.Itoa(postmaster.GetPID()) {
		return false
	}
	status := strings.TrimSpace(lines[7])
	return status == "ready" || status == "standby"
}

// IsRunning reports whether the postmaster exists.
func (s *Server) IsRunning() bool { return s.postmaster.Load().IsRunning() }

// GetPID returns the PID of the latest postmaster.
func (s *Server) GetPID() int { return s.postmaster.Load().GetPID() }

// Stop performs a fast shutdown. If ctx expires first, it kills the server and returns an error.
func (s *Server) Stop(ctx context.Context) error {
	_, err := s.postmaster.Load().Stop(ctx, syscall.SIGINT)
	return err
}

// Restart performs a fast shutdown if the server is running, and starts it.
func (s *Server) Restart(ctx context.Context) error {
	if err := s.Stop(ctx); err != nil {
		return err
	}
	return s.Start(ctx)
}

// Kill sends SIGKILL to all processes of the server and waits until they have exited.
func (s *Server) Kill() { s.postmaster.Load().Kill() }

// Pause sends SIGSTOP to all processes of the server.
func (s *Server) Pause() { s.postmaster.Load().Pause() }

// Resume sends SIGCONT to all processes of the server.
func (s *Server) Resume() { s.postmaster.Load().Resume() }

// Close performs an immediate shutdown, removes the server's directory and releases its port.
func (s *Server) Close() error {
	if postmaster := s.postmaster.Load(); postmaster != nil {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		_, _ = postmaster.Stop(ctx, syscall.SIGQUIT) // after the timeout the server is killed
	}
	if s.reservedPort != nil {
		s.reservedPort.Release()
	}
	return os.RemoveAll(s.Directory)
}

// GetAddress returns the host and the port.
func (s *Server) GetAddress() string { return net.JoinHostPort(s.Host, strconv.Itoa(s.Port)) }

// GetDSN returns the superuser's keyword/value connection string. Appended keywords override it.
func (s *Server) GetDSN(database string) string {
	if strings.ContainsAny(database, ` '\`) {
		database = "'" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(database) + "'"
	}
	return fmt.Sprintf("host=%s port=%d user=postgres dbname=%s sslmode=disable", s.Host, s.Port, database)
}

// Connect connects as the superuser. The database "postgres" always exists.
func (s *Server) Connect(ctx context.Context, database string) (*pgx.Conn, error) {
	return pgx.Connect(ctx, s.GetDSN(database))
}

// Exec runs one or several statements on a new connection.
func (s *Server) Exec(ctx context.Context, database, sql string, arguments ...any) error {
	return ExecuteSQL(ctx, s.GetDSN(database), sql, arguments...)
}

// ExecuteSQL runs sql on a new connection to dsn.
func ExecuteSQL(ctx context.Context, dsn, sql string, arguments ...any) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, sql, arguments...)
	return err
}

// CreateDatabase creates an empty database.
func (s *Server) CreateDatabase(ctx context.Context, database string) error {
	return s.Exec(ctx, "postgres", "CREATE DATABASE "+pgx.Identifier{database}.Sanitize()+" STRATEGY FILE_COPY")
}

// RunProgram runs a program of the server's installation, such as pg_waldump or pg_resetwal, as
// the server's user, and returns its output.
func (s *Server) RunProgram(ctx context.Context, name string, arguments ...string) (string, error) {
	return runProgram(ctx, filepath.Join(s.BinaryDirectory, name), arguments...)
}
