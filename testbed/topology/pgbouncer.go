package topology

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// StartPgBouncer starts PgBouncer in front of a database and returns the DSN through it. settings are
// lines of its configuration file.
func (t *Topology) StartPgBouncer(ctx context.Context, database Database, settings ...string) (string, error) {
	binary, libraryPath, err := FindProgram("pgbouncer")
	if err != nil {
		return "", err
	}
	address, err := t.ReserveAddress()
	if err != nil {
		return "", err
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	lines := []string{
		"[databases]", fmt.Sprintf("* = host=%s port=%d user=postgres", database.Server.Host, database.Server.Port),
		"[pgbouncer]", "listen_addr = " + host, "listen_port = " + port, "unix_socket_dir =", "auth_type = any",
	}
	if os.Geteuid() == 0 {
		lines = append(lines, "user = nobody") // PgBouncer refuses to run as root
	}
	name := "pgbouncer-" + port
	configPath := filepath.Join(t.Directory, name+".ini")
	if err := os.WriteFile(configPath, []byte(strings.Join(append(lines, settings...), "\n")+"\n"), 0o644); err != nil {
		return "", err
	}
	daemon := t.AddDaemon(name, binary, configPath)
	daemon.Options.Environment = []string{"LD_LIBRARY_PATH=" + libraryPath}
	if err := daemon.Start(); err != nil {
		return "", err
	}
	dsn := fmt.Sprintf("%s host=%s port=%s", database.GetDSN(), host, port)
	return dsn, WaitUntil(ctx, func(ctx context.Context) error {
		_, err := QueryValue[int](ctx, dsn, "SELECT 1")
		return err
	})
}
