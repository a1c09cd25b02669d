package target

import (
	"fmt"
	"regexp"

	"pgfanout/internal/base/pg"
)

// A default such as now() observes nothing of its transaction but the start time. Transactions with only such defaults
// therefore share a batch, whose statements compute the default from a start time for each: the subscriber's clock after
// the previous batch has committed, plus Operation.TimeOffset. Like those of separate transactions, these times
// increase in commit order, and lie between the start and the commit of the transaction that writes them.

const (
	setBaseTimeSQL = "SELECT pg_catalog.set_config('pgfanout.base_time', pg_catalog.clock_timestamp()::pg_catalog.text, true)"
	baseTimeSQL    = "pg_catalog.current_setting('pgfanout.base_time')::pg_catalog.timestamptz"
	microsecondSQL = "interval '1 microsecond'"
	// minInsertMicroseconds is less than the time from the clock reading to the commit, if an INSERT lies between them.
	minInsertMicroseconds = 3
)

// defaultExpressionSQL is the text of the default of a row of pg_attribute. It is empty unless it is ASCII, and if a default of the table or of a column's domain
// reads the time in a way that could contradict a computed start time: by CURRENT_DATE, a cast of 'today', timeofday, statement_timestamp or clock_timestamp.
const defaultExpressionSQL = `coalesce((SELECT pg_catalog.substring(pg_catalog.pg_get_expr(adbin, 0), '^[ -~]*$') FROM pg_catalog.pg_attrdef WHERE adrelid = attrelid AND adnum = attnum
  AND NOT EXISTS (SELECT FROM (SELECT other.adbin::text FROM pg_catalog.pg_attrdef other WHERE other.adrelid = attrelid
      UNION ALL SELECT typdefaultbin::text FROM pg_catalog.pg_attribute other JOIN pg_catalog.pg_type t ON t.oid = other.atttypid
      WHERE other.attrelid = adrelid AND NOT other.atthasdef) defaults(other_tree)
    WHERE other_tree ~ '\{SQLVALUEFUNCTION :op \d+ :type 1082 |\{COERCEVIAIO .* :resulttype 1082 |:funcid (274|2648|2649) ')), '')`

// timeDefaultPattern matches the start time, alone or in a constant time zone. Its groups are the prefix, the
// function or keyword, the precision and the suffix.
var timeDefaultPattern = regexp.MustCompile(`^(|\(|timezone\('[\w/+-]+'::text, )` +
	`(now\(\)|transaction_timestamp\(\)|CURRENT_TIMESTAMP|LOCALTIMESTAMP)(|\(\d\))(|\)| AT TIME ZONE '[\w/+-]+'::text\))$`)

// findTimeDefaults returns the defaults that can observe their transaction, unless one of them observes more than its start time.
func (t *Table) findTimeDefaults() (timeDefaults []defaultRow, hasOtherDefaults bool) {
	for _, row := range t.definition.defaults {
		if t.Source.FindColumn(row.ColumnName) >= 0 {
			continue
		}
		if row.CanQuery || row.CanReadRole || !timeDefaultPattern.MatchString(row.Expression) {
			return nil, true
		}
		timeDefaults = append(timeDefaults, row)
	}
	return timeDefaults, false
}

// AcceptsTimeOffset reports whether Operation.TimeOffset can exempt an operation of the kind from IsolatedKinds.
func (t *Table) AcceptsTimeOffset(kind OperationKind) bool {
	return kind == Insert && t.timeDefaults != nil
}

// listTimeDefaults returns the columns of timeDefaults and their values, if the shape has offsets.
func (b *builder) listTimeDefaults() (names, values []string) {
	if !b.shape.hasTimeOffset {
		return nil, nil
	}
	for _, row := range b.timeDefaults {
		groups := timeDefaultPattern.FindStringSubmatch(row.Expression)
		typeName := "pg_catalog.timestamptz"
		if groups[2] == "LOCALTIMESTAMP" {
			typeName = "pg_catalog.timestamp"
		}
		names = append(names, pg.QuoteIdentifier(row.ColumnName))
		values = append(values, fmt.Sprintf("%s(%s + %s::pg_catalog.float8 * %s)::%s%s%s", groups[1], baseTimeSQL, b.timeOffset, microsecondSQL, typeName, groups[3], groups[4]))
	}
	return names, values
}

// addTimeOffset reads the clock before the first operation of the transaction that has an offset.
func (w *Writer) addTimeOffset(s *shape, offset int32) {
	if offset == 0 {
		return
	}
	if w.maxTimeOffset == 0 {
		w.Conn.Queue(setBaseTimeSQL)
	}
	s.hasTimeOffset = true
	w.maxTimeOffset = max(w.maxTimeOffset, offset)
}

// finishTimeOffsets waits until the clock has passed all start times, which it has unless the rows took less than a microsecond each.
func (w *Writer) finishTimeOffsets() {
	if w.maxTimeOffset > minInsertMicroseconds {
		w.Conn.Queue("SELECT pg_catalog.pg_sleep_until("+baseTimeSQL+" + $1::int8 * "+microsecondSQL+")", int64(w.maxTimeOffset))
	}
	w.maxTimeOffset = 0
}
