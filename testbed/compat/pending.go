package compat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// pendingPublication is a publication of a pendingRound. It has a subscription of the same name.
type pendingPublication struct{ name, clause string }

var pendingPublications = []pendingPublication{
	{"leaves", "FOR ALL TABLES"}, {"roots", "FOR ALL TABLES WITH (publish_via_partition_root)"}, {"lists", "WITH (publish_via_partition_root)"},
}

// In these templates, {n} is a new number, {old} an earlier one, and the other names are those of pendingCase.names.
const pendingSchema = `CREATE SCHEMA {schema}; CREATE TYPE {schema}.phase AS ENUM ('{label}');
	CREATE TABLE {schema}.item (id int PRIMARY KEY, amount int NOT NULL, phase {schema}.phase, note text); CREATE UNIQUE INDEX item_note ON {schema}.item (note);
	CREATE TABLE {schema}.{root} (id int, day int, amount int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
	CREATE TABLE {schema}.day_0 PARTITION OF {schema}.{root} FOR VALUES IN (0); ALTER PUBLICATION lists ADD TABLE {schema}.item (id, amount), {schema}.{root}`

var pendingRowTemplates = []string{
	"INSERT INTO {schema}.item VALUES ({n}, {n}, '{label}', {n})",
	"UPDATE {schema}.item SET amount = {n} WHERE id = (SELECT min(id) FROM {schema}.item WHERE id > {old})",
	"DELETE FROM {schema}.item WHERE id = (SELECT min(id) FROM {schema}.item WHERE id > {old})",
	"INSERT INTO {schema}.day_0 VALUES ({n}, 0)",
	"INSERT INTO {schema}.day_{day} VALUES ({n}, {day})",
	"INSERT INTO {schema}.{root} VALUES ({n}, {day})",
	"UPDATE {schema}.day_0 SET amount = {n} WHERE id = (SELECT min(id) FROM {schema}.day_0 WHERE id > {old})",
}

// pendingTemplate is a transaction with DDL. If it commits, the name of its key changes to value.
type pendingTemplate struct{ sql, key, value string }

// pendingDDLTemplates has statements that can need stronger locks on a subscriber than on the publisher.
var pendingDDLTemplates = []pendingTemplate{
	{sql: "ALTER PUBLICATION lists DROP TABLE {schema}.item; ALTER PUBLICATION lists ADD TABLE {schema}.item {columns}"},
	{sql: "ALTER PUBLICATION lists DROP TABLE {schema}.item; ALTER PUBLICATION lists ADD TABLE {schema}.item {columns} WHERE (id <> -{n})"},
	{"ALTER SCHEMA {schema} RENAME TO {prefix}{n}", "{schema}", "{prefix}{n}"},
	{"ALTER TABLE {schema}.{root} RENAME TO event_{n}", "{root}", "event_{n}"},
	{"ALTER TYPE {schema}.phase RENAME VALUE '{label}' TO 'label_{n}'", "{label}", "label_{n}"},
	{"ALTER TYPE {schema}.phase ADD VALUE 'label_{n}'", "{label}", "label_{n}"},
	{"CREATE TABLE {schema}.day_{n} PARTITION OF {schema}.{root} FOR VALUES IN ({n}); INSERT INTO {schema}.day_{n} VALUES ({n}, {n})", "{day}", "{n}"},
	{"CREATE TABLE {schema}.day_{n} (LIKE {schema}.day_0 INCLUDING ALL); ALTER TABLE {schema}.{root} ATTACH PARTITION {schema}.day_{n} FOR VALUES IN ({n})", "{day}", "{n}"},
	{sql: "TRUNCATE {schema}.day_{day}"},
}

// pendingCase generates the transactions of one SQL schema.
type pendingCase struct {
	random       *rand.Rand
	ddlTemplates []pendingTemplate
	number       int
	names        map[string]string // by placeholder
	log          []string
}

// pendingTransaction is the statements of a transaction, with the change of a name that its commit makes.
type pendingTransaction struct {
	gid, sql   string
	key, value string
	hasDDL     bool
}

func newPendingCase(seed uint64, index int, ddlTemplates []pendingTemplate) *pendingCase {
	prefix := fmt.Sprintf("case_%d_", index)
	return &pendingCase{
		random: rand.New(rand.NewPCG(seed, uint64(index)+1)), ddlTemplates: ddlTemplates,
		names: map[string]string{"{prefix}": prefix, "{schema}": prefix, "{root}": "event", "{label}": "open", "{day}": "0"},
	}
}

func (c *pendingCase) newReplacer() *strings.Replacer {
	c.number++
	columns := slices.DeleteFunc([]string{"amount", "phase", "note"}, func(string) bool { return drawPercent(c.random, 40) })
	pairs := []string{"{n}", fmt.Sprint(c.number), "{old}", fmt.Sprint(c.random.IntN(c.number)), "{columns}", "(" + strings.Join(append(columns, "id"), ", ") + ")"}
	for key, name := range c.names {
		pairs = append(pairs, key, name)
	}
	return strings.NewReplacer(pairs...)
}

// generateTransaction returns one that reaches every subscriber, through its row of the table receipt.
func (c *pendingCase) generateTransaction(hasDDL bool) pendingTransaction {
	replacer := c.newReplacer()
	next := pendingTransaction{gid: replacer.Replace("{prefix}{n}"), sql: chooseItem(c.random, pendingRowTemplates...), hasDDL: hasDDL}
	if hasDDL {
		template := chooseItem(c.random, c.ddlTemplates...)
		next.sql = template.sql
		next.key = template.key
		next.value = replacer.Replace(template.value)
	}
	next.sql = replacer.Replace(next.sql + "; INSERT INTO receipt VALUES ('{prefix}{n}')")
	return next
}
