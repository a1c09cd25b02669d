package plan

import (
	"math/rand/v2"
	"strconv"

	"pgfanout/internal/apply/target"
)

// generator is a publisher without the subscriber's constraints, which it violates with probability
// violationRate for each value.
type generator struct {
	*rand.Rand
	variant       *variant
	rows          map[string]row
	idCount       int
	violationRate float64
	// releasedIDs is not reused in a table without a key, where the ID only identifies a row to the model.
	releasedIDs map[string]bool
}

func (g *generator) isViolating() bool { return g.Float64() < g.violationRate }

// chooseID prefers a few hot rows.
func (g *generator) chooseID() string {
	id := strconv.Itoa(g.IntN(g.idCount))
	if g.IntN(4) == 0 {
		id = strconv.Itoa(g.IntN(3))
	}
	for g.variant.isKeyless && g.releasedIDs[id] {
		id += "+"
	}
	return id
}

func (g *generator) chooseValue(column int) string {
	value := strconv.Itoa(g.IntN(4))
	switch {
	case column == codeColumn && g.variant.hasUniqueCode && !g.isViolating():
		for _, existing := range g.rows {
			if existing[codeColumn] == value {
				return ""
			}
		}
	case column == quantityColumn && g.variant.hasCheckedBody && g.isViolating():
		return limitedValue
	case column != codeColumn && g.isViolating():
		return []string{"", invalidValue}[g.IntN(2)]
	}
	return value
}

func (g *generator) generateOperation() target.Operation {
	id := g.chooseID()
	previous, exists := g.rows[id]
	next := previous
	identity := row{idColumn: id}
	if g.variant.isFull {
		identity = previous
	}
	if exists && g.IntN(6) == 0 {
		delete(g.rows, id)
		g.releasedIDs[id] = true
		return target.Operation{Kind: target.Delete, Old: identity.encode()}
	}
	next[idColumn] = id
	for column := codeColumn; column < columnCount; column++ {
		if !exists || g.IntN(3) == 0 {
			next[column] = g.chooseValue(column)
		}
	}
	if !exists {
		g.rows[id] = next
		return target.Operation{Kind: target.Insert, New: next.encode()}
	}
	if newID := g.chooseID(); g.IntN(4) == 0 && g.rows[newID] == (row{}) {
		next[idColumn] = newID
		g.releasedIDs[id] = true
	}
	delete(g.rows, id)
	g.rows[next[idColumn]] = next
	if next[bodyColumn] == previous[bodyColumn] && next[bodyColumn] != "" && g.IntN(2) == 0 {
		next[bodyColumn] = unchangedValue
	}
	operation := target.Operation{Kind: target.Update, New: next.encode()}
	if g.variant.isFull || next[idColumn] != id {
		operation.Old = identity.encode()
	}
	return operation
}

func (g *generator) generateOperations(maxCount int) []target.Operation {
	operations := make([]target.Operation, 1+g.IntN(maxCount))
	for index := range operations {
		operations[index] = g.generateOperation()
	}
	return operations
}
