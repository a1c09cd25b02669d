package plan

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Key is a hash of a table's key. A collision only adds a dependency.
//
// It is the same in every process, because the subscriber stores the keys of its prepared transactions. The locks of such a
// transaction keep the OIDs, types and replica identities of its tables from changing until its verdict.
type Key uint64

const (
	// keyVersionNumber must change with the Key of any row.
	keyVersionNumber = 1
	keySize          = 8
)

func hashKey(input []byte) Key { return Key(xxhash.Sum64(input)) }

func hashNumber(number uint64) Key {
	var input [keySize]byte
	binary.BigEndian.PutUint64(input[:], number)
	return hashKey(input[:])
}

// EncodeKeys returns the stored form of keys, which is never empty.
func EncodeKeys(keys []Key) []byte {
	encoded := append(make([]byte, 0, 1+keySize*len(keys)), keyVersionNumber)
	for _, key := range keys {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(key))
	}
	return encoded
}

// DecodeKeys returns nil, which AddVerdict takes for unknown keys, unless EncodeKeys has returned encoded for the same keyVersionNumber.
func DecodeKeys(encoded []byte) []Key {
	if len(encoded)%keySize != 1 || encoded[0] != keyVersionNumber {
		return nil
	}
	keys := make([]Key, 0, len(encoded)/keySize)
	for key := range slices.Chunk(encoded[1:], keySize) {
		keys = append(keys, Key(binary.BigEndian.Uint64(key)))
	}
	return keys
}
