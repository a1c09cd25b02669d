package publication

import "pgfanout/internal/format/schema"

// listRelatives returns schema.TableChange.Relatives for an entering target. partitions are those that its change lists.
func listRelatives(state *schema.State, target *Target, partitions []schema.Partition) (relatives []schema.Relative) {
	for _, ancestor := range listAncestors(state, target.members[target.Table.OID])[1:] {
		relatives = append(relatives, schema.NewRelative(target.Table, ancestor.Table))
	}
	for _, partition := range partitions {
		relatives = append(relatives, schema.NewRelative(target.Table, target.members[partition.OID].Table))
	}
	return relatives
}
