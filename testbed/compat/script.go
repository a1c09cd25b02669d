package compat

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/values"
)

// sessionCount includes session 0, which never opens a transaction block.
const sessionCount = 4

// allLabels lists the labels that the enum of a case can have. It starts with the first two.
var allLabels = []string{"new", "paid", "sent", "lost", "held", "void"}

// script is one case. It generates its statements as it runs them.
type script struct {
	index            int
	random           *rand.Rand
	annotationRandom *rand.Rand // separate, so that a seed keeps its other statements
	types            []values.Type
	publisherVersion int
	statistics       *Statistics

	namespace       string
	publishesSchema bool
	tables          []*table
	labels          []string // those that statements use
	nextLabelIndex  int
	// hasOwnSubscriberTables is false if the appliers create everything.
	hasOwnSubscriberTables bool
	// subscriberSchemas holds the DDL of each subscriber.
	subscriberSchemas [2]string

	sessions     []*session // only during a phase
	preparedGIDs []string
	log          []string
	statements   []executedStatement
	phase        int // counts the calls of runSteps
	currentTable *table
	err          error
}

func newScript(r *round, index int) *script {
	s := &script{
		index: index, random: rand.New(rand.NewPCG(r.seed, uint64(index)+1)), types: r.types, publisherVersion: r.versions[0],
		statistics: r.statistics, labels: []string{allLabels[0], allLabels[1]}, nextLabelIndex: 2, annotationRandom: rand.New(rand.NewPCG(r.seed, ^uint64(index))),
	}
	s.namespace = fmt.Sprintf(chooseItem(s.random, "case_%d_", `case_%d_ "É"`), index)
	s.publishesSchema = drawPercent(s.random, 12)
	for number := range chooseItem(s.random, 1, 1, 2) {
		s.tables = append(s.tables, s.generateTable(number))
	}
	s.hasOwnSubscriberTables = drawPercent(s.random, 50)
	if s.hasOwnSubscriberTables {
		s.subscriberSchemas = [2]string{s.buildSubscriberSchema(0), s.buildSubscriberSchema(1)}
	}
	return s
}

func (s *script) quoteEnum() string { return pg.QuoteIdentifier(s.namespace, "state") }

// createSchema creates the case's objects. Later steps create the tables that it leaves out.
func (s *script) createSchema(ctx context.Context) {
	namespace := pg.QuoteIdentifier(s.namespace)
	// Concurrent changes of the same publications could deadlock.
	sql := fmt.Sprintf("SET LOCAL lock_timeout = 0; SELECT pg_advisory_xact_lock(0); CREATE SCHEMA %s; CREATE TYPE %s AS ENUM ('%s'); ",
		namespace, s.quoteEnum(), strings.Join(s.labels, "', '"))
	if s.publishesSchema {
		sql += "ALTER PUBLICATION schemas ADD TABLES IN SCHEMA " + namespace + "; "
	}
	var creations []executedStatement
	for _, t := range s.tables {
		if drawPercent(s.random, 85) {
			creation := executedStatement{sql: s.generateCreate(t), table: t}
			creations = append(creations, creation)
			sql += creation.sql
		}
	}
	if !s.execute(ctx, s.sessions[0], sql) && s.err == nil {
		s.err = fmt.Errorf("%s: create the schema: %s", s.namespace, s.log[len(s.log)-1])
	}
	s.statements = creations
}

func (s *script) generateCreate(t *table) string {
	sql := s.buildCreate(t)
	if drawPercent(s.random, 85) {
		sql += s.generatePublish(t, t.listColumns(func(c *column) bool { return !c.isLater }))
	}
	return sql
}

// runSteps runs the statements of one phase, and ends their transactions.
func (s *script) runSteps(ctx context.Context, allowsDDL bool) {
	s.phase++
	schemaChangePercent := chooseItem(s.random, 0, 8, 20)
	for range 8 + s.random.IntN(20) {
		session := chooseItem(s.random, s.sessions...)
		switch percentile := s.random.IntN(100); {
		case percentile < 28 && session.number > 0:
			s.controlTransaction(ctx, session)
		case percentile < 32:
			s.resolvePrepared(ctx)
		default:
			s.changeTable(ctx, session, allowsDDL, allowsDDL && drawPercent(s.random, schemaChangePercent))
		}
	}
	s.endTransactions(ctx, nil)
}

func (s *script) changeTable(ctx context.Context, session *session, allowsDDL, isSchemaChange bool) {
	if isSchemaChange && drawPercent(s.random, 70) {
		s.endTransactions(ctx, session)
	}
	t := chooseItem(s.random, s.tables...)
	s.currentTable = t
	switch columns := s.readColumns(ctx, session, t); {
	case len(columns) == 0 && allowsDDL:
		s.execute(ctx, session, s.generateCreate(t))
	case isSchemaChange:
		s.changeSchema(ctx, session, t, columns)
		s.changeRows(ctx, session, t, s.readColumns(ctx, session, t))
	default:
		s.changeRows(ctx, session, t, columns)
	}
}

// describe returns the SQL of the case, with long statements shortened.
func (s *script) describe() string {
	var text strings.Builder
	for index, schema := range s.subscriberSchemas {
		fmt.Fprintf(&text, "-- subscriber %s\n%s\n", subscriptionNames[index], schema)
	}
	text.WriteString("-- publisher; comments give the session\n")
	for _, line := range s.log {
		fmt.Fprintf(&text, "%s\n", longValuePattern.ReplaceAllString(line, "$1..."))
	}
	return text.String()
}

var longValuePattern = regexp.MustCompile(`([^ ']{40})[^ ']{60,}`)
