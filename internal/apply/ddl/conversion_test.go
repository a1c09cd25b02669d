package ddl

import (
	"fmt"
	"testing"

	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// TestLosslessConversionsPreserveValues converts an extreme value of each type to every other type and back. A listed
// conversion must preserve it. One between equal representations that PostgreSQL makes without a rewrite must be
// listed, since no rows follow it.
func TestLosslessConversionsPreserveValues(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	const moment, span = "2021-03-14 02:30:00.123456", "1 year 2 months 3 days 04:05:06.123456"
	values := map[string]string{
		"int2": "32767", "int4": "2147483647", "int8": "9223372036854775807", "numeric": "1.234567e30", "numeric(5,2)": "999.99", "numeric(6,2)": "9999.99",
		"numeric(6,1)": "99999.9", "float8": "0.1", "text": "abcdef  ", "varchar": "abcdef ", "varchar(2)": "a ", "varchar(4)": "ab  ", "char(2)": "a", "char(4)": "abc",
		"varbit(2)": "10", "varbit(4)": "1011", "timestamp": moment, "timestamp(2)": moment, "timestamp(6)": moment, "timestamptz": moment, "timestamptz(0)": moment,
		"interval": span, "interval(6)": span, "interval(2)": span, "interval year": span, "interval day to hour": span, "interval minute": span,
		"cidr": "10.0.0.0/8", "inet": "10.0.0.1/8",
	}
	columns := map[string]schema.Column{}
	pgserver.MustExec(t, conn, "SET TimeZone = 'America/New_York'")
	for name := range values {
		column := schema.Column{Name: "value", Number: 1, Type: &schema.Type{Namespace: "pg_catalog"}}
		pgserver.MustExec(t, conn, "DROP TABLE IF EXISTS sample; CREATE TABLE sample (value "+name+")")
		err := conn.QueryRow(t.Context(), "SELECT t.oid, typname::text, atttypmod FROM pg_attribute JOIN pg_type t ON t.oid = atttypid "+
			"WHERE attrelid = to_regclass('sample') AND attnum = 1").Scan(&column.Type.OID, &column.Type.Name, &column.TypeModifier)
		if err != nil {
			t.Fatal(err)
		}
		columns[name] = column
	}
	for from, before := range columns {
		for to, after := range columns {
			change := &schema.TableChange{Before: &schema.SliceTable{Table: &schema.Table{Columns: []schema.Column{before}}}}
			using, isLossless := Conversion{&Column{Name: "value"}, after}.getLosslessUsing(change)
			if !isLossless && before.Type.OID != after.Type.OID {
				continue
			}
			pgserver.MustExec(t, conn, fmt.Sprintf("DROP TABLE sample; CREATE TABLE sample AS SELECT value, value::text AS original FROM CAST('%s' AS %s) value WHERE %t; "+
				"ALTER TABLE sample ALTER value TYPE %s%s", values[from], from, isLossless, to, using))
			if !isLossless && pgserver.MustQueryValue[bool](t, conn, "SELECT relfilenode = oid FROM pg_class WHERE relname = 'sample'") {
				t.Errorf("%s to %s needs no rewrite: expected a lossless conversion", from, to)
			}
			pgserver.MustExec(t, conn, "ALTER TABLE sample ALTER value TYPE "+from+using)
			if pgserver.MustQueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM sample WHERE value::text <> original)") {
				t.Errorf("%s to %s has changed the value %q", from, to, values[from])
			}
		}
	}
}
