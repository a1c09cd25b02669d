package datum_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/values"
)

const randomValueCount = 40

// quoteValues returns SQL expressions for all boundary values and for randomCount random ones.
func quoteValues(generator values.Type, seed uint64, randomCount int) (expressions []string) {
	for _, value := range generator.Boundaries {
		expressions = append(expressions, generator.Quote(value))
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range randomCount {
		expressions = append(expressions, generator.Quote(generator.Generate(random)))
	}
	return expressions
}

func TestAllTypesMatchServer(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		o := startOracle(t, pgserver.Options{Version: version})
		pgserver.MustExec(t, o.conn, values.Setup)
		methods := o.listCompressionMethods(t)
		for index, generator := range values.ListTypes(version) {
			t.Run(generator.SQL, func(t *testing.T) {
				expressions := quoteValues(generator, uint64(1000*version+index), randomValueCount)
				pgserver.MustExec(t, o.conn, "SET default_toast_compression = "+methods[(version+index)%len(methods)])
				o.createSample(t, generator.SQL, expressions...)
				o.checkSample(t, generator.SQL)
				if generator.IsOrdered {
					pgserver.MustExec(t, o.conn, "SELECT FROM sample ORDER BY value")
				}
			})
		}
		if len(o.formCounts) != 3 {
			t.Errorf("expected plain, compressed and external values, actual counts by form %v", o.formCounts)
		}
	})
}

func TestCompositeWithStoredAndAlteredFields(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		o := startOracle(t, pgserver.Options{Version: version})
		methods := o.listCompressionMethods(t)
		pgserver.MustExec(t, o.conn, "SET default_toast_compression = "+methods[len(methods)-1])
		pgserver.MustExec(t, o.conn, `
			CREATE TYPE document AS (id int8, obsolete text, pglz text, body text, title text);
			CREATE TYPE text_range AS RANGE (subtype = text);
			CREATE TABLE source (id int8, obsolete text, pglz text COMPRESSION pglz, body text, title text);
			INSERT INTO source SELECT n, repeat('o', n), repeat('pglz', 2000 * n), repeat('body', 3000 * n), 'title' FROM generate_series(0, 9) n`)
		o.createSample(t, "document", "ROW(NULL, NULL, NULL, NULL, NULL)")
		pgserver.MustExec(t, o.conn, "INSERT INTO sample SELECT '', ROW(id, obsolete, pglz, body, title)::document, 42 FROM source")
		o.checkSample(t, "document")
		pgserver.MustExec(t, o.conn, `ALTER TYPE document DROP ATTRIBUTE obsolete, ADD ATTRIBUTE added float8;
			INSERT INTO sample VALUES ('', ROW(1, 'a', 'b', 'c', 1.5), 42)`)
		o.checkSample(t, "document")
		o.createSample(t, "text_range", "(SELECT text_range(body, pglz) FROM source WHERE id = 1)")
		o.checkSample(t, "text_range")
	})
}

// The server's own text for these paths parses as another path, or not at all.
func TestJSONPathKeepsParentheses(t *testing.T) {
	o := startOracle(t, pgserver.Options{})
	pathType := o.loadTypeByName(t, "jsonpath")
	convert, err := datum.NewConverter(pathType, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{`$ ? ((@ - $.b).abs() > 1)`, `$[(-$.a).floor()]`, `(exists($.a)).type()`, `(!($ > 1)).type()`} {
		o.createSample(t, "jsonpath", pg.QuoteLiteral(path))
		expected := o.readPayload(t, o.readSample(t)[0][0], pathType.Storage)
		sent, err := convert(nil, expected, datum.MaxBufferSize)
		if err != nil {
			t.Fatal(err)
		}
		o.createSample(t, "jsonpath", pg.QuoteLiteral(string(sent[1:])))
		if actual := o.readPayload(t, o.readSample(t)[0][0], pathType.Storage); !bytes.Equal(actual, expected) {
			t.Errorf("%s was converted to the different path %s", path, sent[1:])
		}
	}
}

func TestUnsupportedTypesNameCauseAndRemedy(t *testing.T) {
	o := startOracle(t, pgserver.Options{})
	pgserver.MustExec(t, o.conn, `CREATE EXTENSION seg; CREATE EXTENSION ltree;
		CREATE DOMAIN relation AS regclass; CREATE TYPE reference AS (id int4, target relation[]);
		CREATE TYPE class_range AS RANGE (subtype = regclass)`)
	for typeName, expected := range map[string]string{
		"regclass": "hold OIDs", "regtype[]": "hold OIDs", "aclitem": "hold OIDs", "class_multirange": "pg_catalog.regclass",
		"reference": "field target of type public.reference", "seg": "on-disk format", "lquery": "on-disk format",
	} {
		err := datum.CheckSupported(o.loadTypeByName(t, typeName))
		if !errors.Is(err, datum.ErrUnsupported) || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "column list") {
			t.Errorf("%s: expected an error with %q and a remedy, actual %v", typeName, expected, err)
		}
	}
}

func TestLatin1Database(t *testing.T) {
	o := startOracle(t, pgserver.Options{InitdbArguments: []string{"--encoding=LATIN1"}})
	for _, conn := range []*pgx.Conn{o.conn, o.reader} {
		pgserver.MustExec(t, conn, "SET client_encoding = 'LATIN1'")
	}
	// 0x85 and 0xA0 are white space in Unicode, and 0xC3 0xA9 is valid UTF-8.
	const text = "\xe9\x85\xa0\xc3\xa9"
	for typeName, value := range map[string]string{"text[]": `{"` + text + `"}`, "jsonb": `{"` + text + `": 1}`, "tsvector": "'" + text + "':1"} {
		o.createSample(t, typeName, pg.QuoteLiteral(value))
		o.checkSample(t, typeName)
	}

	// A value from a table copy declares the encoding, and must yield the same text as one from WAL.
	const expected = "<a>\xe9</a>"
	xmlType := o.loadTypeByName(t, "xml")
	o.createSample(t, "xml", pg.QuoteLiteral(expected))
	row := o.readSample(t)[0]
	for _, sent := range [][]byte{row[1], o.readPayload(t, row[0], xmlType.Storage)} {
		if actual, err := datum.AppendText(nil, xmlType, sent); err != nil || string(actual) != expected {
			t.Errorf("text of %q: expected %q, actual %q, error %v", sent, expected, actual, err)
		}
	}
}
