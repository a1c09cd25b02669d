// Package regress runs one of PostgreSQL's own test suites on a publisher while the relay is killed at
// random. It requires that no slot is lost, and that the change log equals the server's logical decoding.
package regress

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/logcheck"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const (
	databaseName = "regression" // the suites' scripts name it
	markerSchema = "CREATE TABLE testbed_marker (id int PRIMARY KEY);"
)

//go:embed setup.sql
var setupSQL string

// Options describes a run.
type Options struct {
	// SuiteDirectory is src/test/regress or src/test/isolation of PostgreSQL's source for Version. The
	// server's user must be able to read it.
	SuiteDirectory string
	Version        int
	Seed           uint64
	// MeanKillInterval is the mean time from a start of the relay to its kill.
	MeanKillInterval time.Duration
	Binary           string // as in topology.Options
}

// Result counts what a run exercised.
type Result struct {
	// DifferentTestCount counts the tests with unexpected output, which is no failure: the publication
	// of all tables appears in the output of \d, and makes the server refuse some statements.
	TestCount, DifferentTestCount            int
	KillCount, TransactionCount, ChangeCount int
}

// Run runs a suite on new servers.
func Run(ctx context.Context, options Options) (result Result, err error) {
	serverOptions := pgserver.Options{Version: options.Version}
	top, err := topology.Create(ctx, topology.Options{
		Binary: options.Binary, Schema: markerSchema, PublisherOptions: serverOptions, SubscriberOptions: serverOptions,
		Subscriptions: []topology.Subscription{{Name: "marker", Publications: []string{"testbed_marker"}}},
	})
	if err != nil {
		return result, err
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w\nlog of the relay:\n%s", err, top.Relays[0].ReadLogTail())
		}
		err = top.CloseWithError(err)
	}()
	recorder, startLSN, err := startRecording(ctx, top)
	if err != nil {
		return result, err
	}
	killContext, stopKills := context.WithCancel(ctx)
	var killer errgroup.Group
	killer.Go(func() (err error) {
		result.KillCount, err = killRepeatedly(killContext, top.Relays[0], options)
		return err
	})
	result.TestCount, result.DifferentTestCount, err = runSuite(ctx, top.Publisher.Server, options.SuiteDirectory)
	stopKills()
	if err = errors.Join(err, killer.Wait()); err != nil {
		return result, err
	}
	if err := compareLog(ctx, top, recorder, startLSN, &result); err != nil {
		return result, err
	}
	return result, requireLiveSlot(ctx, top)
}

// startRecording starts the relay, and leaves the applier stopped so that its slot retains the change log.
func startRecording(ctx context.Context, top *topology.Topology) (_ *oracle.Recorder, startLSN pg.LSN, err error) {
	top.Publisher, err = topology.CreateDatabase(ctx, top.Publisher.Server, databaseName,
		markerSchema+"CREATE PUBLICATION testbed_marker FOR TABLE testbed_marker;"+setupSQL)
	if err != nil {
		return nil, 0, err
	}
	if err := top.WriteConfig(); err != nil {
		return nil, 0, err
	}
	if err := top.StartDaemons(ctx); err != nil {
		return nil, 0, err
	}
	if err := top.Subscribers[0].Applier.Stop(ctx); err != nil {
		return nil, 0, err
	}
	recorder, err := oracle.StartRecorder(ctx, top.Publisher.Server, databaseName)
	if err != nil {
		return nil, 0, err
	}
	top.Keys["ignored_logical_slots"] = []string{recorder.GetLogicalSlot()}
	startLSN, err = top.MarkPosition(ctx)
	return recorder, startLSN, errors.Join(err, top.WriteConfig())
}

// killRepeatedly kills and starts the relay until ctx is done.
func killRepeatedly(ctx context.Context, relay *topology.Relay, options Options) (killCount int, err error) {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	for task.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(options.MeanKillInterval))) == nil {
		if !relay.IsRunning() {
			return killCount, errors.New("the relay exited by itself")
		}
		relay.Kill()
		killCount++
		if err := relay.Start(); err != nil {
			return killCount, err
		}
	}
	return killCount, nil
}

func compareLog(ctx context.Context, top *topology.Topology, recorder *oracle.Recorder, startLSN pg.LSN, result *Result) error {
	var actual []oracle.Transaction
	var endLSN pg.LSN
	// The relay may still be starting.
	err := topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
		actual, endLSN, err = logcheck.ReadLog(ctx, top, startLSN)
		return err
	})
	if err != nil {
		return fmt.Errorf("read the change log: %w", err)
	}
	expected, err := recorder.ReadExpected(ctx)
	if err != nil {
		return fmt.Errorf("read the server's logical decoding: %w", err)
	}
	compared, err := logcheck.Compare(expected, actual, startLSN, endLSN)
	result.TransactionCount = len(compared)
	for _, transaction := range compared {
		result.ChangeCount += len(transaction.Changes)
	}
	return err
}

// requireLiveSlot requires that the applier can read the whole change log and apply a change after it.
func requireLiveSlot(ctx context.Context, top *topology.Topology) error {
	if err := top.Publisher.Exec(ctx, "INSERT INTO public.testbed_marker VALUES (1)"); err != nil {
		return err
	}
	return top.StartDaemons(ctx)
}
