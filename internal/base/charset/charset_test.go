package charset

import (
	"errors"
	"strings"
	"testing"
	"unicode"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
)

// A conversion may refuse a character, but must never differ from the server's.
func TestEncodingsMatchServer(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `
		CREATE FUNCTION decode_or_null(encoded bytea, encoding name) RETURNS text LANGUAGE plpgsql AS $$
		BEGIN RETURN convert_from(encoded, encoding);
		EXCEPTION WHEN data_exception THEN RETURN NULL; END $$`)
	for name := range serverEncodings {
		if name == "UTF8" || name == "SQL_ASCII" {
			continue
		}
		rows, _ := conn.Query(t.Context(), `
			SELECT encoded, decoded, convert_to(decoded, $1)
			FROM (SELECT decode(to_hex(code), 'hex') FROM generate_series(128, 255) code
				UNION ALL SELECT decode(prefix || to_hex(first) || to_hex(second), 'hex')
				FROM unnest(ARRAY['', '8f']) prefix, generate_series(142, 254) first, generate_series(161, 254) second
				WHERE starts_with($1, 'EUC') AND (prefix = '' OR $1 = 'EUC_JP')) codes(encoded), decode_or_null(encoded, $1) decoded
			WHERE decoded IS NOT NULL`, name)
		var encoded, canonical []byte
		var decoded string
		refusedCount := 0
		tag, err := pgx.ForEachRow(rows, []any{&encoded, &decoded, &canonical}, func() error {
			actualText, toErr := ToUTF8(name, encoded)
			actualBytes, fromErr := FromUTF8(name, decoded)
			if toErr == nil && actualText != decoded || fromErr == nil && string(actualBytes) != string(canonical) {
				t.Errorf("%s: expected %x = %+q = %x, actual %+q and %x", name, encoded, decoded, canonical, actualText, actualBytes)
			}
			if isISO := strings.HasPrefix(name, "LATIN") || strings.HasPrefix(name, "ISO"); isISO && (toErr != nil || fromErr != nil) {
				t.Errorf("%s: %x is refused: %v", name, encoded, errors.Join(toErr, fromErr))
			}
			if (toErr != nil || fromErr != nil) && !strings.ContainsFunc(decoded, unicode.IsControl) {
				refusedCount++
			}
			return nil
		})
		if err != nil || tag.RowsAffected() == 0 || refusedCount*20 > int(tag.RowsAffected()) {
			t.Errorf("%s: refused %d of %d characters, error %v", name, refusedCount, tag.RowsAffected(), err)
		}
	}
}

func TestEncodingErrors(t *testing.T) {
	if text, err := ToUTF8("EUC_TW", []byte("ascii")); err != nil || text != "ascii" {
		t.Errorf("expected ASCII to convert from any encoding, actual %q, error %v", text, err)
	}
	if _, err := ToUTF8("EUC_TW", []byte("\xc4\xa1")); !errors.Is(err, ErrUnsupported) {
		t.Errorf("expected ErrUnsupported, actual %v", err)
	}
	for name, text := range map[string]string{"UTF8": "\xff", "SQL_ASCII": "\xe9", "WIN1252": "\x81", "EUC_JP": "\xa4"} {
		if _, err := ToUTF8(name, []byte(text)); !errors.Is(err, ErrMalformed) {
			t.Errorf("ToUTF8(%s, %q): expected ErrMalformed, actual %v", name, text, err)
		}
	}
	for name, text := range map[string]string{"LATIN1": "語", "EUC_KR": "똠", "EUC_CN": "語", "UTF8": "\xff"} {
		if _, err := FromUTF8(name, text); !errors.Is(err, ErrMalformed) {
			t.Errorf("FromUTF8(%s, %q): expected ErrMalformed, actual %v", name, text, err)
		}
	}
}
