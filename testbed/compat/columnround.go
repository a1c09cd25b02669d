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
	// These hold the effects of remedies, by subscription and namespace.
	isOwnershipGranted, lacksRemarks, hasConvertedSeat map[[2]string]bool
}

// columnStepCount is the number of times that each case runs transactions and is compared.
const columnStepCount = 6

func newColumnRound(seed uint64, options *Options, statistics *Statistics) *columnRound {
	r := &columnRound{
		roundIdentity: newRoundIdentity(seed), random: rand.New(rand.NewPCG(seed, 0)), statistics: statistics,
		isOwnershipGranted: map[[2]string]bool{}, lacksRemarks: map[[2]string]bool{}, hasConvertedSeat: map[[2]string]bool{},
	}
	for _, index := range options.listCaseIndexes() {
		r.cases = append(r.cases, newColumnCase(seed, index, r.versions[0]))
	}
	return r
}

func (r *columnRound) run(ctx context.Context) (err error) {
	if r.top, err = topology.Create(ctx, r.generateOptions()); err != nil {
		return err
	}
	defer func() { err = r.top.CloseWithError(err) }()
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
		return describeCaseFailure(err, r.top, fmt.Sprint("--columns --seed ", r.seed), r.cases)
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
		publisherSQL += c.buildSchema() + "SET search_path = " + c.namespace + "; " + strings.Repeat(insertItemsSQL+"; ", 3) +
			insertTicketsSQL + "; INSERT INTO seat VALUES (1), (2); "
		schemas["restored"] += c.buildSchema() + c.buildLocalType(true) + fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE %[1]s.item, %[1]s.ticket; ", c.namespace)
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
		c.mayLoseKey, c.seatConversion = false, ""
		firstLine := len(c.log)
		for remaining := chooseItem(c.random, 1, 1, 2); !isInitial && remaining > 0; remaining-- {
			if err := r.runTransaction(ctx, conn, c); err != nil {
				return err
			}
		}
		sql := strings.Join(c.log[firstLine:], "")
		c.mayLoseKey = c.mayLoseKey || strings.Contains(sql, "DELETE") && strings.Contains(sql, "INSERT") || strings.Contains(sql, "item_pkey") || strings.Contains(sql, "by_tag") ||
			strings.Contains(sql, "UNLOGGED")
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
	clear(r.hasConvertedSeat)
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
	index := slices.IndexFunc(r.cases, func(c *columnCase) bool { return c.namespace == key[1] })
	if index < 0 {
		return errors.New("the stop names no case")
	}
	c, sql := r.cases[index], stop.Failure.RepairSQL
	switch {
	case stop.Failure.Table.Name == "seat" && c.seatConversion != "":
		if !r.hasConvertedSeat[key] {
			sql = "SET search_path = " + c.namespace + "; " + c.seatConversion + "; " + sql
		}
		r.hasConvertedSeat[key] = true
	case stop.Failure.Column == "doubled" && strings.Contains(c.formatSQL(), "SET EXPRESSION"): // which not all subscribers have
		sql = "ALTER TABLE " + c.namespace + ".item DROP doubled"
	case strings.Contains(stop.Error, `violates check constraint "is_positive"`) && unusedDomainPattern.MatchString(c.formatSQL()):
		sql = "ALTER DOMAIN " + c.namespace + ".amount DROP CONSTRAINT is_positive"
	case strings.Contains(stop.Error, "objects again: view "+key[1]+".report ("):
	case strings.Contains(stop.Error, "drop and create again: view "+key[1]+".report;"), strings.Contains(stop.Error, "NULL in new rows: view "+key[1]+".report;"):
	case strings.Contains(stop.Error, "type "+key[1]+".level differs"):
		r.isOwnershipGranted[key] = true
	case !c.mayLoseKey || !lostKeyPattern.MatchString(stop.Error):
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

// unusedDomainPattern matches a case whose domain may have lost its constraint while it was outside the slice.
var unusedDomainPattern = regexp.MustCompile(`(?s)(ALTER c3 TYPE|DROP c3).*DROP CONSTRAINT is_positive`)

var lostKeyPattern = regexp.MustCompile("cannot keep the values of|has no key by which|may have exchanged the keys|while it was unlogged")

// doubledSQL selects the values of the generated column doubled, or NULL if there is none.
const doubledSQL = `SELECT string_agg(to_jsonb(item) ->> 'doubled', ' ' ORDER BY tag) FROM item, pg_attribute
	WHERE attrelid = 'item'::regclass AND attname = 'doubled' AND attgenerated <> ''`

// localFaultsSQL lists what is wrong with the local objects of the schema in the search_path. $1 has the publisher's
// columns, $2 is the highest tag with a remark, $3 tells whether the type level is still local, $4 whether the seats are
// exchanged, and $5 has the result of doubledSQL on the publisher.
const localFaultsSQL = `SELECT ARRAY(
	SELECT format('the row with tag %s has the remark %L', tag, remark) FROM item WHERE remark IS DISTINCT FROM CASE WHEN tag <= $2 THEN 'about ' || tag END
	UNION ALL SELECT 'the view reads ' || attname FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
		JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) WHERE ev_class = to_regclass('report') AND 'c0' = ANY ($1::text[]) AND attname <> ALL ($1)
	UNION ALL SELECT 'the local label has become ' || level FROM account WHERE $3 AND level::text <> 'guest'
	UNION ALL SELECT format('seat %s has first_id %s', id, first_id) FROM seat WHERE first_id IS DISTINCT FROM CASE WHEN $4 THEN 3 - id ELSE id END
	UNION ALL SELECT 'the column doubled has other values' WHERE (` + doubledSQL + `) <> $5
	UNION ALL SELECT description || ' is missing' FROM pgfanout.dropped_objects WHERE NOT is_manual
	UNION ALL SELECT 'the constraint has_tag is missing' FROM pg_publication WHERE pubname = current_schema
		AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = 'item'::regclass AND conname = 'has_tag'))`

// checkLocalObjects then gives new rows their remarks, and creates the view if a remedy has dropped it. Its NULL
// has the present type of c0, so its definition does not fit every other one.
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
	if isInitial {
		sql += "; ALTER TABLE seat ADD first_id int; UPDATE seat SET first_id = id"
	}
	var doubled *string
	if _, err = publisher.Exec(ctx, "SET search_path = "+c.namespace); err != nil {
		return err
	}
	if err = publisher.QueryRow(ctx, doubledSQL, pgx.QueryExecModeExec).Scan(&doubled); err != nil {
		return err
	}
	var faults []string
	if _, err = conn.Exec(ctx, sql); err == nil {
		err = conn.QueryRow(ctx, localFaultsSQL, columns, lastTag, !r.isOwnershipGranted[key], strings.Count(c.formatSQL(), exchangeSeatsClause)%2 == 1, doubled).Scan(&faults)
	}
	if err != nil || len(faults) > 0 {
		return errors.Join(err, errors.New(strings.Join(faults, "; ")))
	}
	sql = "UPDATE item SET remark = 'about ' || tag WHERE remark IS NULL"
	if c.hasView && slices.Contains(columns, "c0") {
		sql += "; DO $$BEGIN CREATE VIEW report AS SELECT tag, coalesce(c0, NULL) FROM item; EXCEPTION WHEN duplicate_table THEN END$$"
	}
	_, err = conn.Exec(ctx, sql)
	return err
}
