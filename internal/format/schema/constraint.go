package schema

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// ConstraintKind is pg_constraint.contype, or a kind of index.
type ConstraintKind uint8

// The kinds of Constraint.
const (
	ConstraintCheck       ConstraintKind = 'c'
	ConstraintForeignKey  ConstraintKind = 'f'
	ConstraintExclusion   ConstraintKind = 'x'
	ConstraintNotNull     ConstraintKind = 'n' // of a domain, whose OID it has; it has no name
	ConstraintUniqueIndex ConstraintKind = 'i' // one with an expression, a predicate or other options that Index lacks
	ConstraintOtherIndex  ConstraintKind = 'o' // the same if it is not unique; it restricts only the types of its columns
)

// Constraint identifies a constraint that a subscriber can drop or rename, but not create.
type Constraint struct {
	OID     pg.OID // ALTER COLUMN TYPE assigns a new one
	Name    string
	Kind    ConstraintKind
	Domain  pg.OID  // 0 for a constraint of the table
	Columns []int16 // attnums; nil if unknown
	// The digests are checksums of the expression of a CHECK or an index, and of its constants. They are 0 for a very long one.
	// The constants of a foreign key are the table and the columns that it references. Those of a ConstraintOtherIndex include its access method.
	ExpressionDigest, ConstantsDigest uint32
	IsUnenforced                      bool // a CHECK that is NOT ENFORCED
}

// kindIsUnenforced is a flag in the encoded ConstraintKind.
const kindIsUnenforced = 0x80

func appendConstraint(dst []byte, constraint Constraint) []byte {
	if constraint.IsUnenforced {
		constraint.Kind |= kindIsUnenforced
	}
	dst = codec.AppendInteger(codec.AppendBytes(codec.AppendInteger(dst, constraint.OID), constraint.Name), constraint.Kind)
	dst = codec.AppendList(codec.AppendInteger(dst, constraint.Domain), constraint.Columns, codec.AppendInteger)
	return codec.AppendInteger(codec.AppendInteger(dst, constraint.ExpressionDigest), constraint.ConstantsDigest)
}

func readConstraint(r *codec.Reader) Constraint {
	constraint := Constraint{
		OID: codec.ReadInteger[pg.OID](r), Name: r.ReadString(), Kind: codec.ReadInteger[ConstraintKind](r),
		Domain: codec.ReadInteger[pg.OID](r), Columns: codec.ReadList(r, codec.ReadInteger[int16]),
		ExpressionDigest: codec.ReadInteger[uint32](r), ConstantsDigest: codec.ReadInteger[uint32](r),
	}
	constraint.IsUnenforced = constraint.Kind&kindIsUnenforced != 0
	constraint.Kind &^= kindIsUnenforced
	return constraint
}
