package compat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// columnCase is a table whose columns, types and constraints change. Its column tag never changes, and so
// identifies the row to which a value of the subscriber-only column remark belongs.
type columnCase struct {
	random           *rand.Rand
	namespace        string
	isPartitioned    bool
	hasView          bool // on the column c0 of each subscriber
	hasSetExpression bool // the publisher has that statement
	// mayLoseKey reports that the last transactions have changed or replaced keys, or have converted one before a copy.
	mayLoseKey bool
	// seatConversion is the statement that has rewritten seat in the current step, or "".
	seatConversion string
	nameCount      int
	log            []string
}

// columnType is a type with a constant, and with an expression that computes a value from tag.
type columnType struct{ name, constant, expression string }

var columnTypes = []columnType{
	{"int", "1", "tag % 7"}, {"bigint", "2", "tag"}, {"numeric(12, 2)", "1.25", "tag / 3.0"}, {"numeric(12, 1)", "1.5", "tag / 7.0"}, {"oid", "3", "tag"},
	{"text", "'new'", "'t' || tag"}, {"varchar(40)", "'4'", "'v' || tag"}, {"varchar(60)", "'x'", "'w' || tag"}, {"bool", "true", "tag % 2 = 0"},
	{"timestamp", "'2020-01-01'", "to_timestamp(tag)"}, {"timestamptz", "'2021-01-01 00:00+00'", "to_timestamp(tag)"}, {"int[]", "'{1}'", "ARRAY[tag]"},
	{"state", "'new'", "'new'"}, {"state[]", "'{new}'", "'{new}'"}, {"amount", "5", "tag"}, {"level", "'none'", "'none'"},
}

var payloadNames = []string{"c0", "c1", "c2", "c3"}

func newColumnCase(seed uint64, index, publisherVersion int) *columnCase {
	random := rand.New(rand.NewPCG(seed, uint64(index)+1))
	return &columnCase{
		random: random, namespace: fmt.Sprintf("case_%d_", index), isPartitioned: drawPercent(random, 30), hasView: drawPercent(random, 30),
		hasSetExpression: publisherVersion >= 17,
	}
}

func (c *columnCase) getNamespace() string { return c.namespace }

func (c *columnCase) formatSQL() string { return strings.Join(c.log, "\n") }

// The rows of seat differ only in their keys. A partitioned table and an index depend on the key of hall.
const (
	dependentTablesSQL = `CREATE TABLE seat (id int PRIMARY KEY); CREATE TABLE hall (code text PRIMARY KEY); CREATE INDEX code_like ON hall (code text_pattern_ops);
		CREATE TABLE ticket (day int, code text CONSTRAINT in_hall REFERENCES hall) PARTITION BY LIST (day); CREATE TABLE ticket_0 PARTITION OF ticket DEFAULT`
	insertTicketsSQL = "INSERT INTO hall VALUES ('1'); INSERT INTO ticket VALUES (1, '1')"
	convertHallSQL   = `DROP INDEX IF EXISTS code_like; ALTER TABLE ticket DROP CONSTRAINT in_hall, ALTER code TYPE %[1]s USING code::%[1]s;
		ALTER TABLE hall ALTER code TYPE %[1]s USING code::%[1]s; ALTER TABLE ticket ADD CONSTRAINT in_hall FOREIGN KEY (code) REFERENCES hall`
	exchangeSeatsClause = " USING 3 - id"
)

// buildSchema returns the publisher's DDL, which a subscriber that was restored from a dump also has.
func (c *columnCase) buildSchema() string {
	sql := fmt.Sprintf(`CREATE SCHEMA %s; SET search_path = %[1]s; CREATE TYPE state AS ENUM ('new', 'sold'); CREATE TYPE level AS ENUM ('none', 'guest');
		CREATE DOMAIN amount AS int CONSTRAINT is_positive CHECK (VALUE > 0);
		CREATE TABLE item (id serial, region int, tag int NOT NULL CONSTRAINT has_tag CHECK (tag > 0), c0 varchar(40) DEFAULT 'x' CONSTRAINT c0_check CHECK (c0 IS NOT NULL),
			c1 int NOT NULL DEFAULT 1, c2 state DEFAULT 'new', c3 amount, doubled bigint GENERATED ALWAYS AS (c1 * 2) STORED, PRIMARY KEY (id, region))`, c.namespace)
	if c.isPartitioned {
		sql += " PARTITION BY LIST (region); CREATE TABLE item_0 PARTITION OF item FOR VALUES IN (0); CREATE TABLE item_1 PARTITION OF item FOR VALUES IN (1)"
	}
	return sql + "; " + dependentTablesSQL + "; RESET search_path; "
}

// buildLocalType returns a type of the subscriber's own, with the name of one that no table of the publisher uses at first.
func (c *columnCase) buildLocalType(isRestored bool) string {
	sql := fmt.Sprintf("CREATE TABLE %s.account AS SELECT 'guest'::%[1]s.level; ", c.namespace)
	if isRestored {
		return sql
	}
	return fmt.Sprintf("CREATE SCHEMA %s; CREATE TYPE %[1]s.level AS ENUM ('none', 'guest'); ", c.namespace) + sql
}

func (c *columnCase) generateName(prefix string) string {
	c.nameCount++
	return fmt.Sprint(prefix, c.nameCount)
}

const insertItemsSQL = "INSERT INTO item (id, region, tag) SELECT tag, tag % 2, tag FROM (SELECT nextval('public.tags') AS tag FROM generate_series(1, 2)) tags"

// generateStatement returns SQL for a search_path of the case's schema. The publisher may refuse it. columns lists those that exist.
func (c *columnCase) generateStatement(columns []string) string {
	if drawPercent(c.random, 13) {
		return c.generateDependentChange()
	}
	switch percentile := c.random.IntN(100); {
	case percentile < 12:
		return insertItemsSQL
	case percentile < 15:
		return "DELETE FROM item WHERE tag = (SELECT min(tag) FROM item)"
	case percentile < 70:
		return c.generateColumnChange(columns)
	case percentile < 84:
		return c.generateTypeChange()
	default:
		return c.generateKeyChange()
	}
}

func (c *columnCase) generateColumnChange(columns []string) string {
	name, other, next := chooseItem(c.random, payloadNames...), chooseItem(c.random, payloadNames...), chooseItem(c.random, columnTypes...)
	templates := []string{
		"ADD {name} {type}", "ADD {name} {type} NOT NULL DEFAULT {constant}", "ADD {name} {type} DEFAULT CASE WHEN random() < 2 THEN {constant}::{type} END",
		"RENAME " + other + " TO {name}",
	}
	if slices.Contains(columns, name) {
		templates = []string{
			"DROP {name} CASCADE", "DROP {name} CASCADE, ADD {name} {type} DEFAULT {constant}", "DROP IF EXISTS doubled",
			"ADD replacement {type}; UPDATE item SET replacement = {expression}; ALTER TABLE item DROP {name} CASCADE; ALTER TABLE item RENAME replacement TO {name}",
			"ALTER {name} TYPE {type}", "ALTER {name} TYPE " + chooseItem(c.random, "text", "bigint", "varchar(60)", "timestamptz"),
			"ALTER {name} DROP DEFAULT, ALTER {name} TYPE {type} USING {expression}, ALTER {name} SET DEFAULT {constant}",
			"DROP CONSTRAINT IF EXISTS c0_check, ALTER {name} DROP NOT NULL; UPDATE item SET {name} = NULL WHERE tag % 3 = 0",
		}
	}
	replacer := strings.NewReplacer("{name}", name, "{type}", next.name, "{constant}", next.constant, "{expression}", next.expression)
	return "ALTER TABLE item " + replacer.Replace(chooseItem(c.random, templates...))
}

// replaceEnumSQL is the migration that removes labels.
const replaceEnumSQL = `ALTER TYPE state RENAME TO old_state; CREATE TYPE state AS ENUM ('%s', 'new');
	DO $$DECLARE name name; BEGIN FOR name IN SELECT attname FROM pg_attribute WHERE attrelid = 'item'::regclass AND atttypid = 'old_state'::regtype LOOP
		EXECUTE format('ALTER TABLE item ALTER %%I DROP DEFAULT, ALTER %%1$I TYPE state USING ''new'', ALTER %%1$I SET DEFAULT ''new''', name); END LOOP; END$$;
	DROP TYPE old_state CASCADE`

func (c *columnCase) generateTypeChange() string {
	return chooseItem(c.random,
		fmt.Sprintf(replaceEnumSQL, c.generateName("label")), fmt.Sprintf(replaceEnumSQL, "sold"),
		"ALTER TYPE state ADD VALUE '"+c.generateName("label")+"'", "ALTER TYPE state RENAME VALUE 'sold' TO '"+c.generateName("label")+"'",
		"ALTER TYPE level RENAME VALUE 'guest' TO 'admin'", "ALTER DOMAIN amount DROP CONSTRAINT is_positive; UPDATE item SET c3 = -tag",
		"DROP DOMAIN amount CASCADE; CREATE DOMAIN amount AS "+chooseItem(c.random, "int", "numeric", "bigint"))
}

func (c *columnCase) generateDependentChange() string {
	if c.seatConversion == "" && drawPercent(c.random, 25) {
		c.seatConversion = "ALTER TABLE seat ALTER id TYPE " + chooseItem(c.random, "int", "bigint") + chooseItem(c.random, "", exchangeSeatsClause)
		return c.seatConversion
	}
	if !c.hasSetExpression || drawPercent(c.random, 65) {
		return chooseItem(c.random, fmt.Sprintf(convertHallSQL, chooseItem(c.random, "text", "int", "numeric")), "TRUNCATE hall CASCADE; "+insertTicketsSQL)
	}
	leaf := "item"
	if c.isPartitioned {
		leaf = "item_0"
	}
	return fmt.Sprintf("ALTER TABLE %s ALTER doubled SET EXPRESSION AS (c1 * %d)", leaf, 3+c.random.IntN(9))
}

func (c *columnCase) generateKeyChange() string {
	if drawPercent(c.random, 35) {
		c.mayLoseKey = true
		return "ALTER TABLE item ALTER id TYPE bigint" + chooseItem(c.random, "", "", " USING -id", " USING id # 2")
	}
	if c.isPartitioned {
		return chooseItem(c.random, "ALTER TABLE item_0 SET UNLOGGED; ALTER TABLE item_0 SET LOGGED", "CREATE UNIQUE INDEX by_tag ON item (tag, region)", "DROP INDEX by_tag")
	}
	return chooseItem(c.random,
		"CREATE UNIQUE INDEX IF NOT EXISTS by_tag ON item (tag); ALTER TABLE item REPLICA IDENTITY USING INDEX by_tag", "ALTER TABLE item REPLICA IDENTITY FULL",
		"ALTER TABLE item REPLICA IDENTITY DEFAULT; DROP INDEX IF EXISTS by_tag; UPDATE item SET region = region",
		"ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY "+chooseItem(c.random, "(id)", "(id, region)"))
}
