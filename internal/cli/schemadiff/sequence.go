package schemadiff

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// columnPair is one column on both servers.
type columnPair struct {
	expectedTable, actualTable *table
	expected, actual           *column
}

func (c *comparison) readLastValues(ctx context.Context, publisher *pgx.Conn) error {
	reader := &catalogReader{conn: publisher}
	c.lastValues = map[string]*int64{}
	var oids []pg.OID
	for name, expected := range c.publisher.sequences {
		if actual := c.subscriber.sequences[name]; actual == nil || actual.OwnerTableOID == 0 || expected.OwnerTableOID == 0 {
			oids = append(oids, expected.OID)
		}
	}
	for chunk := range slices.Chunk(oids, maxQueriedTableCount) {
		for _, row := range queryRows[struct {
			Name       string
			IsReadable bool
			Value      *int64
		}](ctx, reader, `SELECT oid::regclass::text, coalesce(is_readable, true), CASE WHEN is_readable THEN pg_sequence_last_value(oid) END
			FROM unnest($1::oid[]) oid, has_sequence_privilege(oid, 'SELECT, USAGE') is_readable`, chunk) {
			if row.Value != nil || !row.IsReadable {
				c.lastValues[row.Name] = row.Value
			}
		}
	}
	return reader.err
}

// compareStandaloneSequences covers the sequences that applications call themselves. One belongs to the slice if
// the subscriber has it, or if the slice has every table of its schema, or of the database if the schema has none.
func (c *comparison) compareStandaloneSequences() {
	isCovered := map[string]bool{}
	isDatabaseCovered := true
	for _, candidate := range c.publisher.tables {
		ancestor := candidate
		for !c.isCompared(ancestor.Name) && ancestor.Bound != "" {
			ancestor = c.publisher.tables[ancestor.Parents[0]]
		}
		isInSlice := c.isCompared(ancestor.Name) || !candidate.IsPublishable
		wasCovered, isKnown := isCovered[candidate.Namespace]
		isCovered[candidate.Namespace] = isInSlice && (wasCovered || !isKnown)
		isDatabaseCovered = isDatabaseCovered && isInSlice
	}
	for _, name := range slices.Sorted(maps.Keys(c.publisher.sequences)) {
		expected := c.publisher.sequences[name]
		if expected.OwnerTableOID == 0 && (c.subscriber.sequences[name] != nil || !expected.IsUsedByTable && (isCovered[expected.Namespace] || isDatabaseCovered)) {
			c.requireSequence(expected)
		}
	}
}

// compareDefault lets any sequence of the subscriber's column stand for the publisher's.
func (c *comparison) compareDefault(pair columnPair, subject string) {
	expected, actual := pair.expected, pair.actual
	alterSQL := fmt.Sprintf("ALTER TABLE ONLY %s ALTER %s", pair.actualTable.Name, actual.Name)
	actualSequence := c.subscriber.findUsedSequence(actual)
	expression := expected.Expression
	for _, name := range expected.sequences {
		source := c.publisher.sequences[name]
		switch isOwn := source.OwnerTableOID == pair.expectedTable.OID; {
		case source.IsIdentity && !isOwn && c.isCompared(pair.expectedTable.Parents[0]): // the parent's identity
			continue
		case actualSequence != nil && len(expected.sequences) == 1:
			c.compareSequence(source, actualSequence)
			if source.IsIdentity || actual.Identity != "" {
				return
			}
		case source.IsIdentity && actualSequence == nil:
			c.addIdentity(pair, source, subject)
			return
		case !source.IsIdentity:
			c.requireSequence(source)
		}
		expression = strings.ReplaceAll(expression, formatRegclass(name), formatRegclass(c.sequenceNames[name]))
	}
	if expression != "" && actual.Identity == "" && !isSameExpression(actual.Expression, expression) {
		c.addRequirements(pair.expectedTable, expected.Name)
		statements := []string{alterSQL + " SET DEFAULT " + expression}
		c.addDifference(true, subject+" lacks its default", append(statements, c.formatOwnership(pair)...)...)
	}
}

// formatOwnership returns the statements that tie the column's sequences to it, as on the publisher.
func (c *comparison) formatOwnership(pair columnPair) (statements []string) {
	for _, name := range pair.expected.sequences {
		source, actual := c.publisher.sequences[name], c.subscriber.sequences[c.sequenceNames[name]]
		if source.OwnerTableOID != pair.expectedTable.OID || source.OwnerColumn != pair.expected.Number || actual == nil {
			continue
		}
		if actual.OwnerTableOID != 0 { // as by a retired column, with which it would be dropped
			statements = append(statements, "ALTER SEQUENCE "+actual.Name+" OWNED BY NONE")
		} else if actual.OID != 0 {
			continue
		}
		statements = append(statements, fmt.Sprintf("ALTER SEQUENCE %s OWNER TO %s", actual.Name, pair.actualTable.Owner),
			fmt.Sprintf("ALTER SEQUENCE %s OWNED BY %s.%s", actual.Name, pair.actualTable.Name, pair.actual.Name))
	}
	return statements
}

// findUsedSequence returns a sequence that supplies the column's values, or nil.
func (c *catalog) findUsedSequence(user *column) *sequence {
	for _, name := range user.sequences {
		if found := c.sequences[name]; found.IsIdentity && user.Identity != "" || strings.Contains(user.Expression, formatRegclass(name)) {
			return found
		}
	}
	return nil
}

// formatRegclass returns a constant as the server prints it.
func formatRegclass(name string) string {
	return "'" + strings.ReplaceAll(name, "'", "''") + "'::regclass"
}

// requireSequence compares a sequence with the subscriber's of the same name, or creates that.
func (c *comparison) requireSequence(expected *sequence) {
	if c.sequenceNames[expected.Name] != "" {
		return
	}
	if actual := c.subscriber.sequences[expected.Name]; actual != nil && !actual.IsIdentity {
		c.compareSequence(expected, actual)
		return
	}
	name, statements := c.addSequence(expected)
	c.requireNamespace(expected.Namespace)
	c.addDifference(true, "sequence "+expected.Name+" is missing",
		slices.Insert(statements, 0, fmt.Sprintf("CREATE SEQUENCE %s AS %s %s", name, expected.Type, expected.formatOptions()))...)
}

func (c *comparison) addIdentity(pair columnPair, source *sequence, subject string) {
	alterSQL := fmt.Sprintf("ALTER TABLE %s ALTER %s", pair.actualTable.Name, pair.actual.Name)
	name, initialization := c.addSequence(source)
	var statements []string
	if pair.actual.Expression != "" {
		statements = append(statements, alterSQL+" DROP DEFAULT")
	}
	statements = append(statements, fmt.Sprintf("%s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)",
		alterSQL, cmp.Or(pair.expected.Identity, "BY DEFAULT"), name, source.formatOptions()))
	c.addDifference(true, subject+" lacks its identity sequence", append(statements, initialization...)...)
}

// addSequence adds a copy of expected to the subscriber's catalog under a free name. It returns that, and the
// statements that follow its creation.
func (c *comparison) addSequence(expected *sequence) (name string, statements []string) {
	name = expected.Name
	for number := 1; !c.subscriber.takeName(name); number++ {
		name = fmt.Sprintf("%s.sequence_%d", expected.Namespace, number)
	}
	c.sequenceNames[expected.Name] = name
	c.subscriber.sequences[name] = &sequence{Name: name}
	if value := c.lastValues[expected.Name]; value != nil {
		statements = append(statements, fmt.Sprintf("SELECT pg_catalog.setval(%s, %d)", pg.QuoteLiteral(name), *value))
	}
	delete(c.lastValues, expected.Name)
	if role := c.subscriber.role; !c.subscriber.isSuperuser[role] {
		statements = append(statements, fmt.Sprintf("GRANT SELECT, UPDATE ON SEQUENCE %s TO %s", name, role))
	}
	return name, statements
}

func (s *sequence) formatOptions() string {
	return fmt.Sprintf("INCREMENT %d MINVALUE %d MAXVALUE %d START %d CACHE %d %s", s.Increment, s.Min, s.Max, s.Start, s.Cache, s.formatCycle())
}

func (s *sequence) formatCycle() string {
	if s.IsCyclic {
		return "CYCLE"
	}
	return "NO CYCLE"
}

// compareSequence ignores where a sequence starts, which an operator may have chosen to keep local keys apart.
func (c *comparison) compareSequence(expected, actual *sequence) {
	if c.sequenceNames[expected.Name] == actual.Name {
		return
	}
	c.sequenceNames[expected.Name] = actual.Name
	endsEarlier := expected.Increment > 0 && actual.Max < expected.Max || expected.Increment < 0 && actual.Min > expected.Min
	if !endsEarlier && actual.Increment == expected.Increment && actual.IsCyclic == expected.IsCyclic {
		return
	}
	sqlType := expected.Type
	if actual.Size > expected.Size {
		sqlType = actual.Type
	}
	c.addDifference(true, "sequence "+actual.Name+" has another range or increment", fmt.Sprintf("ALTER SEQUENCE %s AS %s INCREMENT %d MINVALUE %d MAXVALUE %d %s",
		actual.Name, sqlType, expected.Increment, min(expected.Min, actual.Min), max(expected.Max, actual.Max), expected.formatCycle()))
}
