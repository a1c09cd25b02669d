package sqlconn_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
)

// The euro sign is 0x80 in WIN1252, and 0xa4 in LATIN9.
func TestSetEncodingWithoutDirectConversion(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{InitdbArguments: []string{"--encoding=LATIN9"}}).ConnectForTest(t, "postgres")
	requireRow := func(expected []any, sql string, arguments ...any) {
		t.Helper()
		rows, _ := conn.Query(t.Context(), sql, arguments...) // CollectOneRow returns the error
		if actual, err := pgx.CollectOneRow(rows, pgx.CollectableRow.Values); err != nil || !reflect.DeepEqual(expected, actual) {
			t.Fatalf("%q: expected %.99q, actual %.99q, error %v", sql, expected, actual, err)
		}
	}
	setEncoding := func(encoding string) {
		if err := sqlconn.SetEncoding(t.Context(), conn, encoding); err != nil {
			t.Fatal(err)
		}
	}
	data := []byte{0x80, 0x81, 0xff}
	requireRow([]any{data}, "SELECT $1::bytea", data)
	setEncoding("WIN1252")
	long := strings.Repeat("\x80", 1<<20)
	for range 2 { // the second time, the statements are cached
		requireRow([]any{data}, "SELECT $1::bytea", data)
		requireRow([]any{long, []byte{0xa4, 0xa4}}, "SELECT $1::text, convert_to(left($1, 1) || '\x80', 'LATIN9')", long)
		requireRow([]any{[]any{"\x80", "", nil}, []any{int32(-128), "\x80"}}, "SELECT $1::text[] || NULL::text, ROW(-128, chr(164))", []string{"\x80", ""})
		// These bytes are valid UTF-8, but the second is no character of WIN1252.
		if _, err := conn.Exec(t.Context(), "SELECT $1::text", "\xc3\x81"); !sqlconn.HasErrorCode(err, "22021") {
			t.Fatalf("expected SQLSTATE 22021, actual %v", err)
		}
		if _, err := conn.Exec(t.Context(), "TABLE \"\x80\""); err == nil || !strings.Contains(err.Error(), "\"\x80\"") {
			t.Fatalf("expected an error with the name in WIN1252, actual %v", err)
		}
	}
	setEncoding("UTF8")
	requireRow([]any{"€"}, "SELECT chr(164)")
	setEncoding("WIN1252")
	if err := conn.QueryRow(t.Context(), "SELECT chr(128)").Scan(new(string)); !errors.Is(err, charset.ErrMalformed) {
		t.Fatalf("expected ErrMalformed for a character that WIN1252 lacks, actual %v", err)
	}
}
