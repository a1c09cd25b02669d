package rowfilter

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
	"pgfanout/testbed/pgserver"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of TestAgainstServer")
	expressionCount = flag.Int("expressions", 200, "expressions for each version and database of TestAgainstServer")
)

const sampleRowCount = 40

// sampleTable is a table t on a server, with its rows as tuples.
type sampleTable struct {
	t        testing.TB
	conn     *pgx.Conn
	database schema.Database
	types    []*schema.Type
	tuples   []entry.Tuple
}

var cDatabase = schema.Database{Encoding: "UTF8", LocaleProvider: 'c', Collate: "C", CharacterType: "C"}

func newSampleTable(t testing.TB, server *pgserver.Server, database schema.Database, g generator) *sampleTable {
	name := fmt.Sprintf("sample_%d", g.Uint32())
	options := map[uint8]string{'i': "LOCALE_PROVIDER icu ICU_LOCALE ", 'b': "LOCALE_PROVIDER builtin BUILTIN_LOCALE "}[database.LocaleProvider]
	if options != "" {
		options += pg.QuoteLiteral(database.Locale)
	}
	pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), fmt.Sprintf("CREATE DATABASE %s TEMPLATE template0 ENCODING '%s' LOCALE '%s' %s",
		name, database.Encoding, database.Collate, options))
	database.MajorVersion = server.Version
	table := &sampleTable{t: t, conn: server.ConnectForTest(t, name), database: database}
	table.mustExec("SET client_encoding = " + database.Encoding)

	var columns, rows []string
	for index := range 2 * len(sampleTypes) {
		columns = append(columns, fmt.Sprintf("c%d %s", index, sampleTypes[index/2]))
	}
	for id := range sampleRowCount {
		row := ""
		for index := range columns {
			if g.IntN(10) == 0 {
				row += "NULL, "
			} else {
				row += g.generateConstant(sampleTypes[index/2]) + ", "
			}
		}
		rows = append(rows, fmt.Sprintf("(%s%d)", row, id))
	}
	table.mustExec(fmt.Sprintf("CREATE TABLE t (%s, id int); INSERT INTO t VALUES %s; CREATE PUBLICATION p",
		strings.Join(columns, ", "), strings.Join(rows, ", ")))

	result := table.conn.PgConn().ExecParams(t.Context(), "SELECT * FROM t ORDER BY id", nil, nil, nil, []int16{1}).Read()
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	for _, field := range result.FieldDescriptions {
		table.types = append(table.types, &schema.Type{OID: pg.OID(field.DataTypeOID)})
	}
	for _, row := range result.Rows {
		table.tuples = append(table.tuples, newTuple(row...))
	}
	return table
}

func newTuple(values ...[]byte) (tuple entry.Tuple) {
	for _, data := range values {
		if data == nil {
			tuple = entry.AppendNull(tuple)
		} else {
			tuple = entry.AppendValue(tuple, data)
		}
	}
	return tuple
}

// encode converts SQL to the server encoding, with a substitute for each character that it lacks.
func (s *sampleTable) encode(sql string) string {
	var encoded []byte
	for _, character := range sql {
		converted, err := datum.FromUTF8(s.database.Encoding, string(character))
		if err != nil {
			converted = []byte("?")
		}
		encoded = append(encoded, converted...)
	}
	return string(encoded)
}

func (s *sampleTable) mustExec(sql string) [][][]byte {
	s.t.Helper()
	results, err := s.conn.PgConn().Exec(s.t.Context(), s.encode(sql)).ReadAll()
	if err != nil {
		s.t.Fatalf("%.2000s: %v", sql, err)
	}
	return results[len(results)-1].Rows
}

func (s *sampleTable) resolveColumn(number int16) (int, *schema.Type, error) {
	if number < 1 || int(number) > len(s.types) {
		return 0, nil, fmt.Errorf("no column number %d", number)
	}
	return int(number - 1), s.types[number-1], nil
}

// readTree returns the prqual of a condition.
func (s *sampleTable) readTree(condition string) string {
	return string(s.mustExec("ALTER PUBLICATION p SET TABLE t WHERE (" + condition + "); SELECT prqual FROM pg_publication_rel")[0][0])
}

// compileExpression compiles an expression of any type, and as a predicate if it is boolean.
func (s *sampleTable) compileExpression(sql string, isBoolean bool) (*expression, *Predicate, error) {
	node, err := nodetree.Parse(s.readTree(sql + " IS NULL"))
	if err != nil {
		return nil, nil, err
	}
	compiled, err := (&compiler{database: &s.database, resolveColumn: s.resolveColumn}).compile(node.Fields["arg"].Node)
	if err != nil || !isBoolean {
		return compiled, nil, err
	}
	predicate, err := Compile([]string{s.readTree(sql)}, &s.database, s.resolveColumn)
	return compiled, predicate, err
}

type outcomeCounts struct{ values, errors, unsupportedValues, unsupportedExpressions int }

// compareExpression evaluates an expression on every row, here and on the server.
func (s *sampleTable) compareExpression(sql string, isBoolean bool, counts *outcomeCounts) {
	compiled, predicate, err := s.compileExpression(sql, isBoolean)
	if errors.Is(err, ErrUnsupported) && strings.Contains(err.Error(), "collation") {
		counts.unsupportedExpressions++
		return
	}
	if err != nil {
		s.t.Errorf("compile %s: %v", sql, err)
		return
	}
	if _, err := s.conn.PgConn().Prepare(s.t.Context(), "", s.encode("SELECT "+sql+" FROM t WHERE id = $1"), nil); err != nil {
		s.t.Fatalf("prepare %s: %v", sql, err)
	}
	row := make([]entry.Value, len(s.types))
	for id, tuple := range s.tuples {
		if err := tuple.Split(row); err != nil {
			s.t.Fatal(err)
		}
		actual, err := compiled.evaluate(row)
		expected := s.conn.PgConn().ExecPrepared(s.t.Context(), "", [][]byte{[]byte(strconv.Itoa(id))}, nil, []int16{1}).Read()
		if predicate != nil {
			if isMatch, predicateErr := predicate.Evaluate(tuple); (predicateErr == nil) != (err == nil) || isMatch != (err == nil && actual.isTrue()) {
				s.t.Errorf("%s, row %d: predicate gave %t, %v; expression gave %+v, %v", sql, id, isMatch, predicateErr, actual, err)
			}
			if set := predicate.GetKeySet(); set != nil && !row[set.ColumnIndex].IsNull() && (err != nil || actual.isTrue()) &&
				!slices.ContainsFunc(set.Keys, func(key []byte) bool { return string(key) == string(row[set.ColumnIndex].GetData()) }) {
				s.t.Errorf("%s, row %d: expected false outside the keys %x, actual %+v, %v", sql, id, set.Keys, actual, err)
			}
		}
		var serverErr *pgconn.PgError
		switch {
		case errors.Is(err, ErrUnsupported):
			counts.unsupportedValues++
		case err != nil && errors.As(expected.Err, &serverErr):
			counts.errors++
		case err == nil && expected.Err == nil && isSameValue(compiled.getType(), expected.Rows[0][0], actual):
			counts.values++
		default:
			s.t.Errorf("%s with %s: expected %x, %v; actual %+v, %v", sql, s.describeRow(sql, id), expected.Rows, expected.Err, actual, err)
			return
		}
	}
}

func (s *sampleTable) describeRow(sql string, id int) (description string) {
	for index, text := range s.mustExec(fmt.Sprintf("SELECT * FROM t WHERE id = %d", id))[0] {
		if name := fmt.Sprintf("c%d", index); strings.Contains(sql, name) {
			description += fmt.Sprintf("%s=%.50q ", name, text)
		}
	}
	return description
}

func isSameValue(scalar scalarType, expectedData []byte, actual value) bool {
	if expectedData == nil || actual.isNull {
		return (expectedData == nil) == actual.isNull
	}
	expected, err := scalar.newDecoder()(expectedData)
	if err != nil {
		return false
	}
	if scalar.class == classNumeric && !numeric(expected.data).isFinite() { // its scale has no meaning
		return compareNumerics(expected.data, actual.data) == 0
	}
	if scalar.class == classNumeric && numeric(expected.data).getDigitCount() == 0 { // its weight has no meaning
		return numeric(actual.data).getDigitCount() == 0 && bytes.Equal(expected.data[4:], actual.data[4:])
	}
	isSameFloat := math.Float64bits(expected.float) == math.Float64bits(actual.float) || (math.IsNaN(expected.float) && math.IsNaN(actual.float))
	return isSameFloat && expected.integer == actual.integer && bytes.Equal(expected.data, actual.data)
}

// TestAgainstServer requires that a random expression has the server's value, bit for bit, or fails
// where the server fails, or is reported as unsupported, which must be rare.
func TestAgainstServer(t *testing.T) {
	resultTypes := strings.Fields("bool bool bool bool bool bool bool bool int2 int4 int4 int8 float4 float8 numeric numeric numeric " +
		"text text text varchar bpchar date time timestamp timestamptz interval uuid jsonb")
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		server := pgserver.StartForTest(t, pgserver.Options{Version: version})
		g := generator{rand.New(rand.NewPCG(*seed, uint64(version)))}
		for _, database := range getDatabases(version) {
			table := newSampleTable(t, server, database, g)
			var counts outcomeCounts
			for range *expressionCount {
				typeName := pick(g, resultTypes)
				table.compareExpression(g.generateExpression(typeName, 1+g.IntN(3)), typeName == "bool", &counts)
			}
			t.Logf("%+v: %+v", database, counts)
			if expected := *expressionCount * sampleRowCount * 3 / 4; counts.values < expected {
				t.Errorf("%+v: expected at least %d equal values, actual %+v", database, expected, counts)
			}
		}
	})
}

func getDatabases(version int) []schema.Database {
	databases := []schema.Database{
		cDatabase,
		{Encoding: "LATIN1", LocaleProvider: 'c', Collate: "C", CharacterType: "C"},
		{Encoding: "UTF8", LocaleProvider: 'c', Collate: "C.UTF-8", CharacterType: "C.UTF-8"},
	}
	// The builds of 15 and 16 that the tests use lack ICU.
	if locale := map[int]string{17: "C.UTF-8", 18: "PG_UNICODE_FAST"}[version]; locale != "" {
		databases = append(databases,
			schema.Database{Encoding: "UTF8", LocaleProvider: 'i', Collate: "C", CharacterType: "C", Locale: "en-US"},
			schema.Database{Encoding: "UTF8", LocaleProvider: 'b', Collate: "C", CharacterType: "C", Locale: locale})
	}
	return databases
}

// TestCaseMapping compares every character whose case mapping is taken as known with every provider.
func TestCaseMapping(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		server := pgserver.StartForTest(t, pgserver.Options{Version: version})
		g := generator{rand.New(rand.NewPCG(1, 1))}
		for _, database := range getDatabases(version)[2:] {
			table := newSampleTable(t, server, database, g)
			for _, name := range []string{"lower", "upper"} {
				mapCase, err := (&call{collation: collationDefault, database: &database}).newCaseMapper(name == "upper")
				if err != nil {
					t.Fatal(err)
				}
				var text, actual []byte
				for character := rune(1); character < 0x20000; character++ {
					if mapped, err := mapCase([]byte(string(character))); err == nil {
						text = append(text, string(character)...)
						actual = append(actual, mapped...)
					}
				}
				expected := pgserver.MustQueryValue[string](t, table.conn, "SELECT "+name+"($1::text)", string(text))
				if expected != string(actual) || len(text) < 100000 {
					t.Errorf("%+v: %s of %d bytes differs from the server's", database, name, len(text))
				}
			}
		}
	})
}

func TestUnsupportedFilters(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		server := pgserver.StartForTest(t, pgserver.Options{Version: version})
		table := newSampleTable(t, server, cDatabase, generator{rand.New(rand.NewPCG(1, 1))})
		for _, test := range []struct{ condition, encoding, locale, expected string }{
			{condition: "id > 1 AND %s < 'b'", expected: `ordering text under collation en-US is not supported: add COLLATE "C"`},
			{condition: `lower(%s COLLATE "C.utf8") = 'i'`, expected: "case conversion under collation with OID"},
			{condition: "%s ILIKE 'i'", locale: "tr-TR", expected: "case conversion under collation tr-TR"},
			{condition: "%s LIKE '_'", encoding: "EUC_JP", expected: "in server encoding EUC_JP"},
			{condition: "%s ~ 'a'", expected: "SELECT 641::regoperator"},
			{condition: "md5(%s) = 'a'", expected: "SELECT 2311::regprocedure"},
			{condition: "(id, %s) < (1, 'a')", expected: "ROWCOMPARE"},
			{condition: "%s = '' OR '::1'::inet IS NULL", expected: "SELECT 869::regtype"},
			{condition: "%s = '' OR extract(epoch FROM date '2000-01-01') > 0", expected: `field "epoch"`},
			{condition: "timezone(%s, timestamp '2000-01-01') IS NULL", expected: "time zone other than 'UTC'"},
		} {
			database := schema.Database{Encoding: cmp.Or(test.encoding, "UTF8"), LocaleProvider: 'i', Locale: cmp.Or(test.locale, "en-US")}
			condition := fmt.Sprintf(test.condition, generator{rand.New(rand.NewPCG(1, 1))}.generateExpression("text", 0))
			_, err := Compile([]string{table.readTree(condition)}, &database, table.resolveColumn)
			if !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s: expected an error with %q, actual %v", condition, test.expected, err)
			}
		}
	})
}
