package target

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// typeNode is a type of the subscriber.
type typeNode struct {
	OID             pg.OID
	Namespace, Name string
	Kind            schema.TypeKind
	// HasOperatorClass reports a default B-tree operator class that has the type's schema and is named after it.
	HasOperatorClass bool
	IsRowType        bool // of a table or a view
	// The parts of a composite type are its fields. Any other type has at most one, as schema.Type.Element.
	PartOIDs      []pg.OID
	PartNames     []string
	PartModifiers []int32
	Labels        []string // in sort order

	parts []*typeNode
	// checkValue, unless nil, refuses a value of this base type that the subscriber would silently change.
	checkValue func(data []byte) error
	// transcodedEncoding is the result of sqlconn.GetTranscodedEncoding.
	transcodedEncoding string

	// These are set only in the copy that a Column has.
	checkedTypes   []*typeNode
	retiredFields  *fieldMapping
	mayMergeRanges bool
}

const typesSQL = `
SELECT t.oid, (SELECT nspname::text FROM pg_catalog.pg_namespace WHERE oid = t.typnamespace), t.typname::text,
  pg_catalog.ascii(CASE WHEN is_array THEN 'a' ELSE t.typtype::text END),
  (SELECT count(*) > 0 FROM pg_catalog.pg_opclass WHERE opcmethod = ` + btreeOID + ` AND opcintype = t.oid AND opcdefault AND opcnamespace = t.typnamespace
    AND opcname = (t.typname || '_ops')::name),
  (SELECT relkind <> 'c' FROM pg_catalog.pg_class WHERE oid = t.typrelid) IS TRUE,
  oids, names, modifiers, ARRAY(SELECT enumlabel::text FROM pg_catalog.pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
FROM pg_catalog.pg_type t, LATERAL (SELECT t.typinput = 'pg_catalog.array_in'::regproc) kind(is_array), LATERAL (
  SELECT array_agg(part ORDER BY number), array_agg(name ORDER BY number), array_agg(modifier ORDER BY number) FROM (
    SELECT atttypid, attname::text, atttypmod, attnum FROM pg_catalog.pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT t.typelem, '', -1, 0 WHERE is_array
    UNION ALL SELECT t.typbasetype, '', t.typtypmod, 0 WHERE t.typtype = 'd'
    UNION ALL SELECT rngsubtype, '', -1, 0 FROM pg_catalog.pg_range WHERE rngtypid = t.oid
    UNION ALL SELECT rngtypid, '', -1, 0 FROM pg_catalog.pg_range WHERE rngmultitypid = t.oid
  ) part(part, name, modifier, number)) parts(oids, names, modifiers)
WHERE t.oid = ANY ($1::oid[])`

// loadColumnTypes sets the unexported fields of the columns, with one query for each level of nesting.
func loadColumnTypes(ctx context.Context, conn *pgx.Conn, definitions []*definition) error {
	nodes := map[pg.OID]*typeNode{}
	var unloadedOIDs []pg.OID
	getNode := func(oid pg.OID) *typeNode {
		if nodes[oid] == nil {
			nodes[oid] = &typeNode{}
			unloadedOIDs = append(unloadedOIDs, oid)
		}
		return nodes[oid]
	}
	getParameter := conn.PgConn().ParameterStatus
	transcodedEncoding := sqlconn.GetTranscodedEncoding(conn)
	isUTF8 := transcodedEncoding == "" && getParameter("client_encoding") == "UTF8" && getParameter("server_encoding") != "SQL_ASCII"
	mayLackCharacters := getParameter("client_encoding") != getParameter("server_encoding")
	for _, d := range definitions {
		for index := range d.columns {
			column := &d.columns[index]
			column.columnType = getNode(column.TypeOID)
			column.isUTF8 = isUTF8
			column.mayLackCharacters = mayLackCharacters
		}
	}
	for len(unloadedOIDs) > 0 {
		rows, _ := conn.Query(ctx, typesSQL, unloadedOIDs)
		loaded, err := pgx.CollectRows(rows, pgx.RowToStructByPos[typeNode])
		if err != nil {
			return err
		}
		unloadedOIDs = nil
		for _, node := range loaded {
			for _, oid := range node.PartOIDs {
				node.parts = append(node.parts, getNode(oid))
			}
			node.checkValue = chooseValueCheck(conn, node.OID)
			node.transcodedEncoding = transcodedEncoding
			*nodes[node.OID] = node
		}
	}
	return nil
}

// listCheckedTypes returns the types within n that have a checkValue.
func (n *typeNode) listCheckedTypes() (checked []*typeNode) {
	if n.checkValue != nil {
		return []*typeNode{n}
	}
	for _, part := range n.parts {
		for _, contained := range part.listCheckedTypes() {
			if !slices.Contains(checked, contained) {
				checked = append(checked, contained)
			}
		}
	}
	return checked
}

// losslessTargets lists, for a publisher's type, the other built-in types whose input function either
// preserves the value of its text or rejects it. Every type can also become text, varchar or citext.
var losslessTargets = map[pg.OID][]pg.OID{
	datum.Int2OID:    {datum.Int4OID, datum.Int8OID, datum.NumericOID, datum.Float4OID, datum.Float8OID},
	datum.Int4OID:    {datum.Int2OID, datum.Int8OID, datum.NumericOID, datum.Float8OID},
	datum.Int8OID:    {datum.Int2OID, datum.Int4OID, datum.NumericOID},
	datum.OIDOID:     {datum.Int4OID, datum.Int8OID, datum.NumericOID},
	datum.NumericOID: {datum.Int2OID, datum.Int4OID, datum.Int8OID},
	datum.Float4OID:  {datum.Float8OID, datum.NumericOID},
	datum.Float8OID:  {datum.NumericOID},
	datum.DateOID:    {datum.TimestampOID},
	datum.JSONBOID:   {datum.JSONOID},
	datum.TextOID:    {datum.JSONOID},
	datum.VarcharOID: {datum.JSONOID},
	datum.CIDROID:    {datum.InetOID},
	datum.BitOID:     {datum.VarbitOID},
	datum.VarbitOID:  {datum.BitOID},
}

// isLossless reports whether the subscriber's type either preserves or rejects each value of the
// publisher's type. An array's type modifier applies to its elements.
func isLossless(source *schema.Type, sourceModifier int32, target *typeNode, targetModifier int32) bool {
	switch {
	case source.Kind == schema.KindDomain:
		return isLossless(source.Element, source.BaseModifier, target, targetModifier)
	case target.Kind == schema.KindDomain:
		return isLossless(source, sourceModifier, target.parts[0], target.PartModifiers[0])
	case target.OID == datum.TextOID || target.OID == datum.VarcharOID && targetModifier < 0 || target.Kind == schema.KindBase && target.Name == "citext":
		return true
	case target.Kind == schema.KindEnum:
		return source.Kind == schema.KindEnum || source.OID == datum.TextOID || source.OID == datum.VarcharOID
	case source.Kind != target.Kind:
		return false
	case source.Kind == schema.KindComposite:
		return areFieldsLossless(source, target)
	case source.Kind == schema.KindRange && (source.OID < pg.FirstNormalOID) != (target.OID < pg.FirstNormalOID),
		source.Kind == schema.KindRange && isInteger(source.Element.OID) != isInteger(target.PartOIDs[0]),
		source.Kind == schema.KindRange && (source.Element.OID == datum.DateOID) != (target.PartOIDs[0] == datum.DateOID):
		return false // one of the two may be discrete, which changes bounds
	case source.Element != nil:
		return isLossless(source.Element, sourceModifier, target.parts[0], targetModifier)
	case source.OID >= pg.FirstNormalOID:
		return target.OID >= pg.FirstNormalOID && source.Name == target.Name &&
			(source.Name != "geometry" && source.Name != "geography" || isSpatialModifierLossless(sourceModifier, targetModifier))
	case source.OID != target.OID && !slices.Contains(losslessTargets[source.OID], target.OID):
		return false
	}
	return targetModifier < 0 || isModifierLossless(source.OID, sourceModifier, target.OID, targetModifier)
}

// isSpatialModifierLossless is false if PostGIS could give a value the target's SRID, or convert it between a single shape and a collection.
func isSpatialModifierLossless(sourceModifier, targetModifier int32) bool {
	const sridMask, shapeMask = 0x1FFFFF00, 0xFC
	isKept := func(mask int32) bool {
		return targetModifier&mask == 0 || sourceModifier >= 0 && sourceModifier&mask == targetModifier&mask
	}
	return targetModifier < 0 || isKept(sridMask) && isKept(shapeMask)
}

// getIntermediateType returns, as SQL, the type in which the server must read and print a value of source
// before it stores the text in another type, or nothing. For these types, datum.AppendText has a form
// that denotes the same value, but that the server would not print.
func getIntermediateType(source *schema.Type) string {
	suffix := ""
	if source.Kind == schema.KindArray {
		source = source.Element.GetBaseType()
		suffix = "[]"
	}
	if !slices.Contains([]pg.OID{datum.MoneyOID, datum.IntervalOID, datum.InetOID, datum.CIDROID, datum.TsqueryOID}, source.OID) {
		return ""
	}
	return pg.QuoteIdentifier("pg_catalog", source.Name) + suffix
}

// areFieldsLossless requires equal names because the text of a composite value has only positions.
func areFieldsLossless(source *schema.Type, target *typeNode) bool {
	fields := slices.DeleteFunc(slices.Clone(source.Fields), func(field schema.Field) bool { return field.Type == nil })
	if len(fields) != len(target.parts) {
		return false
	}
	for index, field := range fields {
		if field.Name != target.PartNames[index] || !isLossless(field.Type, field.TypeModifier, target.parts[index], target.PartModifiers[index]) {
			return false
		}
	}
	return true
}

func isInteger(oid pg.OID) bool {
	return oid == datum.Int2OID || oid == datum.Int4OID || oid == datum.Int8OID
}

// isModifierLossless is isLossless for compatible base types, of which the target has a modifier.
func isModifierLossless(sourceOID pg.OID, sourceModifier int32, targetOID pg.OID, targetModifier int32) bool {
	switch targetOID {
	case datum.VarcharOID:
		return sourceModifier >= 0 && sourceModifier <= targetModifier
	case datum.BpcharOID:
		return sourceModifier == targetModifier
	case datum.IntervalOID:
		// The upper half of the modifier is a mask of the fields that the type retains.
		const allFields = 0x7FFF
		if fields := targetModifier >> 16; fields != allFields && fields != sourceModifier>>16 {
			return false
		}
	}
	return getFractionDigits(targetOID, targetModifier) >= getFractionDigits(sourceOID, sourceModifier)
}

// getFractionDigits returns the number of digits after the decimal point that a type retains.
func getFractionDigits(oid pg.OID, modifier int32) int {
	const unlimited, microseconds = 1 << 20, 6
	switch oid {
	case datum.Int2OID, datum.Int4OID, datum.Int8OID, datum.OIDOID, datum.DateOID:
		return 0
	case datum.NumericOID:
		if modifier >= 0 {
			// The scale is a signed 11-bit field.
			return int((modifier - pg.TypeModifierOffset) << 21 >> 21)
		}
	case datum.TimeOID, datum.TimetzOID, datum.TimestampOID, datum.TimestamptzOID, datum.IntervalOID:
		return min(int(uint16(modifier)), microseconds)
	}
	return unlimited
}
