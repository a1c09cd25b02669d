package compat

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const (
	pendingStepCount   = 40
	pendingWaitTimeout = 90 * time.Second
)

// pendingRound changes schemas and publications while transactions are prepared on their tables and partitions.
// Unlike other rounds, it compares the subscribers, and their prepared transactions, before the verdicts.
type pendingRound struct {
	roundIdentity
	options    *Options
	statistics *Statistics

	publications  []pendingPublication
	schema        string
	ddlTemplates  []pendingTemplate
	expectedCodes []string // the SQLSTATEs with which a generated statement may fail
	flags         string

	top      *topology.Topology
	session  *session
	current  *pendingCase
	prepared []pendingTransaction
}

func newPendingRound(seed uint64, options *Options, statistics *Statistics) *pendingRound {
	r := &pendingRound{
		roundIdentity: newRoundIdentity(seed), options: options, statistics: statistics, flags: "--pending",
		publications: pendingPublications, schema: pendingSchema, ddlTemplates: pendingDDLTemplates, expectedCodes: []string{sqlconn.CodeLockNotAvailable, codeQueryCanceled},
	}
	if options.HasPublicationChanges {
		r.publications, r.schema, r.ddlTemplates, r.flags = changingPublications, changingSchema, changingTemplates, "--publications"
		r.expectedCodes = append(r.expectedCodes, rejectedTemplateCodes...)
	}
	return r
}

func (r *pendingRound) generateOptions() topology.Options {
	random := rand.New(rand.NewPCG(r.seed, 0))
	options := topology.Options{PublisherOptions: pgserver.Options{Version: r.versions[0]}, PublisherSQL: "CREATE TABLE receipt (gid text PRIMARY KEY); "}
	for _, publication := range r.publications {
		options.PublisherSQL += "CREATE PUBLICATION " + publication.name + " " + publication.clause + "; "
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{
			Name: publication.name, Publications: []string{publication.name},
			Keys: topology.Keys{"schema_changes": chooseItem(random, "additive", "additive", "all"), "max_connections": 4},
		})
	}
	options.PublisherSQL += "ALTER PUBLICATION lists ADD TABLE receipt"
	options.SubscriberOptions.Version = r.versions[1]
	return options
}

func (r *pendingRound) run(ctx context.Context) (err error) {
	if r.top, err = topology.Create(ctx, r.generateOptions()); err != nil {
		return err
	}
	defer func() { err = r.top.CloseWithError(err) }()
	if r.session, err = openSession(ctx, r.top.Publisher, 0); err != nil {
		return err
	}
	defer r.session.conn.Close(ctx)
	if err = errors.Join(r.top.StartDaemons(ctx), r.compareSubscribers(ctx)); err != nil {
		return err
	}
	for _, index := range r.options.listCaseIndexes() {
		r.current = newPendingCase(r.seed, index, r.ddlTemplates)
		if err = r.runCase(ctx); err != nil {
			return r.describeFailure(index, err)
		}
		r.statistics.CaseCount.Add(1)
	}
	for _, subscriber := range r.top.Subscribers {
		r.statistics.countCopies(subscriber)
		r.statistics.RollbackCount.Add(int64(strings.Count(subscriber.Applier.ReadLog(), "rolling back prepared transactions")))
	}
	return nil
}

func (r *pendingRound) runCase(ctx context.Context) error {
	c := r.current
	_, err := r.executeSQL(ctx, c.newReplacer().Replace(r.schema))
	for step := 0; err == nil && (step < pendingStepCount || len(r.prepared) > 0); step++ {
		switch percentile := c.random.IntN(100); {
		case len(r.prepared) > 0 && (percentile < 20 || step >= pendingStepCount):
			err = r.resolvePrepared(ctx)
		case percentile < 86:
			hasDDL := percentile >= 60
			err = r.runTransaction(ctx, c.generateTransaction(hasDDL), drawPercent(c.random, 25) || !hasDDL && drawPercent(c.random, 40))
		case percentile < 89:
			chooseItem(c.random, r.top.Subscribers...).Applier.Kill()
		// A subscriber may have to wait for the verdict of prepared DDL.
		case !slices.ContainsFunc(r.prepared, func(prepared pendingTransaction) bool { return prepared.hasDDL }):
			err = r.compareSubscribers(ctx)
		}
	}
	if err != nil {
		return err
	}
	return r.compareSubscribers(ctx)
}

// executeSQL returns an error only if the generator or the connection has failed.
func (r *pendingRound) executeSQL(ctx context.Context, sql string) (hasSucceeded bool, err error) {
	r.statistics.StatementCount.Add(1)
	if err = r.session.conn.PgConn().Exec(ctx, sql).Close(); err == nil {
		r.current.log = append(r.current.log, sql+";")
		return true, nil
	}
	if !sqlconn.HasErrorCode(err, r.expectedCodes...) {
		return false, fmt.Errorf("%s: %w", sql, err)
	}
	r.statistics.FailedStatementCount.Add(1)
	return false, r.session.conn.PgConn().Exec(ctx, "ROLLBACK").Close()
}

// codeQueryCanceled is how PostgreSQL can report a lock timeout that expires as the lock is granted.
const codeQueryCanceled = "57014"

func (r *pendingRound) runTransaction(ctx context.Context, next pendingTransaction, isTwoPhase bool) error {
	end := "COMMIT"
	if isTwoPhase {
		end = "PREPARE TRANSACTION '" + next.gid + "'"
	}
	hasSucceeded, err := r.executeSQL(ctx, "BEGIN; "+next.sql+"; "+end)
	if hasSucceeded && isTwoPhase {
		r.prepared = append(r.prepared, next)
	} else if hasSucceeded && next.key != "" {
		r.current.names[next.key] = next.value
	}
	return err
}

func (r *pendingRound) resolvePrepared(ctx context.Context) error {
	index := r.current.random.IntN(len(r.prepared))
	resolved := r.prepared[index]
	r.prepared = slices.Delete(r.prepared, index, index+1)
	verdict := chooseItem(r.current.random, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK")
	if verdict == "COMMIT" && resolved.key != "" {
		r.current.names[resolved.key] = resolved.value
	}
	_, err := r.executeSQL(ctx, verdict+" PREPARED '"+resolved.gid+"'")
	return err
}

func (r *pendingRound) compareSubscribers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pendingWaitTimeout)
	defer cancel()
	if r.current != nil {
		r.current.log = append(r.current.log, "-- comparison")
	}
	expected, err := r.top.Publisher.ListPreparedGIDs(ctx)
	for _, subscriber := range r.top.Subscribers {
		err = errors.Join(err, subscriber.Applier.Start())
	}
	if err = errors.Join(err, r.top.WaitUntilApplied(ctx)); err != nil {
		return err
	}
	for _, subscriber := range r.top.Subscribers {
		if actual, err := subscriber.ListPreparedGIDs(ctx); err != nil || !slices.Equal(actual, expected) {
			return errors.Join(err, fmt.Errorf("subscription %s: prepared transactions: expected %q, actual %q", subscriber.Name, expected, actual))
		}
	}
	return r.top.CompareSlices(ctx)
}

func (r *pendingRound) describeFailure(index int, err error) error {
	details := fmt.Sprintf("-- to run this case alone: testbed compat %s --seed %d --rounds 1 --case %d\n%s\n", r.flags, r.seed, index, strings.Join(r.current.log, "\n"))
	for _, subscriber := range r.top.Subscribers {
		if strings.Contains(err.Error(), " "+subscriber.Name) {
			details += fmt.Sprintf("-- log of %s, with %v\n%s", subscriber.Name, subscriber.Keys, subscriber.Applier.ReadLogTail())
		}
	}
	return fmt.Errorf("%w\n%s", err, details)
}
