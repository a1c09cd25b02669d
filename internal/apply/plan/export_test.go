package plan

import "pgfanout/internal/apply/target"

// AddManyTables makes the planner mix the INSERTs and UPDATEs of a table.
func (p *Planner) AddManyTables() {
	for range minMixedTableCount {
		p.addTable(&target.Table{})
	}
}
