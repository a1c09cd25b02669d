package rowfilter

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"pgfanout/internal/base/pg"
)

// The collations with fixed OIDs. initdb assigns the OIDs of those that it imports from libc and ICU.
const (
	collationDefault     pg.OID = 100
	collationCUTF8       pg.OID = 811 // pg_c_utf8, from PostgreSQL 17
	collationC           pg.OID = 950
	collationPOSIX       pg.OID = 951
	collationUCSBasic    pg.OID = 962  // from PostgreSQL 16
	collationUnicodeFast pg.OID = 6411 // pg_unicode_fast, from PostgreSQL 18
)

const (
	providerLibc    = 'c'
	providerBuiltin = 'b'
)

const collateRemedy = `add COLLATE "C" to the operand in the filter`

// locale is the definition of a collation.
type locale struct {
	provider               uint8 // 0 if the definition is unknown
	collate, characterType string
}

func (c *call) getLocale() locale {
	switch c.collation {
	case collationDefault:
		if c.database.LocaleProvider == providerLibc {
			return locale{providerLibc, c.database.Collate, c.database.CharacterType}
		}
		return locale{c.database.LocaleProvider, c.database.Locale, c.database.Locale}
	case collationC, collationPOSIX, collationUCSBasic:
		return locale{providerBuiltin, "C", "C"}
	case collationCUTF8, collationUnicodeFast:
		return locale{providerBuiltin, "C.UTF-8", "C.UTF-8"}
	}
	name := fmt.Sprintf("with OID %d", c.collation)
	return locale{0, name, name}
}

func (l locale) isC(name string) bool {
	return (l.provider == providerLibc || l.provider == providerBuiltin) && (name == "C" || name == "POSIX")
}

// checkCollation verifies that strings are equal exactly if their bytes are. That holds for the
// database's collation and for all that initdb creates.
func (c *call) checkCollation() error {
	if c.collation == 0 || c.collation >= pg.FirstNormalOID {
		return newUnsupportedError("a comparison of text under an ambiguous or user-defined collation", collateRemedy)
	}
	return nil
}

// restrictToCollation returns compare, which orders by bytes, for the strings that the call's collation
// is known to order in the same way.
func (c *call) restrictToCollation(compare comparator) (comparator, error) {
	l := c.getLocale()
	if l.provider == providerBuiltin || l.isC(l.collate) {
		return compare, nil
	}
	if l.provider != providerLibc || !strings.HasPrefix(l.collate, "C.") {
		return nil, newUnsupportedError("ordering text under collation "+l.collate, collateRemedy)
	}
	// Beyond ASCII, the order of C.UTF-8 depends on the version of libc.
	errNotASCII := newUnsupportedError("ordering text that is not ASCII under collation "+l.collate, collateRemedy)
	return func(a, b *value) (int, error) {
		if slices.ContainsFunc(a.data, isNotASCII) || slices.ContainsFunc(b.data, isNotASCII) {
			return 0, errNotASCII
		}
		return compare(a, b)
	}, nil
}

func isNotASCII(character byte) bool { return character >= utf8.RuneSelf }

// tailoredLocalePattern matches the locales that have their own case rules for Latin letters.
var tailoredLocalePattern = regexp.MustCompile(`(?i)^(tr|tur|az|aze|lt|lit|crh|ku|tt)([^a-z]|$)|^(turk|azer|lith)`)

// stableCharacters has the characters beyond ASCII whose case mapping is the same, and is one
// character, for every provider and Unicode version. U+00DF is included for lower case only.
var stableCharacters = &unicode.RangeTable{
	R16: []unicode.Range16{
		{Lo: 0x00A0, Hi: 0x00B4, Stride: 1}, {Lo: 0x00B6, Hi: 0x012F, Stride: 1}, // Latin
		{Lo: 0x0132, Hi: 0x0148, Stride: 1}, {Lo: 0x014A, Hi: 0x017E, Stride: 1},
		{Lo: 0x0400, Hi: 0x045F, Stride: 1},                                      // Cyrillic
		{Lo: 0x0590, Hi: 0x06FF, Stride: 1}, {Lo: 0x0900, Hi: 0x0E7F, Stride: 1}, // Hebrew, Arabic, Indic, Thai
		{Lo: 0x2000, Hi: 0x206F, Stride: 1}, {Lo: 0x20A0, Hi: 0x20BF, Stride: 1}, // punctuation, currencies
		{Lo: 0x3000, Hi: 0x9FFF, Stride: 1}, {Lo: 0xAC00, Hi: 0xD7A3, Stride: 1}, // kana, ideographs, Hangul
	},
	R32: []unicode.Range32{{Lo: 0x1F300, Hi: 0x1FAFF, Stride: 1}}, // emoji
}

// newCaseMapper returns a function that converts text to upper or lower case in its own buffer.
func (c *call) newCaseMapper(isUpper bool) (func(text []byte) ([]byte, error), error) {
	l := c.getLocale()
	if l.provider == 0 || tailoredLocalePattern.MatchString(l.characterType) {
		return nil, newUnsupportedError("case conversion under collation "+l.characterType, collateRemedy)
	}
	mapCharacter := unicode.ToLower
	if isUpper {
		mapCharacter = unicode.ToUpper
	}
	isC := l.isC(l.characterType)
	isUTF8 := c.database.Encoding == "UTF8"
	errUnstable := newUnsupportedError("case conversion of a character of this value under collation "+l.characterType, collateRemedy)
	var buffer []byte
	return func(text []byte) ([]byte, error) {
		buffer = buffer[:0]
		for len(text) > 0 {
			character, size := utf8.DecodeRune(text)
			switch {
			case character < utf8.RuneSelf:
				buffer = append(buffer, byte(mapCharacter(character)))
			case isC:
				buffer = append(buffer, text[:size]...)
			case isUTF8 && unicode.Is(stableCharacters, character) && (character != 'ß' || !isUpper):
				buffer = utf8.AppendRune(buffer, mapCharacter(character))
			default:
				return nil, errUnstable
			}
			text = text[size:]
		}
		return buffer, nil
	}, nil
}
