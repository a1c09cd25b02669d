package copysource

import (
	"reflect"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

type columnKey struct {
	relation pg.OID
	number   int16
}

// addedValues has the value that ADD COLUMN gave to the rows of a relation. A later AddedColumnValue message replaces that of a
// prepared transaction which was rolled back.
type addedValues map[columnKey]addedValue

type addedValue struct {
	columnType *schema.Type
	value      *protocol.AddedValue // nil if it has no text
}

// getValue returns nil if the text may mean something else in a later version of a user-defined type.
func (v addedValue) getValue(laterType *schema.Type) *protocol.AddedValue {
	if v.value != nil && !v.value.IsNull && laterType.OID >= pg.FirstNormalOID && !reflect.DeepEqual(v.columnType, laterType) {
		return nil
	}
	return v.value
}

func (a addedValues) addAddedColumnValue(message entry.Message, descriptors map[schema.TableID]*schema.Table) error {
	fill, err := entry.ParseAddedColumnValue(message)
	table := descriptors[fill.Table]
	if err != nil || table == nil || int(fill.ColumnIndex) >= len(table.Columns) {
		return err
	}
	column := table.Columns[fill.ColumnIndex]
	value := &protocol.AddedValue{IsNull: fill.Value.IsNull()}
	if !value.IsNull {
		if value.Text, err = datum.AppendText(nil, column.Type, fill.Value.GetData()); err != nil || datum.CheckSupported(column.Type) != nil {
			value = nil
		}
	}
	a[columnKey{table.OID, column.Number}] = addedValue{column.Type, value}
	return nil
}

// selectValues returns protocol.TablePlan.AddedValues. A source without a AddedColumnValue message was created with the column.
func (a addedValues) selectValues(target *publication.Target) map[int16]*protocol.AddedValue {
	values := map[int16]*protocol.AddedValue{}
	for _, source := range target.Sources {
		for _, column := range source.Table.Columns {
			added, isAdded := a[columnKey{source.Table.OID, column.Number}]
			if !isAdded || target.Table.FindColumn(column.Name) < 0 {
				continue
			}
			value := added.getValue(column.Type)
			number := target.Table.Columns[target.Table.FindColumn(column.Name)].Number
			if other, exists := values[number]; exists && !reflect.DeepEqual(other, value) {
				value = nil
			}
			values[number] = value
		}
	}
	return values
}
