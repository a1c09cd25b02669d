package compat

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const commandSubscription = "replica"

// commandRound checks the claims of one of the commands repair, adopt and promote, in a random situation. Only
// queries on the two servers decide whether a claim holds. A refusal must have a cause that the round has created.
type commandRound struct {
	seed       uint64
	random     *rand.Rand
	statistics *Statistics

	tables     []*commandTable
	isViaRoot  bool
	top        *topology.Topology
	subscriber *topology.Subscriber
	transcript strings.Builder
	err        error // the first one; every later step does nothing
}

var checkedCommands = []struct {
	name  string
	check func(*commandRound, context.Context)
}{{"repair", (*commandRound).checkRepair}, {"adopt", (*commandRound).checkAdopt}, {"promote", (*commandRound).checkPromote}}

func (r *commandRound) getVersions() (publisher, subscriber int) {
	count := uint64(len(pgserver.Versions))
	return pgserver.Versions[r.seed%count], pgserver.Versions[(r.seed+r.seed/count)%count]
}

func (r *commandRound) String() string {
	publisher, subscriber := r.getVersions()
	return fmt.Sprintf("seed %d, %s, PostgreSQL %d to %d", r.seed, checkedCommands[r.seed%uint64(len(checkedCommands))].name, publisher, subscriber)
}

func (r *commandRound) run(ctx context.Context) (err error) {
	r.random = rand.New(rand.NewPCG(r.seed, 1))
	r.isViaRoot = drawPercent(r.random, 50)
	for index := range 2 + r.random.IntN(3) {
		r.tables = append(r.tables, r.generateTable(index))
	}
	options := topology.Options{Schema: "CREATE ROLE application", Subscriptions: []topology.Subscription{{
		Name: commandSubscription, Publications: []string{"everything"},
		Keys: topology.Keys{"two_phase": drawPercent(r.random, 50), "removed_partitions": chooseItem(r.random, "keep", "delete")},
	}}}
	options.PublisherOptions.Version, options.SubscriberOptions.Version = r.getVersions()
	options.SubscriberOptions.Settings = map[string]string{"wal_retrieve_retry_interval": "50ms"}
	if r.top, err = topology.Create(ctx, options); err != nil {
		return err
	}
	defer func() { err = r.top.CloseWithError(err) }()
	r.subscriber = r.top.Subscribers[0]
	r.createTables(ctx)
	if checkedCommands[r.seed%uint64(len(checkedCommands))].check(r, ctx); r.err != nil {
		for _, daemon := range r.top.ListDaemons() {
			fmt.Fprintf(&r.transcript, "-- log of %s\n%s\n", daemon.Name, daemon.ReadLogTail())
		}
		return fmt.Errorf("%w\n%s", r.err, &r.transcript)
	}
	r.statistics.CaseCount.Add(1)
	return nil
}

func (r *commandRound) runStep(step func() error) {
	if r.err == nil {
		r.err = step()
	}
}

func (r *commandRound) requireClaim(holds bool, format string, arguments ...any) {
	if r.err == nil && !holds {
		r.err = fmt.Errorf(format, arguments...)
	}
}

func (r *commandRound) executeSQL(ctx context.Context, database topology.Database, sql string) {
	r.runStep(func() error {
		r.statistics.StatementCount.Add(1)
		fmt.Fprintf(&r.transcript, "%s> %s\n", database.DatabaseName, sql)
		return database.Exec(ctx, sql)
	})
}

func (r *commandRound) queryText(ctx context.Context, database topology.Database, sql string) (text string) {
	r.runStep(func() (err error) {
		text, err = topology.QueryValue[string](ctx, database.GetDSN(), "SELECT coalesce(("+sql+")::text, '')")
		return err
	})
	return text
}

func (r *commandRound) waitForCondition(ctx context.Context, database topology.Database, sql string) {
	r.runStep(func() error {
		return topology.WaitUntil(ctx, func(ctx context.Context) error {
			_, err := topology.QueryValue[bool](ctx, database.GetDSN(), "SELECT true WHERE ("+sql+")")
			return err
		})
	})
}

func (r *commandRound) runCommand(ctx context.Context, name string, arguments ...string) (result topology.CommandResult) {
	r.runStep(func() (err error) {
		result, err = r.top.RunCommand(ctx, append([]string{name, commandSubscription}, arguments...)...)
		fmt.Fprintf(&r.transcript, "$ pgfanout %s %s: exit code %d\n%s%s", name, arguments, result.ExitCode, result.Stdout, result.Stderr)
		return err
	})
	return result
}

// requireEqualSlice starts the applier if it does not run.
func (r *commandRound) requireEqualSlice(ctx context.Context, claim string) {
	r.runStep(r.subscriber.Applier.Start)
	result := r.runCommand(ctx, "wait", "--timeout", "1m")
	r.requireClaim(result.ExitCode == 0, "%s, but the subscriber does not catch up", claim)
	r.runStep(func() error {
		if err := r.top.CompareSlices(ctx); err != nil {
			return fmt.Errorf("%s, but %w", claim, err)
		}
		return nil
	})
}
