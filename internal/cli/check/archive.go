package check

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/archive"
)

// checkArchive examines whether the relays survive an outage for which the publisher does not retain WAL.
func (c *checker) checkArchive(ctx context.Context, conn *pgx.Conn) error {
	var isArchiving, tracksCommits bool
	const query = `SELECT current_setting('archive_mode') <> 'off', current_setting('track_commit_timestamp')::boolean`
	if err := conn.QueryRow(ctx, query).Scan(&isArchiving, &tracksCommits); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.config.Relays, func(relay config.Relay) bool { return relay.RestoreCommand != "" }) {
		if isArchiving {
			c.addFinding(SeverityWarning, "the publisher archives its WAL, but no relay has a restore_command, so the relays cannot continue after an outage that exceeds max_slot_wal_keep_size",
				`add a key such as restore_command = "cp /mnt/archive/%f %p" to each [[relay]]`)
		}
		return nil
	}
	if !isArchiving {
		c.addFinding(SeverityWarning, "a relay has a restore_command, but archive_mode is off", "set archive_mode and archive_command, unless another program archives the WAL")
	}
	if !tracksCommits {
		c.addFinding(SeverityWarning, "track_commit_timestamp is off, so a relay cannot prove that archived WAL is not a clone's, and needs trusted_archive_lsn after an outage that includes a restart, a failover, a base backup or archive_timeout",
			"ALTER SYSTEM SET track_commit_timestamp = on; -- on each host, then restart it")
	}
	return nil
}

// checkRestoreCommand runs the command of a relay on this machine for the last archived segment.
func (c *checker) checkRestoreCommand(ctx context.Context, relay *config.Relay) error {
	if relay.RestoreCommand == "" || c.publisher == nil {
		return nil
	}
	name, err := archive.ReadLastSegmentName(ctx, c.publisher.Conn)
	if err != nil || name == "" {
		return err
	}
	status, err := publisher.ReadHostStatus(ctx, c.publisher.Conn)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "pgfanout-check-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }() // it is empty
	if err = config.CheckShellPath(directory); err != nil {
		return err
	}
	err = archive.Command(relay.RestoreCommand).Probe(ctx, directory, name, status)
	if failed, isCommandError := errors.AsType[*archive.CommandError](err); isCommandError {
		c.addFinding(SeverityError, failed.Error()+"; its output: "+failed.Output, "correct restore_command, or run check as the relay's user")
		return nil
	}
	return err
}
