package catalog

import (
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

var (
	locationPattern = regexp.MustCompile(` :(?:location|list_start|list_end) -?\d+`)
	constantPattern = regexp.MustCompile(`:constvalue \d+ \[[^]]*\]`)
)

// digestExpression returns the stored form of a node tree: its checksum, followed by that of its constants.
func digestExpression(tree []byte) []byte {
	if len(tree) == 0 {
		return nil
	}
	digests := binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(locationPattern.ReplaceAll(tree, nil)))
	return binary.LittleEndian.AppendUint32(digests, crc32.ChecksumIEEE(slices.Concat(constantPattern.FindAll(tree, -1)...)))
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
		if digests := source[constraintExpression]; len(digests) == 8 {
			constraint.ExpressionDigest = binary.LittleEndian.Uint32(digests)
			constraint.ConstantsDigest = binary.LittleEndian.Uint32(digests[4:])
		}
		if slices.Contains([]schema.ConstraintKind{schema.ConstraintCheck, schema.ConstraintForeignKey, schema.ConstraintExclusion}, constraint.Kind) {
			constraints = append(constraints, constraint)
		}
	}
	for _, source := range d.listRows(pgIndex, table.OID) {
		class, _ := d.getObject(pgClass, source.getOID(indexOID))
		if source.getBool(indexIsUnique) && source.getBool(indexIsValid) && !source.getBool(indexIsPrimary) && !isPlainIndex(&source) {
			constraints = append(constraints, schema.Constraint{OID: source.getOID(indexOID), Name: class.getString(className), Kind: schema.ConstraintUniqueIndex})
		}
	}
	slices.SortStableFunc(constraints, func(a, b schema.Constraint) int { return cmp.Compare(a.Name, b.Name) })
	return constraints
}
