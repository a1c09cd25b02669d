package target

import (
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
)

// FormatBoundOperands returns a query for the row of tuple, on which the bound of a partition can be evaluated. It omits
// the values that are unchanged or large.
func (t *Table) FormatBoundOperands(tuple entry.Tuple) (string, error) {
	const maxValueSize = 8 << 10
	values := make([]entry.Value, len(t.Columns))
	if err := tuple.Split(values); err != nil {
		return "", err
	}
	var items []string
	for index, value := range values {
		literal := "NULL"
		if value.IsUnchanged() || len(value) > maxValueSize {
			continue
		} else if !value.IsNull() {
			text, err := datum.AppendText(nil, t.Source.Columns[index].Type, value.GetData())
			if err != nil {
				return "", err
			}
			literal = pg.QuoteLiteral(string(text))
		}
		items = append(items, literal+t.formatColumns([]int{index}, "::%[4]s%[6]s AS %[1]s", ""))
	}
	return "SELECT " + strings.Join(items, ", "), nil
}
