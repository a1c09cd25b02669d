package schema

import (
	"math"
	"reflect"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/weakcache"
)

// MaxTypeDepth limits the nesting of types in a descriptor.
const MaxTypeDepth = 100

// typeTag is the first byte of an encoded type.
type typeTag uint8

const (
	tagNoType    typeTag = iota
	tagFullType          // all fields follow
	tagReference         // an OID follows, which stands for the last full type with that OID
)

// The values of typeEncoder.minSharedSize.
const (
	// sharesAllTypes is for a Change.
	sharesAllTypes = 0
	// sharesLargeTypes is for a single table. Its ID is a hash of this encoding, and stays that of earlier
	// formats unless the table repeats a large type.
	sharesLargeTypes = 512
	// sharesNoTypes gives the encoding of the formats that lack tagReference.
	sharesNoTypes = math.MaxInt
)

// typeEncoder writes a type in full only at its first occurrence.
type typeEncoder struct {
	minSharedSize int // a type with a shorter encoding is repeated
	written       map[pg.OID]*Type
}

func areTypesEqual(a, b *Type) bool { return a == b || a != nil && reflect.DeepEqual(a, b) }

func (e *typeEncoder) appendType(dst []byte, t *Type) []byte {
	if t == nil {
		return codec.AppendInteger(dst, tagNoType)
	}
	if areTypesEqual(e.written[t.OID], t) {
		return codec.AppendInteger(codec.AppendInteger(dst, tagReference), t.OID)
	}
	start := len(dst)
	dst = codec.AppendInteger(codec.AppendInteger(dst, tagFullType), t.OID)
	dst = codec.AppendBytes(codec.AppendBytes(dst, t.Namespace), t.Name)
	dst = appendStorage(codec.AppendInteger(dst, t.Kind), t.Storage)
	dst = codec.AppendInteger(e.appendType(dst, t.Element), uint32(t.BaseModifier))
	dst = codec.AppendList(dst, t.Fields, func(dst []byte, field Field) []byte {
		dst = e.appendType(codec.AppendBytes(dst, field.Name), field.Type)
		return appendStorage(codec.AppendInteger(dst, uint32(field.TypeModifier)), field.Storage)
	})
	dst = codec.AppendList(dst, t.Labels, func(dst []byte, label EnumLabel) []byte {
		return codec.AppendBytes(codec.AppendInteger(dst, label.OID), label.Name)
	})
	if len(dst)-start >= e.minSharedSize {
		e.written[t.OID] = t
	} else {
		delete(e.written, t.OID)
	}
	return dst
}

func newTypeEncoder(minSharedSize int) *typeEncoder {
	return &typeEncoder{minSharedSize: minSharedSize, written: map[pg.OID]*Type{}}
}

// latestTypes lets the descriptors of different messages share a type.
var latestTypes weakcache.Cache[pg.OID, Type]

// typeDecoder holds the last full type of each OID.
type typeDecoder map[pg.OID]*Type

func (d typeDecoder) readType(r *codec.Reader, depth int) *Type {
	tag := codec.ReadInteger[typeTag](r)
	if tag == tagNoType {
		return nil
	}
	oid := codec.ReadInteger[pg.OID](r)
	if tag == tagReference && d[oid] != nil {
		return d[oid]
	}
	if tag != tagFullType || depth > MaxTypeDepth {
		r.Fail()
		return nil
	}
	t := &Type{
		OID: oid, Namespace: r.ReadString(), Name: r.ReadString(),
		Kind: codec.ReadInteger[TypeKind](r), Storage: readStorage(r), Element: d.readType(r, depth+1),
		BaseModifier: readModifier(r),
		Fields: codec.ReadList(r, func(r *codec.Reader) Field {
			return Field{Name: r.ReadString(), Type: d.readType(r, depth+1), TypeModifier: readModifier(r), Storage: readStorage(r)}
		}),
		Labels: codec.ReadList(r, func(r *codec.Reader) EnumLabel {
			return EnumLabel{OID: codec.ReadInteger[pg.OID](r), Name: r.ReadString()}
		}),
	}
	needsElement := t.Kind == KindArray || t.Kind == KindDomain || t.Kind == KindRange || t.Kind == KindMultirange
	if needsElement && t.Element == nil {
		r.Fail()
	}
	if latest := latestTypes.Find(oid); areTypesEqual(latest, t) {
		t = latest
	} else {
		latestTypes.Put(oid, t)
	}
	d[oid] = t
	return t
}

func appendStorage(dst []byte, storage Storage) []byte {
	return append(codec.AppendInteger(dst, uint16(storage.Length)), storage.Alignment)
}

func readStorage(r *codec.Reader) Storage {
	return Storage{Length: int16(codec.ReadInteger[uint16](r)), Alignment: codec.ReadInteger[uint8](r)}
}

func readModifier(r *codec.Reader) int32 { return int32(codec.ReadInteger[uint32](r)) }
