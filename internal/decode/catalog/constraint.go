package catalog

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// maxExpressionSize is the largest stored size, without the varlena header, of a node tree that has digests. A
// larger one can be out of line, where only SQL could read it.
const maxExpressionSize = 1500

// listConstraints returns the constraints of a table and of its domains.
func (d *descriptors) listConstraints(table *schema.Table) (constraints []schema.Constraint) {
	sources := d.listRows(pgConstraint, table.OID)
	for _, contained := range table.ListTypes() {
		if contained.Kind == schema.KindDomain {
			sources = append(sources, d.listRows(constraintsByDomain, contained.OID)...)
			if domain, _ := d.getObject(pgType, contained.OID); domain.getBool(typeIsNotNull) {
				constraints = append(constraints, schema.Constraint{OID: contained.OID, Kind: schema.ConstraintNotNull, Domain: contained.OID})
			}
		}
	}
	exclusionOperators := map[pg.OID][]pg.OID{}
	for _, source := range sources {
		exclusionOperators[source.getOID(constraintOID)] = source.getOIDVector(constraintExclusionOperators)
		constraint := schema.Constraint{
			OID: source.getOID(constraintOID), Name: source.getString(constraintName), Kind: schema.ConstraintKind(source.getByte(constraintKind)),
			Domain: source.getOID(constraintDomain), Columns: source.getVector(constraintColumns),
		}
		constraint.IsUnenforced = constraint.Kind == schema.ConstraintCheck && len(source[constraintIsEnforced]) > 0 && !source.getBool(constraintIsEnforced)
		if digests := source[constraintExpression]; len(digests) == schema.DigestsSize {
			constraint.ExpressionDigest = binary.LittleEndian.Uint32(digests)
			constraint.ConstantsDigest = binary.LittleEndian.Uint32(digests[4:])
		} else if constraint.Kind == schema.ConstraintForeignKey {
			constraint.ConstantsDigest = crc32.ChecksumIEEE(slices.Concat(source[constraintReferencedClass], source[constraintReferencedColumns]))
		}
		if slices.Contains([]schema.ConstraintKind{schema.ConstraintCheck, schema.ConstraintForeignKey, schema.ConstraintExclusion}, constraint.Kind) {
			constraints = append(constraints, constraint)
		}
	}
	for _, source := range d.listRows(pgIndex, table.OID) {
		class, _ := d.getObject(pgClass, source.getOID(indexOID))
		// An exclusion constraint always has the name of its index.
		if index := slices.IndexFunc(constraints, func(constraint schema.Constraint) bool {
			return constraint.Kind == schema.ConstraintExclusion && constraint.Name == class.getString(className)
		}); index >= 0 {
			constraints[index].ExpressionDigest = digestIndexOptions(&source, exclusionOperators[constraints[index].OID])
			constraints[index].ConstantsDigest = digestIndex(&source, 4)
		}
		if source.getBool(indexIsUnique) && source.getBool(indexIsValid) && !source.getBool(indexIsPrimary) && !isPlainIndex(&source) {
			constraints = append(constraints, schema.Constraint{
				OID: source.getOID(indexOID), Name: class.getString(className), Kind: schema.ConstraintUniqueIndex,
				ExpressionDigest: digestIndexOptions(&source, nil), ConstantsDigest: digestIndex(&source, 4),
			})
		} else if !source.getBool(indexIsUnique) && !source.getBool(indexIsExclusion) && (class.getOID(classAccessMethod) != btreeAccessMethodOID || !isPlainIndex(&source)) {
			constraints = append(constraints, schema.Constraint{
				OID: source.getOID(indexOID), Name: class.getString(className), Kind: schema.ConstraintOtherIndex,
				ExpressionDigest: digestIndex(&source, 0), ConstantsDigest: digestIndex(&source, 4) ^ uint32(class.getOID(classAccessMethod)),
			})
		}
	}
	slices.SortStableFunc(constraints, func(a, b schema.Constraint) int { return cmp.Compare(a.Name, b.Name) })
	return constraints
}

// digestIndex is schema.DigestIndex for a pg_index row. It returns 0 if an expression is unknown.
func digestIndex(index *fields, offset int) uint32 {
	if len(index[indexPredicate]) == 1 || slices.Contains(getKeyColumns(index), 0) && len(index[indexExpressions]) <= 1 {
		return 0
	}
	return schema.DigestIndex(index[indexColumns], index[indexExpressions], index[indexPredicate], offset)
}

// digestIndexOptions returns the ExpressionDigest of a unique index or an exclusion constraint.
func digestIndexOptions(index *fields, operators []pg.OID) uint32 {
	options := schema.IndexOptions{IsDeferrable: !index.getBool(indexIsImmediate), HasEqualNulls: index.getBool(indexHasEqualNulls), ExclusionOperators: operators}
	return options.ExtendDigest(digestIndex(index, 0))
}
