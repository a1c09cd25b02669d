package compat

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	// rangeCount is the number of ranges of rangeWidth days that a root can have as partitions.
	rangeCount = 4
	rangeWidth = 10

	hierarchyColumns = "(id int8 NOT NULL, day int NOT NULL, amount int, PRIMARY KEY (id, day))"
)

// hierarchyNames is small, so that tables often take the names of dropped, detached and renamed ones.
var hierarchyNames = []string{"orders", "t0", "t1", "t2", "t3", "t4", "t5"}

// localObjects has the SQL of objects that only a subscriber has, by their names. %[1]s is the qualified name.
var localObjects = map[string]string{
	"own_rows":  "CREATE TABLE %[1]s " + hierarchyColumns + "; INSERT INTO %[1]s VALUES (-1, 1, 1)",
	"own_empty": "CREATE TABLE %[1]s " + hierarchyColumns + "; ALTER TABLE %[1]s OWNER TO portal",
	"own_jobs":  "CREATE TABLE %[1]s (id int8, body text)",
	"own_view":  "CREATE VIEW %[1]s AS SELECT 1 AS id",
	"own_root": "CREATE TABLE %[1]s " + hierarchyColumns + " PARTITION BY RANGE (day); " +
		"CREATE TABLE %[1]s_past PARTITION OF %[1]s FOR VALUES FROM (-9) TO (0); INSERT INTO %[1]s VALUES (-1, -1, 1)",
}

// relation is a table of a hierarchyCase, as the publisher's session sees it.
type relation struct {
	Name          string // qualified
	Parent        string // qualified, or ""
	IsPartitioned bool
	Bound         string // as SQL; DEFAULT unless it is a partition
	Columns       []string
}

// hierarchyCase is one schema whose tables are created, attached, detached, renamed, swapped and dropped. Tables in
// its second schema are outside the publications of schemas.
type hierarchyCase struct {
	random             *rand.Rand
	namespace, outside string
	localName          string // a key of localObjects, or ""
	isPartitionedAlike bool   // the subscribers start with the publisher's tables
	hasGrants          bool   // the subscribers grant access to every table, and so reuse retired ones
	columnCount        int
	log                []string
}

func newHierarchyCase(seed uint64, index int) *hierarchyCase {
	c := &hierarchyCase{random: rand.New(rand.NewPCG(seed, uint64(index)+1)), namespace: fmt.Sprintf("case_%d_", index)}
	c.outside = c.namespace + "outside"
	c.isPartitionedAlike = drawPercent(c.random, 60)
	if drawPercent(c.random, 25) {
		c.localName = chooseItem(c.random, slices.Sorted(maps.Keys(localObjects))...)
	}
	c.hasGrants = drawPercent(c.random, 40)
	return c
}

func (c *hierarchyCase) getNamespace() string { return c.namespace }

func (c *hierarchyCase) formatSQL() string {
	return "-- subscribers\n" + c.buildSubscriberSchema() + "\n-- publisher\n" + strings.Join(c.log, "\n")
}

func (c *hierarchyCase) buildSchemas() string {
	return fmt.Sprintf("CREATE SCHEMA %s; CREATE SCHEMA %s; ", c.namespace, c.outside)
}

func (c *hierarchyCase) buildTables() string {
	return fmt.Sprintf("CREATE TABLE %[1]s.orders %[2]s PARTITION BY RANGE (day); CREATE TABLE %[1]s.t0 PARTITION OF %[1]s.orders %[3]s; "+
		"CREATE TABLE %[1]s.t1 PARTITION OF %[1]s.orders %[4]s; ", c.namespace, hierarchyColumns, formatRange(0), formatRange(1))
}

func (c *hierarchyCase) buildSubscriberSchema() string {
	sql := c.buildSchemas()
	if c.hasGrants {
		sql += fmt.Sprintf("ALTER DEFAULT PRIVILEGES IN SCHEMA %s, %s GRANT SELECT ON TABLES TO portal; ", c.namespace, c.outside)
	}
	if c.isPartitionedAlike {
		sql += c.buildTables()
	}
	if c.localName != "" {
		sql += fmt.Sprintf(localObjects[c.localName], c.namespace+"."+c.localName)
	}
	return sql
}

func formatRange(index int) string {
	return fmt.Sprintf("FOR VALUES FROM (%d) TO (%d)", index*rangeWidth, (index+1)*rangeWidth)
}

func buildInsert(table string, rangeIndex int) string {
	return fmt.Sprintf("INSERT INTO %s (id, day) SELECT nextval('ids'), %d + g FROM generate_series(0, 2) g", table, rangeIndex*rangeWidth)
}

func (c *hierarchyCase) generateName() string {
	if c.localName != "" && drawPercent(c.random, 20) {
		return c.localName
	}
	return chooseItem(c.random, hierarchyNames...)
}

// chooseRelation returns a relation that satisfies isSuitable, or any relation if none does.
func (c *hierarchyCase) chooseRelation(relations []relation, isSuitable func(relation) bool) relation {
	if suitable := slices.DeleteFunc(slices.Clone(relations), func(r relation) bool { return !isSuitable(r) }); len(suitable) > 0 {
		relations = suitable
	}
	return chooseItem(c.random, relations...)
}

// generateStatement returns SQL that the publisher may refuse.
func (c *hierarchyCase) generateStatement(relations []relation) string {
	name := c.generateName()
	qualified := c.namespace + "." + name
	createRoot := fmt.Sprintf("CREATE TABLE %s %s PARTITION BY RANGE (day)", qualified, hierarchyColumns)
	if len(relations) == 0 {
		return createRoot
	}
	table := chooseItem(c.random, relations...)
	parent := c.chooseRelation(relations, func(r relation) bool { return r.IsPartitioned })
	partition := c.chooseRelation(relations, func(r relation) bool { return r.Parent != "" })
	standalone := c.chooseRelation(relations, func(r relation) bool { return r.Parent == "" && r.Name != parent.Name })
	fallback := c.chooseRelation(relations, func(r relation) bool { return r.Parent != "" && r.Bound == "DEFAULT" })
	rangeIndex := c.random.IntN(rangeCount)
	bound := chooseItem(c.random, formatRange(rangeIndex), formatRange(rangeIndex), formatRange(rangeIndex), "DEFAULT")
	createLike := func(name, template string) string {
		return fmt.Sprintf("CREATE TABLE %s (LIKE %s INCLUDING ALL); ", name, template)
	}
	attach := func(child string) string {
		return fmt.Sprintf("DELETE FROM %s WHERE day / %d <> %d; ALTER TABLE %s ATTACH PARTITION %[1]s %[5]s", child, rangeWidth, rangeIndex, parent.Name, bound)
	}
	detach := fmt.Sprintf("ALTER TABLE %s DETACH PARTITION %s; ", cmp.Or(partition.Parent, parent.Name), partition.Name)
	sibling := c.chooseRelation(relations, func(r relation) bool { return r.Parent == partition.Parent && r.Name != partition.Name })
	exchangeRanges := detach + fmt.Sprintf("ALTER TABLE %[1]s DETACH PARTITION %[3]s; DELETE FROM %[2]s; DELETE FROM %[3]s; ALTER TABLE %[1]s ATTACH PARTITION %[2]s %[5]s; "+
		"ALTER TABLE %[1]s ATTACH PARTITION %[3]s %[4]s", cmp.Or(partition.Parent, parent.Name), partition.Name, sibling.Name, partition.Bound, sibling.Bound)
	createPartition := fmt.Sprintf("CREATE TABLE %s PARTITION OF %s %s", qualified, parent.Name, bound)
	_, standaloneName, _ := strings.Cut(standalone.Name, ".")
	switch percentile := c.random.IntN(100); {
	case percentile < 30:
		return chooseItem(c.random, buildInsert(parent.Name, rangeIndex), buildInsert(parent.Name, rangeIndex), buildInsert(table.Name, rangeIndex),
			fmt.Sprintf("UPDATE %s SET day = day + %d WHERE id %% 3 = 0", parent.Name, rangeWidth), "DELETE FROM "+table.Name+" WHERE id % 4 = 0")
	case percentile < 68:
		return chooseItem(c.random, createPartition, createPartition+"; "+buildInsert(qualified, rangeIndex), createPartition+" PARTITION BY RANGE (day)",
			createLike(qualified, parent.Name)+buildInsert(qualified, rangeIndex)+"; "+attach(qualified), attach(standalone.Name), attach(standalone.Name),
			detach, detach+attach(partition.Name), exchangeRanges, "DROP TABLE "+partition.Name, "TRUNCATE "+partition.Name,
			createLike(qualified, fallback.Name)+fmt.Sprintf("WITH moved AS (DELETE FROM %s WHERE day / %d = %d RETURNING *) INSERT INTO %s TABLE moved; "+
				"ALTER TABLE %s ATTACH PARTITION %[4]s %[6]s", fallback.Name, rangeWidth, rangeIndex, qualified, cmp.Or(fallback.Parent, parent.Name), formatRange(rangeIndex)))
	case percentile < 90:
		return chooseItem(c.random, createRoot, createLike(qualified, parent.Name)+buildInsert(qualified, rangeIndex), "DROP TABLE "+table.Name,
			fmt.Sprintf("ALTER TABLE %s RENAME TO %s", table.Name, name), fmt.Sprintf("ALTER TABLE %s RENAME TO %s", parent.Name, name),
			fmt.Sprintf("DROP TABLE %s; ALTER TABLE %s RENAME TO %s", standalone.Name, table.Name, standaloneName),
			fmt.Sprintf("ALTER TABLE %s SET SCHEMA %s", table.Name, chooseItem(c.random, c.namespace, c.outside)),
			fmt.Sprintf("ALTER TABLE %s SET UNLOGGED; DELETE FROM %[1]s WHERE id %% 2 = 0; ALTER TABLE %[1]s SET LOGGED", table.Name),
			createLike(c.outside+"."+standaloneName, standalone.Name)+buildInsert(c.outside+"."+standaloneName, rangeIndex)+
				fmt.Sprintf("; DROP TABLE %s; ALTER TABLE %s.%s SET SCHEMA %s", standalone.Name, c.outside, standaloneName, c.namespace))
	}
	return c.generateColumnChange(c.chooseRelation(relations, func(r relation) bool { return r.Parent == "" }))
}

func (c *hierarchyCase) generateColumnChange(table relation) string {
	c.columnCount++
	added := fmt.Sprintf("ADD c%d int DEFAULT %[1]d", c.columnCount)
	payload := slices.DeleteFunc(slices.Clone(table.Columns), func(name string) bool { return name == "id" || name == "day" })
	if len(payload) == 0 {
		return "ALTER TABLE " + table.Name + " " + added
	}
	column := chooseItem(c.random, payload...)
	return "ALTER TABLE " + table.Name + " " + chooseItem(c.random, added, added+" NOT NULL", "DROP "+column,
		fmt.Sprintf("RENAME %s TO c%d", column, c.columnCount), fmt.Sprintf("ALTER %s TYPE int8 USING id", column))
}
