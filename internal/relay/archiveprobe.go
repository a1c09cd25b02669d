package relay

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/archive"
	"pgfanout/internal/relay/hosts"
)

// A probe of the archive is repeated after archiveProbeInterval, or after archiveProbeRetryInterval unless it has succeeded.
const (
	archiveProbeInterval      = 5 * time.Minute
	archiveProbeRetryInterval = 5 * time.Second
)

func (r *relay) getArchiveDirectory() string {
	return filepath.Join(r.settings.DataDirectory, archive.DirectoryName)
}

// archiveProber tests restore_command before an outage depends on it.
type archiveProber struct {
	*relay
	nextProbeAt time.Time
}

func (p *archiveProber) probeArchive(ctx context.Context) error {
	if p.settings.RestoreCommand == "" || time.Now().Before(p.nextProbeAt) || !p.canUseTables() {
		return nil
	}
	p.nextProbeAt = time.Now().Add(archiveProbeRetryInterval)
	var name string
	var status publisher.HostStatus
	err := p.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) (err error) {
		status = primary.Status
		name, err = archive.ReadLastSegmentName(ctx, conn)
		return err
	})
	if err != nil || name == "" {
		return err
	}
	err = archive.Command(p.settings.RestoreCommand).Probe(ctx, p.getArchiveDirectory(), name, status)
	if err == nil {
		p.health.archiveError.Store(nil)
		p.nextProbeAt = time.Now().Add(archiveProbeInterval)
		return nil
	}
	p.health.archiveError.Store(new(err.Error()))
	if failed, isCommandError := errors.AsType[*archive.CommandError](err); isCommandError {
		return fmt.Errorf("%w; its output: %s", err, failed.Output)
	}
	return err
}
