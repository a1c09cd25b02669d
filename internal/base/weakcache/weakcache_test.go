package weakcache

import (
	"runtime"
	"sync"
	"testing"
)

func TestConcurrentInternReturnsOneValue(t *testing.T) {
	var cache Cache[int, string]
	var group sync.WaitGroup
	values := make([]*string, 16)
	for index := range values {
		group.Go(func() { values[index] = cache.Intern(1, new("value")) })
	}
	group.Wait()
	for _, actual := range values {
		if expected := cache.Find(1); actual == nil || actual != expected {
			t.Fatalf("Intern: expected %p, actual %p", expected, actual)
		}
	}
}

func TestOnlyReferencedValuesRemain(t *testing.T) {
	var cache Cache[int, string]
	cache.Put(1, new("unreferenced"))
	cache.Put(2, new("replaced"))
	referenced := new("referenced")
	cache.Put(2, referenced)
	runtime.GC()
	runtime.GC()
	if actual := cache.Find(1); actual != nil {
		t.Errorf("key 1: expected nil, actual %q", *actual)
	}
	if actual := cache.Find(2); actual != referenced {
		t.Errorf("key 2: expected %p, actual %p", referenced, actual)
	}
}
