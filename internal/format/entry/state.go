package entry

import (
	"crypto/sha256"
	"weak"

	"golang.org/x/sync/singleflight"

	"pgfanout/internal/base/weakcache"
	"pgfanout/internal/format/schema"
)

// stateKey identifies the result of a Schema message.
type stateKey struct {
	previous weak.Pointer[schema.State]
	digest   [sha256.Size]byte
}

var (
	sharedStates  weakcache.Cache[stateKey, schema.State]
	sharedChanges weakcache.Cache[[sha256.Size]byte, schema.Change]
	changeParsers singleflight.Group
)

// ParseSharedSchema is ParseSchema for callers that do not modify the result, which they share.
func ParseSharedSchema(message Message) (*schema.Change, error) {
	digest := sha256.Sum256(message)
	result, err, _ := changeParsers.Do(string(digest[:]), func() (any, error) {
		if change := sharedChanges.Find(digest); change != nil {
			return change, nil
		}
		change, err := ParseSchema(message)
		if err == nil {
			sharedChanges.Put(digest, change)
		}
		return change, err
	})
	return result.(*schema.Change), err
}

// ApplySchema returns the state after a Schema message. All readers that apply it to the same previous
// state, which may be nil for a complete change, share the result.
func ApplySchema(previous *schema.State, message Message) (*schema.State, error) {
	key := stateKey{previous: weak.Make(previous), digest: sha256.Sum256(message)}
	if state := sharedStates.Find(key); state != nil {
		return state, nil
	}
	change, err := ParseSharedSchema(message)
	if err != nil {
		return nil, err
	}
	return sharedStates.Intern(key, previous.Apply(change)), nil
}
