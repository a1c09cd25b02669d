package router

import (
	"slices"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication"
)

// maxSpanSize limits the consecutive entries that a filter receives at once, and so the buffers of its stream.
const maxSpanSize = 16 << 10

// rowSelector is a publication.Interest with its keys sorted.
type rowSelector struct {
	isEmpty     bool
	columnIndex int
	keys        []string // nil selects all rows
}

// selectorSet is immutable. It selects all rows of an absent key.
type selectorSet map[groupKey]rowSelector

func newSelectorSet(interests map[groupKey]publication.Interest) selectorSet {
	selectors := make(selectorSet, len(interests))
	for key, interest := range interests {
		selector := rowSelector{isEmpty: interest.IsEmpty}
		if interest.KeySet != nil {
			selector.columnIndex, selector.keys = interest.KeySet.ColumnIndex, make([]string, 0, len(interest.KeySet.Keys))
			for _, data := range interest.KeySet.Keys {
				selector.keys = append(selector.keys, string(data))
			}
			slices.Sort(selector.keys)
		}
		selectors[key] = selector
	}
	return selectors
}

func (s *rowSelector) isRowSelected(message entry.Message) bool {
	if s.isEmpty || s.keys == nil {
		return !s.isEmpty
	}
	isSelected := false
	isDecided := visitColumn(message, s.columnIndex, func(data []byte) {
		isSelected = isSelected || s.hasKey(data)
	})
	return isSelected || !isDecided
}

func (s *rowSelector) hasKey(data []byte) bool {
	keys := s.keys // slices.BinarySearch would allocate a string
	for len(keys) > 1 {
		if middle := len(keys) / 2; string(data) < keys[middle] {
			keys = keys[:middle]
		} else {
			keys = keys[middle:]
		}
	}
	return len(keys) == 1 && keys[0] == string(data)
}

// span is a range of bytes in a block.
type span struct{ start, end int }

// selection is the part of a block that can have an effect on a filter.
type selection struct {
	spans       []span
	unknownKeys []groupKey // those that the selectorSet lacks, up to maxInterestCount
}

// selectEntries omits the Commit entries from offset on that have only rows which selectors reject. It keeps the last entry,
// by which the stream knows its position, and any part of an entry that begins or ends in another block.
func (s *selection) selectEntries(messages []byte, offset int, selectors selectorSet) {
	s.spans, s.unknownKeys = s.spans[:0], s.unknownKeys[:0]
	var header entry.Header
	// Most blocks have few keys, and a lookup costs as much as the rest of a row.
	var recent [4]struct {
		key groupKey
		rowSelector
	}
	entryStart, isSelected := offset, true
	for offset < len(messages) {
		message, _, err := entry.CutMessage(messages[offset:])
		if err != nil {
			break // the filter reports the error
		}
		isFirst := offset == entryStart
		offset += len(message)
		switch kind := message.GetKind(); {
		case kind == entry.MessageBegin:
			isSelected = !isFirst || entry.ParseBegin(message, &header) != nil || header.Kind != entry.Commit
		case kind == entry.MessageEnd:
			if isSelected || offset == len(messages) {
				s.addSpan(entryStart, offset)
			}
			entryStart, isSelected = offset, true
		case kind.IsRow() && len(message.GetBody()) >= entry.TableIDSize:
			key := getGroupKey(message)
			cached := &recent[(uint64(key.table)+uint64(kind))%uint64(len(recent))]
			if cached.key != key {
				var isKnown bool
				if cached.rowSelector, isKnown = selectors[key]; !isKnown && len(s.unknownKeys) < maxInterestCount {
					s.unknownKeys = append(s.unknownKeys, key)
				}
				cached.key = key
			}
			isSelected = isSelected || cached.isRowSelected(message)
		case !kind.IsAnnotation():
			isSelected = true
		}
	}
	if entryStart < len(messages) {
		s.addSpan(entryStart, len(messages))
	}
}

func (s *selection) addSpan(start, end int) {
	if last := len(s.spans) - 1; last >= 0 && s.spans[last].end == start && end-s.spans[last].start <= maxSpanSize {
		s.spans[last].end = end
	} else {
		s.spans = append(s.spans, span{start, end})
	}
}
