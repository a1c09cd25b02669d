package plan_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// The columns of the published table.
const (
	regionColumn = iota
	idColumn
	codeColumn
	quantityColumn
	bodyColumn
	columnCount
)

var columnNames = [columnCount]string{"region", "id", "code", "quantity", "body"}

// columnValues has few values, so that rows collide. The empty text is NULL.
var columnValues = [columnCount][]string{
	{"1", "2", "3"},
	{"a", "A", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k"},
	{"", "a", "A", "b", "c", "d", "e", "f", "g", "h", "i", "Z"},
	{"", "0", "1", "2", "3", "4", "9"},
	{"", "x", "y", "long", strings.Repeat("x", 9000)},
}

func isIntegerColumn(column int) bool { return column == regionColumn || column == quantityColumn }

type row [columnCount]string

// change is an INSERT without before, a DELETE without after, and a TRUNCATE without both.
type change struct{ before, after *row }

// publisher generates transactions on one table, without regard to the subscriber's constraints.
type publisher struct {
	*rand.Rand
	uniqueColumns   []int // nil permits duplicate rows
	identityColumns []int // nil is REPLICA IDENTITY FULL
	rows            []row
}

func (p *publisher) isIdentity(column int) bool {
	return p.identityColumns == nil || slices.Contains(p.identityColumns, column)
}

func (p *publisher) describeTable(namespace string) *schema.Table {
	table := &schema.Table{Name: schema.TableName{Namespace: namespace, Name: "item"}, Identity: schema.IdentityKey}
	if p.identityColumns == nil {
		table.Identity = schema.IdentityFull
	}
	for index, name := range columnNames {
		columnType := &schema.Type{OID: datum.TextOID, Namespace: "pg_catalog", Name: "text", Kind: schema.KindBase}
		if isIntegerColumn(index) {
			columnType = &schema.Type{OID: datum.Int4OID, Namespace: "pg_catalog", Name: "int4", Kind: schema.KindBase}
		}
		table.Columns = append(table.Columns, schema.Column{Name: name, Type: columnType, TypeModifier: -1, IsKey: p.isIdentity(index)})
	}
	return table
}

func haveEqualColumns(left, right *row, columns []int) bool {
	return !slices.ContainsFunc(columns, func(column int) bool { return left[column] != right[column] })
}

// generateChange prefers the rows that were changed last, and the keys of recent changes.
func (p *publisher) generateChange(recent []change) (generated change) {
	if len(recent) == 0 && p.IntN(75) == 0 {
		return change{}
	}
	var after row
	if len(p.rows) > 0 && p.IntN(10) < 2+len(p.rows) {
		before := p.rows[max(p.IntN(len(p.rows)), p.IntN(len(p.rows)))]
		generated.before = &before
		if p.IntN(5) == 0 {
			return generated
		}
		after = before
	} else if len(recent) > 0 && recent[len(recent)-1].before != nil {
		after = *recent[len(recent)-1].before
	} else if len(p.rows) > 0 && p.uniqueColumns == nil {
		after = p.rows[len(p.rows)-1]
	}
	isNew := after == row{}
	for column, values := range columnValues {
		if isNew || p.IntN(12) == 0 || column > idColumn && p.IntN(4) == 0 {
			after[column] = values[p.IntN(len(values))]
		}
	}
	generated.after = &after
	return generated
}

// applyChange reports whether the publisher accepts the change.
func (p *publisher) applyChange(applied change) bool {
	var rows []row
	if applied != (change{}) {
		rows = slices.Clone(p.rows)
	}
	if applied.before != nil {
		index := slices.Index(rows, *applied.before)
		rows = slices.Delete(rows, index, index+1)
	}
	if applied.after != nil {
		isDuplicate := func(other row) bool { return haveEqualColumns(&other, applied.after, p.uniqueColumns) }
		if p.uniqueColumns != nil && slices.ContainsFunc(rows, isDuplicate) {
			return false
		}
		rows = append(rows, *applied.after)
	}
	p.rows = rows
	return true
}

// generateSwap exchanges the codes of two rows, which only a deferrable constraint permits.
func (p *publisher) generateSwap() (changes []change) {
	pair := [2]row(p.rows)
	for index, after := range pair {
		after[codeColumn] = pair[1-index][codeColumn]
		changes = append(changes, change{before: &pair[index], after: &after})
		p.applyChange(changes[index])
	}
	return changes
}

// generateBurst gives one row several codes in succession.
func (p *publisher) generateBurst() (changes []change) {
	for range 3 {
		before := p.rows[len(p.rows)-1]
		after := before
		after[codeColumn] = strconv.Itoa(p.IntN(100))
		changes = append(changes, change{before: &before, after: &after})
		p.applyChange(changes[len(changes)-1])
	}
	return changes
}

func (p *publisher) generateTransaction() (changes []change) {
	if len(p.rows) > 0 && p.IntN(8) == 0 {
		return p.generateBurst()
	}
	if len(p.rows) >= 2 && p.IntN(15) == 0 {
		return p.generateSwap()
	}
	for count := 1 + p.IntN(3); len(changes) < count; {
		if generated := p.generateChange(changes); p.applyChange(generated) {
			changes = append(changes, generated)
		}
	}
	return changes
}

// invertTransaction returns the transaction that undoes changes, back to their last TRUNCATE.
func invertTransaction(changes []change) (inverse []change) {
	for _, undone := range slices.Backward(changes) {
		if undone == (change{}) {
			break
		}
		inverse = append(inverse, change{before: undone.after, after: undone.before})
	}
	return inverse
}

func appendValue(tuple entry.Tuple, column int, text string) entry.Tuple {
	switch {
	case text == "":
		return entry.AppendNull(tuple)
	case isIntegerColumn(column):
		return entry.AppendValue(tuple, binary.BigEndian.AppendUint32(nil, uint32(text[0]-'0')))
	default:
		return entry.AppendValue(tuple, []byte(text))
	}
}

// encodeChange returns a row change as WAL describes it. A body is a TOAST value unless it is y.
func (p *publisher) encodeChange(encoded change) target.Operation {
	before := encoded.before
	after := encoded.after
	operation := target.Operation{Kind: target.Update}
	if before == nil {
		operation.Kind = target.Insert
	} else if after == nil {
		operation.Kind = target.Delete
	}
	hasOld := before != nil && (after == nil || p.identityColumns == nil || !haveEqualColumns(before, after, p.identityColumns))
	for column := range columnCount {
		if hasOld && p.isIdentity(column) {
			operation.Old = appendValue(operation.Old, column, before[column])
		} else if hasOld {
			operation.Old = entry.AppendNull(operation.Old)
		}
		switch {
		case after == nil:
		case column == bodyColumn && before != nil && before[column] == after[column] && after[column] != "" && after[column] != "y":
			operation.New = entry.AppendUnchanged(operation.New)
		default:
			operation.New = appendValue(operation.New, column, after[column])
		}
	}
	return operation
}
