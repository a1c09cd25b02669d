package charset

import (
	"maps"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
)

// For every character and every pair of encodings, the size is the server's, or a bound of it.
func TestConvertedSizesMatchServer(t *testing.T) {
	t.Parallel()
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `
		CREATE FUNCTION convert_or_null(encoded bytea, source name, target name) RETURNS bytea LANGUAGE plpgsql AS $$
		BEGIN RETURN convert(encoded, source, target);
		EXCEPTION WHEN data_exception THEN RETURN NULL; END $$`)
	characters := map[string]map[string]string{"UTF8": {}} // by encoding and encoded character, in UTF8
	sizes := map[string]map[string]int{"UTF8": {}}         // by encoding and character in UTF8
	for _, name := range append(slices.Collect(maps.Keys(serverEncodings)), "EUC_TW", "EUC_JIS_2004") {
		if !IsConvertedThroughUTF8(name) {
			continue
		}
		characters[name], sizes[name] = map[string]string{}, map[string]int{}
		rows, _ := conn.Query(t.Context(), `
			SELECT encoded, decoded, length(convert(decoded, 'UTF8', $1))
			FROM (SELECT decode(to_hex(code), 'hex') FROM generate_series(128, 255) code
				UNION ALL SELECT decode(prefix || to_hex(first) || to_hex(second), 'hex')
				FROM unnest(CASE WHEN $1 = 'EUC_TW' THEN '{"",8ea1,8ea2,8ea3,8ea4,8ea5,8ea6,8ea7,8eae,8eaf}' WHEN starts_with($1, 'EUC_J') THEN '{"",8f}' ELSE '{""}'::text[] END) prefix,
					generate_series(142, 254) first, generate_series(161, 254) second
				WHERE starts_with($1, 'EUC')) codes(encoded), convert_or_null(encoded, $1, 'UTF8') decoded
			WHERE decoded IS NOT NULL`, name)
		var encoded, decoded []byte
		var size int
		tag, err := pgx.ForEachRow(rows, []any{&encoded, &decoded, &size}, func() error {
			characters[name][string(encoded)], sizes[name][string(decoded)] = string(decoded), size
			characters["UTF8"][string(decoded)], sizes["UTF8"][string(decoded)] = string(decoded), len(decoded)
			return nil
		})
		if err != nil || tag.RowsAffected() == 0 {
			t.Fatalf("%s: read %d characters, error %v", name, tag.RowsAffected(), err)
		}
	}
	for source := range characters {
		for target := range characters {
			for encoded, decoded := range characters[source] {
				expected, isConvertible := sizes[target][decoded]
				if !isConvertible {
					continue
				}
				actual, isExact := len(encoded), false
				if MayGrow(source, target) {
					actual, isExact = GetConvertedSize(source, target, []byte(encoded))
				}
				if actual < expected || isExact && actual != expected {
					t.Errorf("%x from %s to %s: expected %d bytes, actual %d, exact %t", encoded, source, target, expected, actual, isExact)
				}
			}
		}
	}
}
