package vfstest

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// CloneAfterCrash returns a new filesystem with the contents that a power loss at this moment could
// leave. It has the receiver's capacity and no hook. The receiver is unchanged.
//
// If random is nil, all unsynced changes are lost. Otherwise each unsynced write, truncation and
// directory change survives or not, independently, and a surviving write may be torn: only a prefix
// is stored, and the remainder is absent or zero.
func (m *Memory) CloneAfterCrash(random *rand.Rand) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := crash{random: random, links: map[*node][]link{}, clones: map[*node]*node{}}
	if random != nil {
		state.survivalRate = []float64{0.2, 0.5, 0.9, 1}[random.IntN(4)]
	}
	for _, links := range m.unsyncedLinks {
		if state.drawSurvival() {
			for _, entry := range links {
				state.links[entry.directory] = append(state.links[entry.directory], entry)
			}
		}
	}
	return &Memory{root: state.cloneNode(m.root), capacity: m.capacity}
}

// crash holds the random choices of one CloneAfterCrash.
type crash struct {
	random       *rand.Rand
	survivalRate float64
	links        map[*node][]link // the surviving changes of each directory
	clones       map[*node]*node
}

func (c *crash) drawSurvival() bool { return c.random != nil && c.random.Float64() < c.survivalRate }

func (c *crash) cloneNode(original *node) *node {
	if clone := c.clones[original]; clone != nil {
		return clone
	}
	clone := &node{}
	c.clones[original] = clone
	if original.children == nil {
		clone.data = c.cloneData(original)
		clone.syncedData = slices.Clone(clone.data)
		return clone
	}
	clone.children = maps.Clone(original.syncedChildren)
	for _, entry := range c.links[original] {
		entry.applyTo(clone.children)
	}
	for _, name := range slices.Sorted(maps.Keys(clone.children)) {
		clone.children[name] = c.cloneNode(clone.children[name])
	}
	clone.syncedChildren = maps.Clone(clone.children)
	return clone
}

func (c *crash) cloneData(original *node) []byte {
	data := slices.Clone(original.syncedData)
	for _, write := range original.unsyncedWrites {
		if !c.drawSurvival() {
			continue
		}
		if size := len(write.data); size > 0 && c.random.IntN(4) == 0 {
			write.data = slices.Clone(write.data[:c.random.IntN(size)])
			if c.random.IntN(2) == 0 {
				write.data = append(write.data, make([]byte, size-len(write.data))...)
			}
		}
		data = write.applyTo(data)
	}
	return data
}
