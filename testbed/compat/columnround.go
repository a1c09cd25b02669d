package compat

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// columnRound runs columnCases. The subscriber "restored" starts with the publisher's defaults, constraints and
// publication, and the applier of "created" creates its tables. Both have a column, a view and a type of their own.
type columnRound struct {
	roundIdentity
	random     *rand.Rand
	cases      []*columnCase
	statistics *Statistics

	top *topology.Topology
	// lastTag is the highest tag whose row has its remark.
	lastTag int
	// isHandedOver and lacksRemarks hold the effects of remedies, by subscription and namespace.
	isHandedOver, lacksRemarks map[[2]string]bool
}

// columnStepCount is the number of times that each case runs transactions and is compared.
const columnStepCount = 6

func newColumnRound(seed uint64, options *Options, statistics *Statistics) *columnRound {
	r := &columnRound{
		roundIdentity: newRoundIdentity(seed), random: rand.New(rand.NewPCG(seed, 0)), statistics: statistics,
		isHandedOver: map[[2]string]bool{}, lacksRemarks: map[[2]string]bool{},
	}
	for _, index := range options.listCaseIndexes() {
		r.cases = append(r.cases, newColumnCase(seed, index))
	}
	return r
}

func (r *columnRound) run(ctx context.Context) (err error) {
	if r.top, err = topology.Create(ctx, r.generateOptions()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.top.Close()) }()
	conn, err := r.top.Publisher.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	err = r.top.StartDaemons(ctx)
	for step := 0; step <= columnStepCount && err == nil; step++ {
		err = r.runStep(ctx, conn, step == 0)
	}
	if err != nil {
		return r.describeFailure(err)
	}
	r.statistics.CaseCount.Add(int64(len(r.cases)))
	r.statistics.countCopies(r.top.Subscribers...)
	return nil
}

func (r *columnRound) generateOptions() topology.Options {
	settings := map[string]string{"max_locks_per_transaction": "256", "timezone": "UTC"}
	publisherSQL := "CREATE SEQUENCE tags; "
	schemas := map[string]string{}
	for _, c := range r.cases {
		publisherSQL += c.buildSchema() + "SET search_path = " + c.namespace + "; " + strings.Repeat(insertItemsSQL+"; ", 3)
		schemas["restored"] += c.buildSchema() + c.buildLocalType(true) + fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE %[1]s.item; ", c.namespace)
		schemas["created"] += c.buildLocalType(false)
	}
	options := topology.Options{
		PublisherOptions: pgserver.Options{Version: r.versions[0], Settings: settings}, SubscriberOptions: pgserver.Options{Version: r.versions[1], Settings: settings},
	}
	for _, name := range []string{"restored", "created"} {
		publisherSQL += fmt.Sprintf("CREATE PUBLICATION %s FOR ALL TABLES WITH (publish_via_partition_root = %t); ", name, drawPercent(r.random, 50))
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{
			Name: name, Publications: []string{name}, Schema: schemas[name],
			Keys: topology.Keys{"schema_changes": chooseItem(r.random, "additive", "additive", "all"), "max_connections": 2},
		})
	}
	options.PublisherSQL = publisherSQL
	return options
}

func (r *columnRound) runStep(ctx context.Context, conn *pgx.Conn, isInitial bool) error {
	for _, c := range r.cases {
		c.mayLoseKey = false
		firstLine := len(c.log)
		for remaining := chooseItem(c.random, 1, 1, 2); !isInitial && remaining > 0; remaining-- {
			if err := r.runTransaction(ctx, conn, c); err != nil {
				return err
			}
		}
		sql := strings.Join(c.log[firstLine:], "")
		c.mayLoseKey = c.mayLoseKey || strings.Contains(sql, "DELETE") && strings.Contains(sql, "INSERT") || strings.Contains(sql, "item_pkey") || strings.Contains(sql, "by_tag")
	}
	if err := r.waitUntilApplied(ctx); err != nil {
		return err
	}
	if err := r.top.CompareSlices(ctx); err != nil {
		return err
	}
	for _, subscriber := range r.top.Subscribers {
		for _, c := range r.cases {
			if err := r.checkLocalObjects(ctx, conn, subscriber, c, isInitial); err != nil {
				return fmt.Errorf("subscription %s, %s: %w", subscriber.Name, c.namespace, err)
			}
		}
	}
	clear(r.lacksRemarks)
	return conn.QueryRow(ctx, "SELECT last_value FROM public.tags").Scan(&r.lastTag)
}

func readItemColumns(ctx context.Context, conn *pgx.Conn, c *columnCase) (columns []string, err error) {
	err = conn.QueryRow(ctx, "SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped)",
		c.namespace+".item").Scan(&columns)
	return columns, err
}

// runTransaction rolls back each statement that the publisher refuses, and logs the others.
func (r *columnRound) runTransaction(ctx context.Context, conn *pgx.Conn, c *columnCase) error {
	transaction := &generatedTransaction{conn: conn, statistics: r.statistics, log: &c.log}
	err := transaction.executeSQL(ctx, "BEGIN; SET LOCAL search_path = "+c.namespace)
	for remaining := chooseItem(c.random, 1, 1, 2, 3); err == nil && remaining > 0; remaining-- {
		var columns []string
		if columns, err = readItemColumns(ctx, conn, c); err != nil {
			return err
		}
		err = transaction.tryStatement(ctx, c.generateStatement(columns))
	}
	return errors.Join(err, transaction.runFinalStatements(ctx, chooseItem(c.random, []string{"COMMIT"}, []string{"COMMIT"}, []string{"PREPARE TRANSACTION 'step'", "COMMIT PREPARED 'step'"})))
}

// waitUntilApplied follows the remedy of each stop that a local object explains, and fails at any other.
func (r *columnRound) waitUntilApplied(ctx context.Context) error {
	lsn, err := r.top.MarkPosition(ctx)
	isRemedied := map[[2]string]bool{}
	for isPending := true; isPending && err == nil; {
		var stops []topology.SubscriptionStatus
		err = topology.WaitUntil(ctx, func(ctx context.Context) (pendingErr error) {
			status, err := r.top.GetStatus(ctx)
			if err != nil {
				return err
			}
			for _, subscriber := range r.top.Subscribers {
				actual := status.GetSubscription(subscriber.Name)
				if actual.State != "streaming" || actual.AppliedLSN < lsn {
					pendingErr = fmt.Errorf("subscription %s: expected state streaming and applied_lsn >= %s, actual %+v", subscriber.Name, lsn, actual)
				}
				if slices.Contains([]string{"conflict", "blocked", "lost"}, actual.State) &&
					!transientStopPattern.MatchString(actual.Error) && !isRemedied[[2]string{actual.Name, actual.Error}] {
					stops = append(stops, actual)
				}
			}
			if isPending = pendingErr != nil; len(stops) > 0 {
				return nil
			}
			return pendingErr
		})
		for _, stop := range stops {
			isRemedied[[2]string{stop.Name, stop.Error}] = true
			if remedyErr := r.followRemedy(ctx, stop); remedyErr != nil {
				return fmt.Errorf("subscription %s: %s: %w", stop.Name, stop.Error, remedyErr)
			}
		}
	}
	return err
}

func (r *columnRound) followRemedy(ctx context.Context, stop topology.SubscriptionStatus) error {
	key := [2]string{stop.Name, caseIndexPattern.FindString(stop.Error)}
	mayLoseKey := slices.ContainsFunc(r.cases, func(c *columnCase) bool { return c.namespace == key[1] && c.mayLoseKey })
	sql := stop.Failure.RepairSQL
	switch {
	case strings.Contains(stop.Error, "drop and create again: view "+key[1]+".report;"), strings.Contains(stop.Error, "NULL in new rows: view "+key[1]+".report;"):
	case strings.Contains(stop.Error, "type "+key[1]+".level differs"):
		r.isHandedOver[key] = true
	case !mayLoseKey || !lostKeyPattern.MatchString(stop.Error):
		return errors.New("no local object explains the stop")
	case sql == "":
		r.lacksRemarks[key] = true
		sql = "ALTER TABLE " + key[1] + ".item DROP COLUMN IF EXISTS remark"
	}
	r.statistics.RepairCount.Add(1)
	if err := r.top.GetSubscriber(stop.Name).Exec(ctx, sql); err != nil || !documentedStopPattern.MatchString(stop.Error) {
		return err
	}
	return (&round{top: r.top, statistics: r.statistics}).resyncTable(ctx, stop.Name, stop.Failure.Table.String())
}

var lostKeyPattern = regexp.MustCompile("cannot keep the values of|has no key by which")

// localFaultsSQL lists what is wrong with the local objects of the schema in the search_path. $1 has the publisher's
// columns, $2 is the highest tag with a remark, and $3 tells whether the type level is still local.
const localFaultsSQL = `SELECT ARRAY(
	SELECT format('the row with tag %s has the remark %L', tag, remark) FROM item WHERE remark IS DISTINCT FROM CASE WHEN tag <= $2 THEN 'about ' || tag END
	UNION ALL SELECT 'the view reads ' || attname FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
		JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) WHERE ev_class = to_regclass('report') AND 'c0' = ANY ($1::text[]) AND attname <> ALL ($1)
	UNION ALL SELECT 'the local label has become ' || level FROM account WHERE $3 AND level::text <> 'guest'
	UNION ALL SELECT 'the constraint has_tag is missing' FROM pg_publication WHERE pubname = current_schema
		AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = 'item'::regclass AND conname = 'has_tag'))`

// checkLocalObjects then gives new rows their remarks, and creates the view if a remedy has dropped it.
func (r *columnRound) checkLocalObjects(ctx context.Context, publisher *pgx.Conn, subscriber *topology.Subscriber, c *columnCase, isInitial bool) error {
	columns, err := readItemColumns(ctx, publisher, c)
	if err != nil {
		return err
	}
	conn, err := subscriber.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	key := [2]string{subscriber.Name, c.namespace}
	lastTag, sql := r.lastTag, "SET search_path = "+c.namespace
	if isInitial || r.lacksRemarks[key] {
		lastTag, sql = 0, sql+"; ALTER TABLE item ADD remark text"
	}
	var faults []string
	if _, err = conn.Exec(ctx, sql); err == nil {
		err = conn.QueryRow(ctx, localFaultsSQL, columns, lastTag, !r.isHandedOver[key]).Scan(&faults)
	}
	if err != nil || len(faults) > 0 {
		return errors.Join(err, errors.New(strings.Join(faults, "; ")))
	}
	sql = "UPDATE item SET remark = 'about ' || tag WHERE remark IS NULL"
	if c.hasView && slices.Contains(columns, "c0") {
		sql += "; DO $$BEGIN CREATE VIEW report AS SELECT tag, c0 FROM item; EXCEPTION WHEN duplicate_table THEN END$$"
	}
	_, err = conn.Exec(ctx, sql)
	return err
}

// describeFailure adds the SQL of the case that err names, and the appliers' log lines about it.
func (r *columnRound) describeFailure(err error) error {
	namespace := caseIndexPattern.FindString(err.Error())
	var details strings.Builder
	for _, subscriber := range r.top.Subscribers {
		if !strings.Contains(err.Error(), " "+subscriber.Name) {
			continue
		}
		fmt.Fprintf(&details, "-- log of %s, with %v\n", subscriber.Name, subscriber.Keys)
		for line := range strings.Lines(subscriber.Applier.ReadLog()) {
			if strings.Contains(line, namespace) {
				details.WriteString("-- " + line)
			}
		}
	}
	for _, c := range r.cases {
		if c.namespace == namespace {
			fmt.Fprintf(&details, "-- to run this case alone: testbed compat --columns --seed %d --rounds 1 --case %s\n%s\n",
				r.seed, strings.Trim(namespace, "case_"), strings.Join(c.log, "\n"))
		}
	}
	return fmt.Errorf("%w\n%s", err, details.String())
}
