package ddl

import (
	"slices"
	"strings"

	"pgfanout/internal/format/schema"
)

// timeZoneTypes holds the types whose casts from and to other types can depend on TimeZone.
var timeZoneTypes = []string{"timestamptz", "timetz", "tstzrange", "tstzmultirange"}

// FindZoneDependentKey returns a key column that AlterColumns would convert by a cast that depends on TimeZone, or nil.
func (t *Table) FindZoneDependentKey(change *schema.TableChange) *schema.Column {
	return findElement(change.After.Table.Columns, func(after schema.Column) bool {
		column := t.FindColumn(after.Name)
		if column == nil || !shouldConvert(change, t, column, after) || !t.isKeyColumn(change, after) {
			return false
		}
		oldName := strings.TrimPrefix(column.TypeName, "_")
		if change.Before != nil {
			if index := change.Before.Table.FindColumnByNumber(after.Number); index >= 0 {
				oldName = getInnermostTypeName(change.Before.Table.Columns[index].Type)
			}
		}
		newName := getInnermostTypeName(after.Type)
		return oldName != newName && (slices.Contains(timeZoneTypes, oldName) || slices.Contains(timeZoneTypes, newName))
	})
}

// getInnermostTypeName resolves domains, arrays and ranges.
func getInnermostTypeName(columnType *schema.Type) string {
	for columnType.Element != nil {
		columnType = columnType.Element
	}
	return columnType.Name
}
