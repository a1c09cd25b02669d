// Package publication applies CREATE PUBLICATION to the change log. ResolveSlice computes which
// tables, columns and rows a list of publications selects, and Filter converts log messages into
// the messages of one subscription.
//
// A target is a table as the subscriber sees it. Its sources are the tables whose rows appear under
// its name: itself, or with publish_via_partition_root the leaf partitions below it. A parent is a partitioned
// table above targets.
//
// The package is deterministic: the output for an entry depends only on the entry, the schema.State
// and the excluded tables, so a stream can resume at any entry on any relay.
package publication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// ResolveSlice returns the targets of the named publications, sorted by name. If a publication does
// not exist, it returns an error and the targets of the others. See also Table.Check.
func ResolveSlice(state *schema.State, publications []string) ([]Target, error) {
	selected, err := selectPublications(state, publications)
	targets := resolveTargets(state, selected)
	byOID := make(map[pg.OID]*Target, len(targets))
	for index := range targets {
		byOID[targets[index].Table.OID] = &targets[index]
	}
	for _, target := range byOID {
		target.state = state
		target.inheritance = target.listInheritance(func(oid pg.OID) *Target { return byOID[oid] }, schema.LinkAdded)
	}
	return targets, err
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

// CheckPublications returns an error that names those of publications which state lacks, or nil.
func CheckPublications(state *schema.State, publications []string) error {
	_, err := selectPublications(state, publications)
	return err
}

func selectPublications(state *schema.State, publications []string) ([]*schema.Publication, error) {
	var selected []*schema.Publication
	var errs []error
	for _, name := range publications {
		index := slices.IndexFunc(state.Publications, func(p schema.Publication) bool { return p.Name == name })
		if index < 0 && isAlias(name) {
			continue
		} else if index < 0 {
			errs = append(errs, failure.New(failure.CodeMissingPublication, "publication %s does not exist", pg.QuoteIdentifier(name)))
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
	members := map[pg.OID]map[pg.OID]schema.Relation{}
	for oid, relation := range state.Relations.All() {
		member := resolveMembership(state, publications, relation)
		if len(member.publications) == 0 {
			continue
		}
		if members[member.target] == nil {
			members[member.target] = map[pg.OID]schema.Relation{}
		}
		members[member.target][oid] = relation
		if member.target == oid {
			target := newTarget(&database, relation, member.publications)
			target.isListed = member.isListed
			targets = append(targets, target)
		}
		if !relation.IsPartitioned {
			sources[member.target] = append(sources[member.target], Source{relation.Table, member.actions, relation.IsNonHeap})
		}
	}
	for index := range targets {
		targets[index].members = members[targets[index].Table.OID]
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
	isListed     bool                  // a publication names the relation or an ancestor
	actions      schema.Action         // of every publication that contains the relation
	publications []*schema.Publication // those that publish it as target; they supply filters and column lists
}

func resolveMembership(state *schema.State, publications []*schema.Publication, relation schema.Relation) membership {
	ancestors := listAncestors(state, relation)
	var member membership
	targetLevel := -1
	for _, publication := range publications {
		level := findListedLevel(publication, ancestors)
		if level < 0 || (relation.IsPartitioned && !publication.IsViaRoot) {
			continue
		}
		member.isListed = member.isListed || !coversNamespace(publication, ancestors[level])
		if !publication.IsViaRoot {
			level = 0
		}
		member.actions |= publication.Actions
		if level > targetLevel {
			targetLevel = level
			member.target = ancestors[level].Table.OID
			member.publications = nil
		}
		if level == targetLevel {
			member.publications = append(member.publications, publication)
		}
	}
	return member
}

// collectTreeActions returns the actions of the publications that contain a relation or one of its ancestors.
func collectTreeActions(state *schema.State, publications []*schema.Publication, relation schema.Relation) (actions schema.Action) {
	ancestors := listAncestors(state, relation)
	for _, publication := range publications {
		if findListedLevel(publication, ancestors) >= 0 {
			actions |= publication.Actions
		}
	}
	return actions
}

// findListedLevel returns the index of the highest of ancestors that a publication contains, or -1.
func findListedLevel(publication *schema.Publication, ancestors []schema.Relation) int {
	level := len(ancestors) - 1
	if slices.Contains(publication.ExceptedTables, ancestors[level].Table.OID) {
		return -1
	}
	for level >= 0 && !isListed(publication, ancestors[level]) {
		level--
	}
	return level
}

// listAncestors returns the relation, followed by its partition ancestors from the nearest to the root.
func listAncestors(state *schema.State, relation schema.Relation) []schema.Relation {
	ancestors := []schema.Relation{relation}
	for len(ancestors) < state.Relations.Len() {
		parent, exists := state.Relations.Find(ancestors[len(ancestors)-1].Parent)
		if !exists {
			break
		}
		ancestors = append(ancestors, parent)
	}
	return ancestors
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
