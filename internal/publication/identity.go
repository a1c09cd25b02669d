package publication

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// firstGeneratedIdentityVersion is the major version from which a replica identity must not contain an unpublished generated column.
const firstGeneratedIdentityVersion = 18

// permitsFullIdentity reports whether the publisher would still accept UPDATE and DELETE of a table under REPLICA
// IDENTITY FULL. It does not if any publication of those actions has a column list for it, or omits a generated column.
func permitsFullIdentity(state *schema.State, oid pg.OID) bool {
	relation, exists := state.Relations.Find(oid)
	return exists && !slices.ContainsFunc(state.Publications, func(publication schema.Publication) bool {
		target := resolveRules(state, []string{publication.Name}, oid)
		return target != nil && publication.Actions&(schema.ActionUpdate|schema.ActionDelete) != 0 &&
			(target.hasColumnList || state.Database.MajorVersion >= firstGeneratedIdentityVersion && len(target.Table.Columns) < len(relation.Table.Columns))
	})
}

// removeHarmfulRemedy removes REPLICA IDENTITY FULL from a failure of a source, unless all states permit it.
func removeHarmfulRemedy(cause *failure.Error, source pg.OID, states ...*schema.State) *failure.Error {
	if cause.Code != failure.CodeReplicaIdentity || cause.RepairSQL == "" ||
		!slices.ContainsFunc(states, func(state *schema.State) bool { return !permitsFullIdentity(state, source) }) {
		return cause
	}
	return cause.WithRepairSQL("")
}
