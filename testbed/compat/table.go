package compat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/values"
)

// regionCount is the number of values of the column region, which partitions and filters rows.
const regionCount = 4

// identity is a table's replica identity, with the index that supports it.
type identity int

const (
	identityPrimaryKey identity = iota
	identityIndex
	identityFullWithKey
	identityFullWithDeferrableKey
	identityFull
	identityNothing
)

func (i identity) isFull() bool { return i >= identityFullWithKey && i <= identityFull }
func (i identity) hasKey() bool { return i < identityFull }

// column is a column that a table has, had or may get.
type column struct {
	name       string
	sqlType    string
	attributes string // follow the type on the publisher and on subscribers
	// generate returns the text of a value. It is nil if the server computes the value.
	generate  func(*rand.Rand) string
	isPayload bool // may be NULL, added, dropped, renamed and rewritten
	isLater   bool // does not exist when the table is created
}

func (c *column) quoteName() string { return pg.QuoteIdentifier(c.name) }

func (c *column) quoteValue(value string) string { return pg.QuoteLiteral(value) + "::" + c.sqlType }

// table is a table of a case. Its key, if it has one, is (id, region).
type table struct {
	namespace string
	// names holds the current name and the one that a rename selects.
	names            [2]string
	columns          []*column // starts with id and region
	identity         identity
	hasUniqueCode    bool
	isPartitioned    bool      // by region
	hasPartitionKeys bool      // each partition has a primary key on id alone, and the root has none
	isViaRoot        bool      // in the publications of the filtered subscription
	isExternal       bool      // stores id without compression, so that a long key is out of line
	subscriberSQL    [2]string // the DDL of each subscriber that has its own table
}

func (t *table) quoteName() string { return pg.QuoteIdentifier(t.namespace, t.names[0]) }

func (t *table) quotePartition(region int) string {
	return pg.QuoteIdentifier(t.namespace, fmt.Sprintf("%s_%d", t.names[0], region))
}

func (t *table) quoteKey() string { return t.columns[0].quoteName() + ", region" }

func (t *table) listColumns(isSelected func(*column) bool) []*column {
	return slices.DeleteFunc(slices.Clone(t.columns), func(c *column) bool { return !isSelected(c) })
}

func formatColumns(columns []*column, format func(*column) string) string {
	texts := make([]string, len(columns))
	for index, c := range columns {
		texts[index] = format(c)
	}
	return strings.Join(texts, ", ")
}

func (s *script) generateName(prefix string, number int) string {
	return fmt.Sprintf(chooseItem(s.random, "%s%d", "%s%d", "%s%d", `%s "%d"`, "%sÉ'%d", `%s\%d;$1`, "%s %%s 語%d"), prefix, number)
}

func generateRegion(random *rand.Rand) string { return fmt.Sprint(random.IntN(regionCount)) }

func (s *script) generateTable(number int) *table {
	t := &table{
		namespace: s.namespace, names: [2]string{s.generateName("t", number), s.generateName("renamed", number)},
		identity: chooseItem(s.random, identityPrimaryKey, identityPrimaryKey, identityPrimaryKey, identityPrimaryKey, identityIndex, identityIndex,
			identityFullWithKey, identityFullWithDeferrableKey, identityFull, identityFull, identityNothing),
		isPartitioned: drawPercent(s.random, 25), isViaRoot: drawPercent(s.random, 60),
	}
	t.hasPartitionKeys = t.isPartitioned && t.identity == identityPrimaryKey && drawPercent(s.random, 50)
	t.columns = []*column{s.generateKeyColumn(t), {name: "region", sqlType: "int2", attributes: "NOT NULL", generate: generateRegion}}
	t.hasUniqueCode = drawPercent(s.random, 25)
	if t.hasUniqueCode {
		t.columns = append(t.columns, &column{name: "code", sqlType: "int4", generate: func(random *rand.Rand) string { return fmt.Sprint(random.IntN(60)) }})
	}
	// PostgreSQL 18 refuses updates if a full identity has an unpublished generated column.
	if drawPercent(s.random, 15) && (!t.identity.isFull() || s.publisherVersion < 18) {
		t.columns = append(t.columns, &column{name: "doubled", sqlType: "int4", attributes: "GENERATED ALWAYS AS (region * 2) STORED"})
	}
	if drawPercent(s.random, 12) && !t.isPartitioned {
		t.columns = append(t.columns, &column{name: "serial_number", sqlType: "int8", attributes: "GENERATED ALWAYS AS IDENTITY"})
	}
	initialCount := s.random.IntN(6)
	for number := range initialCount + 3 {
		c := s.generatePayloadColumn(s.generateName("c", number))
		c.isLater = number >= initialCount
		t.columns = append(t.columns, c)
	}
	return t
}

// generateKeyColumn draws keys from a small pool, so that statements meet the rows of earlier ones.
func (s *script) generateKeyColumn(t *table) *column {
	keyType := values.FindType(s.types, "int4")
	if drawPercent(s.random, 60) {
		for keyType = chooseItem(s.random, s.types...); !keyType.IsOrdered; {
			keyType = chooseItem(s.random, s.types...)
		}
	}
	t.isExternal = drawPercent(s.random, 8)
	if t.isExternal {
		keyType = values.FindType(s.types, "text")
	}
	var pool []string
	for len(pool) < 24 {
		if value := generateValue(s.random, keyType); t.isExternal && drawPercent(s.random, 50) {
			pool = append(pool, generateIncompressibleText(s.random, 2300))
		} else if len(value) < 1000 {
			pool = append(pool, value)
		}
	}
	return &column{
		name: s.generateName("id", 0), sqlType: keyType.SQL, attributes: "NOT NULL",
		generate: func(random *rand.Rand) string { return chooseItem(random, pool...) },
	}
}

func (s *script) generatePayloadColumn(name string) *column {
	c := &column{name: name, isPayload: true}
	switch percentile := s.random.IntN(100); {
	case percentile < 20:
		c.sqlType = "text"
		c.generate = func(random *rand.Rand) string {
			return strings.Repeat(generateIncompressibleText(random, chooseItem(random, 3, 900, 2100, 4500)), chooseItem(random, 1, 1, 6))
		}
	case percentile < 27:
		c.sqlType = s.quoteEnum()
		c.generate = func(random *rand.Rand) string { return chooseItem(random, s.labels...) }
	default:
		valueType := chooseItem(s.random, s.types...)
		c.sqlType = valueType.SQL
		c.generate = func(random *rand.Rand) string { return generateValue(random, valueType) }
	}
	return c
}

// buildCreate returns the publisher's DDL. The last region has no partition until a script adds it.
func (s *script) buildCreate(t *table) string {
	columns := t.listColumns(func(c *column) bool { return !c.isLater })
	sql := fmt.Sprintf("CREATE TABLE %s (%s)", t.quoteName(), s.buildShuffledColumns(columns))
	if t.isPartitioned {
		sql += " PARTITION BY LIST (region)"
	}
	sql += "; " + t.buildConstraints(t.quoteName(), false)
	if t.isExternal {
		sql += fmt.Sprintf("ALTER TABLE %s ALTER %s SET STORAGE EXTERNAL; ", t.quoteName(), t.columns[0].quoteName())
	}
	sql += t.buildIdentity(t.quoteName())
	for region := 0; t.isPartitioned && region < regionCount-1; region++ {
		sql += s.buildPartition(t, columns, region) + t.buildAttach(region)
	}
	return sql
}

// buildPartition creates a table that can become a partition, with a column order of its own.
func (s *script) buildPartition(t *table, columns []*column, region int) string {
	name := t.quotePartition(region)
	return fmt.Sprintf("CREATE TABLE %s (%s); ", name, s.buildShuffledColumns(columns)) + t.buildConstraints(name, false) + t.buildIdentity(name)
}

func (t *table) buildAttach(region int) string {
	return fmt.Sprintf("ALTER TABLE %s ATTACH PARTITION %s FOR VALUES IN (%d); ", t.quoteName(), t.quotePartition(region), region)
}

func (s *script) buildShuffledColumns(columns []*column) string {
	columns = slices.Clone(columns)
	s.random.Shuffle(len(columns), func(a, b int) { columns[a], columns[b] = columns[b], columns[a] })
	return formatColumns(columns, func(c *column) string { return c.quoteName() + " " + c.sqlType + " " + c.attributes })
}

// buildConstraints adds the key and the second unique constraint to the table with the given name.
func (t *table) buildConstraints(name string, isSubscriber bool) (sql string) {
	switch {
	case t.hasPartitionKeys && !isSubscriber && name == t.quoteName():
	case t.hasPartitionKeys && !isSubscriber:
		sql = fmt.Sprintf("ALTER TABLE %s ADD PRIMARY KEY (%s); ", name, t.columns[0].quoteName())
	case t.identity == identityIndex && !isSubscriber:
		sql = fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s UNIQUE (%s); ", name, quoteIndexName(name), t.quoteKey())
	case t.identity == identityFullWithDeferrableKey:
		sql = fmt.Sprintf("ALTER TABLE %s ADD PRIMARY KEY (%s) DEFERRABLE INITIALLY DEFERRED; ", name, t.quoteKey())
	case t.identity.hasKey():
		sql = fmt.Sprintf("ALTER TABLE %s ADD PRIMARY KEY (%s); ", name, t.quoteKey())
	}
	if t.hasUniqueCode {
		sql += fmt.Sprintf("ALTER TABLE %s ADD UNIQUE (code, region); ", name)
	}
	return sql
}

func quoteIndexName(quotedTable string) string {
	return pg.QuoteIdentifier("key " + quotedTable[strings.LastIndex(quotedTable, `"."`):])
}

func (t *table) buildIdentity(name string) string {
	clause := "DEFAULT"
	switch {
	case t.identity == identityIndex:
		clause = "USING INDEX " + quoteIndexName(name)
	case t.identity.isFull():
		clause = "FULL"
	case t.identity == identityNothing:
		clause = "NOTHING"
	}
	return fmt.Sprintf("ALTER TABLE %s REPLICA IDENTITY %s; ", name, clause)
}

func (t *table) quoteRegclass() string { return "to_regclass(" + pg.QuoteLiteral(t.quoteName()) + ")" }
