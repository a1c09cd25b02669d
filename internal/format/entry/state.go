package entry

import (
	"cmp"
	"crypto/sha256"
	"reflect"
	"slices"
	"sync/atomic"
	"weak"

	"golang.org/x/sync/singleflight"

	"pgfanout/internal/base/weakcache"
	"pgfanout/internal/format/schema"
)

type digest = [sha256.Size]byte

// sharedState is a result of ApplySchema.
type sharedState struct {
	schema.State
	history digest // of the Schema messages that produced it
	// change is the last of them. It stays in sharedChanges for the readers that reach the state later.
	change *schema.Change
}

var (
	statesByHistory    weakcache.Cache[digest, sharedState]
	statesByAddress    weakcache.Cache[weak.Pointer[schema.State], sharedState]
	sharedChanges      weakcache.Cache[digest, schema.Change]
	changeParsers      singleflight.Group
	latestPublications atomic.Pointer[[]schema.Publication]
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
			sharePublications(change.Publications)
			sharedChanges.Put(digest, change)
		}
		return change, err
	})
	return result.(*schema.Change), err
}

// sharePublications replaces each publication by an equal one of the last call. Every Schema message repeats all of
// them, and would otherwise retain its own lists of their tables.
func sharePublications(publications []schema.Publication) {
	if latest := latestPublications.Load(); latest != nil {
		for index, publication := range publications {
			latestIndex, exists := slices.BinarySearchFunc(*latest, publication, func(a, b schema.Publication) int { return cmp.Compare(a.Name, b.Name) })
			if exists && reflect.DeepEqual((*latest)[latestIndex], publication) {
				publications[index] = (*latest)[latestIndex]
			}
		}
	}
	latestPublications.Store(&publications)
}

// ParseSharedTable is ParseTable for callers that do not modify the result, which they share.
func ParseSharedTable(message Message) (*schema.Table, error) {
	if table := schema.FindEncodedTable(message.GetBody()); table != nil {
		return table, nil
	}
	table, err := ParseTable(message)
	if err != nil {
		return nil, err
	}
	return table.Intern(), nil
}

// ApplySchema returns the state after a Schema message. previous may be nil for a complete change. All readers
// that apply the same messages from such a start share the result.
func ApplySchema(previous *schema.State, message Message) (*schema.State, error) {
	if logged := previous.GetLogged(); logged != previous {
		next, err := ApplySchema(logged, message)
		if err != nil {
			return nil, err
		}
		return previous.ExtendView(next), nil
	}
	hash := sha256.New()
	predecessor := statesByAddress.Find(weak.Make(previous))
	if predecessor != nil {
		hash.Write(predecessor.history[:])
	}
	hash.Write(message)
	history := digest(hash.Sum(nil))
	isShared := predecessor != nil || previous == nil
	if next := statesByHistory.Find(history); next != nil && isShared {
		return &next.State, nil
	}
	change, err := ParseSharedSchema(message)
	if err != nil {
		return nil, err
	}
	if !isShared {
		return previous.Apply(change), nil
	}
	next := &sharedState{State: *previous.Apply(change), history: history, change: change}
	statesByAddress.Put(weak.Make(&next.State), next)
	return &statesByHistory.Intern(history, next).State, nil
}
