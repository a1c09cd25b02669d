package target

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
)

func TestPartitionHashEqualsServer(t *testing.T) {
	t.Parallel()
	const modulus = 1_000_003
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	for typeName, expression := range map[string]string{
		"int2": "n * 999", "int4": "n * 9999999", "int8": "n * 999999999999999", "date": "'2000-01-01'::date + n",
		"timestamp": "'2000-01-01'::date + n", "timestamptz": "'2000-01-01'::date + n", "uuid": "md5(n::text)",
		"text": "left(md5(n::text), abs(n))", "varchar": "n", "bytea": "substr(sha256('x'), 1, abs(n))",
	} {
		table := "by_" + typeName
		pgserver.MustExec(t, conn, "CREATE TABLE "+table+" (key "+typeName+") PARTITION BY HASH (key)")
		rows, _ := conn.Query(t.Context(), "SELECT pg_typeof(key)::oid, key::text, substr(array_send(ARRAY[key]), 25) FROM generate_series(-30, 30) n, "+
			"LATERAL (SELECT ("+expression+")::"+typeName+") keys(key)")
		values, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
			TypeOID pg.OID
			Text    string
			Data    []byte
		}])
		if err != nil || len(values) == 0 {
			t.Fatalf("read the values of type %s: %v", typeName, err)
		}
		for _, value := range values {
			hash, isKnown := hashPartitionKey(value.TypeOID, value.Data)
			sql := "SELECT satisfies_hash_partition($1::text::regclass, $2, $3, $4::text::" + typeName + ")"
			if !isKnown || !pgserver.MustQueryValue[bool](t, conn, sql, table, modulus, int32(hash%modulus), value.Text) {
				t.Errorf("%s %q: the server rejects the remainder %d (isKnown %t)", typeName, value.Text, hash%modulus, isKnown)
			}
		}
	}
}
