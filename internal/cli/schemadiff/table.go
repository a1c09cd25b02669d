package schemadiff

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"pgfanout/internal/cli/provision"
)

// typeStatementPattern matches the statements of a provision.Plan on which a CREATE TABLE may depend.
var typeStatementPattern = regexp.MustCompile(`^(CREATE|ALTER) (SCHEMA|EXTENSION|TYPE|DOMAIN) `)

// createTypes inserts its difference before the others.
func (c *comparison) createTypes(plan *provision.Plan, decodeText func(string) string) {
	var statements []string
	for _, statement := range slices.Concat(plan.Statements, plan.OtherTypes) {
		if typeStatementPattern.MatchString(statement.SQL) {
			statements = append(statements, decodeText(statement.SQL))
		}
	}
	if len(statements) > 0 {
		later := c.differences
		c.differences = nil
		c.addDifference(true, "schemas or types are missing", statements...)
		c.differences = append(c.differences, later...)
	}
}

func (c *comparison) requireNamespace(name string) {
	if !c.subscriber.namespaces[name] {
		c.subscriber.namespaces[name] = true
		c.addDifference(false, "schema "+name+" is missing", "CREATE SCHEMA IF NOT EXISTS "+name)
	}
}

// createTable creates only the columns. A parent gets those of its first partition, as ATTACH PARTITION requires.
func (c *comparison) createTable(expected *table) *table {
	actual := &table{Name: expected.Name, Namespace: expected.Namespace, Owner: "CURRENT_USER", IsPartitioned: len(expected.partitions) > 0 || expected.isEmptyParent}
	actual.BypassesRowSecurity = c.subscriber.isSuperuser[c.subscriber.role]
	model := expected
	suffix := ""
	if len(expected.partitions) > 0 {
		model = c.subscriber.tables[expected.partitions[0].Name]
	}
	if actual.IsPartitioned {
		suffix = " PARTITION BY " + expected.partitionKey
	}
	var definitions []string
	for _, named := range slices.Concat(expected.columns, model.columns) {
		if source := model.findColumn(named.Name); source != nil && actual.findColumn(named.Name) == nil {
			definitions = append(definitions, c.defineColumn(expected, actual, source))
		}
	}
	c.requireNamespace(expected.Namespace)
	statements := []string{fmt.Sprintf("CREATE TABLE %s (%s)%s", expected.Name, strings.Join(definitions, ", "), suffix)}
	if role := c.subscriber.role; !c.subscriber.isSuperuser[role] {
		statements = append(statements, fmt.Sprintf("GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON %s TO %s", expected.Name, role))
	}
	c.addDifference(true, "table "+expected.Name+" is missing", statements...)
	c.subscriber.tables[actual.Name] = actual
	return actual
}

// defineColumn adds a column without its default and constraints to actual, and returns its definition.
func (c *comparison) defineColumn(expected, actual *table, source *column) string {
	added := &column{Name: source.Name, Type: source.Type, Collation: source.Collation, Generation: source.Generation}
	actual.columns = append(actual.columns, added)
	if rowType := strings.TrimSuffix(added.Type, "[]"); c.isCompared(rowType) && c.subscriber.tables[rowType] == nil && len(c.publisher.tables[rowType].partitions) == 0 {
		c.createTable(c.publisher.tables[rowType])
	}
	c.needsTypes = true
	if collation := c.publisher.collations["collation "+added.Collation]; collation != nil {
		c.addRequirement(collation)
	}
	definition := added.Name + " " + c.formatType(added)
	if source.Generation == "" {
		return definition
	}
	if added.Expression = source.Expression; c.subscriber.version < 18 {
		added.Generation = "STORED"
	}
	c.addRequirements(expected, source.Name)
	return fmt.Sprintf("%s GENERATED ALWAYS AS (%s) %s", definition, added.Expression, added.Generation)
}

func (c *comparison) comparePartition(expected, actual *table) {
	parent := expected.Parents[0]
	if actual.Bound == expected.Bound && slices.Equal(actual.Parents, expected.Parents) {
		return
	}
	description := fmt.Sprintf("table %s is not the partition of %s %s", expected.Name, parent, expected.Bound)
	if !c.subscriber.tables[parent].IsPartitioned {
		c.addInheritance(actual, parent, description)
		return
	}
	var statements []string
	if actual.Bound != "" {
		statements = append(statements, fmt.Sprintf("ALTER TABLE %s DETACH PARTITION %s", actual.Parents[0], actual.Name))
	}
	for _, own := range actual.columns {
		if own.Identity != "" { // ATTACH PARTITION refuses it from version 17
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s ALTER %s DROP IDENTITY IF EXISTS", actual.Name, own.Name))
		}
	}
	c.addDifference(true, description, append(statements, fmt.Sprintf("ALTER TABLE %s ATTACH PARTITION %s %s", parent, actual.Name, expected.Bound))...)
}

func (c *comparison) compareInheritance(expected, actual *table) {
	for _, parent := range expected.Parents {
		if expected.Bound == "" && c.isCompared(parent) {
			c.addInheritance(actual, parent, fmt.Sprintf("table %s does not inherit from %s", actual.Name, parent))
		}
	}
}

func (c *comparison) addInheritance(actual *table, parent, description string) {
	if !slices.Contains(actual.Parents, parent) {
		c.addDifference(true, description, fmt.Sprintf("ALTER TABLE %s INHERIT %s", actual.Name, parent))
	}
}

func (c *comparison) compareColumn(expectedTable, actualTable *table, expected *column) {
	subject := fmt.Sprintf("column %s of table %s", expected.Name, actualTable.Name)
	alterSQL := "ALTER TABLE " + actualTable.Name
	if actualTable.findColumn(expected.Name) == nil {
		root := c.subscriber.findDefiningTable(actualTable, expected.Name)
		statements := []string{"ALTER TABLE " + root.Name + " ADD IF NOT EXISTS " + c.defineColumn(expectedTable, actualTable, expected)}
		if expected.Generation != "" {
			statements = c.confineEvaluation(expectedTable, expected.Name, statements[0])
		}
		c.addDifference(true, subject+" is missing", statements...)
	}
	actual := actualTable.findColumn(expected.Name)
	if expected.Generation != "" && (actual.Generation == "" || actual.Expression != expected.Expression) && actualTable.Bound == "" {
		c.addDifference(true, subject+" is not generated as on the publisher",
			fmt.Sprintf("%s DROP %s, ADD %s", alterSQL, actual.Name, c.defineColumn(expectedTable, &table{}, expected)))
		c.deferLastDifference(true)
	}
	pair := columnPair{expectedTable, actualTable, expected, actual}
	c.compareType(pair, subject)
	if expected.IsNotNull && !actual.IsNotNull {
		c.addValidation(subject+" lacks NOT NULL", alterSQL+" ALTER "+actual.Name+" SET NOT NULL")
	}
	if expected.Generation == "" && actual.Generation == "" {
		c.compareDefault(pair, subject)
	}
}

// compareIndexes accepts a unique index for a constraint, since both reject the same rows and serve ON CONFLICT.
func (c *comparison) compareIndexes(expectedTable, actualTable *table) {
	for _, expected := range expectedTable.indexes {
		isEquivalent := func(actual *index) bool {
			return actual.hasSameKey(expected) && (actual.IsUnique || !expected.IsUnique) &&
				(!expected.IsExclusion || isSameExpression(actual.Constraint, expected.Constraint))
		}
		isEqual := func(actual *index) bool {
			return isEquivalent(actual) && (actual.Timing == expected.Timing || !expected.IsUnique)
		}
		if !expectedTable.hasColumns(expected.Columns) || slices.ContainsFunc(actualTable.indexes, isEqual) {
			continue
		}
		var statements []string
		for _, actual := range actualTable.indexes {
			if isEquivalent(actual) && !slices.ContainsFunc(expectedTable.indexes, actual.hasSameEffect) && actualTable.Bound == "" {
				statements = append(statements, actual.formatDrop(actualTable))
				actual.IsPrimary = false
				delete(c.subscriber.takenNames, actualTable.Namespace+"."+actual.Name)
			}
		}
		c.addRequirements(expectedTable, expected.Name)
		kind := "index"
		if expected.Constraint != "" {
			kind = "constraint"
		}
		c.addDifference(expected.IsUnique || expected.IsExclusion, fmt.Sprintf("table %s lacks the %s %s", actualTable.Name, kind, expected.Name),
			append(statements, c.confineEvaluation(expectedTable, expected.Name, c.formatIndex(actualTable, expected))...)...)
		c.deferLastDifference(expected.IsExclusion && expected.Timing != immediateTiming)
	}
}

// immediateTiming is index.Timing unless the constraint is deferrable.
const immediateTiming = "ff"

var storageOptionsPattern = regexp.MustCompile(` WITH \(\w+=[^()]*\)`)

func (i *index) hasSameKey(other *index) bool {
	return isSameExpression(storageOptionsPattern.ReplaceAllString(i.Definition, ""), storageOptionsPattern.ReplaceAllString(other.Definition, ""))
}

func (i *index) hasSameEffect(other *index) bool {
	return i.hasSameKey(other) && i.IsUnique == other.IsUnique && i.Timing == other.Timing
}

func (i *index) formatDrop(owner *table) string {
	if i.Constraint == "" {
		return "DROP INDEX " + owner.Namespace + "." + i.Name
	}
	return "ALTER TABLE " + owner.Name + " DROP CONSTRAINT " + i.Name
}

// formatIndex leaves the name to the server if it is taken.
func (c *comparison) formatIndex(actualTable *table, expected *index) string {
	name, constraintName := "", ""
	if c.subscriber.takeName(actualTable.Namespace + "." + expected.Name) {
		name = expected.Name + " "
		constraintName = "CONSTRAINT " + name
	}
	definition := expected.Constraint
	if expected.IsPrimary && slices.ContainsFunc(actualTable.indexes, func(actual *index) bool { return actual.IsPrimary }) {
		definition = "UNIQUE" + strings.TrimPrefix(definition, "PRIMARY KEY")
	}
	switch {
	case definition != "":
		return fmt.Sprintf("ALTER TABLE %s ADD %s%s", actualTable.Name, constraintName, definition)
	case expected.IsUnique:
		return fmt.Sprintf("CREATE UNIQUE INDEX %sON %s %s", name, actualTable.Name, expected.Definition)
	default:
		return fmt.Sprintf("CREATE INDEX %sON %s %s", name, actualTable.Name, expected.Definition)
	}
}

// takeName reserves the name of a relation, and reports whether it was free.
func (c *catalog) takeName(name string) bool {
	isFree := !c.takenNames[name]
	c.takenNames[name] = true
	return isFree
}

// compareConstraints compares either the foreign keys or the CHECK constraints.
func (c *comparison) compareConstraints(expectedTable, actualTable *table, isForeignKey bool) {
	for _, expected := range expectedTable.constraints {
		isInSlice := expectedTable.hasColumns(expected.Columns) &&
			(expected.Referenced == "" || c.isCompared(expected.Referenced) && c.publisher.tables[expected.Referenced].hasColumns(expected.ReferencedColumns))
		if (expected.Referenced != "") == isForeignKey && isInSlice {
			c.compareConstraint(expectedTable, actualTable, expected)
		}
	}
}

// compareConstraint adds a constraint of expectedTable to actualTable, which has the same name or is a partition of that table.
func (c *comparison) compareConstraint(expectedTable, actualTable *table, expected *constraint) {
	if slices.ContainsFunc(actualTable.constraints, expected.isEqual) || slices.ContainsFunc(actualTable.columns, expected.isImpliedByColumn) {
		return
	}
	isForeignKey := expected.Referenced != ""
	// The publisher has validated the rows. Here that would run a function with the script's role and search_path.
	hasFunction := len(expectedTable.listFunctions(expected.Name)) > 0
	skipsValidation := !expected.IsValid || hasFunction || isForeignKey && !c.isComplete[expected.Referenced]
	if skipsValidation && isForeignKey {
		c.dropReplacedForeignKey(expectedTable, actualTable, expected.Name)
	}
	if skipsValidation && isForeignKey && c.subscriber.validatesForeignKeys(actualTable) {
		for _, partition := range actualTable.otherPartitions { // a compared one has the constraint on the publisher too
			c.compareConstraint(expectedTable, partition, expected)
		}
		if len(expectedTable.partitions)+len(actualTable.otherPartitions) > 0 {
			return
		}
		skipsValidation = false // it has no rows
	}
	action := " ADD CONSTRAINT " + expected.Name
	if position := slices.IndexFunc(actualTable.constraints, func(actual *constraint) bool { return actual.Name == expected.Name }); position >= 0 {
		switch {
		case slices.ContainsFunc(expectedTable.constraints, actualTable.constraints[position].isEqual):
			action = " ADD"
		case c.inheritsConstraint(actualTable, expected.Name):
			return
		default:
			action = " DROP CONSTRAINT " + expected.Name + "," + action
		}
	}
	statement := "ALTER TABLE " + actualTable.Name + action + " " + expected.Definition
	description := fmt.Sprintf("table %s lacks the constraint %s", actualTable.Name, expected.Name)
	c.addRequirements(expectedTable, expected.Name)
	if skipsValidation {
		c.addDifference(true, description, statement+" NOT VALID")
	} else {
		c.addValidation(description, statement)
	}
}

// dropReplacedForeignKey drops the former definition of a key that the leaves are about to get, if a partitioned table
// at or above actualTable has it.
func (c *comparison) dropReplacedForeignKey(expectedTable, actualTable *table, name string) {
	isReplaced := func(actual *constraint) bool {
		return actual.Name == name && !slices.ContainsFunc(expectedTable.constraints, actual.isEqual)
	}
	var owner *table
	for _, candidate := range c.subscriber.listPartitionPath(actualTable) {
		if c.subscriber.validatesForeignKeys(candidate) && slices.ContainsFunc(candidate.constraints, isReplaced) {
			owner = candidate
		}
	}
	if owner == nil {
		return
	}
	c.addDifference(true, fmt.Sprintf("table %s has another definition of the constraint %s", owner.Name, name), "ALTER TABLE "+owner.Name+" DROP CONSTRAINT "+name)
	for _, member := range c.subscriber.tables {
		if slices.Contains(c.subscriber.listPartitionPath(member), owner) {
			member.constraints = slices.DeleteFunc(member.constraints, isReplaced)
		}
	}
}

// listPartitionPath returns t and the partitioned tables above it, the root last.
func (c *catalog) listPartitionPath(t *table) []*table {
	path := []*table{t}
	for t.Bound != "" && c.tables[t.Parents[0]] != nil {
		t = c.tables[t.Parents[0]]
		path = append(path, t)
	}
	return path
}

// validatesForeignKeys reports whether the server refuses NOT VALID for a foreign key of the table.
func (c *catalog) validatesForeignKeys(t *table) bool { return t.IsPartitioned && c.version < 18 }

func (k *constraint) isEqual(other *constraint) bool {
	return isSameExpression(k.Definition, other.Definition)
}

func (k *constraint) isImpliedByColumn(actual *column) bool {
	return actual.IsNotNull && k.Definition == "CHECK (("+actual.Name+" IS NOT NULL))"
}

// inheritsConstraint reports whether a table of the subscriber has a constraint from a compared parent, where it is replaced.
func (c *comparison) inheritsConstraint(actual *table, name string) bool {
	return slices.ContainsFunc(actual.Parents, func(parent string) bool {
		return c.isCompared(parent) && slices.ContainsFunc(c.subscriber.tables[parent].constraints, func(other *constraint) bool { return other.Name == name })
	})
}
