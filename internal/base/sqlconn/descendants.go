package sqlconn

// FormatTreeClause returns a WITH clause for the relation tree (member), which has the OIDs that rootsSQL
// selects, and those of their partitions and inheritance children at every level.
func FormatTreeClause(rootsSQL string) string {
	return "WITH RECURSIVE tree (member) AS (SELECT " + rootsSQL + " UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)"
}
