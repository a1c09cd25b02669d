package catalog

import (
	"cmp"
	"slices"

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
			publication.Tables = append(publication.Tables, schema.PublishedTable{
				OID: member.getOID(memberOID), Filter: member.getString(memberFilter), Columns: member.getVector(memberColumns),
			})
		}
		publications = append(publications, publication)
	}
	slices.SortStableFunc(publications, func(a, b schema.Publication) int { return cmp.Compare(a.Name, b.Name) })
	return publications
}
