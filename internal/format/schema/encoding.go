package schema

import (
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// AppendTableName appends the encoding of name.
func AppendTableName(dst []byte, name TableName) []byte {
	return codec.AppendBytes(codec.AppendBytes(dst, name.Namespace), name.Name)
}

// ReadTableName reads a value written by AppendTableName.
func ReadTableName(r *codec.Reader) TableName {
	return TableName{Namespace: r.ReadString(), Name: r.ReadString()}
}

// These mark an encoded Identity that a Bound or an Origin follows.
const (
	hasBoundFlag  Identity = 0x80
	hasOriginFlag Identity = 0x10
)

// AppendTable appends the encoding of t, which excludes ID.
func AppendTable(dst []byte, t *Table) []byte {
	if t.repeatsLargeTypes {
		return newTypeEncoder(sharesNoTypes).appendTable(dst, t)
	}
	return newTypeEncoder(sharesLargeTypes).appendTable(dst, t)
}

func (e *typeEncoder) appendTable(dst []byte, t *Table) []byte {
	dst = AppendTableName(codec.AppendInteger(dst, t.OID), t.Name)
	switch {
	case t.Bound != nil:
		dst = AppendBound(codec.AppendInteger(dst, t.Identity|hasBoundFlag), t.Bound)
	case t.Origin != 0:
		dst = codec.AppendInteger(codec.AppendInteger(dst, t.Identity|hasOriginFlag), t.Origin)
	default:
		dst = codec.AppendInteger(dst, t.Identity)
	}
	return codec.AppendList(dst, t.Columns, func(dst []byte, column Column) []byte {
		dst = codec.AppendInteger(codec.AppendBytes(dst, column.Name), column.Number)
		dst = codec.AppendInteger(e.appendType(dst, column.Type), uint32(column.TypeModifier))
		return codec.AppendInteger(codec.AppendBool(dst, column.IsKey), column.Generated)
	})
}

// ReadTable reads a value written by AppendTable and seals it.
func ReadTable(r *codec.Reader) *Table {
	input := r.GetInput()
	t := typeDecoder{}.readTable(r)
	if storedID := computeTableID(input[:len(input)-len(r.GetInput())]); storedID != t.ID {
		t.ID = storedID
		t.repeatsLargeTypes = true
	}
	return t
}

func (d typeDecoder) readTable(r *codec.Reader) *Table {
	t := &Table{OID: codec.ReadInteger[pg.OID](r), Name: ReadTableName(r), Identity: codec.ReadInteger[Identity](r)}
	if t.Identity&hasBoundFlag != 0 {
		t.Identity &^= hasBoundFlag
		t.Bound = ReadBound(r)
	} else if t.Identity&hasOriginFlag != 0 {
		t.Identity &^= hasOriginFlag
		if t.Origin = codec.ReadInteger[Origin](r); t.Origin == 0 {
			r.Fail()
		}
	}
	t.Columns = codec.ReadList(r, func(r *codec.Reader) Column {
		column := Column{
			Name: r.ReadString(), Number: codec.ReadInteger[int16](r), Type: d.readType(r, 0),
			TypeModifier: readModifier(r), IsKey: r.ReadBool(), Generated: codec.ReadInteger[uint8](r),
		}
		if column.Type == nil {
			r.Fail()
		}
		return column
	})
	t.Columns = slices.Clone(t.Columns) // frees the spare capacity
	return t.Seal()
}

func appendPublication(dst []byte, p Publication) []byte {
	dst = codec.AppendInteger(codec.AppendBool(codec.AppendBytes(dst, p.Name), p.IsAllTables), p.Actions)
	dst = codec.AppendBool(codec.AppendBool(dst, p.IsViaRoot), p.HasStoredGenerated)
	dst = codec.AppendList(dst, p.Namespaces, codec.AppendInteger)
	return codec.AppendList(dst, p.Tables, func(dst []byte, table PublishedTable) []byte {
		dst = codec.AppendBytes(codec.AppendInteger(dst, table.OID), table.Filter)
		return codec.AppendList(dst, table.Columns, codec.AppendInteger)
	})
}

func readPublication(r *codec.Reader) Publication {
	return Publication{
		Name: r.ReadString(), IsAllTables: r.ReadBool(), Actions: codec.ReadInteger[Action](r),
		IsViaRoot: r.ReadBool(), HasStoredGenerated: r.ReadBool(), Namespaces: codec.ReadList(r, codec.ReadInteger[pg.OID]),
		Tables: codec.ReadList(r, func(r *codec.Reader) PublishedTable {
			return PublishedTable{
				OID: codec.ReadInteger[pg.OID](r), Filter: r.ReadString(), Columns: codec.ReadList(r, codec.ReadInteger[int16]),
			}
		}),
	}
}

// changeFlags is the first byte of an encoded Change.
type changeFlags uint8

const (
	changeIsComplete        changeFlags = 1 << iota
	changeIsVersion2                    // the fields of appendVersion2Fields follow those of version 1
	changeIsVersion3                    // Relogged and Conversions follow, and each Definition has its constraints and the OIDs of its indexes; see also enumLabels
	changeHasOrigins                    // version 4: Discarded follows
	changeHasLinks                      // version 5: the indexes of the Relations with IsDetachPending, and TransientLinks follow
	changeHasAllConversions             // Rewritten is not empty, and MayLackConversions is false
)

// storageFlags is the last byte of an encoded Relation.
type storageFlags uint8

const (
	storageIsNonHeap storageFlags = 1 << iota
	storageIsCompressed
)

// AppendChange appends the encoding of change.
func AppendChange(dst []byte, change *Change) []byte {
	database := &change.Database
	flags := changeIsVersion2 | changeIsVersion3
	if change.IsComplete {
		flags |= changeIsComplete
	}
	if change.HasOrigins {
		flags |= changeHasOrigins
	}
	if len(change.Rewritten) > 0 && !change.MayLackConversions {
		flags |= changeHasAllConversions
	}
	var pendingIndexes []int
	for index, relation := range change.Relations {
		if relation.IsDetachPending {
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	if len(pendingIndexes)+len(change.TransientLinks) > 0 {
		flags |= changeHasLinks
	}
	dst = codec.AppendInteger(codec.AppendInteger(dst, flags), database.MajorVersion)
	dst = codec.AppendInteger(codec.AppendBytes(dst, database.Encoding), database.LocaleProvider)
	dst = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, database.Collate), database.CharacterType), database.Locale)
	dst = codec.AppendList(dst, change.Publications, appendPublication)
	types := newTypeEncoder(sharesAllTypes)
	dst = codec.AppendList(dst, change.Relations, func(dst []byte, relation Relation) []byte {
		dst = codec.AppendInteger(types.appendTable(dst, relation.Table), relation.Namespace)
		var storage storageFlags
		if relation.IsNonHeap {
			storage |= storageIsNonHeap
		}
		if relation.IsCompressed {
			storage |= storageIsCompressed
		}
		return codec.AppendInteger(codec.AppendBool(codec.AppendInteger(dst, relation.Parent), relation.IsPartitioned), storage)
	})
	for _, oids := range [][]pg.OID{change.Dropped, change.Created, change.Rewritten} {
		dst = codec.AppendList(dst, oids, codec.AppendInteger)
	}
	if dst = appendVersion2Fields(dst, change); change.HasOrigins {
		dst = codec.AppendList(dst, change.Discarded, codec.AppendInteger)
	}
	if flags&changeHasLinks == 0 {
		return dst
	}
	return codec.AppendList(codec.AppendList(dst, pendingIndexes, codec.AppendInteger), change.TransientLinks, func(dst []byte, link PartitionLink) []byte {
		return codec.AppendInteger(codec.AppendInteger(dst, link.Partition), link.Ancestor)
	})
}

func appendVersion2Fields(dst []byte, change *Change) []byte {
	for _, publication := range change.Publications {
		dst = codec.AppendList(dst, publication.ExceptedTables, codec.AppendInteger)
	}
	labels := enumLabels{}
	for _, relation := range change.Relations {
		dst = appendOptional(dst, labels.omitLabels(relation.Definition), appendDefinition)
	}
	dst = codec.AppendList(codec.AppendList(dst, change.TableRewrites, AppendTableRewrite), change.Withdrawn, codec.AppendInteger)
	dst = codec.AppendList(codec.AppendList(dst, change.Reattached, codec.AppendInteger), change.Relogged, codec.AppendInteger)
	return codec.AppendList(dst, change.Conversions, func(dst []byte, conversion Conversion) []byte {
		return codec.AppendInteger(codec.AppendInteger(dst, conversion.Table), conversion.Column)
	})
}

// ReadChange reads a value written by AppendChange, of version 1 to 5.
func ReadChange(r *codec.Reader) *Change {
	flags := codec.ReadInteger[changeFlags](r)
	types := typeDecoder{}
	change := &Change{
		IsComplete: flags&changeIsComplete != 0, HasOrigins: flags&changeHasOrigins != 0,
		Database: Database{
			MajorVersion: codec.ReadInteger[int](r), Encoding: r.ReadString(), LocaleProvider: codec.ReadInteger[uint8](r),
			Collate: r.ReadString(), CharacterType: r.ReadString(), Locale: r.ReadString(),
		},
		Publications: codec.ReadList(r, readPublication),
		Relations: codec.ReadList(r, func(r *codec.Reader) Relation {
			relation := Relation{
				Table: types.readTable(r).Intern(), Namespace: codec.ReadInteger[pg.OID](r),
				Parent: codec.ReadInteger[pg.OID](r), IsPartitioned: r.ReadBool(),
			}
			storage := codec.ReadInteger[storageFlags](r)
			relation.IsNonHeap, relation.IsCompressed = storage&storageIsNonHeap != 0, storage&storageIsCompressed != 0
			return relation
		}),
		Dropped:   codec.ReadList(r, codec.ReadInteger[pg.OID]),
		Created:   codec.ReadList(r, codec.ReadInteger[pg.OID]),
		Rewritten: codec.ReadList(r, codec.ReadInteger[pg.OID]),
	}
	change.MayLackConversions = len(change.Rewritten) > 0 && flags&changeHasAllConversions == 0
	if flags&changeIsVersion2 != 0 {
		readVersion2Fields(r, change, flags)
	}
	if change.HasOrigins {
		change.Discarded = codec.ReadList(r, codec.ReadInteger[pg.OID])
	}
	if flags&changeHasLinks != 0 {
		readLinks(r, change)
	}
	return change
}

func readLinks(r *codec.Reader, change *Change) {
	for _, index := range codec.ReadList(r, codec.ReadInteger[uint32]) {
		if int(index) < len(change.Relations) {
			change.Relations[index].IsDetachPending = true
		} else {
			r.Fail()
		}
	}
	change.TransientLinks = codec.ReadList(r, func(r *codec.Reader) PartitionLink {
		return PartitionLink{Partition: codec.ReadInteger[pg.OID](r), Ancestor: codec.ReadInteger[pg.OID](r)}
	})
}

func readVersion2Fields(r *codec.Reader, change *Change, flags changeFlags) {
	readVersionedDefinition := readVersion2Definition
	if flags&changeIsVersion3 != 0 {
		readVersionedDefinition = readDefinition
	}
	for index := range change.Publications {
		change.Publications[index].ExceptedTables = codec.ReadList(r, codec.ReadInteger[pg.OID])
	}
	labels := enumLabels{}
	for index := range change.Relations {
		if definition := readOptional(r, readVersionedDefinition); definition != nil {
			labels.restoreLabels(definition)
			change.Relations[index].Definition = definition
		}
	}
	change.TableRewrites = codec.ReadList(r, ReadTableRewrite)
	change.Withdrawn = codec.ReadList(r, codec.ReadInteger[pg.OID])
	change.Reattached = codec.ReadList(r, codec.ReadInteger[pg.OID])
	if flags&changeIsVersion3 != 0 {
		change.Relogged = codec.ReadList(r, codec.ReadInteger[pg.OID])
		change.Conversions = codec.ReadList(r, func(r *codec.Reader) Conversion {
			return Conversion{Table: codec.ReadInteger[pg.OID](r), Column: codec.ReadInteger[int16](r)}
		})
	}
}

// AppendTableRewrite appends the encoding of table rewrite.
func AppendTableRewrite(dst []byte, tableRewrite TableRewrite) []byte {
	return codec.AppendBool(codec.AppendInteger(codec.AppendInteger(dst, tableRewrite.Table), tableRewrite.FileNode), tableRewrite.IsEmpty)
}

// ReadTableRewrite reads a value written by AppendTableRewrite.
func ReadTableRewrite(r *codec.Reader) TableRewrite {
	return TableRewrite{Table: codec.ReadInteger[pg.OID](r), FileNode: codec.ReadInteger[pg.OID](r), IsEmpty: r.ReadBool()}
}
