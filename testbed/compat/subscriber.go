package compat

import (
	"fmt"
	"regexp"
	"strings"

	"pgfanout/internal/base/pg"
)

// subscriberSetup defines the function of the replica triggers.
const subscriberSetup = `CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`

// widerTypes lists, for a publisher's type, other types that hold its values with the same text.
var widerTypes = map[string][]string{
	"int2": {"int4", "numeric"}, "int4": {"int8", "numeric"}, "int8": {"numeric"}, "int2[]": {"int8[]"}, "int4[]": {"int8[]"},
	"numeric(12,2)": {"numeric", "numeric(20,2)"}, "numeric": {"amount"}, "amount": {"numeric"}, "text": {"varchar"},
	"bit(9)": {"varbit"}, "integer_list": {"int4[]"},
}

// equivalentTextPattern matches the types for which a text column receives a spelling that is equivalent
// to the server's, but not always identical.
var equivalentTextPattern = regexp.MustCompile(`float|money|interval|inet|tsquery|vec|cube|item|parcel|point|lseg|box|frame|line|circle|path|polygon`)

// buildSubscriberSchema returns the initial tables of a subscriber, which differ from the publisher's.
func (s *script) buildSubscriberSchema() string {
	sql := fmt.Sprintf("CREATE SCHEMA %s; CREATE TYPE %s AS ENUM ('%s'); ", pg.QuoteIdentifier(s.namespace), s.quoteEnum(), strings.Join(s.labels, "', '"))
	for _, t := range s.tables {
		sql += s.buildSubscriberTable(t, t.quoteName())
	}
	return sql
}

func (s *script) buildSubscriberTable(t *table, name string) string {
	var columns []*column
	for _, published := range t.listColumns(func(c *column) bool { return !c.isLater }) {
		c := *published
		switch wider := widerTypes[c.sqlType]; {
		case c.generate == nil:
		case wider != nil && drawPercent(s.random, 30):
			c.sqlType = chooseItem(s.random, wider...)
		case c.isPayload && !equivalentTextPattern.MatchString(c.sqlType) && drawPercent(s.random, 8):
			c.sqlType = "text"
		}
		columns = append(columns, &c)
	}
	if drawPercent(s.random, 30) {
		columns = append(columns, &column{name: "received_at", sqlType: "timestamptz", attributes: "NOT NULL DEFAULT now()"})
	}
	sql := fmt.Sprintf("CREATE TABLE %s (%s)", name, s.buildShuffledColumns(columns))
	if drawPercent(s.random, 10) {
		prefix := strings.TrimSuffix(name, `"`)
		sql += fmt.Sprintf(` PARTITION BY LIST (region); CREATE TABLE %[1]s low" PARTITION OF %[2]s FOR VALUES IN (0, 1); `+
			`CREATE TABLE %[1]s high" PARTITION OF %[2]s DEFAULT`, prefix, name)
	}
	sql += "; "
	switch {
	case t.identity.hasKey() && drawPercent(s.random, 85):
		sql += t.buildConstraints(name, true)
	case drawPercent(s.random, 50):
		sql += fmt.Sprintf("CREATE INDEX ON %s (%s); ", name, t.quoteKey())
	}
	if drawPercent(s.random, 10) {
		sql += fmt.Sprintf("ALTER TABLE %s ADD CHECK (region >= 0); ", name)
	}
	if drawPercent(s.random, 4) {
		sql += fmt.Sprintf("CREATE TRIGGER keep AFTER INSERT OR UPDATE OR DELETE ON %[1]s FOR EACH ROW EXECUTE FUNCTION public.keep_row(); "+
			"ALTER TABLE %[1]s ENABLE REPLICA TRIGGER keep; ", name)
	}
	return sql
}
