package datum_test

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// differentText matches the types whose text differs from the server's in form only.
var differentText = regexp.MustCompile(`pg_lsn|float|money|interval|inet|tsquery|vec$|vec\[|^vector|cube|item|parcel|point|lseg|box|frame|line|circle|^path|polygon`)

// oracle compares conversions with those of a server.
type oracle struct {
	conn *pgx.Conn
	// reader has settings under which ambiguous text is misread.
	reader     *pgx.Conn
	formCounts map[datum.Form]int
}

func startOracle(t testing.TB, options pgserver.Options) *oracle {
	server := pgserver.StartForTest(t, options)
	o := &oracle{server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres"), map[datum.Form]int{}}
	pgserver.MustExec(t, o.conn, "CREATE EXTENSION pageinspect; SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET lc_monetary = 'C'")
	pgserver.MustExec(t, o.reader, "SET TimeZone = 'Asia/Kathmandu'; SET DateStyle = 'SQL, DMY'; SET IntervalStyle = 'sql_standard';"+
		"SET array_nulls = off; SET xmloption = document;"+
		"SET lc_monetary = 'C'; SET array_nulls = on; SET xmloption = content")
	return o
}

// queryRaw returns the rows of a query as bytes. Parameters and results have the given formats.
func queryRaw(t testing.TB, conn *pgx.Conn, sql string, parameterFormat int16, resultFormats []int16, parameters ...[]byte) [][][]byte {
	t.Helper()
	result := conn.PgConn().ExecParams(t.Context(), sql, parameters, nil, []int16{parameterFormat}, resultFormats).Read()
	if result.Err != nil {
		t.Fatalf("%.300s with %.300q: %v", sql, parameters, result.Err)
	}
	return result.Rows
}

// listCompressionMethods returns pglz, followed by lz4 if the server was built with it.
func (o *oracle) listCompressionMethods(t testing.TB) []string {
	return pgserver.MustQueryValue[[]string](t, o.conn, "SELECT enumvals FROM pg_settings WHERE name = 'default_toast_compression'")
}

func (o *oracle) loadType(t testing.TB, oid uint32) *schema.Type {
	t.Helper()
	result := &schema.Type{OID: pg.OID(oid)}
	var elementOID uint32
	var fieldOIDs []uint32
	err := o.conn.QueryRow(t.Context(), `
		SELECT typnamespace::regnamespace::text, typname::text, typlen, strpos('cs i   d', typalign::text),
			ascii(CASE WHEN typinput = 'array_in'::regproc THEN 'a' ELSE typtype::text END),
			coalesce(nullif(typbasetype, 0), (SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid),
				(SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid), CASE WHEN typinput = 'array_in'::regproc THEN typelem END, 0),
			(SELECT json_agg(json_build_object('OID', e.oid::int8, 'Name', enumlabel) ORDER BY e.oid) FROM pg_enum e WHERE enumtypid = t.oid),
			(SELECT json_agg(json_build_object('Name', attname, 'Storage',
				json_build_object('Length', attlen, 'Alignment', strpos('cs i   d', attalign::text))) ORDER BY attnum)
				FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0),
			ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum)
		FROM pg_type t WHERE oid = $1`, oid).Scan(&result.Namespace, &result.Name, &result.Storage.Length, &result.Storage.Alignment,
		(*uint8)(&result.Kind), &elementOID, &result.Labels, &result.Fields, &fieldOIDs)
	if err != nil {
		t.Fatal(err)
	}
	if elementOID != 0 {
		result.Element = o.loadType(t, elementOID)
	}
	for index, fieldOID := range fieldOIDs {
		if fieldOID != 0 {
			result.Fields[index].Type = o.loadType(t, fieldOID)
		}
	}
	return result
}

func (o *oracle) loadTypeByName(t testing.TB, name string) *schema.Type {
	return o.loadType(t, pgserver.MustQueryValue[uint32](t, o.conn, "SELECT $1::text::regtype::oid", name))
}

// createSample creates the table sample with the given SQL expressions in column value. The column
// before it has a varying length, so that every alignment occurs.
func (o *oracle) createSample(t testing.TB, typeName string, expressions ...string) {
	t.Helper()
	rows := make([]string, len(expressions))
	for index, expression := range expressions {
		rows[index] = fmt.Sprintf("(repeat('x', %d), %s, 42)", index%8, expression)
	}
	pgserver.MustExec(t, o.conn, fmt.Sprintf("DROP TABLE IF EXISTS sample; CREATE TABLE sample (prefix text, value %s, suffix int2);"+
		"INSERT INTO sample VALUES %s", typeName, strings.Join(rows, ",")))
}

// readPayload returns the on-disk payload of column value from a tuple of the table sample.
func (o *oracle) readPayload(t testing.TB, tuple []byte, storage schema.Storage) []byte {
	t.Helper()
	var reader datum.TupleReader
	const loggedTupleOffset = 18 // of xl_heap_header's fields in HeapTupleHeaderData
	resetErr := reader.ResetLogged(tuple[loggedTupleOffset:])
	_, _, prefixErr := reader.Next(schema.Storage{Length: -1, Alignment: 4})
	data, form, valueErr := reader.Next(storage)
	suffix, _, suffixErr := reader.Next(schema.Storage{Length: 2, Alignment: 2})
	if err := errors.Join(resetErr, prefixErr, valueErr, suffixErr); err != nil || !bytes.Equal(suffix, []byte{42, 0}) {
		t.Fatalf("tuple %x: suffix %x, error %v", tuple, suffix, err)
	}
	o.formCounts[form]++
	if form == datum.FormExternal {
		pointer, err := datum.ParseToastPointer(data)
		if err != nil {
			t.Fatal(err)
		}
		relation := pgserver.MustQueryValue[string](t, o.conn, "SELECT $1::oid::regclass::text", uint32(pointer.RelationOID))
		data = queryRaw(t, o.conn, fmt.Sprintf("SELECT string_agg(chunk_data, '' ORDER BY chunk_seq) FROM %s WHERE chunk_id = %d",
			relation, pointer.ValueOID), 0, []int16{1})[0][0]
		if len(data) != pointer.StoredSize {
			t.Fatalf("expected %d bytes in chunks, actual %d", pointer.StoredSize, len(data))
		}
		if form = datum.FormPlain; pointer.IsCompressed() {
			form = datum.FormCompressed
		}
	}
	payload, err := datum.ExpandInline(data, form)
	if err != nil {
		t.Fatal(err)
	}
	return payload
}

// formatPrintableSQL doubles the leading newline of xml, because the server's output and send functions omit one.
func formatPrintableSQL(value, typeName string) string {
	switch typeName {
	case "xml":
		return "regexp_replace(" + value + `::text, '^\n', '\&\&')::xml`
	case "xml[]":
		return "regexp_replace(" + value + `::text[]::text, '(?<=[{,]")\n', '\&\&', 'g')::xml[]`
	}
	return value
}

// readSample returns the tuple, the send format and the text of each row of the table sample.
func (o *oracle) readSample(t testing.TB) [][][]byte {
	t.Helper()
	value := formatPrintableSQL("value", pgserver.MustQueryValue[string](t, o.conn, "SELECT format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = to_regclass('sample') AND attname = 'value'"))
	rows := queryRaw(t, o.conn, `
		SELECT substr(page, lp_off + 1, lp_len), `+value+", "+value+`
		FROM generate_series(0, pg_relation_size('sample') / 8192 - 1) block, get_raw_page('sample', block) page, heap_page_items(page), sample
		WHERE sample.ctid = t_ctid`, 0, []int16{1, 1, 0})
	if expected := pgserver.MustQueryValue[int](t, o.conn, "SELECT count(*) FROM sample"); len(rows) != expected || expected == 0 {
		t.Fatalf("expected %d tuples, actual %d", expected, len(rows))
	}
	return rows
}

// checkSample checks both conversions for every row of the table sample.
func (o *oracle) checkSample(t testing.TB, typeName string) {
	t.Helper()
	valueType := o.loadTypeByName(t, typeName)
	convert, err := datum.NewConverter(valueType, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range o.readSample(t) {
		payload := o.readPayload(t, row[0], valueType.Storage)
		expected := row[1]
		serverText := row[2]
		// A prefix shows that conversions only append.
		actual, err := convert([]byte("0"), payload, datum.MaxBufferSize)
		if err != nil || string(actual) != "0"+string(expected) {
			t.Fatalf("convert %.300q: expected %.300q, actual %.300q, error %v", serverText, expected, actual, err)
		}
		text, err := datum.AppendText([]byte("0"), valueType, expected)
		if err != nil || !differentText.MatchString(typeName) && string(text) != "0"+string(serverText) {
			t.Fatalf("AppendText: expected %.300q, actual %.300q, error %v", serverText, text, err)
		}
		query := "SELECT " + formatPrintableSQL("$1::"+typeName, typeName)
		if actual := queryRaw(t, o.reader, query, 0, []int16{1}, text[1:])[0][0]; !bytes.Equal(actual, expected) {
			t.Fatalf("text %.300q of %.300q: expected %.300q when read back, actual %.300q", text[1:], serverText, expected, actual)
		}
		if datum.IsReceivable(valueType) {
			if actual := queryRaw(t, o.reader, query, 1, []int16{1}, expected)[0][0]; !bytes.Equal(actual, expected) {
				t.Fatalf("receive %.300q: expected %.300q, actual %.300q", serverText, expected, actual)
			}
		}
	}
}
