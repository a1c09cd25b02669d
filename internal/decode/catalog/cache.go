package catalog

import "pgfanout/internal/base/pg"

// frontCache remembers recent results of a lookup that runs for each row or commit. An entry is selected
// by an OID, which is several times cheaper than a map's hash. The zero value is empty.
type frontCache[K comparable, V any] [61]struct {
	key   K
	value V
	isSet bool
}

func (c *frontCache[K, V]) find(oid pg.OID, key K) (V, bool) {
	entry := &c[oid%pg.OID(len(c))]
	return entry.value, entry.isSet && entry.key == key
}

func (c *frontCache[K, V]) put(oid pg.OID, key K, value V) {
	entry := &c[oid%pg.OID(len(c))]
	entry.key = key
	entry.value = value
	entry.isSet = true
}
