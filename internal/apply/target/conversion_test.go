package target_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/targettest"
	"pgfanout/testbed/values"
)

// sampleSQL selects the send format of each value in the table %[1]s, and the text of the server's conversion of
// it for the table %[2]s, or NULL if that fails. The input of a row type converts as COPY does.
const sampleSQL = `CREATE OR REPLACE FUNCTION convert_value(source text) RETURNS text LANGUAGE plpgsql AS $$
	BEGIN RETURN source::%[2]s::text; EXCEPTION WHEN data_exception OR syntax_error THEN RETURN NULL; END $$;
	DELETE FROM sample; INSERT INTO sample SELECT substr(record_send(ROW(value)), 13) AS data, 
		CASE WHEN pg_typeof(value) = pg_typeof((NULL::%[2]s).value) AND pg_typeof(value)::text LIKE 'interval%%' THEN t::text -- its input rejects the minimum
		WHEN pg_typeof(value)::text LIKE 'pg_lsn%%' THEN convert_value(regexp_replace(t::text, '/0+(?=[0-9A-F])', '/', 'g')) -- 19 pads it
		ELSE convert_value(t::text) END AS expected FROM %[1]s t`

type conversionSample struct {
	Data     []byte
	Expected *string
}

// conversionTest writes the values of one table to another, whose only column can have another type.
type conversionTest struct {
	server *pgserver.Server
	conn   *pgx.Conn
	writer *target.Writer
}

func (c *conversionTest) insertValues(t *testing.T, table *target.Table, samples ...conversionSample) error {
	var operations []target.Operation
	for _, sample := range samples {
		operations = append(operations, target.Operation{Kind: target.Insert, New: entry.AppendValue(nil, sample.Data)})
	}
	return c.writeOperations(t, table, operations)
}

func (c *conversionTest) writeOperations(t *testing.T, table *target.Table, operations []target.Operation) error {
	if c.writer == nil {
		c.writer = targettest.OpenWriter(t, c.server, "")
	}
	c.writer.Conn.Begin()
	err := c.writer.Write(table, operations, false)
	c.writer.FinishTransaction()
	c.writer.Conn.Queue("COMMIT")
	if err == nil {
		c.writer.Conn.SendSync()
		err = c.writer.Conn.Await()
		if err != nil {
			c.writer = nil
		}
	}
	return err
}

func (c *conversionTest) compareConversion(t *testing.T, label, sourceName string, table *target.Table) {
	name := table.Source.Name.Name
	pgserver.MustExec(t, c.conn, fmt.Sprintf(sampleSQL, sourceName, name))
	rows, _ := c.conn.Query(t.Context(), "SELECT DISTINCT ON (coalesce(expected, data::text)) * FROM sample")
	samples, err := pgx.CollectRows(rows, pgx.RowToStructByPos[conversionSample])
	if err != nil {
		t.Fatalf("%s: %v", label, err)
	}
	const maxRejectionCount = 1 // each costs a connection
	var accepted []conversionSample
	var deletions []target.Operation
	for index, sample := range samples {
		if sample.Expected != nil {
			accepted = append(accepted, sample)
			deletions = append(deletions, target.Operation{Kind: target.Delete, Old: entry.AppendValue(nil, sample.Data)})
		} else if index-len(accepted) < maxRejectionCount && c.insertValues(t, table, sample) == nil {
			t.Errorf("%s: the value %.40x is accepted, but the server's conversion rejects it", label, sample.Data)
		}
	}
	if len(accepted) == 0 {
		return
	}
	if err := c.insertValues(t, table, accepted...); err != nil {
		if !strings.Contains(err.Error(), "would remove the trailing spaces") {
			t.Errorf("%s: %v", label, err)
		}
		return
	}
	difference := pgserver.MustQueryValue[[]string](t, c.conn, fmt.Sprintf(`SELECT ARRAY(SELECT left(concat('expected ' || expected, 'actual ' || t::text), 100)
		FROM (SELECT DISTINCT expected FROM sample WHERE expected IS NOT NULL) s FULL JOIN %s t ON t::text = expected
		WHERE t::text IS DISTINCT FROM expected LIMIT 4)`, name))
	if len(difference) > 0 {
		t.Errorf("%s: %q", label, difference)
	}
	// Under REPLICA IDENTITY FULL, each value must also find its row.
	for _, part := range [][]target.Operation{deletions[:1], deletions[1:]} {
		if len(part) == 0 {
			continue
		}
		if err := c.writeOperations(t, table, part); err != nil {
			t.Errorf("%s: delete the values: %v", label, err)
		}
	}
	pgserver.MustExec(t, c.conn, "DELETE FROM "+name)
}

func TestAcceptedConversionsMatchServer(t *testing.T) {
	t.Parallel()
	server := targettest.StartServer(t, 0)
	c := &conversionTest{server: server, conn: server.ConnectForTest(t, "postgres")}
	pgserver.MustExec(t, c.conn, values.Setup+"; SET TimeZone = 'UTC'; SET lc_monetary = 'C'; SET jit = off; CREATE TABLE sample (data bytea, expected text)")
	types := values.ListTypes(server.Version)
	random := rand.New(rand.NewPCG(1, 0))
	var tables []*target.Table
	for index, valueType := range types {
		var rows []string
		for _, text := range valueType.Boundaries {
			if len(text) < 1000 {
				rows = append(rows, valueType.Quote(text))
			}
		}
		for range 20 {
			rows = append(rows, valueType.Quote(valueType.Generate(random)))
		}
		pgserver.MustExec(t, c.conn, fmt.Sprintf("CREATE TABLE source_%d (value %s); CREATE TABLE target_%[1]d (LIKE source_%[1]d); INSERT INTO source_%[1]d VALUES (%[3]s)",
			index, valueType.SQL, strings.Join(rows, "), (")))
		if valueType.SQL == "float4" || valueType.SQL == "float8" {
			// Among these, the shortest decimal is often halfway between two numbers.
			pgserver.MustExec(t, c.conn, fmt.Sprintf(`INSERT INTO source_%d SELECT (2::float8 ^ bits + step) * 2::float8 ^ shift
				FROM unnest('{23,52}'::int[]) bits, generate_series(-20, 100) step, generate_series(-12, 20) shift`, index))
		}
		tables = append(tables, target.LoadWithOwnTypes(t, c.conn, schema.TableName{Namespace: "public", Name: fmt.Sprint("target_", index)}))
	}
	pairCount := 0
	for sourceIndex, source := range tables {
		for targetIndex, subscriberTable := range tables {
			// An array converts as its elements do, so a sample of its pairs suffices.
			if source.Source.Columns[0].Type.Kind == schema.KindArray && (sourceIndex-targetIndex)%8 != 0 {
				continue
			}
			descriptor := *source.Source
			descriptor.Name = subscriberTable.Source.Name
			if table, err := subscriberTable.MapDescriptor(descriptor.Seal()); err == nil {
				c.compareConversion(t, types[sourceIndex].SQL+" into "+types[targetIndex].SQL, fmt.Sprint("source_", sourceIndex), table)
				pairCount++
			}
		}
	}
	if pairCount < 2*len(types) {
		t.Fatalf("accepted pairs of %d types: expected at least %d, actual %d", len(types), 2*len(types), pairCount)
	}
}
