package plan

import (
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
)

// AddTruncate adds a TRUNCATE of one or more tables to batch, which must be the planner's latest. It runs
// after all earlier operations, and every later operation on one of tables depends on it.
func (p *Planner) AddTruncate(batch *Batch, tables []*target.Table, restartsIdentity bool) {
	if p.truncationIndexes == nil {
		p.truncationIndexes = map[pg.OID]schedule.CommitIndex{}
	}
	if batch.truncations == nil {
		batch.truncations = map[int32]*target.Truncation{}
	}
	// Successive prepared transactions can have the same commit index.
	truncation := &target.Truncation{Tables: tables, RestartsIdentity: restartsIdentity, IsRepeated: p.Earlier == nil}
	for _, table := range tables {
		truncation.IsRepeated = truncation.IsRepeated && p.truncationIndexes[table.OID] == batch.commitIndex
		p.truncationIndexes[table.OID] = batch.commitIndex
		p.transaction.addSubscriberCode(table, target.Truncate)
	}
	p.SplitTransaction(batch)
	batch.addBarrier(step{Operation: target.Operation{Kind: target.Truncate}, table: tables[0]})
	batch.truncations[batch.barrierRound] = truncation
}

// getTruncationDependency returns the commit index of the last TRUNCATE of table before batch, or 0.
func (p *Planner) getTruncationDependency(batch *Batch, table *target.Table) schedule.CommitIndex {
	if p.Earlier != nil {
		return p.Earlier.truncationIndexes[table.OID]
	}
	return min(p.truncationIndexes[table.OID], batch.getPredecessorIndex())
}
