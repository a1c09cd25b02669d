package datum

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// formatter appends the text form of data, which is in send format.
type formatter func(dst, data []byte) ([]byte, error)

// baseType holds the conversions of a type that has no descriptor of its parts.
type baseType struct {
	size       int // of the send format, checked before appendText is called; 0 if variable
	convert    Converter
	appendText formatter
}

var textType = &baseType{0, convertBytes, appendUnchanged}

var builtinTypes = map[pg.OID]*baseType{
	TextOID: textType, VarcharOID: textType, BpcharOID: textType, JSONOID: textType, RefcursorOID: textType,

	BoolOID:     newCopiedType(1, appendBoolText),
	CharOID:     newCopiedType(1, appendCharText),
	UUIDOID:     newCopiedType(16, appendUUIDText),
	MacaddrOID:  newCopiedType(6, appendMacaddrText),
	Macaddr8OID: newCopiedType(8, appendMacaddrText),
	ByteaOID:    {0, convertBytes, appendByteaText},

	Int2OID:        {2, convertWord2, appendSignedText},
	Int4OID:        {4, convertWord4, appendSignedText},
	OIDOID:         {4, convertWord4, appendUnsignedText},
	XIDOID:         {4, convertWord4, appendUnsignedText},
	CIDOID:         {4, convertWord4, appendUnsignedText},
	Float4OID:      {4, convertWord4, appendFloatText},
	DateOID:        {4, convertWord4, appendDateText},
	Int8OID:        {8, convertWord8, appendSignedText},
	XID8OID:        {8, convertWord8, appendUnsignedText},
	OID8OID:        {8, convertWord8, appendUnsignedText},
	Float8OID:      {8, convertWord8, appendFloatText},
	MoneyOID:       {8, convertWord8, appendMoneyText},
	LSNOID:         {8, convertWord8, appendLSNText},
	TimeOID:        {8, convertWord8, appendTimeText},
	TimestampOID:   {8, convertWord8, newTimestampFormatter("")},
	TimestamptzOID: {8, convertWord8, newTimestampFormatter("+00")},

	TimetzOID:   newStructType(appendTimetzText, 8, 4),
	IntervalOID: newStructType(appendIntervalText, 8, 4, 4),
	TIDOID:      newStructType(appendTIDText, 2, 2, 2),
	PointOID:    newGeometricType(pointPattern),
	LsegOID:     newGeometricType("[(#,#),(#,#)]"),
	BoxOID:      newGeometricType("(#,#),(#,#)"),
	LineOID:     newGeometricType("{#,#,#}"),
	CircleOID:   newGeometricType("<(#,#),#>"),

	NameOID:         {convert: convertName, appendText: appendUnchanged},
	NumericOID:      {convert: convertNumeric, appendText: appendNumericText},
	PathOID:         {convert: convertPath, appendText: appendPathText},
	PolygonOID:      {convert: convertPolygon, appendText: appendPolygonText},
	InetOID:         {convert: newAddressConverter(0), appendText: appendAddressText},
	CIDROID:         {convert: newAddressConverter(1), appendText: appendAddressText},
	BitOID:          {convert: convertBits, appendText: appendBitsText},
	VarbitOID:       {convert: convertBits, appendText: appendBitsText},
	SnapshotOID:     {convert: convertSnapshot, appendText: appendSnapshotText},
	TxidSnapshotOID: {convert: convertSnapshot, appendText: appendSnapshotText},
	XMLOID:          {convert: convertXML, appendText: appendXMLText},
	JSONBOID:        {convert: limitExpansion(convertJSONB), appendText: appendVersionedText},
	JSONPathOID:     {convert: limitExpansion(convertJSONPath), appendText: appendVersionedText},
	TsvectorOID:     {convert: convertTsvector, appendText: appendTsvectorText},
	TsqueryOID:      {convert: convertTsquery, appendText: appendTsqueryText},
	Int2VectorOID:   newCatalogVectorType(2, convertWord2, appendSignedText),
	OIDVectorOID:    newCatalogVectorType(4, convertWord4, appendUnsignedText),
}

// extensionKey identifies an extension's varlena type, whose OID and namespace vary.
type extensionKey struct {
	name      string
	alignment uint8
}

var extensionTypes = map[extensionKey]*baseType{
	{"citext", 4}:    textType,
	{"hstore", 4}:    {convert: convertHstore, appendText: appendHstoreText},
	{"ltree", 4}:     {convert: convertLtree, appendText: appendVersionedText},
	{"cube", 8}:      {convert: convertCube, appendText: appendCubeText},
	{"vector", 4}:    newDenseVectorType(4),
	{"halfvec", 4}:   newDenseVectorType(2),
	{"geometry", 8}:  spatialType,
	{"geography", 8}: spatialType,
	{"sparsevec", 4}: {convert: convertSparseVector, appendText: appendSparseVectorText},
}

// findBaseType returns nil unless t is a supported base type.
func findBaseType(t *schema.Type) *baseType {
	if t.OID < pg.FirstNormalOID {
		return builtinTypes[t.OID]
	}
	if t.Kind == schema.KindBase && t.Storage.Length == -1 {
		return extensionTypes[extensionKey{t.Name, t.Storage.Alignment}]
	}
	return nil
}

// newCopiedType describes a type of size bytes that are sent as they are stored.
func newCopiedType(size int, appendText formatter) *baseType {
	return &baseType{size, func(dst, data []byte, _ int) ([]byte, error) {
		if len(data) != size {
			return nil, newSizeError(size, data)
		}
		return append(dst, data...), nil
	}, appendText}
}

// newStructType describes a C structure without padding whose fields are sent in order.
func newStructType(appendText formatter, fieldSizes ...int) *baseType {
	size := 0
	for _, fieldSize := range fieldSizes {
		size += fieldSize
	}
	return &baseType{size, func(dst, data []byte, _ int) ([]byte, error) {
		if len(data) != size {
			return nil, newSizeError(size, data)
		}
		for _, fieldSize := range fieldSizes {
			dst = appendSwapped(dst, data[:fieldSize], fieldSize)
			data = data[fieldSize:]
		}
		return dst, nil
	}, appendText}
}
