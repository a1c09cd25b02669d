package triggersource

import "slices"

var fromListTerminators = []string{"where", "group", "having", "window", "order", "limit", "returning", "union", "intersect", "except", "into"}

// hasJoin reports whether one statement of tokens reads several tables, or one table several times.
func hasJoin(tokens []token) bool {
	type level struct{ isQuery, isInFromList bool } // of parentheses
	levels := []level{{}}
	sourceCount := 0
	previous := ""
	for _, next := range tokens {
		if next.kind != kindWord && next.kind != kindSymbol {
			previous = ""
			continue
		}
		switch current := &levels[len(levels)-1]; {
		case next.text == ";":
			levels, sourceCount = []level{{}}, 0
		case next.text == "(":
			levels = append(levels, level{})
		case next.text == ")" && len(levels) > 1:
			levels = levels[:len(levels)-1]
		case next.text == "select", next.text == "perform", next.text == "delete":
			current.isQuery = true
		case next.text == "update" && !slices.Contains([]string{"do", "for", "key"}, previous):
			current.isQuery = true
			sourceCount++
		// Without a query, FROM separates the arguments of a function such as extract.
		case next.text == "from" && current.isQuery && previous != "distinct":
			current.isInFromList = true
			sourceCount++
		case next.text == "join", next.text == "table", current.isInFromList && (next.text == "," || next.text == "using"):
			sourceCount++
		case slices.Contains(fromListTerminators, next.text):
			current.isInFromList = false
		}
		if sourceCount > 1 {
			return true
		}
		previous = next.text
	}
	return false
}
