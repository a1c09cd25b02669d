package publication

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// minTableCount is the number of descriptors that a routeCache records even if the state retains them.
const minTableCount = 64

// routeCache holds the log's descriptors since the last Schema message, and their routes.
type routeCache struct {
	tables map[schema.TableID]*schema.Table
	routes map[schema.TableID]*route
	recent [256]*route // indexed by the low byte of the ID; saves a map lookup for each row
	// rejectedIDs is sorted, and replaces the evicted routes that pass no row.
	rejectedIDs []schema.TableID
	values      []entry.Value // the scratch space that the routes share
	version     int           // counts the calls of discardRoutes
}

// defineTable records a descriptor. Of many, it omits those that state retains.
func (c *routeCache) defineTable(message entry.Message, state *schema.State) error {
	table, err := entry.ParseSharedTable(message)
	if err != nil || len(c.tables) >= minTableCount && state.Relations.Get(table.OID).Table == table {
		return err
	}
	if c.tables == nil {
		c.tables = map[schema.TableID]*schema.Table{}
	}
	c.tables[table.ID] = table
	return nil
}

func (c *routeCache) getTable(id schema.TableID) (*schema.Table, error) {
	table := c.tables[id]
	if table == nil && len(c.tables) >= minTableCount {
		table = schema.FindInternedTable(id)
	}
	if table == nil {
		return nil, fmt.Errorf("table descriptor %016x is undefined: %w", id, codec.ErrMalformed)
	}
	return table, nil
}

func (c *routeCache) addRoute(r *route) {
	if c.routes == nil {
		c.routes = map[schema.TableID]*route{}
	}
	c.routes[r.id] = r
	if len(r.values) > len(c.values) {
		c.values = r.values
	}
	r.values = c.values[:len(r.values)]
}

func (c *routeCache) isRejected(id schema.TableID) bool {
	_, isFound := slices.BinarySearch(c.rejectedIDs, id)
	return isFound
}

// evictRoutes leaves at most half of maxCount routes.
func (c *routeCache) evictRoutes(maxCount int) {
	for id, r := range c.routes {
		if r.target != nil || r.passesRows() {
			continue
		}
		delete(c.routes, id)
		if index, isFound := slices.BinarySearch(c.rejectedIDs, id); !isFound {
			c.rejectedIDs = slices.Insert(c.rejectedIDs, index, id)
		}
	}
	if len(c.routes) > maxCount/2 {
		c.routes = nil
	}
	clear(c.recent[:])
}

func (c *routeCache) discardRoutes() {
	c.version++
	c.routes = nil
	c.rejectedIDs = c.rejectedIDs[:0]
	clear(c.recent[:])
}
