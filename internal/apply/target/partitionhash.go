package target

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unicode/utf8"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
)

// PostgreSQL selects a hash partition by a variant of Bob Jenkins's lookup3. Stored rows depend on it, so it is
// the same in all versions.
const (
	partitionHashSeed = 0x7a5b22367996dcfd
	// partitionHashOffset is what combining the hash of the only key column with zero adds.
	partitionHashOffset = 0x49a0f4dd15e5a8e3
)

type hashState [3]uint32

func newHashState(length int) hashState {
	initial := 0x9e3779b9 + uint32(length) + 3923095
	state := hashState{initial + partitionHashSeed>>32, initial + partitionHashSeed&0xffffffff, initial}
	state.mixWords()
	return state
}

func (s *hashState) mixWords() {
	for index, rotation := range [...]int{4, 6, 8, 16, 19, 4} {
		word, next, previous := &s[index%3], &s[(index+1)%3], &s[(index+2)%3]
		*word = (*word - *previous) ^ bits.RotateLeft32(*previous, rotation)
		*previous += *next
	}
}

func (s *hashState) finishHash() uint64 {
	for index, rotation := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		word, previous := &s[(index+2)%3], s[(index+1)%3]
		*word = (*word ^ previous) - bits.RotateLeft32(previous, rotation)
	}
	return (uint64(s[1])<<32 | uint64(s[2])) + partitionHashOffset
}

func (s *hashState) addBlock(block []byte) {
	for index := range s {
		s[index] += binary.LittleEndian.Uint32(block[4*index:])
	}
}

func hashInteger(value int64) uint64 {
	state := newHashState(4)
	state[0] += uint32(value) ^ uint32(value>>32) ^ uint32(value>>63)
	return state.finishHash()
}

// hashBytes has the result of a little-endian server.
func hashBytes(data []byte) uint64 {
	const blockSize = 12
	state := newHashState(len(data))
	for ; len(data) >= blockSize; data = data[blockSize:] {
		state.addBlock(data)
		state.mixWords()
	}
	var last [blockSize]byte // the lowest byte of its third word stays zero
	copy(last[9:], data[copy(last[:8], data):])
	state.addBlock(last[:])
	return state.finishHash()
}

// hashPartitionKey returns the number whose remainder selects the partition of a value in send format.
func hashPartitionKey(typeOID pg.OID, data []byte) (hash uint64, isKnown bool) {
	isNumber := isInteger(typeOID) || typeOID == datum.DateOID || typeOID == datum.TimestampOID || typeOID == datum.TimestamptzOID
	switch {
	case isNumber && len(data) > 0:
		value := int64(int8(data[0]))
		for _, digit := range data[1:] {
			value = value<<8 | int64(digit)
		}
		return hashInteger(value), true
	case typeOID == datum.TextOID || typeOID == datum.VarcharOID:
		// Only ASCII has the same bytes in every encoding of the subscriber.
		return hashBytes(data), !slices.ContainsFunc(data, func(character byte) bool { return character >= utf8.RuneSelf })
	default:
		return hashBytes(data), typeOID == datum.UUIDOID || typeOID == datum.ByteaOID
	}
}
