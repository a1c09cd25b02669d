package catalog

import (
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

const (
	// arrayInputOID is the function array_in. Types such as point and int2vector have a typelem but
	// another input function.
	arrayInputOID pg.OID = 750
	// maxTypeNodeCount limits the size of a descriptor, which repeats a type wherever it is used.
	maxTypeNodeCount = 1 << 16
)

// typeEntry is a cached type descriptor.
type typeEntry struct {
	descriptor   *schema.Type
	converter    datum.Converter // nil if the type is not supported
	height       int             // the levels of nesting below the descriptor
	nodeCount    int
	sortedLabels []string // of an enum, once a Definition has them
}

// useType returns a type and records that dependent contains it.
func (d *descriptors) useType(dependent groupKey, oid pg.OID) *typeEntry {
	d.graph.addEdge(dependent, groupKey{pgType, oid})
	return d.getType(oid)
}

// getType describes a type that is absent, contains itself or is too large as a pseudo-type, so
// that only the subscriptions that use it stop.
func (d *descriptors) getType(oid pg.OID) *typeEntry {
	if cached := d.types[oid]; cached != nil {
		return cached
	}
	placeholder := &typeEntry{nodeCount: 1, descriptor: &schema.Type{
		OID: oid, Name: fmt.Sprintf("type %d", oid), Kind: schema.KindPseudo, Storage: schema.Storage{Length: -1, Alignment: 4},
	}}
	d.types[oid] = placeholder
	if source, isFound := d.getObject(pgType, oid); isFound {
		if built := d.buildType(oid, source); built.height < schema.MaxTypeDepth && built.nodeCount <= maxTypeNodeCount {
			built.converter, _ = datum.NewConverter(built.descriptor, d) // the filter reports an unsupported type
			if oid == datum.IntervalOID && d.mirror.database.MajorVersion < datum.FirstInfiniteIntervalVersion {
				built.converter = rejectExtremeIntervals(built.converter)
			}
			d.types[oid] = built
		}
	}
	return d.types[oid]
}

// isSelfContained is false if the conversion of a type needs the missing values of a composite type, or the publisher's version.
func isSelfContained(t *schema.Type) bool {
	return t == nil || t.Kind != schema.KindComposite && t.OID != datum.IntervalOID && isSelfContained(t.Element)
}

// rejectExtremeIntervals wraps the converter of interval, because every later stage takes those values for infinite.
func rejectExtremeIntervals(convert datum.Converter) datum.Converter {
	return func(dst, data []byte, maxSize int) ([]byte, error) {
		converted, err := convert(dst, data, maxSize)
		if err == nil && datum.CheckInterval(converted[len(dst):]) != nil {
			return nil, failure.FromError(datum.ErrExtremeInterval, failure.CodeUnsupportedType)
		}
		return converted, err
	}
}

// FindConverter implements datum.Catalog.
func (d *descriptors) FindConverter(contained pg.OID) datum.Converter {
	return d.getType(contained).converter
}

func (d *descriptors) buildType(oid pg.OID, source *fields) *typeEntry {
	self := groupKey{pgType, oid}
	namespace := source.getOID(typeNamespace)
	d.graph.addEdge(self, groupKey{pgNamespace, namespace})
	descriptor := &schema.Type{
		OID: oid, Namespace: d.getNamespaceName(namespace), Name: source.getString(typeName),
		Kind: schema.TypeKind(source.getByte(typeKind)), Storage: source.getStorage(typeLength, typeAlignment),
	}
	built := &typeEntry{descriptor: descriptor, nodeCount: 1}
	includeType := func(contained pg.OID) *schema.Type {
		included := d.useType(self, contained)
		built.height = max(built.height, included.height+1)
		built.nodeCount = built.nodeCount + included.nodeCount
		return included.descriptor
	}
	if descriptor.Kind == schema.KindBase && source.getOID(typeInput) == arrayInputOID {
		descriptor.Kind = schema.KindArray
	}
	switch descriptor.Kind {
	case schema.KindArray:
		descriptor.Element = includeType(source.getOID(typeElement))
	case schema.KindDomain:
		descriptor.Element = includeType(source.getOID(typeBase))
		descriptor.BaseModifier = int32(source.getInteger(typeBaseModifier))
	case schema.KindRange:
		definition, _ := d.getObject(pgRange, oid)
		descriptor.Element = includeType(definition.getOID(rangeSubtype))
	case schema.KindMultirange:
		definition, _ := d.getObject(rangesByMultirange, oid)
		descriptor.Element = includeType(definition.getOID(rangeType))
	case schema.KindEnum:
		for _, label := range d.listRows(pgEnum, oid) {
			descriptor.Labels = append(descriptor.Labels, schema.EnumLabel{OID: label.getOID(enumOID), Name: label.getString(enumLabel)})
		}
	case schema.KindComposite:
		d.graph.addEdge(self, groupKey{pgClass, source.getOID(typeClass)})
		for _, attribute := range d.listRows(pgAttribute, source.getOID(typeClass)) {
			field := schema.Field{Name: attribute.getString(attributeName), Storage: attribute.getStorage(attributeLength, attributeAlignment)}
			if !attribute.getBool(attributeIsDropped) {
				field.Type = includeType(attribute.getOID(attributeType))
				field.TypeModifier = int32(attribute.getInteger(attributeTypeModifier))
			}
			descriptor.Fields = append(descriptor.Fields, field)
		}
	}
	return built
}
