package target

import (
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/datum"
	"pgfanout/internal/pg"
	"pgfanout/internal/schema"
)

// mapColumn chooses how the values of source reach the subscriber's column. Values of the same type
// are sent in binary. All others pass through text, as with built-in replication.
func mapColumn(source *schema.Column, row *columnRow) (Column, error) {
	if row.IsGenerated {
		return Column{}, errors.New("is published, but is a generated column on the subscriber; run ALTER COLUMN ... DROP EXPRESSION there")
	}
	sourceType := source.Type.GetBaseType()
	if isLossy(source, row) {
		return Column{}, fmt.Errorf("has type %s on the subscriber, which would round or truncate the publisher's values of type %s; "+
			"give it the publisher's type", row.DeclaredType, sourceType.Name)
	}
	isSameType := sourceType.OID == row.TypeOID
	if sourceType.OID >= pg.FirstNormalOID {
		isSameType = sourceType.Kind == schema.TypeKind(row.TypeKind[0]) &&
			(sourceType.Kind == schema.KindEnum || sourceType.Kind == schema.KindBase && sourceType.Name == row.TypeName)
	}
	// An array of arrays cannot be a parameter, and nested values hold the publisher's type OIDs.
	isBinary := isSameType && row.ElementOID == 0 && sourceType.Kind != schema.KindComposite && datum.IsReceivable(sourceType)
	lacksLabel := slices.ContainsFunc(sourceType.Labels, func(label schema.EnumLabel) bool { return !slices.Contains(row.Labels, label.Name) })
	hasOtherModifier := row.TypeModifier >= 0 && row.TypeModifier != source.TypeModifier
	column := Column{
		IsNotNull:    row.IsNotNull,
		IsRestricted: !isSameType || lacksLabel || hasOtherModifier || row.HasConstrainedDomain || row.IsComputedFrom || row.IsIdentityAlways,
		name:         pg.QuoteIdentifier(row.Name), baseType: pg.QuoteIdentifier(row.TypeNamespace, row.TypeName),
		comparedType: row.DeclaredType, parameterType: row.TypeOID, isText: !isBinary, isIdentityAlways: row.IsIdentityAlways,
	}
	// The schema of an extension, which holds its operators, need not be in the search path.
	column.equalityOperator = "="
	if row.TypeOID >= pg.FirstNormalOID && row.ElementOID == 0 && schema.TypeKind(row.TypeKind[0]) == schema.KindBase {
		column.equalityOperator = "OPERATOR(" + pg.QuoteIdentifier(row.TypeNamespace) + ".=)"
	}
	if column.isText {
		column.parameterType = datum.TextOID
	}
	return column, nil
}

// lossyTargets lists, for a publisher's type, the types whose input function accepts its text but
// discards part of the value.
var lossyTargets = map[pg.OID][]pg.OID{
	datum.Int4OID:        {datum.Float4OID},
	datum.Int8OID:        {datum.Float4OID, datum.Float8OID},
	datum.Float8OID:      {datum.Float4OID, datum.MoneyOID},
	datum.NumericOID:     {datum.Float4OID, datum.Float8OID, datum.MoneyOID},
	datum.TimestampOID:   {datum.DateOID, datum.TimeOID, datum.TimetzOID},
	datum.TimestamptzOID: {datum.DateOID, datum.TimeOID, datum.TimetzOID},
	datum.TimetzOID:      {datum.TimeOID},
	datum.TextOID:        {datum.NameOID, datum.CharOID},
	datum.VarcharOID:     {datum.NameOID, datum.CharOID},
}

// isLossy reports whether the subscriber's column would change values without an error.
func isLossy(source *schema.Column, row *columnRow) bool {
	sourceType, targetOID := source.Type.GetBaseType(), row.TypeOID
	if sourceType.Kind == schema.KindArray && row.ElementOID != 0 {
		sourceType, targetOID = sourceType.Element.GetBaseType(), row.ElementOID
	}
	if slices.Contains(lossyTargets[sourceType.OID], targetOID) {
		return true
	}
	// A descriptor does not hold the type modifier of a domain, so that cannot be compared.
	if source.Type.Kind == schema.KindDomain || row.TypeModifier < 0 {
		return false
	}
	return getFractionDigits(targetOID, row.TypeModifier) < getFractionDigits(sourceType.OID, source.TypeModifier)
}

// getFractionDigits returns the number of digits after the decimal point that a type retains.
func getFractionDigits(oid pg.OID, modifier int32) int {
	const unlimited, microseconds = 1 << 20, 6
	switch oid {
	case datum.Int2OID, datum.Int4OID, datum.Int8OID:
		return 0
	case datum.NumericOID:
		if modifier >= 0 {
			// The scale is a signed 11-bit field of the modifier less the varlena header size.
			return int((modifier - 4) << 21 >> 21)
		}
	case datum.TimeOID, datum.TimetzOID, datum.TimestampOID, datum.TimestamptzOID, datum.IntervalOID:
		return min(int(uint16(modifier)), microseconds)
	}
	return unlimited
}
