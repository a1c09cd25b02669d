package verify

import (
	"slices"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// changeFilter examines the pending changes of one descriptor. For a repair of selected keys, it rejects nearly all others by one
// column of the key, before any other value is converted.
type changeFilter struct {
	source      *schema.Table
	isKeyLogged bool
	// selectedTexts has the values of the column columnIndex of source in the selected keys. If it is nil, every change passes.
	selectedTexts map[string]bool
	columnIndex   int
	text          []byte // scratch space
}

// getChangeFilter follows the selection of keys, unless isCollecting.
func (t *tableBacklog) getChangeFilter(source *schema.Table, isCollecting bool) *changeFilter {
	if filter := t.changeFilters[source.ID]; filter != nil {
		return filter
	}
	filter := &changeFilter{source: source, isKeyLogged: t.isKeyLogged(source)}
	if isCollecting {
		return filter
	}
	if t.changeFilters == nil {
		t.changeFilters = map[schema.TableID]*changeFilter{}
	}
	t.changeFilters[source.ID] = filter
	if t.selectedKeys == nil || !t.publisherSide.canCompareKeyValues {
		return filter
	}
	for position, keyIndex := range t.publisherSide.keyIndexes {
		index := source.FindColumn(t.table.Columns[keyIndex].Name)
		if index < 0 || !slices.Contains(plainKeyTypes, source.Columns[index].Type.GetBaseType().OID) {
			continue
		}
		texts := map[string]bool{}
		for key := range t.selectedKeys {
			if field := splitRecord(key)[position]; field != nil {
				texts[*field] = true
			}
		}
		// A column such as a region has few values, so a wider type is likely to reject more.
		if filter.selectedTexts == nil || getTypeWidth(source.Columns[index]) > getTypeWidth(source.Columns[filter.columnIndex]) {
			filter.selectedTexts, filter.columnIndex = texts, index
		}
	}
	return filter
}

// getTypeWidth is negative for a text.
func getTypeWidth(column schema.Column) int { return int(column.Type.GetBaseType().Storage.Length) }

// mayBeSelected is false only if neither tuple of row has a selected key.
func (f *changeFilter) mayBeSelected(row entry.Row) bool {
	return f.selectedTexts == nil || f.mayHaveSelectedKey(row.Old) || f.mayHaveSelectedKey(row.New)
}

func (f *changeFilter) mayHaveSelectedKey(tuple entry.Tuple) bool {
	if len(tuple) == 0 {
		return false
	}
	var value entry.Value
	var err error
	for index := 0; err == nil && index <= f.columnIndex; index++ {
		value, tuple, err = tuple.CutValue()
	}
	if err != nil || value.IsNull() || value.IsUnchanged() {
		return true
	}
	f.text, err = datum.AppendText(f.text[:0], f.source.Columns[f.columnIndex].Type, value.GetData())
	return err != nil || f.selectedTexts[string(f.text)]
}
