package catalog

import "pgfanout/internal/base/pg"

// catalogID identifies a set of rows. The values are part of the checkpoint format.
type catalogID uint8

const (
	// The mirrored catalogs, which definitions describes.
	pgClass catalogID = iota
	pgAttribute
	pgType
	pgIndex
	pgNamespace
	pgEnum
	pgInherits
	pgRange
	pgPublication
	pgPublicationRel
	pgPublicationNamespace
	filterChunks // the TOAST relation of pg_publication_rel; its rows are never committed
	pgPartitionedTable
	pgConstraint
	pgAttrdef

	// Secondary indexes.
	classesByFile       // file node, class OID: the pg_class row
	rangesByMultirange  // multirange OID: the pg_range row
	constraintsByDomain // domain OID, constraint OID: the pg_constraint row

	// Markers of an upgrade from an earlier version; see upgrade.go.
	incompleteClasses      // class OID, 0
	unannouncedDefinitions // 0, 0

	// Markers, which exist only in an overlay.
	createdClasses       // 0, class OID
	rewrittenClasses     // 0, class OID
	renamedEnums         // 0, type OID; only version 1 wrote it
	addedColumns         // 0, class OID and attnum: the pg_attribute row
	transientFiles       // 0, file node: the pg_class row of the transient heap
	writtenFiles         // 0, file node of a transient heap
	rewriteTargetClasses // 0, class OID: the last schema.TableRewrite
	startedTableRewrites // like rewriteTargetClasses, until TakeTableRewrites returns it
	overwrittenClasses   // 0, class OID; see admission.go
	convertedColumns     // class OID, attnum; see conversion.go
	reloggedClasses      // 0, class OID
	newAncestors         // class OID, ancestor OID; see RecordInsert

	catalogIDCount
)

// isCommitted reports whether a commit keeps the rows.
func (id catalogID) isCommitted() bool { return id != filterChunks && id < createdClasses }

// valueKind selects the conversion of a catalog column to the form that a row stores.
type valueKind uint8

const (
	kindFixed      valueKind = iota // stored little-endian
	kindName                        // stored without padding
	kindBytes                       // stored decompressed
	kindVector                      // an int2vector or int2[], stored as its little-endian elements
	kindOIDVector                   // an oidvector, stored like kindVector
	kindMissing                     // attmissingval; see missing.go
	kindExpression                  // a node tree, stored as the result of schema.DigestExpression
)

type columnDefinition struct {
	name         string
	kind         valueKind
	firstVersion int // the column is empty before this major version
}

// definition names the columns that a row of one catalog stores, in the order of its field indexes.
type definition struct {
	name    string
	oid     pg.OID
	columns []columnDefinition
	// groupField and keyField are the fields of the logical key. noField stands for the value 0.
	groupField, keyField int
}

const noField = -1

// The fields of a pg_class row.
const (
	classOID = iota
	className
	classNamespace
	classFileNode
	classTablespace
	classToast
	classPersistence
	classKind
	classAttributeCount
	classIdentity
	classIsPartition
	classRewrite
	classAccessMethod
	classPartitionBound
)

// The fields of a pg_attribute row.
const (
	attributeClass = iota
	attributeNumber
	attributeName
	attributeType
	attributeLength
	attributeTypeModifier
	attributeAlignment
	attributeGenerated
	attributeIsDropped
	attributeHasMissing
	attributeMissing
	attributeIsNotNull
)

// The fields of a pg_type row.
const (
	typeOID = iota
	typeName
	typeNamespace
	typeLength
	typeKind
	typeClass
	typeElement
	typeInput
	typeAlignment
	typeBase
	typeBaseModifier
	typeIsNotNull
)

// The fields of a pg_index row.
const (
	indexClass = iota
	indexOID
	indexKeyCount
	indexIsPrimary
	indexIsImmediate
	indexIsValid
	indexIsLive
	indexIsIdentity
	indexColumns
	indexIsUnique
	indexIsExclusion
	indexOperatorClasses
	indexOptions
	indexPredicate
	indexExpressions
	indexHasEqualNulls
)

// The fields of a pg_namespace row.
const (
	namespaceOID = iota
	namespaceName
)

// The fields of a pg_enum row.
const (
	enumType = iota
	enumOID
	enumLabel
	enumSortOrder
)

// The fields of a pg_inherits row.
const (
	inheritsChild = iota
	inheritsSequence
	inheritsParent
	inheritsIsDetachPending
)

// The fields of a pg_range row.
const (
	rangeType = iota
	rangeSubtype
	rangeMultirange
)

// The fields of a pg_publication row.
const (
	publicationOID = iota
	publicationName
	publicationIsAllTables
	publicationHasInsert
	publicationHasUpdate
	publicationHasDelete
	publicationHasTruncate
	publicationIsViaRoot
	publicationGenerated
)

// The fields of a pg_publication_rel row. A pg_publication_namespace row has the first two.
const (
	memberPublication = iota
	memberOID
	memberFilter
	memberColumns
	memberIsExcepted
)

// The fields of a pg_partitioned_table row.
const (
	partitionKeyClass = iota
	partitionKeyStrategy
	partitionKeyColumns
	partitionKeyOperatorClasses
	partitionKeyCollations
)

// The fields of a pg_constraint row.
const (
	constraintOID = iota
	constraintName
	constraintKind
	constraintClass
	constraintDomain
	constraintColumns
	constraintExpression
	constraintReferencedClass
	constraintReferencedColumns
	constraintExclusionOperators
	constraintIsEnforced // empty before PostgreSQL 18, and in a row from a checkpoint before version 5
)

// The fields of a pg_attrdef row.
const (
	defaultOID = iota
	defaultClass
	defaultNumber
	defaultExpression
)

// The fields of a TOAST chunk.
const (
	chunkValue = iota
	chunkSequence
	chunkData
)

// maxFieldCount is the number of fields of the widest row.
const maxFieldCount = max(classPartitionBound, indexHasEqualNulls) + 1

var definitions = [...]definition{
	pgClass: {name: "pg_class", oid: 1259, groupField: classOID, keyField: noField, columns: []columnDefinition{
		classOID: {name: "oid"}, className: {name: "relname", kind: kindName}, classNamespace: {name: "relnamespace"},
		classFileNode: {name: "relfilenode"}, classTablespace: {name: "reltablespace"}, classToast: {name: "reltoastrelid"},
		classPersistence: {name: "relpersistence"}, classKind: {name: "relkind"}, classAttributeCount: {name: "relnatts"},
		classIdentity: {name: "relreplident"}, classIsPartition: {name: "relispartition"}, classRewrite: {name: "relrewrite"},
		classAccessMethod: {name: "relam"}, classPartitionBound: {name: "relpartbound", kind: kindBytes},
	}},
	pgAttribute: {name: "pg_attribute", oid: 1249, groupField: attributeClass, keyField: attributeNumber, columns: []columnDefinition{
		attributeClass: {name: "attrelid"}, attributeNumber: {name: "attnum"}, attributeName: {name: "attname", kind: kindName},
		attributeType: {name: "atttypid"}, attributeLength: {name: "attlen"}, attributeTypeModifier: {name: "atttypmod"},
		attributeAlignment: {name: "attalign"}, attributeGenerated: {name: "attgenerated"}, attributeIsDropped: {name: "attisdropped"},
		attributeHasMissing: {name: "atthasmissing"}, attributeMissing: {name: "attmissingval", kind: kindMissing},
		attributeIsNotNull: {name: "attnotnull"},
	}},
	pgType: {name: "pg_type", oid: 1247, groupField: typeOID, keyField: noField, columns: []columnDefinition{
		typeOID: {name: "oid"}, typeName: {name: "typname", kind: kindName}, typeNamespace: {name: "typnamespace"},
		typeLength: {name: "typlen"}, typeKind: {name: "typtype"}, typeClass: {name: "typrelid"}, typeElement: {name: "typelem"},
		typeInput: {name: "typinput"}, typeAlignment: {name: "typalign"}, typeBase: {name: "typbasetype"},
		typeBaseModifier: {name: "typtypmod"}, typeIsNotNull: {name: "typnotnull"},
	}},
	pgIndex: {name: "pg_index", oid: 2610, groupField: indexClass, keyField: indexOID, columns: []columnDefinition{
		indexClass: {name: "indrelid"}, indexOID: {name: "indexrelid"}, indexKeyCount: {name: "indnkeyatts"},
		indexIsPrimary: {name: "indisprimary"}, indexIsImmediate: {name: "indimmediate"}, indexIsValid: {name: "indisvalid"},
		indexIsLive: {name: "indislive"}, indexIsIdentity: {name: "indisreplident"}, indexColumns: {name: "indkey", kind: kindVector},
		indexIsUnique: {name: "indisunique"}, indexIsExclusion: {name: "indisexclusion"}, indexOperatorClasses: {name: "indclass", kind: kindOIDVector},
		indexOptions:     {name: "indoption", kind: kindVector},
		indexExpressions: {name: "indexprs", kind: kindExpression}, indexPredicate: {name: "indpred", kind: kindExpression},
		indexHasEqualNulls: {name: "indnullsnotdistinct"},
	}},
	pgNamespace: {name: "pg_namespace", oid: 2615, groupField: namespaceOID, keyField: noField, columns: []columnDefinition{
		namespaceOID: {name: "oid"}, namespaceName: {name: "nspname", kind: kindName},
	}},
	pgEnum: {name: "pg_enum", oid: 3501, groupField: enumType, keyField: enumOID, columns: []columnDefinition{
		enumType: {name: "enumtypid"}, enumOID: {name: "oid"}, enumLabel: {name: "enumlabel", kind: kindName},
		enumSortOrder: {name: "enumsortorder"},
	}},
	pgInherits: {name: "pg_inherits", oid: 2611, groupField: inheritsChild, keyField: inheritsSequence, columns: []columnDefinition{
		inheritsChild: {name: "inhrelid"}, inheritsSequence: {name: "inhseqno"}, inheritsParent: {name: "inhparent"},
		inheritsIsDetachPending: {name: "inhdetachpending"},
	}},
	pgRange: {name: "pg_range", oid: 3541, groupField: rangeType, keyField: noField, columns: []columnDefinition{
		rangeType: {name: "rngtypid"}, rangeSubtype: {name: "rngsubtype"}, rangeMultirange: {name: "rngmultitypid"},
	}},
	pgPublication: {name: "pg_publication", oid: 6104, groupField: noField, keyField: publicationOID, columns: []columnDefinition{
		publicationOID: {name: "oid"}, publicationName: {name: "pubname", kind: kindName}, publicationIsAllTables: {name: "puballtables"},
		publicationHasInsert: {name: "pubinsert"}, publicationHasUpdate: {name: "pubupdate"}, publicationHasDelete: {name: "pubdelete"},
		publicationHasTruncate: {name: "pubtruncate"}, publicationIsViaRoot: {name: "pubviaroot"},
		publicationGenerated: {name: "pubgencols", firstVersion: 18},
	}},
	pgPublicationRel: {name: "pg_publication_rel", oid: 6106, groupField: memberPublication, keyField: memberOID, columns: []columnDefinition{
		memberPublication: {name: "prpubid"}, memberOID: {name: "prrelid"},
		memberFilter: {name: "prqual", kind: kindBytes}, memberColumns: {name: "prattrs", kind: kindVector},
		memberIsExcepted: {name: "prexcept", firstVersion: 19},
	}},
	pgPublicationNamespace: {name: "pg_publication_namespace", oid: 6237, groupField: memberPublication, keyField: memberOID, columns: []columnDefinition{
		memberPublication: {name: "pnpubid"}, memberOID: {name: "pnnspid"},
	}},
	pgPartitionedTable: {name: "pg_partitioned_table", oid: 3350, groupField: partitionKeyClass, keyField: noField, columns: []columnDefinition{
		partitionKeyClass: {name: "partrelid"}, partitionKeyStrategy: {name: "partstrat"}, partitionKeyColumns: {name: "partattrs", kind: kindVector},
		partitionKeyOperatorClasses: {name: "partclass", kind: kindOIDVector}, partitionKeyCollations: {name: "partcollation", kind: kindOIDVector},
	}},
	pgConstraint: {name: "pg_constraint", oid: 2606, groupField: constraintClass, keyField: constraintOID, columns: []columnDefinition{
		constraintOID: {name: "oid"}, constraintName: {name: "conname", kind: kindName}, constraintKind: {name: "contype"},
		constraintClass: {name: "conrelid"}, constraintDomain: {name: "contypid"}, constraintColumns: {name: "conkey", kind: kindVector},
		constraintExpression:      {name: "conbin", kind: kindExpression},
		constraintReferencedClass: {name: "confrelid"}, constraintReferencedColumns: {name: "confkey", kind: kindVector},
		constraintExclusionOperators: {name: "conexclop", kind: kindOIDVector}, constraintIsEnforced: {name: "conenforced", firstVersion: 18},
	}},
	pgAttrdef: {name: "pg_attrdef", oid: 2604, groupField: defaultClass, keyField: defaultNumber, columns: []columnDefinition{
		defaultOID: {name: "oid"}, defaultClass: {name: "adrelid"}, defaultNumber: {name: "adnum"}, defaultExpression: {name: "adbin", kind: kindExpression},
	}},
	filterChunks: {name: "pg_toast_6106", oid: 6228, groupField: chunkValue, keyField: chunkSequence, columns: []columnDefinition{
		chunkValue: {name: "chunk_id"}, chunkSequence: {name: "chunk_seq"}, chunkData: {name: "chunk_data", kind: kindBytes},
	}},
}

// findCatalog returns the mirrored catalog with the given OID.
func findCatalog(oid pg.OID) (catalogID, bool) {
	for id := range definitions {
		if definitions[id].oid == oid {
			return catalogID(id), true
		}
	}
	return 0, false
}
