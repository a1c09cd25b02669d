package datum

import "pgfanout/internal/base/pg"

// The OIDs of built-in base types, which are the same in every cluster.
const (
	BoolOID         pg.OID = 16
	ByteaOID        pg.OID = 17
	CharOID         pg.OID = 18
	NameOID         pg.OID = 19
	Int8OID         pg.OID = 20
	Int2OID         pg.OID = 21
	Int2VectorOID   pg.OID = 22
	Int4OID         pg.OID = 23
	TextOID         pg.OID = 25
	OIDOID          pg.OID = 26
	TIDOID          pg.OID = 27
	XIDOID          pg.OID = 28
	CIDOID          pg.OID = 29
	OIDVectorOID    pg.OID = 30
	JSONOID         pg.OID = 114
	XMLOID          pg.OID = 142
	PointOID        pg.OID = 600
	LsegOID         pg.OID = 601
	PathOID         pg.OID = 602
	BoxOID          pg.OID = 603
	PolygonOID      pg.OID = 604
	LineOID         pg.OID = 628
	CIDROID         pg.OID = 650
	Float4OID       pg.OID = 700
	Float8OID       pg.OID = 701
	CircleOID       pg.OID = 718
	Macaddr8OID     pg.OID = 774
	MoneyOID        pg.OID = 790
	MacaddrOID      pg.OID = 829
	InetOID         pg.OID = 869
	BpcharOID       pg.OID = 1042
	VarcharOID      pg.OID = 1043
	DateOID         pg.OID = 1082
	TimeOID         pg.OID = 1083
	TimestampOID    pg.OID = 1114
	TimestamptzOID  pg.OID = 1184
	IntervalOID     pg.OID = 1186
	TimetzOID       pg.OID = 1266
	BitOID          pg.OID = 1560
	VarbitOID       pg.OID = 1562
	NumericOID      pg.OID = 1700
	RefcursorOID    pg.OID = 1790
	UUIDOID         pg.OID = 2950
	TxidSnapshotOID pg.OID = 2970
	LSNOID          pg.OID = 3220
	TsvectorOID     pg.OID = 3614
	TsqueryOID      pg.OID = 3615
	JSONBOID        pg.OID = 3802
	JSONPathOID     pg.OID = 4072
	SnapshotOID     pg.OID = 5038
	OID8OID         pg.OID = 6437
	XID8OID         pg.OID = 5069
)

// The OIDs of the arrays of some built-in types.
const (
	ByteaArrayOID pg.OID = 1001
	Int4ArrayOID  pg.OID = 1007
	TIDArrayOID   pg.OID = 1010
	TextArrayOID  pg.OID = 1009
)
