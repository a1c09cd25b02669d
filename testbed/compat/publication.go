package compat

import (
	"fmt"
	"slices"
)

// publicationSetup creates the publications. The second subscription has all but "everything".
const publicationSetup = `
	CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root = %t);
	CREATE PUBLICATION leaves; CREATE PUBLICATION more_leaves; CREATE PUBLICATION schemas;
	CREATE PUBLICATION roots WITH (publish_via_partition_root = true);
	CREATE PUBLICATION additions WITH (publish = 'insert, truncate');
	CREATE PUBLICATION changes WITH (publish = 'update, delete');
	CREATE TABLE anchor (id int PRIMARY KEY); ALTER PUBLICATION leaves ADD TABLE anchor`

var filteredPublications = []string{"leaves", "more_leaves", "schemas", "roots", "additions", "changes"}

// buildUnpublish removes a table and its partitions from the publications that list them.
func buildUnpublish(t *table) string {
	return fmt.Sprintf(`DO $body$ DECLARE command text; BEGIN FOR command IN
		SELECT format('ALTER PUBLICATION %%I DROP TABLE ONLY %%s', pubname, prrelid::regclass)
		FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
		WHERE prrelid IN (SELECT relid FROM pg_partition_tree(%[1]s) UNION SELECT %[1]s)
		LOOP EXECUTE command; END LOOP; END $body$; `, t.quoteRegclass())
}

// generatePublish adds a table to the filtered subscription's publications, so that together they
// publish all of its changes. columns lists those that exist.
func (s *script) generatePublish(t *table, columns []*column) string {
	addTable := func(publication, name, columnList, filter string) string {
		return fmt.Sprintf("ALTER PUBLICATION %s ADD TABLE %s %s %s; ", publication, name, columnList, filter)
	}
	name := t.quoteName()
	columnList := s.generateColumnList(t, columns)
	filter := s.generateFilter(t, columns)
	switch {
	case t.isPartitioned && t.isViaRoot:
		return addTable("roots", name, columnList, filter)
	case t.isPartitioned && drawPercent(s.random, 50):
		return addTable("leaves", name, "", "")
	case t.isPartitioned:
		return addTable("leaves", t.quotePartition(0), columnList, filter)
	case drawPercent(s.random, 20):
		return addTable("leaves", name, columnList, filter) + addTable("more_leaves", name, columnList, s.generateFilter(t, columns))
	case drawPercent(s.random, 15):
		return addTable("additions", name, columnList, filter) + addTable("changes", name, columnList, filter)
	default:
		return addTable(chooseItem(s.random, "leaves", "roots"), name, columnList, filter)
	}
}

// generateColumnList returns no list for a case whose schema is published, as the lists would differ.
func (s *script) generateColumnList(t *table, columns []*column) string {
	if t.identity.isFull() || s.publishesSchema || drawPercent(s.random, 60) {
		return ""
	}
	isOmitted := func(c *column) bool { return c.name == "doubled" || c.isPayload && drawPercent(s.random, 40) }
	return "(" + formatColumns(slices.DeleteFunc(slices.Clone(columns), isOmitted), (*column).quoteName) + ")"
}

func (s *script) generateFilter(t *table, columns []*column) string {
	conditions := []string{"region = 1", "region IN (0, 2)", "region <> 2", "region % 2 = 1", "region BETWEEN 1 AND 2", "NULLIF(region, 0) < 3"}
	for _, c := range columns {
		switch isIdentity := c == t.columns[0] || t.identity.isFull() && c.generate != nil; {
		case !isIdentity:
		case c.sqlType == "text":
			conditions = append(conditions, "length("+c.quoteName()+") > 3", c.quoteName()+" LIKE '%a%' OR region = 0")
		case slices.Contains([]string{"int4", "int8", "numeric", "float8"}, c.sqlType):
			conditions = append(conditions, c.quoteName()+" > 0", "COALESCE("+c.quoteName()+", 0) < 5 AND region < 3")
		}
	}
	if t.hasPartitionKeys || drawPercent(s.random, 45) {
		return ""
	}
	return "WHERE (" + chooseItem(s.random, conditions...) + ")"
}
