package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// summary stands in the page cache for a tuple that WAL has not shown, or that was evicted:
//
//	group OID u32 | member u32 | length of the data from t_hoff u16
//
// It is shorter than any catalog tuple. A primary logs a page's image before it refers to such a
// tuple, but a standby that was just promoted may not. The row store then supplies the old values.
type summary []byte

const summarySize = 10

func isSummary(tuple []byte) bool { return len(tuple) == summarySize }

func newSummary(key rowKey, dataLength int) summary {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, summarySize), uint32(key.group.oid))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(key.member))
	return binary.LittleEndian.AppendUint16(encoded, uint16(dataLength))
}

func (s summary) getDataLength() int { return int(binary.LittleEndian.Uint16(s[8:])) }

// getKeyFields returns a row that has only the fields of the key.
func (s summary) getKeyFields(id catalogID) *fields {
	values := &fields{}
	for index, field := range []int{definitions[id].groupField, definitions[id].keyField} {
		if field != noField {
			values[field] = s[4*index : 4*index+4]
		}
	}
	return values
}

// parseOldTuple returns the fields of a cached tuple or summary that a transaction updates or deletes.
func (m *Mirror) parseOldTuple(id catalogID, tuple []byte, topLevelXID pg.XID) (*fields, error) {
	if !isSummary(tuple) {
		return m.layouts[id].parseTuple(id, tuple, ignoreExternal)
	}
	keyFields := summary(tuple).getKeyFields(id)
	if len(keyFields.listKeys(id)) == 0 {
		return keyFields, nil
	}
	stored := m.getView(topLevelXID).getRow(keyFields.getKey(id))
	if stored == nil {
		return nil, fmt.Errorf("row %v: %w", keyFields.getKey(id), ErrMissingTuple)
	}
	values := stored.split()
	if id == pgConstraint && len(values[constraintIsEnforced]) == 0 {
		values[constraintIsEnforced] = []byte{1} // inferUpdate would read the unknown value as false
	}
	return &values, nil
}

// summarizePage replaces the tuples of a page with summaries, and then prunes it.
func (m *Mirror) summarizePage(id catalogID, cached *page) (hasTuples bool) {
	cached.lsn = 0
	for index, tuple := range cached.unpackTuples() {
		cached.tuples[index] = m.summarizeTuple(id, tuple)
	}
	return m.prunePage(id, cached)
}

// prunePage removes the tuples of rows that no transaction sees, and reports whether any remain.
func (m *Mirror) prunePage(id catalogID, cached *page) (hasTuples bool) {
	for index, tuple := range cached.unpackTuples() {
		if summarized := m.summarizeTuple(id, tuple); summarized != nil && m.isRowVisible(id, summarized.getKeyFields(id)) {
			hasTuples = true
		} else {
			cached.tuples[index] = nil
		}
	}
	cached.packTuples()
	return hasTuples
}

// summarizeTuple returns nil for an absent or malformed tuple.
func (m *Mirror) summarizeTuple(id catalogID, tuple []byte) summary {
	if tuple == nil || isSummary(tuple) {
		return tuple
	}
	_, data, err := splitTuple(tuple)
	if err != nil {
		return nil
	}
	values, err := m.layouts[id].parseTuple(id, tuple, ignoreExternal)
	if err != nil {
		return nil
	}
	return newSummary(values.getKey(id), len(data))
}

// isRowVisible reports whether a key is committed or written by an open transaction.
func (m *Mirror) isRowVisible(id catalogID, keyFields *fields) bool {
	key := keyFields.getKey(id)
	if id == pgAttribute { // system attributes are not stored
		key = makeKey(pgClass, key.group.oid, 0)
	}
	for _, open := range m.transactions {
		if _, isWritten := open.overlay.getRow(key); isWritten {
			return true
		}
	}
	return m.committed.getRow(key) != nil
}

// queryPages replaces the page cache with the summaries of the tuples in conn's snapshot.
func (m *Mirror) queryPages(ctx context.Context, conn *pgx.Conn) error {
	for _, file := range m.pages.files {
		if !file.catalog.isCommitted() {
			continue
		}
		pages, err := m.querySummaries(ctx, conn, file.catalog)
		if err != nil {
			return fmt.Errorf("query the TIDs of %s: %w", definitions[file.catalog].name, err)
		}
		file.pages = pages
	}
	return nil
}

// querySummaries returns the pages of a catalog, with a summary of each tuple in conn's snapshot.
func (m *Mirror) querySummaries(ctx context.Context, conn *pgx.Conn, id catalogID) (map[uint32]*page, error) {
	attributeCount := len(m.committed.listRows(pgAttribute, definitions[id].oid))
	keyColumns := []any{"0", "0", definitions[id].name}
	for index, field := range []int{definitions[id].groupField, definitions[id].keyField} {
		if field != noField {
			// The mask gives a negative attnum the value that fields.getInteger does.
			keyColumns[index] = fmt.Sprintf("%[1]s::int8 & ((1::int8 << 8 * pg_column_size(%[1]s)) - 1)", definitions[id].columns[field].name)
		}
	}
	var tid pgtype.TID
	var group, member, tupleLength int64
	var hasNull bool
	pages := map[uint32]*page{}
	var previous *page
	result, _ := conn.Query(ctx, fmt.Sprintf("SELECT ctid, %s, %s, pg_column_size(c.*), NOT c.* IS NOT NULL FROM %s AS c", keyColumns...))
	_, err := pgx.ForEachRow(result, []any{&tid, &group, &member, &tupleLength, &hasNull}, func() error {
		headerLength := loggedTupleOffset + loggedHeaderSize
		if hasNull {
			headerLength += (attributeCount + 7) / 8
		}
		if pages[tid.BlockNumber] == nil {
			if previous != nil {
				previous.packTuples()
			}
			previous = &page{}
			pages[tid.BlockNumber] = previous
		}
		dataLength := int(tupleLength) - (headerLength+7)&^7
		return pages[tid.BlockNumber].setTuple(tid.OffsetNumber, newSummary(makeKey(id, pg.OID(group), pg.OID(member)), dataLength))
	})
	return pages, err
}

// isValueRetained reports whether a variable-length column keeps its old value unless it becomes NULL.
// ALTER COLUMN TYPE changes only the element type in the array header of attmissingval.
func isValueRetained(columnName string, before *fields) bool {
	switch columnName {
	case "attmissingval":
		return before.getBool(attributeHasMissing)
	case "relpartbound":
		return before.getBool(classIsPartition)
	default:
		return columnName == "indkey" || columnName == "conkey" || columnName == "conbin"
	}
}

// getKnownTail returns the last bytes of a tuple's data that its fields determine. Those are the elements of
// attmissingval, the last column of pg_attribute, in a tuple that is too short to have been compressed.
func getKnownTail(id catalogID, values *fields, dataLength int) []byte {
	const maxUncompressedLength = 1900 // below TOAST_TUPLE_THRESHOLD
	stored := values[attributeMissing]
	if id != pgAttribute || len(stored) <= vectorHeaderSize || stored[0] != missingOnDisk || dataLength+len(stored) > maxUncompressedLength {
		return nil
	}
	return stored[1+vectorHeaderSize:]
}

// inferUpdate returns the new fields of an update that omits a prefix or a suffix of a tuple of which
// only the old fields and the data length are known. It returns nil if the record and those do not determine them.
func (l layout) inferUpdate(id catalogID, update *wal.Update, before *fields, oldLength int) *fields {
	header, middle, err := splitTuple(update.New)
	if err != nil {
		return nil
	}
	tuple := slices.Concat(header, make([]byte, update.PrefixLength+len(middle)+update.SuffixLength))
	data := tuple[len(header):]
	fixedCount, fixedEnd, storedEnd := l.storeFixedFields(header, data, before)
	copy(data[update.PrefixLength:], middle)
	suffixStart := len(data) - update.SuffixLength
	// No update resizes a tuple of pg_constraint. Its oldLength is too large if SQL has expanded an external value.
	isSuffixMoved := len(data) != oldLength && id != pgConstraint
	if isSuffixMoved && suffixStart < storedEnd {
		oldTail := getKnownTail(id, before, oldLength)
		if len(oldTail) < update.SuffixLength {
			return nil
		}
		copy(data[suffixStart:], oldTail[len(oldTail)-update.SuffixLength:])
	}
	isTailLogged := update.PrefixLength <= fixedEnd && update.SuffixLength == 0
	isTailUnchanged := !isSuffixMoved && (suffixStart <= fixedEnd || len(middle) == 0)
	parsedCount := fixedCount
	if isTailLogged {
		parsedCount = len(l)
	}
	after, err := l[:parsedCount].parseTuple(id, tuple, func([]byte) ([]byte, error) { return nil, ErrMissingTuple })
	if err != nil {
		return nil
	}
	for index := parsedCount; index < len(l); index++ {
		field := l[index].field
		switch {
		case field == noField || isAttributeNull(header, index):
		case isTailUnchanged, isValueRetained(definitions[id].columns[field].name, before):
			after[field] = before[field]
		default:
			return nil
		}
	}
	return after
}

// storeFixedFields writes the fields of the leading fixed-length attributes that are not NULL to
// the data of a tuple. It returns the count of those attributes, their end, and the end of the last field.
func (l layout) storeFixedFields(header, data []byte, values *fields) (count, end, storedEnd int) {
	for ; count < len(l) && l[count].storage.Length > 0 && !isAttributeNull(header, count); count++ {
		alignment := int(l[count].storage.Alignment)
		start := (end + alignment - 1) / alignment * alignment
		end = start + int(l[count].storage.Length)
		if field := l[count].field; field != noField && end <= len(data) {
			copy(data[start:end], values[field])
			storedEnd = end
		}
	}
	return count, end, storedEnd
}

// isAttributeNull reads the null bitmap in the header of a logged tuple.
func isAttributeNull(header []byte, index int) bool {
	hasNull := header[2]&1 != 0
	offset := loggedHeaderSize + index/8
	return hasNull && offset < len(header) && header[offset]>>(index%8)&1 == 0
}
