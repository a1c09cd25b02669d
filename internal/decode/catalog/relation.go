package catalog

import (
	"cmp"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// ErrUnknownRelation reports a file or an OID that the catalog does not have.
var ErrUnknownRelation = errors.New("unknown relation")

// privateNamespace is the schema of pgfanout's own tables, which is never published.
const privateNamespace = "pgfanout"

// heapAccessMethodOID is the row of pg_am named heap.
const heapAccessMethodOID = 2

// Values of relpersistence and relkind.
const (
	persistencePermanent = 'p'
	persistenceTemporary = 't'
	classKindTable       = 'r'
	classKindPartitioned = 'p'
	classKindToast       = 't'
)

// Kind tells a decoder how to treat the rows of a relation.
type Kind uint8

// The kinds of relation.
const (
	KindIgnored Kind = iota // cannot be published
	KindTable               // can be published
	KindToast               // the TOAST relation of a table or of an ignored relation
)

// Relation is an immutable descriptor for decoding the tuples of one relation.
type Relation struct {
	OID  pg.OID
	Kind Kind
	// The remaining fields are set only for KindTable.
	schema.Relation
	ToastOID   pg.OID      // 0 if there is no TOAST relation
	Attributes []Attribute // in attnum order, including dropped attributes; set only in a result of Resolve or ResolveOID

	isTransient bool      // the heap of a rewrite
	withOrigin  *Relation // caches the result of Mirror.AddOrigin
	hasInsert   bool      // Mirror.RecordInsert has seen this descriptor
}

// Attribute describes one position of a heap tuple.
type Attribute struct {
	Storage     schema.Storage
	ColumnIndex int             // index into Table.Columns, or -1 if the attribute is dropped
	Converter   datum.Converter // nil if the attribute is dropped or its type is not supported
	// IsSelfContained is true if datum.NewConverter returns an equivalent of Converter from the column's descriptor alone.
	IsSelfContained bool
	*AbsentValue
}

// AbsentValue is separate from Attribute because few attributes have another than nullAbsentValue.
type AbsentValue struct {
	// Missing is the value of a tuple that precedes the attribute, in send format. It is nil for NULL,
	// and empty if the type is not supported. If MissingErr is set, the value is unknown.
	Missing    []byte
	MissingErr error
	// convertLarge, unless nil, replaces both for a value above maxCachedMissingSize.
	convertLarge func(maxSize int) ([]byte, error)
}

// GetMissing returns Missing and MissingErr. It may return datum.ErrTooLarge for a value above maxSize.
func (v *AbsentValue) GetMissing(maxSize int) ([]byte, error) {
	if v.convertLarge != nil {
		return v.convertLarge(maxSize)
	}
	return v.Missing, v.MissingErr
}

var nullAbsentValue = &AbsentValue{}

func isUserTable(class *fields) bool {
	kind := class.getByte(classKind)
	return (kind == classKindTable || kind == classKindPartitioned) && class.getOID(classOID) >= pg.FirstNormalOID &&
		class.getByte(classPersistence) == persistencePermanent && class.getOID(classRewrite) == 0
}

func (v view) isPublishable(class *fields) bool {
	return isUserTable(class) && v.getNamespaceName(class.getOID(classNamespace)) != privateNamespace
}

// getNamespaceName returns an empty name for a schema that was dropped while another transaction
// created an object in it, which PostgreSQL does not always prevent.
func (v view) getNamespaceName(oid pg.OID) string {
	namespace, _ := v.getObject(pgNamespace, oid)
	return namespace.getString(namespaceName)
}

// descriptors builds and caches the descriptors of one view.
type descriptors struct {
	view
	mirror          *Mirror
	types           map[pg.OID]*typeEntry
	relations       map[pg.OID]*Relation
	files           map[fileKey]*Relation
	recentFiles     frontCache[fileKey, *Relation]
	recentPublished frontCache[pg.OID, bool] // only of an overlay
	graph           *dependencyGraph         // nil for an overlay, whose cache is discarded as a whole
}

// fileKey identifies a file within the mirrored database.
type fileKey struct{ tablespace, fileNode pg.OID }

func (m *Mirror) newDescriptors(source view, graph *dependencyGraph) *descriptors {
	return &descriptors{
		view: source, types: map[pg.OID]*typeEntry{}, relations: map[pg.OID]*Relation{}, files: map[fileKey]*Relation{}, graph: graph, mirror: m,
	}
}

// findClass returns the OID of the class with the given reltablespace and relfilenode, or 0.
func (v view) findClass(file fileKey) pg.OID {
	for _, class := range v.listRows(classesByFile, file.fileNode) {
		if class.getOID(classTablespace) == file.tablespace {
			return class.getOID(classOID)
		}
	}
	return 0
}

// resolveFile returns the relation that owns a file, or nil. A file that no class claims by its
// tablespace is in the database's default tablespace, which ALTER DATABASE can change.
func (d *descriptors) resolveFile(file fileKey) *Relation {
	relation := d.getRelation(cmp.Or(d.findClass(file), d.findClass(fileKey{fileNode: file.fileNode})))
	if relation != nil {
		d.files[file] = relation
	}
	return relation
}

// getRelation returns the descriptor of a class, or nil if the class does not exist.
func (d *descriptors) getRelation(oid pg.OID) *Relation {
	if relation := d.relations[oid]; relation != nil {
		return relation
	}
	class, isFound := d.getObject(pgClass, oid)
	if !isFound {
		return nil
	}
	relation := &Relation{OID: oid}
	d.relations[oid] = relation
	switch {
	case class.getByte(classKind) == classKindToast && oid >= pg.FirstNormalOID:
		relation.Kind = KindToast
	case class.getOID(classRewrite) != 0:
		// The rows of a transient heap are those of its table, whose columns have already changed.
		if rewritten, _ := d.getObject(pgClass, class.getOID(classRewrite)); d.isRewritable(rewritten) {
			relation.OID, relation.isTransient = rewritten.getOID(classOID), true
			d.describeTable(relation, rewritten)
		}
	case isUserTable(class):
		d.graph.addEdge(groupKey{pgClass, oid}, groupKey{pgNamespace, class.getOID(classNamespace)})
		if d.isPublishable(class) {
			d.describeTable(relation, class)
		}
	}
	return relation
}

func (d *descriptors) describeTable(relation *Relation, class *fields) {
	namespace := class.getOID(classNamespace)
	identity, keyNumbers := d.getIdentity(class)
	table := &schema.Table{
		OID: relation.OID, Identity: identity,
		Name: schema.TableName{Namespace: d.getNamespaceName(namespace), Name: class.getString(className)},
	}
	for _, source := range d.listRows(pgAttribute, relation.OID) {
		if !source.getBool(attributeIsDropped) {
			columnType := d.useType(groupKey{pgClass, relation.OID}, source.getOID(attributeType))
			number := source.getInt16(attributeNumber)
			table.Columns = append(table.Columns, schema.Column{
				Name: source.getString(attributeName), Number: number, Type: columnType.descriptor,
				TypeModifier: int32(source.getInteger(attributeTypeModifier)), Generated: source.getByte(attributeGenerated),
				IsKey: identity == schema.IdentityFull || slices.Contains(keyNumbers, number),
			})
		}
	}
	table.Columns = slices.Clone(table.Columns) // frees the spare capacity
	relation.Kind = KindTable
	relation.ToastOID = class.getOID(classToast)
	relation.Relation = schema.Relation{
		Table: table.Seal().Intern(), Namespace: namespace, Parent: d.findParent(class),
		IsPartitioned: class.getByte(classKind) == classKindPartitioned,
		// The access method of a partitioned table is only a default for new partitions.
		IsNonHeap:    class.getByte(classKind) == classKindTable && class.getOID(classAccessMethod) != heapAccessMethodOID || d.mirror.compressedChunks[relation.OID],
		IsCompressed: d.mirror.compressedChunks[relation.OID],
	}
	if links := d.listRows(pgInherits, class.getOID(classOID)); relation.Parent != 0 {
		relation.IsDetachPending = links[0].getBool(inheritsIsDetachPending)
	}
	relation.Definition = d.buildDefinition(class, &relation.Relation)
}

// describeAttributes completes a result of getRelation. Only the tables that are written need that memory.
func (d *descriptors) describeAttributes(relation *Relation) {
	if relation.Kind != KindTable || relation.Attributes != nil {
		return
	}
	sources := d.listRows(pgAttribute, relation.OID)
	relation.Attributes = make([]Attribute, len(sources))
	columnCount := 0
	for index, source := range sources {
		attribute := Attribute{Storage: source.getStorage(attributeLength, attributeAlignment), ColumnIndex: -1, AbsentValue: nullAbsentValue}
		if !source.getBool(attributeIsDropped) {
			columnType := d.getType(source.getOID(attributeType))
			attribute.ColumnIndex, attribute.Converter, attribute.AbsentValue = columnCount, columnType.converter, newAbsentValue(&source, columnType)
			attribute.IsSelfContained = columnType.converter != nil && isSelfContained(columnType.descriptor)
			columnCount++
		}
		relation.Attributes[index] = attribute
	}
}

// getIdentity returns the effective replica identity and the attribute numbers of its index.
func (v view) getIdentity(class *fields) (schema.Identity, []int16) {
	var selector int
	switch class.getByte(classIdentity) {
	case 'f':
		return schema.IdentityFull, nil
	case 'd':
		selector = indexIsPrimary
	case 'i':
		selector = indexIsIdentity
	default:
		return schema.IdentityNone, nil
	}
	for _, index := range v.listRows(pgIndex, class.getOID(classOID)) {
		if index.getBool(selector) && index.getBool(indexIsImmediate) && index.getBool(indexIsValid) && index.getBool(indexIsLive) {
			return schema.IdentityKey, getKeyColumns(&index)
		}
	}
	return schema.IdentityNone, nil
}

// maxSkippedAncestors bounds the walk of findParent if the rows describe a cycle.
const maxSkippedAncestors = 1000

// findParent returns the nearest publishable partition ancestor, or 0. A partition stays attached until
// the final step of DETACH CONCURRENTLY, as its bound does.
func (d *descriptors) findParent(class *fields) pg.OID {
	dependent := groupKey{pgClass, class.getOID(classOID)}
	for range maxSkippedAncestors {
		links := d.listRows(pgInherits, class.getOID(classOID))
		if !class.getBool(classIsPartition) || len(links) == 0 {
			break
		}
		parent := links[0].getOID(inheritsParent)
		d.graph.addEdge(dependent, groupKey{pgClass, parent})
		if class, _ = d.getObject(pgClass, parent); d.isPublishable(class) {
			return parent
		}
	}
	return 0
}
