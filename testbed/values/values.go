// Package values generates values of every type that pgfanout supports, as text for the type's
// input function: fixed boundary values, and random values that depend only on the seed.
//
// The text is UTF-8 and assumes lc_monetary C. It is independent of the product's conversions.
package values

import (
	"math/rand/v2"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
)

// Setup is SQL that creates the extensions and the user-defined types that ListTypes refers to.
const Setup = `
	CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION ltree;
	CREATE EXTENSION cube;
	DO $$ BEGIN IF current_setting('server_version_num')::int < 190000 THEN CREATE EXTENSION vector; END IF; END $$;
	CREATE TYPE mood AS ENUM ('sad', 'so so', 'NULL', '', 'héureux');
	ALTER TYPE mood ADD VALUE 'calm' BEFORE 'so so';
	CREATE DOMAIN amount AS numeric;
	CREATE DOMAIN frame AS box;
	CREATE DOMAIN integer_list AS int4[];
	CREATE TYPE text_range AS RANGE (subtype = text, collation = "C");
	CREATE TYPE float_range AS RANGE (subtype = float8);
	CREATE TYPE smallint_range AS RANGE (subtype = int2);
	CREATE TYPE item AS (flag bool, label text, removed int8, weight float8, price amount, state mood);
	ALTER TYPE item DROP ATTRIBUTE removed;
	CREATE TYPE parcel AS (code int2, main item, items item[], span tstzrange, spans nummultirange, note jsonb)`

// Type generates the values of one type.
type Type struct {
	SQL        string   // the type's name, with any modifier
	Boundaries []string // extreme and irregular values
	// IsOrdered tells that the type has a B-tree operator class, and so can be a key.
	IsOrdered bool
	generate  generator
}

type generator func(*rand.Rand) string

// Generate returns a random value, which is one of Boundaries one time in five.
func (t Type) Generate(random *rand.Rand) string {
	if t.generate == nil || random.IntN(5) == 0 {
		return chooseItem(random, t.Boundaries...)
	}
	return t.generate(random)
}

// Quote returns an SQL expression for a value of the type.
func (t Type) Quote(value string) string { return pg.QuoteLiteral(value) + "::" + t.SQL }

// ListTypes returns all types, and an array of each, with the values that a major version accepts.
func ListTypes(version int) []Type {
	types := slices.Concat(listNumberTypes(), listStringTypes(), listTemporalTypes(version),
		listStructuredTypes(), listDocumentTypes(version), listExtensionTypes(version))
	if version >= 19 {
		types = append(types, newOrderedType("oid8", newInteger(0, 1<<62), "0", "18446744073709551615"))
	}
	types = append(types, listDerivedTypes(types)...)
	for _, element := range slices.Clone(types) {
		types = append(types, newArrayType(element))
	}
	return types
}

// FindType returns the element of types with the given SQL name. It panics if there is none.
func FindType(types []Type, name string) Type {
	return types[slices.IndexFunc(types, func(t Type) bool { return t.SQL == name })]
}

func newOrderedType(name string, generate generator, boundaries ...string) Type {
	return Type{SQL: name, Boundaries: boundaries, IsOrdered: true, generate: generate}
}

func newUnorderedType(name string, generate generator, boundaries ...string) Type {
	return Type{SQL: name, Boundaries: boundaries, generate: generate}
}

func renameType(t Type, name string) Type {
	t.SQL = name
	return t
}

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// newChoice generates one of items.
func newChoice(items ...string) generator {
	return func(random *rand.Rand) string { return chooseItem(random, items...) }
}

// newList generates minCount to maxCount items with separator between them.
func newList(minCount, maxCount int, separator string, item generator) generator {
	return func(random *rand.Rand) string {
		items := make([]string, minCount+random.IntN(maxCount-minCount+1))
		for index := range items {
			items[index] = item(random)
		}
		return strings.Join(items, separator)
	}
}

// newTemplate generates template with each # replaced by a value of the next of parts, cyclically.
func newTemplate(template string, parts ...generator) generator {
	return func(random *rand.Rand) string {
		pieces := strings.Split(template, "#")
		for index := range len(pieces) - 1 {
			pieces[index] += parts[index%len(parts)](random)
		}
		return strings.Join(pieces, "")
	}
}

// newQuoted generates the values of item between quote characters, with backslash escapes.
func newQuoted(quote string, item generator) generator {
	return func(random *rand.Rand) string { return quoteText(quote, item(random)) }
}

func quoteText(quote, text string) string {
	return quote + strings.ReplaceAll(strings.ReplaceAll(text, `\`, `\\`), quote, `\`+quote) + quote
}
