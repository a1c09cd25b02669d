package ddl

import (
	"context"
	"encoding/binary"
	"errors"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ALTER COLUMN TYPE creates a constraint again with other operators, so the publisher's digests do not show whether its transaction has
// also replaced the expression. The subscriber's conversion does: it turns a copy of the old expression into the new one unless that was replaced.

// expressionTrees holds the node trees of a CHECK constraint or an index. An absent one is "".
type expressionTrees struct {
	IndexColumns          []int16 // nil for a CHECK constraint
	Expression, Predicate string
	schema.IndexOptions
}

// These select the expressionTrees of a row of pg_constraint and of pg_index.
const (
	checkTreesSQL = "NULL::int2[], conbin::text, '', false, false, NULL::oid[]"
	indexTreesSQL = `indkey::int2[], coalesce(indexprs::text, ''), coalesce(indpred::text, ''), NOT indimmediate, indnullsnotdistinct,
		(SELECT conexclop FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype = 'x')`
)

// computeDigest returns schema.Constraint.ExpressionDigest.
func (t expressionTrees) computeDigest() uint32 {
	digestTree := func(tree string) []byte {
		if tree == "" {
			return nil
		}
		return schema.DigestExpression([]byte(tree))
	}
	if t.IndexColumns == nil {
		return binary.LittleEndian.Uint32(digestTree(t.Expression))
	}
	var columns []byte
	for _, number := range t.IndexColumns {
		columns = binary.LittleEndian.AppendUint16(columns, uint16(number))
	}
	return t.ExtendDigest(schema.DigestIndex(columns, digestTree(t.Expression), digestTree(t.Predicate), 0))
}

var (
	columnNumberPattern = regexp.MustCompile(`:varattno \d+`)
	// localObjectPattern matches an operator, a function or a collation whose OID can differ between servers.
	localObjectPattern = regexp.MustCompile(`:(?:opno|funcid|collOid) \d{5}`)
)

// readPublisherDigest returns the ExpressionDigest that the table's counterpart of constraint would have in version. It returns 0 if
// that is unknown, or if a column lacks the type that it has in version.
func (c *Catalog) readPublisherDigest(ctx context.Context, conn *pgx.Conn, table *Table, version *schema.Table, constraint schema.Constraint) (uint32, error) {
	rows, _ := conn.Query(ctx, `SELECT `+checkTreesSQL+` FROM pg_constraint WHERE conrelid = $1 AND conname = $2::text AND contype = 'c' AND $3
		UNION ALL SELECT `+indexTreesSQL+` FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = $1 AND relname = $2 AND NOT $3`,
		table.OID, constraint.Name, constraint.Kind == schema.ConstraintCheck) // CollectOneRow returns the error
	trees, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[expressionTrees])
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, nil
	}
	isKnown := err == nil && !localObjectPattern.MatchString(trees.Expression+trees.Predicate) &&
		!slices.ContainsFunc(trees.ExclusionOperators, func(oid pg.OID) bool { return oid >= pg.FirstNormalOID })
	translateNumber := func(number int16) int16 {
		if column := findElement(table.Columns, func(column Column) bool { return column.Number == number }); column != nil {
			if index := version.FindColumn(column.Name); index >= 0 && c.hadTypeOf(column, version.Columns[index]) {
				return version.Columns[index].Number
			}
		}
		isKnown = isKnown && number == 0
		return 0
	}
	for index, number := range trees.IndexColumns {
		trees.IndexColumns[index] = translateNumber(number)
	}
	for _, tree := range []*string{&trees.Expression, &trees.Predicate} {
		*tree = columnNumberPattern.ReplaceAllStringFunc(*tree, func(field string) string {
			number, _ := strconv.ParseInt(field[len(":varattno "):], 10, 16) // a table has at most 1,600 columns
			return ":varattno " + strconv.Itoa(int(translateNumber(int16(number))))
		})
	}
	if !isKnown {
		return 0, err
	}
	return trees.computeDigest(), nil
}

// ConvertedConstraint is a constraint of the subscriber with the expression that the publisher's had before a conversion changed that.
type ConvertedConstraint struct {
	tableOID pg.OID
	change   *schema.TableChange
	after    schema.Constraint
}

// ReadConvertedConstraints precedes all statements for changes.
func (c *Catalog) ReadConvertedConstraints(ctx context.Context, conn *pgx.Conn, changes []*schema.TableChange) (converted []ConvertedConstraint, err error) {
	for _, change := range changes {
		if change.Before == nil || change.After == nil || !c.Tables[change.Before.Table.Name].Follows(change.GetTableOID()) {
			continue
		}
		for _, member := range change.ListWithMembers() {
			if member.Before == nil || member.After == nil || member.Before.Definition == nil || member.After.Definition == nil {
				continue
			}
			table := c.Tables[member.Before.Table.Name]
			for _, before := range member.Before.Definition.Constraints {
				after := findSuccessor(&member, before)
				if table == nil || after == nil || after.OID == before.OID || before.Domain != 0 ||
					slices.Contains([]uint32{0, before.ExpressionDigest}, after.ExpressionDigest) || before.ExpressionDigest == 0 {
					continue
				}
				if digest, err := c.readPublisherDigest(ctx, conn, table, member.Before.Table, before); err != nil {
					return nil, err
				} else if digest == before.ExpressionDigest {
					converted = append(converted, ConvertedConstraint{table.OID, &member, *after})
				}
			}
		}
	}
	return converted, nil
}

// IsReplaced follows the conversions, and reports whether the constraint then differs from the publisher's.
func (c *Catalog) IsReplaced(ctx context.Context, conn *pgx.Conn, converted ConvertedConstraint) (bool, error) {
	table := c.Tables[converted.change.After.Table.Name]
	if table == nil || table.OID != converted.tableOID {
		return false, nil
	}
	digest, err := c.readPublisherDigest(ctx, conn, table, converted.change.After.Table, converted.after)
	return digest != 0 && digest != converted.after.ExpressionDigest, err
}

// DropReplacedConstraint drops a constraint for which IsReplaced has returned true.
func (g *Generator) DropReplacedConstraint(converted ConvertedConstraint) {
	defer g.permitMissingPrivilege(len(g.Statements))
	g.followConstraint(converted.change, g.Catalog.Tables[converted.change.After.Table.Name], converted.after, nil)
}
