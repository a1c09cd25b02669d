package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// InferMissedRenames returns the change of a copied table from the names of the columns that have received its values.
func (t *Table) InferMissedRenames(change *schema.TableChange) schema.TableChange {
	before := *change.After.Table
	before.Columns = slices.Clone(before.Columns)
	receivers := map[string]int16{} // the publisher's number, by the name of the column that has its values
	for index, published := range before.Columns {
		for _, column := range t.Columns {
			if column.Number == t.Records[before.OID][published.Number] {
				before.Columns[index].Name = column.Name
				receivers[column.Name] = published.Number
			}
		}
	}
	// A column that has taken the former name of another is new.
	before.Columns = slices.DeleteFunc(before.Columns, func(column schema.Column) bool {
		number, isTaken := receivers[column.Name]
		return isTaken && number != column.Number
	})
	missed := *change
	missed.Before = &schema.SliceTable{Table: before.Seal(), Definition: change.After.Definition}
	return missed
}
