package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"regexp"
	"slices"

	"pgfanout/internal/format/schema"
)

// maxExpressionSize is the largest stored size, without the varlena header, of a node tree that has digests. A
// larger one can be out of line, where only SQL could read it.
const maxExpressionSize = 1500

// The layout of the result of digestExpression.
const structureDigestOffset, digestsSize = 8, 12

var (
	// tokenPattern omits locations and types, and castPattern the casts without a function. ALTER COLUMN TYPE prints and
	// parses an expression again, which moves those even if the type stays the same.
	tokenPattern    = regexp.MustCompile(`\{\w+|:(?:opno|funcid|op|boolop|useOr|nulltesttype|booltesttype|varattno|fieldnum|collOid) \w+|` + constantPattern.String())
	castPattern     = regexp.MustCompile(`\{(?:RELABELTYPE|ARRAYCOERCEEXPR|CASETESTEXPR)`)
	constantPattern = regexp.MustCompile(`:constvalue \d+ \[[^]]*\]`)
)

// digestExpression returns the stored form of a node tree: its checksum, that of its constants, and one without its column numbers.
// An unknown tree is one byte, as every index predicate is in a version 2 checkpoint.
func digestExpression(tree []byte) []byte {
	if len(tree) == 0 {
		return []byte{1}
	}
	tokens := tokenPattern.FindAll(castPattern.ReplaceAll(tree, nil), -1)
	structure := slices.DeleteFunc(slices.Clone(tokens), func(token []byte) bool { return bytes.HasPrefix(token, []byte(":varattno")) })
	var digests []byte
	for _, parts := range [][][]byte{tokens, constantPattern.FindAll(tree, -1), structure} {
		digests = binary.LittleEndian.AppendUint32(digests, crc32.ChecksumIEEE(slices.Concat(parts...)))
	}
	return digests
}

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
	for _, source := range sources {
		constraint := schema.Constraint{
			OID: source.getOID(constraintOID), Name: source.getString(constraintName), Kind: schema.ConstraintKind(source.getByte(constraintKind)),
			Domain: source.getOID(constraintDomain), Columns: source.getVector(constraintColumns),
		}
		if digests := source[constraintExpression]; len(digests) == digestsSize {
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
			constraints[index].ExpressionDigest, constraints[index].ConstantsDigest = digestIndex(&source, 0), digestIndex(&source, 4)
		}
		if source.getBool(indexIsUnique) && source.getBool(indexIsValid) && !source.getBool(indexIsPrimary) && !isPlainIndex(&source) {
			constraints = append(constraints, schema.Constraint{
				OID: source.getOID(indexOID), Name: class.getString(className), Kind: schema.ConstraintUniqueIndex,
				ExpressionDigest: digestIndex(&source, 0), ConstantsDigest: digestIndex(&source, 4),
			})
		} else if !source.getBool(indexIsUnique) && !source.getBool(indexIsExclusion) && (class.getOID(classAccessMethod) != btreeAccessMethodOID || !isPlainIndex(&source)) {
			constraints = append(constraints, schema.Constraint{
				OID: source.getOID(indexOID), Name: class.getString(className), Kind: schema.ConstraintOtherIndex,
				ConstantsDigest: digestIndex(&source, 4) ^ uint32(class.getOID(classAccessMethod)),
			})
		}
	}
	slices.SortStableFunc(constraints, func(a, b schema.Constraint) int { return cmp.Compare(a.Name, b.Name) })
	return constraints
}

// digestIndex returns a checksum of the columns of an index, and of the digests of its expressions from offset on.
// It returns 0 if an expression is unknown.
func digestIndex(index *fields, offset int) uint32 {
	if len(index[indexPredicate]) == 1 || slices.Contains(getKeyColumns(index), 0) && len(index[indexExpressions]) <= 1 {
		return 0
	}
	data := slices.Clone(index[indexColumns])
	for _, digests := range [][]byte{index[indexExpressions], index[indexPredicate]} {
		data = append(data, digests[min(offset, len(digests)):min(structureDigestOffset, len(digests))]...)
	}
	return crc32.ChecksumIEEE(data)
}
