package compat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// hierarchyPublications has the publications of a hierarchyRound. Each has a subscription of the same name.
var hierarchyPublications = []struct{ name, clause string }{
	{"leaves", "FOR ALL TABLES"}, {"roots", "FOR ALL TABLES WITH (publish_via_partition_root)"},
	{"schema_leaves", ""}, {"schema_roots", "WITH (publish_via_partition_root)"},
}

func isSchemaPublication(name string) bool { return strings.HasPrefix(name, "schema_") }

// hierarchyRound runs hierarchyCases. Besides the slices, it compares the partitioned tables above them, and checks
// that the subscribers' local objects stay as they were.
type hierarchyRound struct {
	roundIdentity
	random     *rand.Rand
	cases      []*hierarchyCase
	statistics *Statistics

	top *topology.Topology
	// localOIDs and localStates describe the local objects of each subscriber.
	localOIDs   map[string][]uint32
	localStates map[string][]string
}

func newHierarchyRound(seed uint64, options *Options, statistics *Statistics) *hierarchyRound {
	r := &hierarchyRound{
		roundIdentity: newRoundIdentity(seed), random: rand.New(rand.NewPCG(seed, 0)), statistics: statistics, localOIDs: map[string][]uint32{}, localStates: map[string][]string{},
	}
	for _, index := range options.listCaseIndexes() {
		r.cases = append(r.cases, newHierarchyCase(seed, index))
	}
	return r
}

func (r *hierarchyRound) run(ctx context.Context) (err error) {
	if r.top, err = topology.Create(ctx, r.generateOptions()); err != nil {
		return err
	}
	defer func() { err = r.top.CloseWithError(err) }()
	err = errors.Join(r.checkLocalObjects(ctx), r.top.StartDaemons(ctx), r.compareSubscribers(ctx))
	for phase := 0; phase < phaseCount && err == nil; phase++ {
		err = r.runPhase(ctx)
	}
	if err != nil {
		return describeCaseFailure(err, r.top, fmt.Sprint("--hierarchies --seed ", r.seed), r.cases)
	}
	r.statistics.CaseCount.Add(int64(len(r.cases)))
	r.statistics.countCopies(r.top.Subscribers...)
	return nil
}

func (r *hierarchyRound) generateOptions() topology.Options {
	settings := map[string]string{"max_locks_per_transaction": "256"}
	options := topology.Options{
		PublisherSQL:     "CREATE SEQUENCE ids; ",
		PublisherOptions: pgserver.Options{Version: r.versions[0], Settings: settings}, SubscriberOptions: pgserver.Options{Version: r.versions[1], Settings: settings},
	}
	subscriberSQL := "DO $$ BEGIN CREATE ROLE portal; EXCEPTION WHEN duplicate_object OR unique_violation THEN END $$; "
	var namespaces []string
	for _, c := range r.cases {
		options.PublisherSQL += c.buildSchemas() + c.buildTables() + buildInsert(c.namespace+".orders", 0) + "; "
		subscriberSQL += c.buildSubscriberSchema() + "; "
		namespaces = append(namespaces, c.namespace)
	}
	for _, publication := range hierarchyPublications {
		clause := publication.clause
		if isSchemaPublication(publication.name) {
			clause = "FOR TABLES IN SCHEMA " + strings.Join(namespaces, ", ") + " " + clause
		}
		options.PublisherSQL += "CREATE PUBLICATION " + publication.name + " " + clause + "; "
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{
			Name: publication.name, Publications: []string{publication.name}, Schema: subscriberSQL,
			Keys: topology.Keys{"schema_changes": chooseItem(r.random, "additive", "additive", "all"), "max_connections": 2},
		})
	}
	return options
}

// runPhase stops some appliers meanwhile, so that their copies include many transactions.
func (r *hierarchyRound) runPhase(ctx context.Context) error {
	for _, subscriber := range r.top.Subscribers {
		if drawPercent(r.random, 25) {
			subscriber.Applier.Kill()
		}
	}
	conn, err := r.top.Publisher.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, c := range r.cases {
		for range 3 + c.random.IntN(6) {
			if err = r.runTransaction(ctx, conn, c); err != nil {
				return err
			}
		}
		if err = r.waitUntilApplied(ctx); err != nil {
			return err
		}
	}
	for _, subscriber := range r.top.Subscribers {
		err = errors.Join(err, subscriber.Applier.Start())
	}
	return errors.Join(err, r.compareSubscribers(ctx))
}

const relationsSQL = `SELECT c.oid::regclass::text, coalesce((SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = c.oid), ''), relkind = 'p',
		coalesce(pg_get_expr(relpartbound, c.oid), 'DEFAULT'),
		ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
	FROM pg_class c WHERE relkind IN ('r', 'p') AND relnamespace::regnamespace::text = ANY ($1) ORDER BY 1`

func readRelations(ctx context.Context, conn *pgx.Conn, namespaces ...string) ([]relation, error) {
	rows, _ := conn.Query(ctx, relationsSQL, namespaces) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[relation])
}

// runTransaction rolls back each statement that the publisher refuses, and logs the others.
func (r *hierarchyRound) runTransaction(ctx context.Context, conn *pgx.Conn, c *hierarchyCase) error {
	transaction := &generatedTransaction{conn: conn, statistics: r.statistics, log: &c.log}
	err := transaction.executeSQL(ctx, "BEGIN")
	for remaining := chooseItem(c.random, 1, 1, 2, 4); err == nil && remaining > 0; remaining-- {
		var relations []relation
		if relations, err = readRelations(ctx, conn, c.namespace, c.outside); err != nil {
			return err
		}
		err = transaction.tryStatement(ctx, c.generateStatement(relations))
	}
	return errors.Join(err, transaction.runFinalStatements(ctx, chooseItem(c.random, []string{"COMMIT"}, []string{"COMMIT"}, []string{"COMMIT"}, []string{"PREPARE TRANSACTION 'step'", "COMMIT PREPARED 'step'"})))
}

// waitUntilApplied waits for the running appliers. It follows the remedy of a stop at a local object or at a
// changed key, and fails at any other stop. Each remedy restarts the timeout: one held copy can include the stops of
// all cases, and applies its skipped entries again after each.
func (r *hierarchyRound) waitUntilApplied(ctx context.Context) error {
	lsn, err := r.top.MarkPosition(ctx)
	if err != nil {
		return err
	}
	isRepaired := map[[2]string]bool{}
	for remedyCount := -1; err == nil && remedyCount < len(isRepaired); {
		remedyCount = len(isRepaired)
		err = r.waitUntilAppliedOrRepaired(ctx, lsn, isRepaired)
	}
	return err
}

// waitUntilAppliedOrRepaired also returns once it has added a subscription and a table to isRepaired.
func (r *hierarchyRound) waitUntilAppliedOrRepaired(ctx context.Context, lsn pg.LSN, isRepaired map[[2]string]bool) error {
	var stopErr error
	remedyCount := len(isRepaired)
	err := topology.WaitUntil(ctx, func(ctx context.Context) (pendingErr error) {
		status, err := r.top.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, subscriber := range r.top.Subscribers {
			actual := status.GetSubscription(subscriber.Name)
			if !subscriber.Applier.IsRunning() || actual.State == "streaming" && actual.AppliedLSN >= lsn {
				continue
			}
			pendingErr = fmt.Errorf("subscription %s: expected state streaming and applied_lsn >= %s, actual %+v", subscriber.Name, lsn, actual)
			table := actual.Failure.Table
			switch key := [2]string{subscriber.Name, table.String()}; {
			case !slices.Contains([]string{"conflict", "blocked", "lost"}, actual.State), transientStopPattern.MatchString(actual.Error), isRepaired[key]:
			case r.isCausedBy(actual.Error, "has no key by which|has also changed keys|it was created and rewritten", " TYPE int8 |SET UNLOGGED"),
				r.isCausedBy(actual.Error, "it has been unpublished", "SET SCHEMA|SET UNLOGGED|DROP TABLE|RENAME TO|TACH PARTITION"):
				isRepaired[key] = true
				stopErr = (&round{top: r.top, statistics: r.statistics}).resyncTable(ctx, subscriber.Name, table.String())
			case r.isCausedBy(actual.Error, "keys may have changed while it was unlogged", "SET UNLOGGED"): // no case updates an unlogged table
				isRepaired[key] = true
				r.statistics.RepairCount.Add(1)
				stopErr = subscriber.Exec(ctx, actual.Failure.RepairSQL)
			case localObjects[table.Name] == "":
				stopErr = pendingErr
			default:
				isRepaired[key] = true
				r.statistics.CollisionCount.Add(1)
				stopErr = subscriber.Exec(ctx, cmp.Or(actual.Failure.RepairSQL, "ALTER TABLE "+table.Quote()+" RENAME TO local_"+table.Name))
			}
			if stopErr != nil {
				stopErr = errors.Join(pendingErr, stopErr)
				return nil
			}
		}
		if len(isRepaired) > remedyCount {
			return nil
		}
		return pendingErr
	})
	return errors.Join(err, stopErr)
}

// retirementPattern matches a dropped column.
var retirementPattern = regexp.MustCompile(`DROP (amount|c\d+)`)

// isCausedBy reports whether message matches stopPattern, and names a case that has retired a column and has
// a statement which matches statementPattern.
func (r *hierarchyRound) isCausedBy(message, stopPattern, statementPattern string) bool {
	return regexp.MustCompile(stopPattern).MatchString(message) && slices.ContainsFunc(r.cases, func(c *hierarchyCase) bool {
		return c.namespace == caseIndexPattern.FindString(message) && retirementPattern.MatchString(c.formatSQL()) &&
			slices.ContainsFunc(c.log, regexp.MustCompile(statementPattern).MatchString)
	})
}

func (r *hierarchyRound) compareSubscribers(ctx context.Context) error {
	if err := r.waitUntilApplied(ctx); err != nil {
		return errors.Join(r.checkLocalObjects(ctx), err)
	}
	for _, subscriber := range r.top.Subscribers {
		if !subscriber.Applier.IsRunning() {
			_, trace, _ := strings.Cut(subscriber.Applier.ReadLog(), "panic: ")
			return fmt.Errorf("the applier of subscription %s has exited: %s", subscriber.Name, trace)
		}
	}
	return errors.Join(r.checkLocalObjects(ctx), r.top.CompareSlices(ctx), r.compareParents(ctx))
}

// compareParents compares the rows of the partitioned tables whose partitions are published under their own names.
func (r *hierarchyRound) compareParents(ctx context.Context) error {
	conn, err := r.top.Publisher.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, c := range r.cases {
		for name, namespaces := range map[string][]string{"leaves": {c.namespace, c.outside}, "schema_leaves": {c.namespace}} {
			relations, err := readRelations(ctx, conn, namespaces...)
			for _, parent := range relations {
				if err == nil && parent.IsPartitioned {
					err = compareRows(ctx, conn, r.top.GetSubscriber(name), parent)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func compareRows(ctx context.Context, publisher *pgx.Conn, subscriber *topology.Subscriber, table relation) error {
	sql := fmt.Sprintf("SELECT ARRAY(SELECT ROW(%s) FROM %s ORDER BY id, day)::text", strings.Join(table.Columns, ", "), table.Name)
	var expected string
	if err := publisher.QueryRow(ctx, sql, pgx.QueryExecModeExec).Scan(&expected); err != nil {
		return err
	}
	if actual, err := topology.QueryValue[string](ctx, subscriber.GetDSN(), sql); err != nil || actual != expected {
		return errors.Join(fmt.Errorf("subscription %s: rows of %s: expected %s, actual %s", subscriber.Name, table.Name, expected, actual), err)
	}
	return nil
}

// localStateSQL describes the columns, constraints, children and rows of some relations, but not their names.
const localStateSQL = `SELECT ARRAY(SELECT ROW(relnamespace::regnamespace, relnatts, relchecks, relhasindex, relispartition,
		ARRAY(SELECT ROW(attname, atttypid, attnotnull) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
		(SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid), md5(query_to_xml('TABLE ' || c.oid::regclass, true, true, '')::text))::text
	FROM pg_class c WHERE oid = ANY ($1) ORDER BY oid)`

// checkLocalObjects compares the local objects with their state at its first call.
func (r *hierarchyRound) checkLocalObjects(ctx context.Context) (err error) {
	for _, subscriber := range r.top.Subscribers {
		expected, isRecorded := r.localStates[subscriber.Name]
		if !isRecorded {
			r.localOIDs[subscriber.Name], err = topology.QueryValue[[]uint32](ctx, subscriber.GetDSN(),
				"SELECT ARRAY(SELECT oid FROM pg_class WHERE relname LIKE 'own%' AND relkind IN ('r', 'p', 'v'))")
		}
		actual, readErr := topology.QueryValue[[]string](ctx, subscriber.GetDSN(), localStateSQL, r.localOIDs[subscriber.Name])
		if err = errors.Join(err, readErr); err != nil {
			return err
		}
		for _, state := range expected {
			if !slices.Contains(actual, state) {
				return fmt.Errorf("subscription %s has changed a local object: expected %s", subscriber.Name, state)
			}
		}
		r.localStates[subscriber.Name] = actual
	}
	return nil
}
