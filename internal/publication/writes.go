package publication

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// Writes describes the statements on the publisher that can change a target's rows in the slice.
type Writes struct {
	// RowCondition is an SQL condition for the rows in the slice, printed under the settings of the connection.
	RowCondition string
	// ParentActions has the actions that a result of ListParentWrites covers.
	ParentActions schema.Action
	// TruncatedSources has the sources whose TRUNCATE is published and can remove such rows.
	TruncatedSources []*schema.Table
}

// ParentWrites has the actions that are published for each present and future partition of a parent, and not for its own parent.
type ParentWrites struct {
	Table   *schema.Table
	Actions schema.Action
}

// ListParentWrites returns the published parents that have such actions, sorted by name.
func ListParentWrites(state *schema.State, publications []string) (parents []ParentWrites) {
	selected, _ := selectPublications(state, publications) // ResolveSlice reports the error
	for _, parent := range resolveParents(state, selected) {
		if actions := collectTreeActions(state, selected, parent.relation) &^ collectParentActions(state, selected, parent.relation); actions != 0 {
			parents = append(parents, ParentWrites{Table: parent.relation.Table, Actions: actions})
		}
	}
	slices.SortFunc(parents, func(a, b ParentWrites) int { return compareNames(a.Table.Name, b.Table.Name) })
	return parents
}

func collectParentActions(state *schema.State, publications []*schema.Publication, relation schema.Relation) schema.Action {
	parent, exists := state.Relations.Find(relation.GetVisibleParent())
	if !exists {
		return 0
	}
	return collectTreeActions(state, publications, parent)
}

// DescribeWrites takes the publications of ResolveSlice. It reads the target's row filters through conn, a connection to the publisher.
func (t *Target) DescribeWrites(ctx context.Context, conn *pgx.Conn, publications []string) (writes Writes, err error) {
	selected, _ := selectPublications(t.state, publications)
	writes.ParentActions = collectParentActions(t.state, selected, t.members[t.Table.OID])
	for _, source := range t.Sources {
		if source.Actions&schema.ActionTruncate != 0 && !t.isOutsideSlice(source.Table.OID) {
			writes.TruncatedSources = append(writes.TruncatedSources, source.Table)
		}
	}
	writes.RowCondition, err = t.readCondition(ctx, conn)
	return writes, err
}
