// Package publication applies CREATE PUBLICATION to the change log. ResolveSlice computes which
// tables, columns and rows a list of publications selects, and Filter converts log messages into
// the messages of one subscription.
//
// A target is a table as the subscriber sees it. Its sources are the tables whose rows appear under
// its name: itself, or with publish_via_partition_root the leaf partitions below it.
//
// The package is deterministic: the output for an entry depends only on the entry, the schema.State
// and the excluded tables, so a stream can resume at any entry on any relay.
package publication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/datum"
	"pgfanout/internal/pg"
	"pgfanout/internal/schema"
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
	// IsExact reports whether the stream keeps the table equal to a fresh copy, which requires that
	// every action is published and that all of them use CopyFilters.
	IsExact bool

	relation           *schema.Table // with all columns
	database           *schema.Database
	actionFilters      map[schema.Action][]RowFilter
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

// ResolveSlice returns the targets of the named publications, sorted by name. If a publication does
// not exist, it returns an error and the targets of the others. See also Target.Check.
func ResolveSlice(state *schema.State, publications []string) ([]Target, error) {
	selected, err := selectPublications(state, publications)
	return resolveTargets(state, selected), err
}

// EncodeNames converts the names of publications from UTF-8 to the encoding of state.
func EncodeNames(state *schema.State, publications []string) ([]string, error) {
	names := make([]string, len(publications))
	for index, name := range publications {
		encoded, err := datum.FromUTF8(state.Database.Encoding, name)
		if err != nil {
			return nil, fmt.Errorf("publication name %q: %w", name, err)
		}
		names[index] = string(encoded)
	}
	return names, nil
}

func selectPublications(state *schema.State, publications []string) ([]*schema.Publication, error) {
	var selected []*schema.Publication
	var errs []error
	for _, name := range publications {
		index := slices.IndexFunc(state.Publications, func(p schema.Publication) bool { return p.Name == name })
		if index < 0 {
			errs = append(errs, fmt.Errorf("publication %s does not exist: create it on the publisher or remove it "+
				"from the subscription, then run `pgfanout resync NAME`", pg.QuoteIdentifier(name)))
			continue
		}
		selected = append(selected, &state.Publications[index])
	}
	return selected, errors.Join(errs...)
}

func resolveTargets(state *schema.State, publications []*schema.Publication) []Target {
	var targets []Target
	database := state.Database // a copy, so that a target does not retain state
	sources := map[pg.OID][]Source{}
	for oid, relation := range state.Relations {
		member := resolveMembership(state, publications, relation)
		if len(member.publications) == 0 {
			continue
		}
		if member.target == oid {
			targets = append(targets, newTarget(&database, relation, member.publications))
		}
		if !relation.IsPartitioned {
			sources[member.target] = append(sources[member.target], Source{relation.Table, member.actions, relation.IsNonHeap})
		}
	}
	for index := range targets {
		targets[index].setSources(sources[targets[index].Table.OID])
	}
	slices.SortFunc(targets, func(a, b Target) int { return compareNames(a.Table.Name, b.Table.Name) })
	return targets
}

func compareNames(a, b schema.TableName) int {
	return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
}

// membership tells how a list of publications publishes one relation.
type membership struct {
	target       pg.OID
	actions      schema.Action         // of every publication that contains the relation
	publications []*schema.Publication // those that publish it as target; they supply filters and column lists
}

func resolveMembership(state *schema.State, publications []*schema.Publication, relation schema.Relation) membership {
	lineage := getLineage(state, relation)
	var member membership
	targetLevel := -1
	for _, publication := range publications {
		level := len(lineage) - 1
		for level >= 0 && !isListed(publication, lineage[level]) {
			level--
		}
		if level < 0 || (relation.IsPartitioned && !publication.IsViaRoot) {
			continue
		}
		if !publication.IsViaRoot {
			level = 0
		}
		member.actions |= publication.Actions
		if level > targetLevel {
			targetLevel, member.target, member.publications = level, lineage[level].Table.OID, nil
		}
		if level == targetLevel {
			member.publications = append(member.publications, publication)
		}
	}
	return member
}

// getLineage returns the relation, followed by its partition ancestors from the nearest to the root.
func getLineage(state *schema.State, relation schema.Relation) []schema.Relation {
	lineage := []schema.Relation{relation}
	for len(lineage) < len(state.Relations) {
		parent, exists := state.Relations[lineage[len(lineage)-1].Parent]
		if !exists {
			break
		}
		lineage = append(lineage, parent)
	}
	return lineage
}

func isListed(publication *schema.Publication, relation schema.Relation) bool {
	_, hasEntry := findEntry(publication, relation)
	return hasEntry || coversNamespace(publication, relation)
}

func coversNamespace(publication *schema.Publication, relation schema.Relation) bool {
	return publication.IsAllTables || slices.Contains(publication.Namespaces, relation.Namespace)
}

// findEntry returns the relation's own row of pg_publication_rel, or a zero value.
func findEntry(publication *schema.Publication, relation schema.Relation) (schema.PublishedTable, bool) {
	index, exists := slices.BinarySearchFunc(publication.Tables, relation.Table.OID,
		func(table schema.PublishedTable, oid pg.OID) int { return cmp.Compare(table.OID, oid) })
	if !exists {
		return schema.PublishedTable{}, false
	}
	return publication.Tables[index], true
}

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
		columns := slices.DeleteFunc(slices.Clone(t.relation.Columns), func(column schema.Column) bool {
			if published.Columns != nil {
				return !slices.Contains(published.Columns, column.Number)
			}
			return !isPublishedWithoutList(column, publication.HasStoredGenerated)
		})
		if index == 0 {
			selected, t.hasColumnList, t.hasStoredGenerated = columns, published.Columns != nil, publication.HasStoredGenerated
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
	t.IsExact = commonActions&t.Actions == schema.AllActions && !slices.ContainsFunc(rowActions, func(action schema.Action) bool {
		return !areFiltersEqual(t.actionFilters[action], t.CopyFilters)
	})
}

// Check returns the reason why the target cannot be replicated, with the remedy, or nil.
func (t *Target) Check() error {
	if table := t.findNonHeapSource(); table != nil {
		return fmt.Errorf("table %s has a table access method other than heap, whose changes cannot be decoded: on the publisher, "+
			"run ALTER TABLE %s SET ACCESS METHOD heap, or remove the table from the publication", table.Name, table.Name.Quote())
	}
	return t.newRoute(Source{Table: t.relation, Actions: t.Actions}, t.relation, false).getError()
}

// findNonHeapSource returns a source whose table access method is not heap, or nil.
func (t *Target) findNonHeapSource() *schema.Table {
	for _, source := range t.Sources {
		if source.isNonHeap {
			return source.Table
		}
	}
	return nil
}

// CheckIdentity returns the reason why a published UPDATE or DELETE would stop the subscription,
// with the remedy, or nil.
func (t *Target) CheckIdentity() error {
	for _, source := range t.Sources {
		route := t.newRoute(source, source.Table, false)
		if err := cmp.Or(route.update.identityErr, route.delete.identityErr); err != nil {
			return err
		}
	}
	return nil
}
