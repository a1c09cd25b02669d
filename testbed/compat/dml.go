package compat

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`)

func (s *script) changeRows(ctx context.Context, session *session, t *table, columns []*column) {
	columns = slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return c.generate == nil })
	if len(columns) == 0 {
		return
	}
	s.annotateSession(ctx, session)
	switch percentile := s.random.IntN(100); {
	case percentile < 7:
		s.copyRows(ctx, session, fmt.Sprintf("COPY %s (%s) FROM STDIN", t.quoteName(), formatColumns(columns, (*column).quoteName)), s.generateCopyRows(t, columns))
	case percentile < 8:
		s.execute(ctx, session, s.generateTruncate(t))
	case percentile < 45 || t.identity == identityNothing:
		s.execute(ctx, session, s.generateInsert(t, columns))
	case percentile < 88:
		s.execute(ctx, session, fmt.Sprintf("UPDATE %s SET %s WHERE %s", t.quoteName(), s.generateAssignments(t, columns), s.generateCondition(t)))
	default:
		s.execute(ctx, session, fmt.Sprintf("DELETE FROM %s WHERE %s", t.quoteName(), s.generateCondition(t)))
	}
}

// generateText returns the text of a value, or false for NULL. It seldom selects the last region of a
// partitioned table, whose partition may not exist.
func (s *script) generateText(t *table, c *column) (string, bool) {
	text := c.generate(s.random)
	if t.isPartitioned && c == t.columns[1] && drawPercent(s.random, 85) {
		text = fmt.Sprint(s.random.IntN(regionCount - 1))
	}
	return text, c.attributes != "" || !drawPercent(s.random, 15)
}

func (s *script) generateLiteral(t *table, c *column) string {
	if text, isPresent := s.generateText(t, c); isPresent {
		return c.quoteValue(text)
	}
	return "NULL"
}

func (s *script) generateCopyRows(t *table, columns []*column) string {
	var lines []string
	for range chooseItem(s.random, 1, 3, 5) {
		fields := make([]string, len(columns))
		for index, c := range columns {
			fields[index] = `\N`
			if text, isPresent := s.generateText(t, c); isPresent {
				fields[index] = copyEscaper.Replace(text)
			}
		}
		lines = append(lines, strings.Join(fields, "\t")+"\n")
	}
	return strings.Join(lines, "")
}

func (s *script) generateInsert(t *table, columns []*column) string {
	if drawPercent(s.random, 20) {
		columns = slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return c.isPayload && drawPercent(s.random, 50) })
	}
	rows := make([]string, chooseItem(s.random, 1, 1, 1, 1, 2, 3, 6, 20))
	for index := range rows {
		rows[index] = "(" + formatColumns(columns, func(c *column) string { return s.generateLiteral(t, c) }) + ")"
		if index > 0 && !t.identity.hasKey() && drawPercent(s.random, 40) {
			rows[index] = rows[index-1]
		}
	}
	sql := fmt.Sprintf("INSERT INTO %s (%s) VALUES %s", t.quoteName(), formatColumns(columns, (*column).quoteName), strings.Join(rows, ", "))
	switch last := columns[len(columns)-1].quoteName(); {
	case t.identity == identityFullWithDeferrableKey || len(rows) < 3 && drawPercent(s.random, 40):
		return sql
	case t.identity.hasKey() && !t.hasPartitionKeys && len(rows) < 6 && drawPercent(s.random, 50):
		return sql + fmt.Sprintf(" ON CONFLICT (%s) DO UPDATE SET %s = excluded.%[2]s", t.quoteKey(), last)
	default:
		return sql + " ON CONFLICT DO NOTHING"
	}
}

// generateAssignments mostly leaves the key and some other columns as they are.
func (s *script) generateAssignments(t *table, columns []*column) string {
	var assignments []string
	for _, c := range columns {
		if c.isPayload && drawPercent(s.random, 35) || !c.isPayload && drawPercent(s.random, 14) {
			assignments = append(assignments, c.quoteName()+" = "+s.generateLiteral(t, c))
		}
	}
	if slices.ContainsFunc(t.columns, func(c *column) bool { return c.name == "serial_number" }) && drawPercent(s.random, 15) {
		assignments = append(assignments, "serial_number = DEFAULT")
	}
	if assignments == nil {
		return chooseItem(s.random, "region = region", "region = region", "region = (region + 1) % 3")
	}
	return strings.Join(assignments, ", ")
}

// generateCondition mostly selects rows by their position, which also tells duplicates apart.
func (s *script) generateCondition(t *table) string {
	if drawPercent(s.random, 20) {
		return chooseItem(s.random, "true", "region = "+generateRegion(s.random))
	}
	return fmt.Sprintf("(tableoid, ctid) IN (SELECT tableoid, ctid FROM %s ORDER BY ctid %s LIMIT %d FOR UPDATE SKIP LOCKED)",
		t.quoteName(), chooseItem(s.random, "ASC", "DESC", "DESC"), chooseItem(s.random, 1, 1, 1, 2, 4))
}

func (s *script) generateTruncate(t *table) string {
	names := []string{t.quoteName(), t.quoteName() + " RESTART IDENTITY", t.quoteName() + ", " + s.tables[0].quoteName()}
	if t.isPartitioned {
		names = append(names, t.quotePartition(1))
	}
	return "TRUNCATE " + chooseItem(s.random, names...)
}
