package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

var actionFields = map[int]schema.Action{
	publicationHasInsert: schema.ActionInsert, publicationHasUpdate: schema.ActionUpdate,
	publicationHasDelete: schema.ActionDelete, publicationHasTruncate: schema.ActionTruncate,
}

func isPublicationCatalog(id catalogID) bool {
	return id == pgPublication || id == pgPublicationRel || id == pgPublicationNamespace
}

// buildPublications returns all publications, sorted by name.
func (v view) buildPublications() []schema.Publication {
	var publications []schema.Publication
	for _, source := range v.listRows(pgPublication, 0) {
		publication := schema.Publication{
			Name: source.getString(publicationName), IsAllTables: source.getBool(publicationIsAllTables),
			IsViaRoot: source.getBool(publicationIsViaRoot), HasStoredGenerated: source.getByte(publicationGenerated) == 's',
		}
		for field, action := range actionFields {
			if source.getBool(field) {
				publication.Actions |= action
			}
		}
		for _, member := range v.listRows(pgPublicationNamespace, source.getOID(publicationOID)) {
			publication.Namespaces = append(publication.Namespaces, member.getOID(memberOID))
		}
		for _, member := range v.listRows(pgPublicationRel, source.getOID(publicationOID)) {
			if member.getBool(memberIsExcepted) {
				publication.ExceptedTables = append(publication.ExceptedTables, member.getOID(memberOID))
				continue
			}
			publication.Tables = append(publication.Tables, schema.PublishedTable{
				OID: member.getOID(memberOID), Filter: member.getString(memberFilter), Columns: member.getVector(memberColumns),
			})
		}
		publications = append(publications, publication)
	}
	slices.SortStableFunc(publications, func(a, b schema.Publication) int { return cmp.Compare(a.Name, b.Name) })
	return publications
}

// GetPublications returns the committed publications, sorted by name.
func (m *Mirror) GetPublications() []schema.Publication { return m.publications }

// publishedCache holds the results of IsPublished for one generation of the mirror.
type publishedCache struct {
	generation uint64
	results    map[pg.OID]bool
	recent     frontCache[pg.OID, bool]
}

// IsPublished reports whether a committed publication contains a table or a partition ancestor of it.
func (m *Mirror) IsPublished(oid pg.OID) bool {
	if m.published.results == nil || m.published.generation != m.generation {
		m.published = publishedCache{generation: m.generation, results: map[pg.OID]bool{}}
	}
	if isPublished, isCached := m.published.recent.find(oid, oid); isCached {
		return isPublished
	}
	isPublished, isCached := m.published.results[oid]
	if !isCached {
		isPublished = m.committed.isInAnyPublication(m.publications, oid)
		m.published.results[oid] = isPublished
	}
	m.published.recent.put(oid, oid, isPublished)
	return isPublished
}

// IsPublishedFor is like IsPublished, and is also true if a committed publication contains the table as a
// top-level transaction sees it, such as a partition that it has created.
func (m *Mirror) IsPublishedFor(oid pg.OID, topLevelXID pg.XID) bool {
	if isPublished := m.IsPublished(oid); isPublished || !m.HasChanges(topLevelXID) {
		return isPublished
	}
	visible := m.getDescriptors(topLevelXID)
	isPublished, isCached := visible.recentPublished.find(oid, oid)
	if !isCached {
		isPublished = visible.isInAnyPublication(m.publications, oid)
		visible.recentPublished.put(oid, oid, isPublished)
	}
	return isPublished
}

// FindToastOwner returns the relation that has a TOAST relation, as a top-level transaction sees it, or 0.
// PostgreSQL names that relation after the OID of its owner.
func (m *Mirror) FindToastOwner(toastOID pg.OID, topLevelXID pg.XID) pg.OID {
	visible := m.getDescriptors(topLevelXID)
	class, _ := visible.getObject(pgClass, toastOID)
	oid, _ := strconv.ParseUint(strings.TrimPrefix(class.getString(className), "pg_toast_"), 10, 32)
	if owner := visible.getRelation(pg.OID(oid)); owner != nil && (owner.Kind == KindIgnored || owner.ToastOID == toastOID || owner.OID != pg.OID(oid)) {
		return owner.OID // differs from oid for a transient heap
	}
	return 0
}

func (d *descriptors) isInAnyPublication(publications []schema.Publication, oid pg.OID) bool {
	return slices.ContainsFunc(publications, func(publication schema.Publication) bool { return d.containsTable(&publication, oid) })
}

func (d *descriptors) containsTable(publication *schema.Publication, oid pg.OID) bool {
	if !isTable(d.getRelation(oid)) {
		return publication.IsAllTables // it exists only inside a transaction
	}
	for range maxSkippedAncestors {
		relation := d.getRelation(oid)
		_, isListed := slices.BinarySearchFunc(publication.Tables, oid, func(table schema.PublishedTable, oid pg.OID) int { return cmp.Compare(table.OID, oid) })
		if isListed || slices.Contains(publication.Namespaces, relation.Namespace) {
			return true
		}
		if !isTable(d.getRelation(relation.Parent)) {
			break
		}
		oid = relation.Parent
	}
	return publication.IsAllTables && !slices.Contains(publication.ExceptedTables, oid)
}
