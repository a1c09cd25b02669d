package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"pgfanout/testbed/firstcopy"
	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// addSwappedSubscription runs the first copy of a further subscription, which swaps its tables beside a standby, and then drops that subscription.
func (a *actor) addSwappedSubscription() (err error) {
	tables := firstcopy.Tables(fmt.Sprint("swapped_", a.random.Int32()))
	a.logf("  %s: %s", a.name, tables)
	commitSQL := func(sql string, isTwoPhase bool) error {
		_, err := a.commitChange(history.Change{SQL: "DO $$ BEGIN " + sql + "; END $$", IsTwoPhase: isTwoPhase})
		return err
	}
	if err = commitSQL(strings.TrimSuffix(tables.GetPublisherSQL(), ";"), false); err != nil {
		return err
	}
	server, err := pgserver.Start(a.ctx, getServerOptions(a.options.SubscriberVersion, "256MB"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.Close()) }()
	database, err := topology.CreateDatabase(a.ctx, server, "swapped", tables.GetSubscriberSQL())
	if err != nil {
		return err
	}
	definition, err := tables.ReadDefinition(a.ctx, database)
	if err != nil {
		return err
	}
	standby, err := server.StartStandby(a.ctx, standbyName, pgserver.Options{Settings: map[string]string{
		"hot_standby_feedback": choose(a, []string{"off", "off", "on"}), "wal_receiver_status_interval": "1s", "max_standby_streaming_delay": "100ms",
	}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, standby.Close()) }()

	subscriber := &topology.Subscriber{Database: database, Name: string(tables), Publications: []string{string(tables)}, Keys: topology.Keys{"max_copy_connections": 2}}
	view := &topology.Topology{
		Binary: a.Binary, Keys: a.Keys, Publisher: a.Publisher, Relays: a.Relays, Subscribers: []*topology.Subscriber{subscriber},
		ConfigPath: filepath.Join(a.Directory, subscriber.Name+".toml"),
	}
	applier := a.AddDaemon("apply-"+subscriber.Name, a.Binary, "apply", subscriber.Name, "-c", view.ConfigPath)
	defer applier.Kill()
	setSubscribers := func(edit func([]*topology.Subscriber) []*topology.Subscriber) error {
		for _, daemonView := range a.views {
			daemonView.Subscribers = edit(daemonView.Subscribers)
		}
		return a.writeConfigs()
	}
	err = setSubscribers(func(all []*topology.Subscriber) []*topology.Subscriber { return append(all, subscriber) })
	if err = errors.Join(err, view.WriteConfig(), applier.Start()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	stopReaders := tables.StartReaders(ctx, database.GetDSN(), standby.GetDSN(database.DatabaseName))
	if err = a.disturbFirstCopy(applier, server, func() error {
		return commitSQL(tables.GetWriteSQL(1+a.random.IntN(firstcopy.RowCount)), a.random.IntN(2) == 0)
	}); err != nil {
		return err
	}
	runCommand := func(arguments ...string) error {
		return a.waitUntil(a.ctx, func(ctx context.Context) error {
			result, err := view.RunCommand(ctx, arguments...)
			if err == nil && result.ExitCode != 0 {
				err = fmt.Errorf("pgfanout %v: exit code %d: %s%s", arguments, result.ExitCode, result.Stdout, result.Stderr)
			}
			return err
		})
	}
	if err = runCommand("verify", subscriber.Name); err != nil {
		return err
	}
	isSwapped, err := tables.CompareDefinition(a.ctx, database, definition)
	if isSwapped {
		a.countEffect("first copy swapped its tables")
	}
	if err = errors.Join(err, stopReaders()); err != nil {
		return err
	}
	applier.Kill()
	return errors.Join(runCommand("drop", subscriber.Name), setSubscribers(func(all []*topology.Subscriber) []*topology.Subscriber {
		return slices.DeleteFunc(all, func(other *topology.Subscriber) bool { return other == subscriber })
	}), commitSQL(tables.FormatSQL("DROP PUBLICATION $name; DROP SCHEMA $name CASCADE"), false))
}

// disturbFirstCopy calls write at each step of a first copy, and sometimes kills its applier or its subscriber.
func (a *actor) disturbFirstCopy(applier *topology.Daemon, subscriber *pgserver.Server, write func() error) error {
	for _, message := range firstcopy.StepMessages {
		err := a.waitUntil(a.ctx, func(context.Context) error { return firstcopy.RequireMessage(applier.ReadLog(), message) })
		if err != nil {
			return err
		}
		switch a.random.IntN(6) {
		case 0:
			err = a.restartDaemon(applier, nil)
		case 1:
			err = a.crashServer(subscriber)
		}
		if err = errors.Join(err, write()); err != nil {
			return err
		}
	}
	return nil
}
