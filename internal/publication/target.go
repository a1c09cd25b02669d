package publication

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Target is one table of a slice.
type Target struct {
	// Table has the name and identity of the published relation, and only its published columns.
	Table         *schema.Table
	IsPartitioned bool
	Sources       []Source      // sorted by OID
	Actions       schema.Action // published for at least one source
	// CopyFilters selects the rows of a copy: those that match any filter, or all if it is nil.
	CopyFilters []RowFilter
	// IsFullyPublished reports whether the stream keeps the table equal to a fresh copy, which requires that
	// every action is published and that all of them use CopyFilters.
	IsFullyPublished bool

	relation           *schema.Table              // with all columns
	members            map[pg.OID]schema.Relation // the relation and the partitions below it
	database           *schema.Database
	actionFilters      map[schema.Action][]RowFilter
	isListed           bool                 // as in schema.TableChange
	inheritance        []schema.Inheritance // set only by ResolveSlice
	state              *schema.State        // set only by ResolveSlice and buildDepartedTarget
	hasOtherRows       bool                 // of a result of intersectTargets: the subscriber also has rows that its filters reject
	storedFilters      []RowFilter          // select all rows of the subscriber, if hasOtherRows
	hasColumnList      bool
	hasStoredGenerated bool
	columnListErr      error
}

// Source is a table that stores rows of a target.
type Source struct {
	Table   *schema.Table
	Actions schema.Action

	isNonHeap bool
}

// RowFilter is the WHERE clause that one publication has for a target.
type RowFilter struct {
	Publication string
	Tree        string // pg_publication_rel.prqual
}

var rowActions = []schema.Action{schema.ActionInsert, schema.ActionUpdate, schema.ActionDelete}

func newTarget(database *schema.Database, relation schema.Relation, publications []*schema.Publication) Target {
	target := Target{
		IsPartitioned: relation.IsPartitioned, CopyFilters: collectFilters(relation, publications),
		relation: relation.Table, database: database, actionFilters: map[schema.Action][]RowFilter{},
	}
	for _, publication := range publications {
		target.Actions |= publication.Actions
	}
	for _, action := range rowActions {
		publishing := slices.DeleteFunc(slices.Clone(publications), func(p *schema.Publication) bool { return p.Actions&action == 0 })
		if filters := collectFilters(relation, publishing); filters != nil {
			target.actionFilters[action] = filters
		}
	}
	target.selectColumns(relation, publications)
	return target
}

// collectFilters returns the filters of the publications, or nil if one of them has none.
func collectFilters(relation schema.Relation, publications []*schema.Publication) []RowFilter {
	var filters []RowFilter
	for _, publication := range publications {
		published, _ := findEntry(publication, relation)
		if published.Filter == "" || coversNamespace(publication, relation) {
			return nil
		}
		filters = append(filters, RowFilter{Publication: publication.Name, Tree: published.Filter})
	}
	return filters
}

// selectColumns sets Table. If the publications disagree, the first one decides and Check fails.
func (t *Target) selectColumns(relation schema.Relation, publications []*schema.Publication) {
	var selected []schema.Column
	for index, publication := range publications {
		published, _ := findEntry(publication, relation)
		isOmitted := func(column schema.Column) bool {
			if published.Columns != nil {
				return !slices.Contains(published.Columns, column.Number)
			}
			return !isPublishedWithoutList(column, publication.HasStoredGenerated)
		}
		columns := t.relation.Columns
		if slices.ContainsFunc(columns, isOmitted) {
			columns = slices.DeleteFunc(slices.Clone(columns), isOmitted)
		}
		if index == 0 {
			selected = columns
			t.hasColumnList = published.Columns != nil
			t.hasStoredGenerated = publication.HasStoredGenerated
		} else if !slices.Equal(columns, selected) {
			t.columnListErr = fmt.Errorf("publications %s and %s publish different columns: make their column lists equal",
				pg.QuoteIdentifier(publications[0].Name), pg.QuoteIdentifier(publication.Name))
		}
	}
	t.Table = t.relation
	if len(selected) < len(t.relation.Columns) {
		t.Table = t.newDescriptor(selected, t.relation)
	}
}

const (
	generatedStored  = 's'
	generatedVirtual = 'v'
)

func isPublishedWithoutList(column schema.Column, hasStoredGenerated bool) bool {
	return column.Generated == 0 || (column.Generated == generatedStored && hasStoredGenerated)
}

// newDescriptor returns a descriptor of the target with the given columns, whose IsKey comes from
// source. It has no identity if the columns do not include the whole key of source.
func (t *Target) newDescriptor(columns []schema.Column, source *schema.Table) *schema.Table {
	table := &schema.Table{OID: t.relation.OID, Name: t.relation.Name, Identity: source.Identity, Columns: columns}
	if source.Identity == schema.IdentityKey && countKeyColumns(columns) < countKeyColumns(source.Columns) {
		table.Identity = schema.IdentityNone
		for index := range columns {
			columns[index].IsKey = false
		}
	}
	return table.Seal()
}

func countKeyColumns(columns []schema.Column) (count int) {
	for _, column := range columns {
		if column.IsKey {
			count++
		}
	}
	return count
}

func (t *Target) setSources(sources []Source) {
	slices.SortFunc(sources, func(a, b Source) int { return cmp.Compare(a.Table.OID, b.Table.OID) })
	t.Sources = sources
	commonActions := schema.AllActions
	for _, source := range sources {
		t.Actions |= source.Actions
		commonActions &= source.Actions
	}
	t.IsFullyPublished = commonActions&t.Actions == schema.AllActions && !slices.ContainsFunc(rowActions, func(action schema.Action) bool {
		return !areFiltersEqual(t.actionFilters[action], t.CopyFilters)
	})
}

// PublishesAllRows reports whether the subscriber follows an action for each of a source's rows in the slice.
func (t *Target) PublishesAllRows(source Source, action schema.Action) bool {
	return source.Actions&action != 0 && areFiltersEqual(t.actionFilters[action], t.CopyFilters)
}

// Check returns the reason why the target cannot be replicated, with the remedy, or nil.
func (t *Target) Check() error {
	if table := t.findNonHeapSource(); table != nil && t.members[table.OID].IsCompressed {
		return fmt.Errorf("table %s is a chunk of a hypertable that TimescaleDB has compressed, whose changes cannot be decoded: on the publisher, "+
			"remove the hypertable's compression policy and run decompress_chunk for its chunks, or remove the table from the publication", table.Name)
	} else if table != nil {
		return fmt.Errorf("table %s has a table access method other than heap, whose changes cannot be decoded: on the publisher, "+
			"run ALTER TABLE %s SET ACCESS METHOD heap, or remove the table from the publication", table.Name, table.Name.Quote())
	}
	return t.newRoute(Source{Table: t.relation, Actions: t.Actions}, t.relation, false).getError()
}

// findNonHeapSource returns a source that has schema.Relation.IsNonHeap, or nil.
func (t *Target) findNonHeapSource() *schema.Table {
	for _, source := range t.Sources {
		if source.isNonHeap {
			return source.Table
		}
	}
	return nil
}

// CheckIdentity returns the reason why a published UPDATE or DELETE would stop the subscription,
// with the remedy, or nil. The target must be a result of ResolveSlice.
func (t *Target) CheckIdentity() error {
	for _, source := range t.Sources {
		route := t.newRoute(source, source.Table, false)
		if err := cmp.Or(route.update.identityErr, route.delete.identityErr); err != nil {
			return removeHarmfulRemedy(failure.FromError(err, failure.CodeUnclassified), source.Table.OID, t.state)
		}
	}
	return nil
}
