package schema

import (
	"slices"
	"unsafe"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/weakcache"
)

// enumLabels holds the last labels of each type in an encoded Change, whose later definitions omit equal ones.
type enumLabels map[pg.OID][]string

// omitLabels returns definition, which may be nil, as it is encoded.
func (last enumLabels) omitLabels(definition *Definition) *Definition {
	if definition == nil || len(definition.Enums) == 0 {
		return definition
	}
	encoded := *definition
	encoded.Enums = slices.Clone(definition.Enums)
	for index, enum := range definition.Enums {
		if slices.Equal(last[enum.Type], enum.Labels) {
			encoded.Enums[index].Labels = nil
		}
		last[enum.Type] = enum.Labels
	}
	return &encoded
}

// restoreLabels reverses omitLabels in place.
func (last enumLabels) restoreLabels(definition *Definition) {
	for index, enum := range definition.Enums {
		if len(enum.Labels) > 0 {
			last[enum.Type] = shareLabels(enum)
		}
		definition.Enums[index].Labels = last[enum.Type]
	}
}

type labelsKey struct {
	enumType pg.OID
	count    int
}

// latestLabels lets the definitions of different messages share their labels. Its values are the first elements.
var latestLabels weakcache.Cache[labelsKey, string]

func shareLabels(enum Enum) []string {
	key := labelsKey{enum.Type, len(enum.Labels)}
	if first := latestLabels.Find(key); first != nil {
		if latest := unsafe.Slice(first, key.count); slices.Equal(latest, enum.Labels) {
			return latest
		}
	}
	latestLabels.Put(key, &enum.Labels[0])
	return slices.Clip(enum.Labels)
}

// HasSameLabelOrder compares the labels that both lists have.
func HasSameLabelOrder(a, b []string) bool {
	indexByLabel := make(map[string]int, len(b))
	for index, label := range b {
		indexByLabel[label] = index
	}
	var indexes []int
	for _, label := range a {
		if index, exists := indexByLabel[label]; exists {
			indexes = append(indexes, index)
		}
	}
	return slices.IsSorted(indexes)
}
