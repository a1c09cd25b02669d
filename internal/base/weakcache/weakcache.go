// Package weakcache lets goroutines share immutable values that each would otherwise build for itself.
package weakcache

import (
	"runtime"
	"sync"
	"weak"
)

// Cache maps keys to values for as long as something else refers to them. It is safe for concurrent
// use, and the zero value is empty.
type Cache[K comparable, V any] struct {
	entries sync.Map   // of weak.Pointer[V] by K
	mutex   sync.Mutex // serializes Intern
}

// Find returns the value of key, or nil.
func (c *Cache[K, V]) Find(key K) *V {
	if stored, exists := c.entries.Load(key); exists {
		return stored.(weak.Pointer[V]).Value()
	}
	return nil
}

// Put sets the value of key.
func (c *Cache[K, V]) Put(key K, value *V) {
	pointer := weak.Make(value)
	c.entries.Store(key, pointer)
	runtime.AddCleanup(value, func(key K) { c.entries.CompareAndDelete(key, pointer) }, key)
}

// Intern returns the value of key, which becomes value if there is none.
func (c *Cache[K, V]) Intern(key K, value *V) *V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.Find(key); found != nil {
		return found
	}
	c.Put(key, value)
	return value
}
