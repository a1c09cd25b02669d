package history

import (
	"context"
	"math/rand/v2"
	"time"

	"pgfanout/internal/base/task"
)

const (
	// openTransactionInterval is the mean time between two transactions of one client of FeatureOpenTransactions at Options.Rate.
	openTransactionInterval = 10 * time.Second

	insertBulkSQL = `INSERT INTO history.bulk SELECT -id, $1, repeat(md5(id::text), 50) FROM generate_series($2::integer, $2 + $3) id`
	// Few rows remain, because readers compute the table's checksum.
	thinBulkSQL = `DELETE FROM history.bulk WHERE id BETWEEN -($1::integer + $2) AND -$1 AND id % 256 <> 0`
)

// openClient describes the transactions of one client of FeatureOpenTransactions.
type openClient struct {
	rowCount       int32 // of the rows of 1,600 bytes that a transaction inserts before it sleeps
	prepareDivisor int   // one in so many transactions is prepared
}

// The transactions of the second client exceed the buffers of a stream, so a relay omits some of their rows.
var openClients = []openClient{{rowCount: 16_000, prepareDivisor: 5}, {rowCount: 40_000, prepareDivisor: 2}}

// runOpenTransactions runs the transactions of an element of openClients, one at a time, until stop ends.
func (c *client) runOpenTransactions(ctx, stop context.Context, index int) error {
	defer c.close()
	options := c.recorder.options
	random := rand.New(rand.NewPCG(options.Seed, uint64(options.ClientCount+1+index)))
	for task.Sleep(stop, c.recorder.drawInterval(random, openTransactionInterval)) == nil {
		if !c.recorder.hasFeature(FeatureOpenTransactions) {
			continue
		}
		if _, err := c.runTransaction(ctx, openClients[index].drawPlan(random)); err != nil {
			return err
		}
	}
	return nil
}

func (o openClient) drawPlan(random *rand.Rand) plan {
	p := plan{region: Region1 << random.IntN(2), isTwoPhase: random.IntN(o.prepareDivisor) == 0, shouldCommit: random.IntN(5) > 0}
	firstID := 1 + random.Int32N(1<<30)
	// These rows have earlier and later writers.
	p.addOperation(random, "update_account")
	p.addOperation(random, "swap_code_of_account")
	p.add(insertBulkSQL, int16(p.region), firstID, o.rowCount)
	p.add("SAVEPOINT tail")
	p.add(insertBulkSQL, int16(p.region), firstID+o.rowCount+1, o.rowCount/16)
	p.add("SELECT pg_sleep($1)", 1+2*random.Float64())
	if random.IntN(4) == 0 {
		p.add("ROLLBACK TO tail")
	}
	p.add(thinBulkSQL, firstID, 2*o.rowCount)
	p.addOperation(random, "update_account")
	return p
}
