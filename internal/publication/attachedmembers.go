package publication

import "pgfanout/internal/format/schema"

// listAttachedMembers returns the elements of schema.TableChange.Members for the new ones of partitions, which are below target.
func listAttachedMembers(previous, target *Target, partitions []schema.Partition) (changes []schema.TableChange) {
	for _, partition := range partitions {
		if previous.members[partition.OID].Table == nil {
			version := &schema.SliceTable{Table: target.describeMember(target.members[partition.OID]).Table}
			changes = append(changes, schema.TableChange{Before: version, After: version, Rows: schema.RowsCopied})
		}
	}
	return changes
}
