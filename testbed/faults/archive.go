package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// getPublisherOptions archives to nowhere, until outlastRetainedWAL sets a command. An archive that outlived
// a round would hold the WAL that other scenarios erase.
func getPublisherOptions(version int) pgserver.Options {
	options := getServerOptions(version, "512MB")
	options.Settings["archive_mode"], options.Settings["archive_command"], options.Settings["track_commit_timestamp"] = "on", "true", "on"
	return options
}

// outlastRetainedWAL keeps all relays down until the publisher has removed their WAL. In half of the cases the archive at first has a gap.
func (a *actor) outlastRetainedWAL() (err error) {
	archive, err := pgserver.CreateArchive()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(archive.Directory)) }()
	if err := errors.Join(a.alterPublisher("SET archive_command = '"+archive.GetArchiveCommand()+"'"), a.setRestoreCommand(archive.GetRestoreCommand())); err != nil {
		return err
	}
	if err := a.waitForRelayCheckpoints(); err != nil {
		return err
	}
	hasGap := a.random.IntN(2) == 0
	var gapPath string
	err = a.stopAllRelays(func() error {
		name, err := a.removePublisherWAL()
		if gapPath = archive.GetPath(name); err == nil && hasGap {
			err = os.Rename(gapPath, gapPath+".hidden")
		}
		return err
	})
	if err == nil && hasGap {
		err = errors.Join(a.waitForArchiveStall(), os.Rename(gapPath+".hidden", gapPath))
	}
	if err == nil {
		err = a.waitForRelayCheckpoints()
	}
	return errors.Join(err, a.setRestoreCommand(""), a.alterPublisher("RESET archive_command"))
}

func (a *actor) alterPublisher(clause string) error {
	defer a.lockHosts()()
	return errors.Join(a.Publisher.Exec(a.ctx, "ALTER SYSTEM "+clause), a.Publisher.Exec(a.ctx, "SELECT pg_reload_conf()"))
}

func (a *actor) setRestoreCommand(command string) error {
	for _, relay := range a.Relays { // the views share these keys
		if relay.Keys["restore_command"] = command; command == "" {
			delete(relay.Keys, "restore_command")
		}
	}
	return a.writeConfigs()
}

// waitForRelayCheckpoints returns when no relay needs the present WAL any longer.
func (a *actor) waitForRelayCheckpoints() error {
	lsn, _, err := a.markPosition(a.ctx)
	if err != nil {
		return err
	}
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		const query = `SELECT count(*) FROM pg_replication_slots WHERE starts_with(slot_name, 'pgfanout_relay') AND restart_lsn >= $1::text::pg_lsn`
		count, err := topology.QueryValue[int](ctx, a.publisherDSN, query, lsn.String())
		if err == nil && count < len(a.Relays) {
			err = fmt.Errorf("expected %d physical slots at %s, actual %d", len(a.Relays), lsn, count)
		}
		return err
	})
}

func (a *actor) stopAllRelays(whileDown func() error) error {
	for _, relay := range slices.Backward(a.Relays) {
		inner := whileDown
		whileDown = func() error { return a.restartDaemon(relay.Daemon, inner) }
	}
	return whileDown()
}

// removePublisherWAL removes the WAL up to the present segment, and returns the name of that segment.
func (a *actor) removePublisherWAL() (name string, err error) {
	defer a.lockHosts()()
	a.sleepWhileCommitting()
	dsn := a.Publisher.GetDSN()
	if name, err = topology.QueryValue[string](a.ctx, dsn, "SELECT pg_walfile_name(pg_logical_emit_message(false, 'faults', ''))"); err != nil {
		return "", err
	}
	// The temporary slot retains the later WAL for the recorder and the standby.
	conn, err := a.Publisher.Connect(a.ctx)
	if err != nil {
		return "", err
	}
	defer conn.Close(a.ctx)
	for _, sql := range []string{
		"SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, 'pgfanout_relay')",
		"SELECT pg_create_physical_replication_slot('recorder', true, true)", "SELECT pg_logical_emit_message(true, 'faults', '')", "ALTER SYSTEM SET wal_keep_size = 0",
	} {
		if _, err := conn.Exec(a.ctx, sql); err != nil {
			return "", fmt.Errorf("%s: %w", sql, err)
		}
	}
	if err = a.recorder.ReadWAL(a.ctx); err == nil {
		err = a.waitUntil(a.ctx, func(ctx context.Context) error {
			if _, err := conn.Exec(ctx, "SELECT pg_reload_conf(); CHECKPOINT"); err != nil {
				return err
			}
			isPresent, err := topology.QueryValue[bool](ctx, dsn, "SELECT EXISTS (SELECT FROM pg_ls_waldir() WHERE name = $1)", name)
			if isPresent {
				err = fmt.Errorf("the publisher still has segment %s", name)
			}
			return err
		})
	}
	// The checkpointer has read the setting when the CHECKPOINT ends.
	return name, errors.Join(err, a.Publisher.Exec(a.ctx, "ALTER SYSTEM RESET wal_keep_size"), a.Publisher.Exec(a.ctx, "SELECT pg_reload_conf(); CHECKPOINT"))
}

func (a *actor) waitForArchiveStall() error {
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		current, err := a.readStatus(ctx)
		for _, relay := range current.Relays {
			if relay.State != "stalled" || !strings.Contains(relay.Error, "restore_command has failed") {
				return fmt.Errorf("expected a stall at the gap of the archive, actual %+v", relay)
			}
		}
		if err == nil {
			a.countEffect("relays stalled at a gap of the archive")
		}
		return err
	})
}
