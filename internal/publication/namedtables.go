package publication

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ListNamedTables returns the descriptors of targets, and without columns those of the partitions below and the parents above them.
func ListNamedTables(state *schema.State, targets []Target) []*schema.Table {
	var tables []*schema.Table
	isListed := map[pg.OID]bool{}
	for _, target := range targets {
		tables = append(tables, target.Table)
		isListed[target.Table.OID] = true
	}
	for _, target := range targets {
		oids := []pg.OID{target.Table.OID}
		for _, source := range target.Sources {
			oids = append(oids, source.Table.OID)
		}
		for _, oid := range oids {
			for relation, exists := state.Relations.Find(oid); exists; relation, exists = state.Relations.Find(relation.Parent) {
				if !isListed[relation.Table.OID] {
					isListed[relation.Table.OID] = true
					tables = append(tables, &schema.Table{OID: relation.Table.OID, Name: relation.Table.Name})
				}
			}
		}
	}
	return tables
}
