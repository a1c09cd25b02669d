package schema

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"regexp"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// The layout of the result of DigestExpression.
const StructureDigestOffset, DigestsSize = 8, 12

var (
	// tokenPattern omits locations and types, and castPattern the casts without a function. ALTER COLUMN TYPE prints and
	// parses an expression again, which moves those even if the type stays the same.
	tokenPattern    = regexp.MustCompile(`\{\w+|:(?:opno|funcid|op|boolop|useOr|nulltesttype|booltesttype|varattno|fieldnum|collOid) \w+|` + constantPattern.String())
	castPattern     = regexp.MustCompile(`\{(?:RELABELTYPE|ARRAYCOERCEEXPR|CASETESTEXPR)`)
	constantPattern = regexp.MustCompile(`:constvalue \d+ \[[^]]*\]`)
)

// DigestExpression returns the stored form of a node tree: its checksum, that of its constants, and one without its column numbers.
// An unknown tree is one byte, as every index predicate is in a version 2 checkpoint.
func DigestExpression(tree []byte) []byte {
	if len(tree) == 0 {
		return []byte{1}
	}
	tokens := tokenPattern.FindAll(castPattern.ReplaceAll(tree, nil), -1)
	structure := slices.DeleteFunc(slices.Clone(tokens), func(token []byte) bool { return bytes.HasPrefix(token, []byte(":varattno")) })
	var digests []byte
	for _, parts := range [][][]byte{tokens, constantPattern.FindAll(tree, -1), structure} {
		digests = binary.LittleEndian.AppendUint32(digests, crc32.ChecksumIEEE(slices.Concat(parts...)))
	}
	return digests
}

// DigestIndex returns a checksum of the little-endian attnums of an index, and of the results of DigestExpression from offset on.
// Those are empty for an index without expressions or without a predicate.
func DigestIndex(columns, expressionDigests, predicateDigests []byte, offset int) uint32 {
	data := slices.Clone(columns)
	for _, digests := range [][]byte{expressionDigests, predicateDigests} {
		data = append(data, digests[min(offset, len(digests)):min(StructureDigestOffset, len(digests))]...)
	}
	return crc32.ChecksumIEEE(data)
}

// IndexOptions holds what decides, besides the columns and expressions of an index, which rows it rejects.
type IndexOptions struct {
	IsDeferrable, HasEqualNulls bool
	ExclusionOperators          []pg.OID
}

// ExtendDigest adds the options to a result of DigestIndex. The zero value leaves it unchanged, and 0 stays unknown.
func (o IndexOptions) ExtendDigest(digest uint32) uint32 {
	if digest == 0 || !o.IsDeferrable && !o.HasEqualNulls && len(o.ExclusionOperators) == 0 {
		return digest
	}
	return crc32.Update(digest, crc32.IEEETable, codec.AppendList(codec.AppendBool(codec.AppendBool(nil, o.IsDeferrable), o.HasEqualNulls), o.ExclusionOperators, codec.AppendInteger))
}
