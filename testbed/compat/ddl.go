package compat

import (
	"context"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
)

// changeSchema runs DDL, which the appliers must follow. columns lists those that exist.
func (s *script) changeSchema(ctx context.Context, session *session, t *table, columns []*column) {
	switch percentile := s.random.IntN(100); {
	case percentile < 10:
		s.redefineColumn(ctx, t, chooseItem(s.random, columns...))
	case percentile < 45:
		s.execute(ctx, session, s.generateColumnChange(t, columns))
	case percentile < 55 && s.publishesSchema:
		s.execute(ctx, session, "ALTER PUBLICATION schemas "+chooseItem(s.random, "ADD", "DROP")+" TABLES IN SCHEMA "+pg.QuoteIdentifier(s.namespace))
	case percentile < 60:
		s.execute(ctx, session, buildUnpublish(t)+chooseItem(s.random, "", s.generatePublish(t, columns), s.generatePublish(t, columns)))
	case percentile < 67:
		s.changeEnum(ctx, session)
	case percentile < 77:
		s.execute(ctx, s.sessions[0], chooseItem(s.random, "VACUUM FULL ", "VACUUM FULL ", "VACUUM FREEZE ", "REINDEX TABLE ")+t.quoteName())
	case t.isPartitioned:
		s.execute(ctx, session, s.generatePartitionChange(t, columns))
	case percentile < 83:
		if s.execute(ctx, s.sessions[0], fmt.Sprintf("ALTER TABLE %s RENAME TO %s", t.quoteName(), pg.QuoteIdentifier(t.names[1]))) {
			t.names[0], t.names[1] = t.names[1], t.names[0]
		}
	default:
		s.execute(ctx, session, s.generateTableChange(t))
	}
}

// generateColumnChange adds a column that does not exist, which may have existed, or changes one.
func (s *script) generateColumnChange(t *table, columns []*column) string {
	c := chooseItem(s.random, t.listColumns(func(c *column) bool { return c.isPayload })...)
	prefix := fmt.Sprintf("ALTER TABLE %s ", t.quoteName())
	value := c.quoteValue(c.generate(s.random))
	if !slices.Contains(columns, c) {
		return prefix + "ADD COLUMN " + c.quoteName() + " " + c.sqlType +
			chooseItem(s.random, "", "", " DEFAULT "+value, " DEFAULT "+value, " DEFAULT "+value, " DEFAULT CASE WHEN random() < 2 THEN "+value+" END")
	}
	alter := "ALTER " + c.quoteName()
	return prefix + chooseItem(s.random, "DROP COLUMN "+c.quoteName(), "DROP COLUMN "+c.quoteName(),
		alter+" SET DEFAULT "+value, alter+" SET STORAGE "+chooseItem(s.random, "EXTERNAL", "MAIN"),
		alter+" TYPE "+c.sqlType, alter+" TYPE "+c.sqlType+" USING CASE WHEN region = 1 THEN "+value+" ELSE "+c.quoteName()+" END",
		"DROP COLUMN "+c.quoteName()+", ADD COLUMN "+c.quoteName()+" "+c.sqlType+" DEFAULT "+value)
}

func (s *script) changeEnum(ctx context.Context, session *session) {
	if s.nextLabelIndex == len(allLabels) {
		return
	}
	label := allLabels[s.nextLabelIndex]
	s.nextLabelIndex++
	if drawPercent(s.random, 75) {
		if s.execute(ctx, session, fmt.Sprintf("ALTER TYPE %s ADD VALUE '%s'", s.quoteEnum(), label)) {
			s.labels = append(s.labels, label)
		}
		return
	}
	// A transaction that spans the rename of a label stops the subscription by design.
	s.endTransactions(ctx, nil)
	if s.execute(ctx, s.sessions[0], fmt.Sprintf("ALTER TYPE %s RENAME VALUE '%s' TO '%s'", s.quoteEnum(), s.labels[0], label)) {
		s.labels[0] = label
	}
}

func (s *script) generatePartitionChange(t *table, columns []*column) string {
	const lastRegion = regionCount - 1
	last := t.quotePartition(lastRegion)
	create := s.buildPartition(t, columns, lastRegion)
	return chooseItem(s.random,
		create, t.buildAttach(lastRegion), create+t.buildAttach(lastRegion),
		create+fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s, %d); ", last, t.quoteKey(), s.generateLiteral(t, t.columns[0]), lastRegion)+t.buildAttach(lastRegion),
		fmt.Sprintf("ALTER TABLE %s DETACH PARTITION %s", t.quoteName(), last),
		fmt.Sprintf("ALTER TABLE %s DETACH PARTITION %s; %s", t.quoteName(), t.quotePartition(1), t.buildAttach(1)),
		"DROP TABLE "+last, "TRUNCATE "+t.quotePartition(0))
}

func (s *script) generateTableChange(t *table) string {
	name := t.quoteName()
	return chooseItem(s.random,
		"ALTER TABLE "+name+" REPLICA IDENTITY FULL", t.buildIdentity(name),
		"ALTER TABLE "+name+" SET UNLOGGED; DELETE FROM "+name+" WHERE region = 1; ALTER TABLE "+name+" SET LOGGED",
		"ALTER TABLE "+name+" SET (toast_tuple_target = 128, fillfactor = 20)",
		fmt.Sprintf("CREATE INDEX clustered ON %[1]s (region); CLUSTER %[1]s USING clustered; DROP INDEX %s", name, pg.QuoteIdentifier(t.namespace, "clustered")),
		"DROP TABLE "+name)
}

// redefineColumn gives a column another name or type. It commits at once, since later statements use the result.
func (s *script) redefineColumn(ctx context.Context, t *table, c *column) {
	prefix := "ALTER TABLE " + t.quoteName()
	switch changed := s.generatePayloadColumn(c.name); {
	// A table outside the slice would keep the old key column, whose NOT NULL is its owner's.
	case !c.isPayload && (c != t.columns[0] || s.hasOwnSubscriberTables):
	case c.isPayload && !s.hasOwnSubscriberTables && drawPercent(s.random, 60):
		changed.isLater = c.isLater
		value := changed.quoteValue(changed.generate(s.random))
		if s.execute(ctx, s.sessions[0], fmt.Sprintf("%s ALTER %s DROP DEFAULT, ALTER %[2]s TYPE %s USING %s", prefix, c.quoteName(), changed.sqlType, value)) {
			*c = *changed
		}
	case s.execute(ctx, s.sessions[0], prefix+" RENAME "+c.quoteName()+" TO "+pg.QuoteIdentifier(c.name+"r")):
		c.name += "r"
	}
}
