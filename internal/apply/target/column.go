package target

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// mapColumn chooses how the values of source reach the subscriber's column. Values of the same type
// are sent in binary. All others pass through text, as with built-in replication.
func mapColumn(source *schema.Column, row *columnRow) (Column, error) {
	if row.IsGenerated {
		return Column{}, errors.New("is published, but is a generated column on the subscriber; run ALTER COLUMN ... DROP EXPRESSION there")
	}
	sourceType := source.Type.GetBaseType()
	// A varchar column rejects a longer value unless the excess is spaces, which checkLength detects.
	modifier := row.TypeModifier
	maxLength := 0
	if row.TypeOID == datum.VarcharOID && modifier >= 0 {
		maxLength = int(modifier - pg.TypeModifierOffset)
		modifier = -1
	}
	columnType := new(*row.columnType)
	columnType.checkedTypes = row.columnType.listCheckedTypes()
	if !row.mayIdentifyRows { // rows are paired by all fields
		columnType.retiredFields = findRetiredFields(sourceType, row.columnType)
	}
	columnType.mayMergeRanges = hasOwnRangeOrder(sourceType) && sourceType.Kind == columnType.Kind
	publishedType := columnType
	if columnType.retiredFields != nil {
		publishedType = columnType.retiredFields.getPublishedType()
	}
	if !isLossless(source.Type, source.TypeModifier, publishedType, modifier) {
		return Column{}, fmt.Errorf("has type %s on the subscriber, which would round or truncate, pad or reinterpret the publisher's values of type %s; "+
			"give it the publisher's type, with the same modifiers and fields", row.DeclaredType, source.Type.Name)
	}
	isSameType := sourceType.OID == row.TypeOID
	if sourceType.OID >= pg.FirstNormalOID {
		isSameType = sourceType.Kind == schema.TypeKind(row.TypeKind[0]) &&
			(sourceType.Kind == schema.KindEnum || sourceType.Kind == schema.KindBase && sourceType.Name == row.TypeName)
	}
	// An array of arrays cannot be a parameter, and nested values hold the publisher's type OIDs.
	isBinary := isSameType && row.ElementOID == 0 && sourceType.Kind != schema.KindComposite && datum.IsReceivable(sourceType) &&
		datum.CheckSupported(sourceType) == nil
	lacksLabel := slices.ContainsFunc(sourceType.Labels, func(label schema.EnumLabel) bool { return !slices.Contains(row.Labels, label.Name) })
	hasOtherModifier := row.TypeModifier >= 0 && row.TypeModifier != source.TypeModifier
	column := Column{
		Number:       row.Number,
		IsNotNull:    row.IsNotNull,
		HasSizeLimit: row.IsVariableLength && row.IsPlainStorage,
		IsRestricted: (!isSameType || lacksLabel || hasOtherModifier) && !isWidening(source, row) || row.IsComputedFrom || row.IsIdentityAlways ||
			row.mayLackCharacters && row.IsVariableLength || columnType.checkedTypes != nil,
		columnType:       columnType,
		normalize:        chooseNormalizer(sourceType, row),
		name:             pg.QuoteIdentifier(row.Name),
		baseType:         pg.QuoteIdentifier(row.TypeNamespace, row.TypeName),
		storedType:       row.DeclaredType,
		collation:        row.Collation,
		parameterType:    row.TypeOID,
		arrayType:        row.ArrayOID,
		isText:           !isBinary,
		isBytewise:       row.IsDeterministic && row.columnType.isBytewise(),
		mayHaveNulls:     row.MayHaveNulls,
		isArray:          row.ElementOID != 0,
		isIdentityAlways: row.IsIdentityAlways,
	}
	if slices.Contains([]pg.OID{datum.VarcharOID, datum.BitOID, datum.VarbitOID}, cmp.Or(row.ElementOID, row.TypeOID)) {
		column.storedType = column.baseType
	}
	if !isSameType {
		column.intermediateType = getIntermediateType(sourceType)
	}
	// The schema of an extension, which holds its operators, need not be in the search path.
	column.equalityOperator = "OPERATOR(pg_catalog.=)"
	if row.TypeOID >= pg.FirstNormalOID && row.ElementOID == 0 && schema.TypeKind(row.TypeKind[0]) == schema.KindBase {
		column.equalityOperator = "OPERATOR(" + pg.QuoteIdentifier(row.TypeNamespace) + ".=)"
	}
	if isSameType && !hasOtherModifier {
		maxLength = 0
	}
	column.maxLength = maxLength
	column.isUTF8 = row.isUTF8
	column.chooseTranscoding(sourceType, row)
	if column.isText {
		column.parameterType = datum.TextOID
	}
	return column, nil
}

// hasOwnRangeOrder reports whether t is a multirange of strings, or an array of one. The relay does not know the collation of
// its range type, and under another order the subscriber would sort and merge its ranges differently.
func hasOwnRangeOrder(t *schema.Type) bool {
	if t.Kind == schema.KindArray {
		t = t.Element.GetBaseType()
	}
	return t.Kind == schema.KindMultirange && t.Element.Kind == schema.KindRange &&
		slices.Contains([]pg.OID{datum.TextOID, datum.VarcharOID, datum.BpcharOID, datum.NameOID}, t.Element.Element.GetBaseType().OID)
}

// checkValue refuses the values that typeNode.checkValue does.
func (t *Table) checkValue(index int, data []byte) error {
	for _, checked := range t.Columns[index].columnType.checkedTypes {
		source := &t.Source.Columns[index]
		if err := datum.VisitValues(source.Type, data, checked.OID, checked.checkValue); err != nil {
			if errors.Is(err, errUnknownNameSize) && !t.Columns[index].isText {
				continue // the server rejects a long name in binary format
			}
			return failure.FromError(err, failure.CodeUnsupportedType).WithTable(t.Source.Name).WithColumn(source.Name)
		}
	}
	return nil
}

// isWidening reports whether the subscriber's column is known to accept every value of source.
func isWidening(source *schema.Column, row *columnRow) bool {
	switch source.Type.OID {
	case datum.Int2OID, datum.Int4OID:
		return row.TypeOID == datum.Int4OID || row.TypeOID == datum.Int8OID
	case datum.VarcharOID:
		return row.TypeOID == datum.TextOID || row.TypeOID == datum.VarcharOID && source.TypeModifier >= 0 && source.TypeModifier <= row.TypeModifier
	default:
		return false
	}
}

// checkLength refuses a text that the column would silently shorten by removing trailing spaces.
func (t *Table) checkLength(index int, text []byte) error {
	column := &t.Columns[index]
	if column.maxLength == 0 || len(text) <= column.maxLength || !bytes.HasSuffix(text, []byte(" ")) ||
		column.isUTF8 && utf8.RuneCount(text) <= column.maxLength {
		return nil
	}
	return t.newSchemaError("it has type varchar(%d) on the subscriber, which would remove the trailing spaces of a value of %d bytes",
		column.maxLength, len(text)).WithColumn(t.Source.Columns[index].Name)
}
