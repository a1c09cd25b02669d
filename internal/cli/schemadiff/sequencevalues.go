package schemadiff

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// isOwnedByColumn reports whether a column owns the named sequence on both servers.
func (c *comparison) isOwnedByColumn(name string) bool {
	actual := c.subscriber.sequences[name]
	return actual != nil && actual.OwnerTableOID != 0 && c.publisher.sequences[name].OwnerTableOID != 0
}

func (c *comparison) readLastValues(ctx context.Context, publisher *pgx.Conn) error {
	reader := &catalogReader{conn: publisher}
	c.lastValues = map[string]*int64{}
	isCompared := map[pg.OID]bool{}
	for _, compared := range c.tables {
		isCompared[compared.OID] = true
	}
	var oids []pg.OID
	for name, expected := range c.publisher.sequences {
		// A sequence outside the slice must not cause a refusal.
		actual := c.subscriber.sequences[name]
		if isCompared[expected.OwnerTableOID] || !c.isOwnedByColumn(name) || actual.CanAdvance && !actual.IsLocked && !expected.IsLocked {
			oids = append(oids, expected.OID)
		}
	}
	for chunk := range slices.Chunk(oids, maxQueriedTableCount) {
		var uncalled []*sequence
		for _, row := range queryRows[struct {
			Name                  string
			IsReadable, CanSelect bool
			Value                 *int64
		}](ctx, reader, `SELECT oid::regclass::text, is_readable, has_sequence_privilege(oid, 'SELECT'), CASE WHEN is_readable THEN pg_sequence_last_value(oid) END
			FROM unnest($1::oid[]) oid, has_sequence_privilege(oid, 'SELECT, USAGE') is_readable WHERE is_readable IS NOT NULL`, chunk) {
			switch expected := c.publisher.sequences[row.Name]; {
			case expected == nil: // renamed meanwhile
			case c.isOwnedByColumn(row.Name) && !isCompared[expected.OwnerTableOID]: // a function may use it for a compared table
				if row.Value != nil && !c.subscriber.sequences[row.Name].IsCyclic {
					c.lastValues[row.Name] = row.Value
				}
			case row.Value == nil && row.CanSelect:
				uncalled = append(uncalled, expected)
			case (row.Value != nil || !row.IsReadable) && (!c.isOwnedByColumn(row.Name) || expected.IsCyclic): // the applier follows the others
				c.lastValues[row.Name] = row.Value
			}
		}
		c.readUncalledValues(ctx, reader, uncalled)
	}
	return reader.err
}

// readUncalledValues records the value before the next one. After RESTART WITH or setval(..., false), only
// the sequence's own row has that.
func (c *comparison) readUncalledValues(ctx context.Context, reader *catalogReader, sequences []*sequence) {
	if len(sequences) == 0 {
		return
	}
	queries := make([]string, len(sequences))
	for index, s := range sequences {
		queries[index] = fmt.Sprintf("SELECT %d, last_value - (%d) FROM %s WHERE last_value::numeric - (%[2]d) BETWEEN %[4]d AND %d", index, s.Increment, s.Name, s.Min, s.Max)
	}
	for _, row := range queryRows[struct{ Index, Value int64 }](ctx, reader, strings.Join(queries, " UNION ALL ")) {
		c.lastValues[sequences[row.Index].Name] = &row.Value
	}
}

// listSequenceValues returns Result.SequenceValues.
func (c *comparison) listSequenceValues() map[pg.OID]*int64 {
	values := map[pg.OID]*int64{}
	for name, value := range c.lastValues {
		for _, actual := range []*sequence{c.subscriber.sequences[name], c.subscriber.sequences[c.sequenceNames[name]]} {
			if actual != nil && actual.OID != 0 {
				values[actual.OID] = value
			}
		}
	}
	return values
}
