package history

import (
	"math/rand/v2"
	"time"
)

const (
	// The shares of all transactions.
	isolatedShare      = 0.3 // only receipts, so they share no row with any other
	bothRegionsShare   = 0.2
	rollbackShare      = 0.1
	rowFunctionShare   = 0.15
	parallelQueryShare = 0.005
	// The shares of operations and of prepared transactions.
	savepointShare      = 0.15
	delayedVerdictShare = 0.02
	// A PREPARE that reuses the last GID cannot run ahead of that GID's verdict, so most must not.
	lastGIDShare = 0.1

	largeTransactionInterval = 4 * time.Second
)

// isolatedOperations skip locked rows, so a transaction that stays prepared can run them without
// stalling the others. Repeated names have more weight. They are defined in publisher.sql.
var isolatedOperations = []string{
	"update_account", "update_account", "update_account", "create_account", "create_account", "create_account",
	"delete_account", "rekey_account", "move_account", "recode_account", "swap_code_of_account",
}

var allOperations = append([]string{
	"increment_counter", "increment_counter", "increment_counter", "increment_counter", "increment_counter",
	"write_document", "touch_document", "touch_document", "move_document", "delete_document", "toggle_tag",
}, isolatedOperations...)

// statement is SQL with its parameters.
type statement struct {
	sql       string
	arguments []any
}

// plan is a transaction that a client has yet to run.
type plan struct {
	region        Region
	statements    []statement // between the two receipts
	isTwoPhase    bool
	shouldCommit  bool
	verdictDelay  time.Duration
	reusesLastGID bool
	isMigration   bool
}

func (p *plan) add(sql string, arguments ...any) {
	p.statements = append(p.statements, statement{sql, arguments})
}

func (p *plan) addOperation(random *rand.Rand, name string) {
	if name == "move_account" || name == "move_document" {
		p.region = BothRegions
	}
	p.add("SELECT history.run_operation($1, $2, $3)", name, int16(p.drawRegion(random)), random.Int32())
}

// drawRegion returns one of the plan's regions.
func (p *plan) drawRegion(random *rand.Rand) Region {
	if p.region == BothRegions {
		return Region1 << random.IntN(2)
	}
	return p.region
}

// drawPlan returns a random transaction.
func (r *Recorder) drawPlan(random *rand.Rand, isLarge bool) plan {
	p := plan{
		region:        Region1 << random.IntN(2),
		isTwoPhase:    random.Float64() < r.options.TwoPhaseShare,
		shouldCommit:  random.Float64() >= rollbackShare,
		reusesLastGID: random.Float64() < lastGIDShare,
	}
	if random.Float64() < bothRegionsShare {
		p.region = BothRegions
	}
	if isLarge {
		p.isTwoPhase = random.IntN(3) == 0
		p.addOperation(random, "replace_bulk")
		return p
	}
	operations := allOperations
	if p.isTwoPhase && random.Float64() < delayedVerdictShare && r.options.MaxVerdictDelay > 0 {
		p.verdictDelay = time.Duration(random.Int64N(int64(r.options.MaxVerdictDelay)))
		operations = isolatedOperations
	}
	if random.Float64() < isolatedShare {
		return p
	}
	if random.Float64() < parallelQueryShare && r.hasFeature(FeatureParallelWorkers) {
		p.addParallelQuery(random)
	}
	// A transaction that stays prepared would make the migrations fail.
	if random.Float64() < rowFunctionShare && p.verdictDelay == 0 {
		r.addFunctionCall(&p, random, rowFunctions)
	}
	for range 1 + random.IntN(3) {
		hasSavepoint := random.Float64() < savepointShare
		if hasSavepoint {
			p.add("SAVEPOINT operation")
		}
		operation := operations[random.IntN(len(operations))]
		if operation == "move_document" && !r.hasFeature(FeatureToastMoves) {
			operation = "touch_document"
		}
		p.addOperation(random, operation)
		if hasSavepoint && random.IntN(2) == 0 {
			p.add(insertReceiptSQL, r.run, -1, int16(BothRegions))
			p.add("ROLLBACK TO operation")
		}
	}
	return p
}
