package publication

import (
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/rowfilter"
)

// Interest describes the rows of one descriptor and kind that can have an effect on a Filter or on its output.
// The zero value stands for all rows.
type Interest struct {
	IsEmpty bool
	// KeySet, unless nil, excludes each row whose old and new tuples have data outside the set.
	KeySet *rowfilter.KeySet
}

// GetInterestVersion returns a number that changes whenever the results of GetInterest may.
func (c *routeCache) GetInterestVersion() int { return c.version }

// GetInterest applies to Commit entries that have only rows. Call it between entries. It changes nothing, and so
// isKnown is false until the filter has processed a row of the descriptor.
func (f *Filter) GetInterest(id schema.TableID, kind entry.MessageKind) (_ Interest, isKnown bool) {
	r := f.routes[id]
	if r == nil {
		return Interest{IsEmpty: f.isRejected(id)}, f.isRejected(id)
	}
	switch rule := r.getRule(kind); {
	case !rule.isPublished:
		return Interest{IsEmpty: true}, true
	case rule.err != nil || rule.predicate == nil:
		return Interest{}, true
	case f.isNarrowed[r.target.Table.OID], kind == entry.MessageDelete && r.target.hasOtherRows, // processRow acts on a rejected row
		kind != entry.MessageInsert && f.earlierTargets[r.target.Table.Name] != nil:
		return Interest{}, true
	default:
		return Interest{KeySet: rule.predicate.GetKeySet()}, true
	}
}

func (r *route) getRule(kind entry.MessageKind) *rule {
	switch kind {
	case entry.MessageUpdate:
		return &r.update
	case entry.MessageDelete:
		return &r.delete
	default:
		return &r.insert
	}
}
