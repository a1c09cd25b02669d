package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	applytarget "pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// maxRowTextLength limits the characters of a row in a Difference.
const maxRowTextLength = 300

// maxLiteralCount limits the memory in which a server parses a query of logged values.
const maxLiteralCount = 20000

// comparison is the state for one table.
type comparison struct {
	*session
	table           *schema.Table
	sources         []publication.Source
	subscriberTable string   // as SQL, without its inheritance children
	columnNames     []string // as SQL
	hasRowFilter    bool
	target          *publication.Target
	// omittedActions are those whose effects count as no difference (actions.go).
	omittedActions                schema.Action
	unpublishedCount              int64
	result                        *Result
	publisherSide, subscriberSide side
}

// side builds the queries for one server. A key is the record literal of the key columns, or for a
// table without a key the hash of the row in hexadecimal.
type side struct {
	conn        *pgx.Conn
	confinement publisher.Confinement
	// runElsewhere, unless nil, runs the queries on another server than that of conn.
	runElsewhere func(ctx context.Context, query string, run queryRunner) error
	source       string // the text after FROM, ending in a WHERE clause
	columns      []published.Column
	expressions  []string // for each column, the value that is compared
	keyIndexes   []int    // into columns
	// exactValues has, by index into columns, the bytea to compare instead of a value whose text omits a difference.
	exactValues map[int]string
	// sortedTexts has, by index into columns, the text that stands for a value in a key; see buildSortedText.
	sortedTexts map[int]string
	// sentColumns has, by index into columns, those that readValues reads in send format. It is nil for the subscriber.
	sentColumns map[int]sentColumn
	// keptCondition selects the rows that the other server need not have.
	keptCondition string
	// canCompareKeyValues is false without a key, and if its types differ, since a conversion may not be reversible.
	canCompareKeyValues bool
}

func (s *session) newComparison(ctx context.Context, target *publication.Target, result *Result) (*comparison, error) {
	c := &comparison{
		session: s, table: target.Table, sources: target.Sources, hasRowFilter: target.CopyFilters != nil, target: target, result: result,
		publisherSide:  side{conn: s.publisher.Conn, keptCondition: "false", exactValues: map[int]string{}, sortedTexts: map[int]string{}, sentColumns: map[int]sentColumn{}},
		subscriberSide: side{conn: s.subscriber, keptCondition: "false", exactValues: map[int]string{}, sortedTexts: map[int]string{}},
	}
	var subscriberErr error
	var group sync.WaitGroup
	group.Go(func() { subscriberErr = c.readSubscriberTable(ctx) })
	keys, err := c.readPublisherTable(ctx, target)
	group.Wait()
	if err := cmp.Or(err, subscriberErr); err != nil {
		return nil, err
	}
	if !s.isStrict {
		c.omittedActions = schema.AllActions &^ target.GetCompleteActions()
	}
	if c.mayKeepRows() {
		c.subscriberSide.keptCondition = "true"
	}
	for index, column := range c.publisherSide.columns {
		// A conversion that loses information would hide that loss.
		if column.BaseType != c.subscriberSide.columns[index].BaseType {
			if err := applytarget.CheckColumnType(ctx, c.subscriber, c.table, index); err != nil {
				return nil, err
			}
		}
		sourceType := c.table.Columns[index].Type
		c.publisherSide.expressions = append(c.publisherSide.expressions, normalizeLSNs(sourceType, buildConversion(column, c.subscriberSide.columns[index])))
		c.subscriberSide.expressions = append(c.subscriberSide.expressions, normalizeLSNs(sourceType, buildPublishedFields(c.table.Columns[index], c.subscriberSide.columns[index])))
		if err := c.addExactValue(ctx, index); err != nil {
			return nil, err
		}
		c.columnNames = append(c.columnNames, pg.QuoteIdentifier(column.Name))
		if len(keys) > 0 && slices.Contains(keys[0], column.Name) {
			c.publisherSide.keyIndexes = append(c.publisherSide.keyIndexes, index)
		}
	}
	c.subscriberSide.keyIndexes = c.publisherSide.keyIndexes
	isConverted := func(index int) bool {
		return c.publisherSide.columns[index].BaseType != c.subscriberSide.columns[index].BaseType
	}
	// A tsvector that was received in another encoding's order keeps the padding of that, and so may not equal its own text.
	mayBeReordered := func(index int) bool {
		return c.publisherSide.sortedTexts[index] != "" && datum.ContainsType(c.table.Columns[index].Type, datum.TsvectorOID)
	}
	c.publisherSide.canCompareKeyValues = c.publisherSide.hasKey() && !slices.ContainsFunc(c.publisherSide.keyIndexes, isConverted) &&
		!slices.ContainsFunc(c.publisherSide.keyIndexes, c.hasInexactText) && !slices.ContainsFunc(c.publisherSide.keyIndexes, mayBeReordered)
	c.subscriberSide.canCompareKeyValues = c.publisherSide.canCompareKeyValues
	return c, nil
}

func (c *comparison) readPublisherTable(ctx context.Context, target *publication.Target) (keys [][]string, err error) {
	if c.publisherSide.source, err = target.BuildSource(ctx, c.publisher.Conn); err != nil {
		return nil, err
	}
	if c.publisherSide.confinement, err = publisher.ChooseConfinement(ctx, c.publisher.Conn, c.table.OID); err != nil {
		return nil, err
	}
	if c.publisherSide.columns, err = published.ReadPublishedColumns(ctx, c.publisher.Conn, c.table.OID, c.table); err != nil {
		return nil, fmt.Errorf("publisher: %w", err)
	}
	if err = c.countOmittedRows(ctx, target); err != nil {
		return nil, err
	}
	return c.publisher.ReadKeys(ctx, c.table)
}

func (c *comparison) readSubscriberTable(ctx context.Context) error {
	oid, source, err := published.FindSubscriberTable(ctx, c.subscriber, c.table.Name)
	if err != nil {
		return err
	}
	c.subscriberTable = source
	c.subscriberSide.source = source + " WHERE true"
	if c.subscriberSide.columns, err = published.ReadPublishedColumns(ctx, c.subscriber, oid, c.table); err != nil {
		return fmt.Errorf("subscriber: %w", err)
	}
	if c.subscriberSide.confinement, err = publisher.ChooseConfinement(ctx, c.subscriber, oid); err != nil {
		if refusal, isRefused := errors.AsType[*publisher.MissingGrantsError](err); isRefused {
			return errors.New(refusal.Describe("subscriber"))
		}
		return err
	}
	if c.ReportsKeptRows {
		return nil
	}
	c.subscriberSide.keptCondition, err = c.storeID.ReadKeptCondition(ctx, c.subscriber, oid, source)
	return err
}

// buildConversion returns the publisher's value as the subscriber stores it: through its text form
// if the types differ. A type that the publisher may lack is compared by its text form.
func buildConversion(publisher, subscriber published.Column) string {
	name := pg.QuoteIdentifier(publisher.Name)
	if publisher.BaseType == "xml" {
		return buildText(publisher)
	}
	if publisher.BaseType == subscriber.BaseType || !subscriber.IsBuiltIn {
		return name
	}
	return fmt.Sprintf("CASE num_nulls(%s) WHEN 0 THEN format('%%s', %[1]s)::%s END", name, subscriber.BaseType)
}

// normalizeLSNs removes the zeros with which PostgreSQL 19 pads the text of a pg_lsn. It leaves a composite value
// unchanged, whose other fields could differ in such zeros.
func normalizeLSNs(valueType *schema.Type, expression string) string {
	for valueType.Element != nil {
		valueType = valueType.Element
	}
	if valueType.OID != datum.LSNOID {
		return expression
	}
	return "regexp_replace((" + expression + `)::text COLLATE "C", '/0+(?=[0-9A-F])', '/', 'g')`
}

// buildText returns the text from which a value is restored, unless hasInexactText.
func buildText(column published.Column) string {
	name := pg.QuoteIdentifier(column.Name)
	if column.BaseType == "xml" {
		return buildXMLText(name)
	}
	return fmt.Sprintf("CASE num_nulls(%s) WHEN 0 THEN format('%%s', %[1]s) END", name)
}

// buildPublishedFields returns the subscriber's value without the retired fields of a composite type.
func buildPublishedFields(source schema.Column, subscriber published.Column) string {
	name := pg.QuoteIdentifier(source.Name)
	if subscriber.BaseType == "xml" {
		return buildText(subscriber)
	}
	allFields := source.Type.GetBaseType().Fields
	var fields []string
	for _, field := range allFields {
		if field.Type != nil {
			fields = append(fields, "("+name+")."+pg.QuoteIdentifier(field.Name))
		}
	}
	if len(fields) == len(allFields) || subscriber.IsBuiltIn {
		return name
	}
	return "CASE num_nulls(" + name + ") WHEN 0 THEN ROW(" + strings.Join(fields, ", ") + ") END"
}

// runQuery visits the values of each row, in binary format. The table's owner has code that the query can run, so it is confined.
func (s *side) runQuery(ctx context.Context, query string, visit func(values [][]byte) error) error {
	run := func(ctx context.Context, conn *pgx.Conn, query string) error {
		rows := conn.PgConn().ExecParams(ctx, query, nil, nil, nil, []int16{pgx.BinaryFormatCode})
		var visitErr error
		for visitErr == nil && rows.NextRow() {
			visitErr = visit(rows.Values())
		}
		_, err := rows.Close()
		return cmp.Or(visitErr, err)
	}
	if s.runElsewhere != nil {
		return s.runElsewhere(ctx, query, run)
	}
	return s.confinement.RunQuery(ctx, s.conn, query, func(query string) error { return run(ctx, s.conn, query) })
}

// queryRunner runs a confined query.
type queryRunner func(ctx context.Context, conn *pgx.Conn, query string) error

func (s *side) hasKey() bool { return len(s.keyIndexes) > 0 }

func (s *side) joinKeyColumns(format func(keyIndex, columnIndex int) string) string {
	parts := make([]string, len(s.keyIndexes))
	for keyIndex, columnIndex := range s.keyIndexes {
		parts[keyIndex] = format(keyIndex, columnIndex)
	}
	return strings.Join(parts, ", ")
}

func (s *side) buildRowText() string { return "ROW(" + strings.Join(s.expressions, ", ") + ")::text" }

// buildBytes returns a text as bytea in the publisher's encoding. textsend converts to client_encoding.
func (s *side) buildBytes(text string) string {
	if encoding := sqlconn.GetTranscodedEncoding(s.conn); encoding != "" {
		return "convert(textsend(" + text + "), 'UTF8', " + pg.QuoteLiteral(encoding) + ")"
	}
	return "textsend(" + text + ")"
}

func (s *side) buildHash() string {
	values := slices.Clone(s.expressions)
	for index, exact := range s.exactValues {
		values[index] = "sha256(" + exact + ")"
	}
	return "sha256(" + s.buildBytes("ROW("+strings.Join(values, ", ")+")::text") + ")"
}

func (s *side) buildKey() string {
	if !s.hasKey() {
		return "textsend(encode(" + s.buildHash() + ", 'hex'))"
	}
	return s.buildBytes("ROW(" + s.joinKeyColumns(func(_, index int) string { return cmp.Or(s.sortedTexts[index], s.expressions[index]) }) + ")::text")
}

// buildQuery selects the columns that parseRow expects.
func (s *side) buildQuery(xmin, text, source string) string {
	return fmt.Sprintf("SELECT %s, substr(%s, 1, 8), %s, %s FROM %s", s.buildKey(), s.buildHash(), xmin, text, source)
}

func (s *side) buildScan(source string) string {
	text := "CASE WHEN " + s.keptCondition + " THEN '" + keptText + "' ELSE '' END"
	return "SELECT * FROM (" + s.buildQuery("xmin", text, source) + ") AS scanned (key) ORDER BY key"
}

// buildLookup returns the text after FROM that selects at least the rows that have one of the keys. It
// compares the values, which can use an index, only where that cannot miss a row.
func (s *side) buildLookup(keys []string) string {
	var rows [][]*string
	if s.canCompareKeyValues {
		for _, key := range keys {
			rows = append(rows, splitRecord(key))
		}
	}
	if rows == nil || slices.ContainsFunc(rows, func(fields []*string) bool { return slices.Contains(fields, nil) }) {
		elements := make([]string, len(keys))
		for index, key := range keys {
			elements[index] = fmt.Sprintf(`"\\x%x"`, key)
		}
		return s.source + " AND " + s.buildKey() + " = ANY ('{" + strings.Join(elements, ",") + "}'::bytea[])"
	}
	var aliases, conditions []string
	for index, column := range s.listKeyColumns() {
		value := pg.QuoteIdentifier(column.Name)
		if !column.IsBuiltIn {
			value += "::" + column.BaseType // a domain has no operator of its enum
		}
		aliases = append(aliases, fmt.Sprint("pgfanout_key_", index))
		conditions = append(conditions, value+" "+column.EqualityOperator+" "+aliases[index])
	}
	return fmt.Sprintf("%s AND EXISTS (SELECT FROM %s pgfanout_keys (%s) WHERE %s)",
		s.source, buildValueList(s.listKeyColumns(), rows), strings.Join(aliases, ", "), strings.Join(conditions, " AND "))
}

func (s *side) listKeyColumns() (columns []published.Column) {
	for _, index := range s.keyIndexes {
		columns = append(columns, s.columns[index])
	}
	return columns
}

func (s *side) buildShortText() string {
	return fmt.Sprintf("left(%s, %d)", s.buildRowText(), maxRowTextLength)
}

func (s *side) formatKeyNames() string {
	return s.joinKeyColumns(func(_, index int) string { return pg.QuoteIdentifier(s.columns[index].Name) })
}

// hashValues visits the key and the hash of one or more rows, in their order.
func (s *side) hashValues(ctx context.Context, rows [][]*string, visit func(row)) error {
	hasher := *s
	if !slices.ContainsFunc(s.columns, func(column published.Column) bool { return !column.IsBuiltIn }) {
		hasher.confinement = publisher.Confinement{} // the query has no object of an owner
	}
	for chunk := range slices.Chunk(rows, maxLiteralCount/(len(s.columns)+1)) {
		if err := hasher.forEachRow(ctx, s.buildQuery("'0'::xid", "''", buildValueList(s.columns, chunk)+" AS logged"), visit); err != nil {
			return err
		}
	}
	return nil
}

// buildValueList returns a subquery that has the given columns, from the texts of one or more rows. A literal of a
// user-defined type would run the constraints of its domains when the query is parsed, outside its confinement. It is cast from
// varchar instead, because a type often has a cast from text with another meaning.
func buildValueList(columns []published.Column, rows [][]*string) string {
	var names, tuples []string
	for _, column := range columns {
		names = append(names, fmt.Sprintf("column%d AS %s", len(names)+2, pg.QuoteIdentifier(column.Name)))
	}
	for _, values := range rows {
		literals := []string{"true"} // a table may have no column
		for index, value := range values {
			literal := "NULL"
			if value != nil {
				literal = pg.QuoteLiteral(*value)
			}
			if !columns[index].IsBuiltIn {
				literal += "::varchar"
			}
			literals = append(literals, literal+"::"+columns[index].BaseType)
		}
		tuples = append(tuples, "("+strings.Join(literals, ",")+")")
	}
	return fmt.Sprintf("(SELECT %s FROM (VALUES %s) AS literals)", strings.Join(names, ", "), strings.Join(tuples, ","))
}

// splitRecord returns the fields of a record literal that the server printed; nil is NULL.
func splitRecord(literal string) (fields []*string) {
	var field []byte
	isQuoted := false
	isNull := true
	for index := 1; index < len(literal); index++ {
		switch character := literal[index]; {
		case !isQuoted && (character == ',' || character == ')'):
			if fields = append(fields, nil); !isNull {
				fields[len(fields)-1] = new(string(field))
			}
			field = field[:0]
			isNull = true
		case isQuoted && (character == '"' || character == '\\') && index+1 < len(literal) && literal[index+1] == character:
			field = append(field, character)
			index++
		case character == '"':
			isQuoted = !isQuoted
			isNull = false
		default:
			field = append(field, character)
			isNull = false
		}
	}
	return fields
}

// readValues returns the rows that have the keys as texts, by key.
func (s *side) readValues(ctx context.Context, keys []string) (map[string][]*string, error) {
	rows, err := s.readColumns(ctx, keys, func(index int) string { return cmp.Or(s.sentColumns[index].expression, buildText(s.columns[index])) })
	for _, values := range rows {
		for index, column := range s.sentColumns {
			if err == nil && values[index] != nil {
				var text []byte
				text, err = datum.AppendText(nil, column.valueType, []byte(*values[index]))
				values[index] = new(string(text))
			}
		}
	}
	return rows, err
}

// readValueHashes returns a hash of each value of the rows that have the keys, by key.
func (s *side) readValueHashes(ctx context.Context, keys []string) (map[string][]*string, error) {
	return s.readColumns(ctx, keys, func(index int) string {
		return "sha256(" + cmp.Or(s.exactValues[index], s.buildBytes(buildText(s.columns[index]))) + ")"
	})
}

// readColumns returns the binary results of an SQL expression for each column of the rows that have the keys, by key.
func (s *side) readColumns(ctx context.Context, keys []string, buildExpression func(index int) string) (map[string][]*string, error) {
	var texts []string
	for index := range s.columns {
		texts = append(texts, buildExpression(index))
	}
	byKey := map[string][]*string{}
	query := "SELECT " + strings.Join(slices.Insert(texts, 0, s.buildKey()), ", ") + " FROM " + s.buildLookup(keys)
	return byKey, s.runQuery(ctx, query, func(fields [][]byte) error {
		values := make([]*string, len(s.columns))
		for index, field := range fields[1:] {
			if field != nil {
				values[index] = new(string(field))
			}
		}
		byKey[string(fields[0])] = values
		return nil
	})
}
