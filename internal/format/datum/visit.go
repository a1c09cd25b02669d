package datum

import (
	"errors"
	"math"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// FirstInfiniteIntervalVersion is the major version from which the two extreme intervals are infinite.
const FirstInfiniteIntervalVersion = 17

// ErrExtremeInterval reports a value whose meaning depends on FirstInfiniteIntervalVersion.
var ErrExtremeInterval = errors.New("an interval has a value that is finite before PostgreSQL 17, and infinite from then on")

// CheckInterval returns ErrExtremeInterval or nil for an interval in send format.
func CheckInterval(data []byte) error {
	if len(data) == 16 && findInfiniteInterval(data) != "" {
		return ErrExtremeInterval
	}
	return nil
}

func findInfiniteInterval(data []byte) string {
	infinity, days := findInfinity(decodeSigned(data[:8]), math.MaxInt64), decodeSigned(data[8:12])
	if days != decodeSigned(data[12:]) || findInfinity(days, math.MaxInt32) != infinity {
		return ""
	}
	return infinity
}

// ContainsType reports whether t, which may be nil, is or contains the type oid.
func ContainsType(t *schema.Type, oid pg.OID) bool {
	return t != nil && (t.OID == oid || ContainsType(t.Element, oid) || slices.ContainsFunc(t.Fields, func(field schema.Field) bool { return ContainsType(field.Type, oid) }))
}

// VisitValues calls visit for each value of the base type oid within data, which is in the send format of t.
func VisitValues(t *schema.Type, data []byte, oid pg.OID, visit func(data []byte) error) (err error) {
	t = t.GetBaseType()
	c := cursor{rest: data}
	visitMember := func(memberType *schema.Type) {
		if value, isNull := c.readPrefixed(); !isNull && err == nil && !c.hasFailed {
			err = VisitValues(memberType, value, oid, visit)
		}
	}
	switch {
	case t.OID == oid:
		return visit(data)
	case t.Kind == schema.KindComposite:
		c.readBytes(4)
		for _, index := range ListFieldIndexes(t) {
			c.readBytes(4)
			visitMember(t.Fields[index].Type)
		}
	case readContainerHeader(&c, t):
		for len(c.rest) > 0 && !c.hasFailed {
			visitMember(t.Element)
		}
	}
	return err
}

// readContainerHeader advances c to the first member of an array, range or multirange, and is false for another type.
func readContainerHeader(c *cursor, t *schema.Type) bool {
	switch t.Kind {
	case schema.KindArray:
		readArrayShape(c)
	case schema.KindRange:
		c.readBytes(1)
	case schema.KindMultirange:
		c.readBytes(4)
	default:
		return false
	}
	return true
}
