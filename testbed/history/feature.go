package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"pgfanout/internal/base/task"
)

// Feature is an optional part of the workload.
type Feature string

// The features.
const (
	// FeatureSchemaChanges adds, renames, retypes and drops columns, on the publisher only.
	FeatureSchemaChanges Feature = "schema-changes"
	// FeaturePartitionJobs creates, detaches and drops partitions.
	FeaturePartitionJobs Feature = "partition-jobs"
	// FeatureAttachedPartitions attaches partitions with rows. Their copy stops a subscriber that keeps removed partitions.
	FeatureAttachedPartitions Feature = "attached-partitions"
	// FeaturePartitionKeys changes rows whose key is unique only within their partition.
	FeaturePartitionKeys Feature = "partition-keys"
	// FeatureParallelWorkers runs parallel queries inside nested savepoints.
	FeatureParallelWorkers Feature = "parallel-workers"
	// FeatureUnsupportedTypes writes values that pgfanout cannot convert to an unpublished table.
	FeatureUnsupportedTypes Feature = "unsupported-types"
	// FeatureOpenTransactions keeps transactions open that are large enough to be written ahead of their commit.
	FeatureOpenTransactions Feature = "open-transactions"

	// FeatureToastMoves moves rows with unchanged TOAST values across a row filter, which stops releases before 0.5.0.
	FeatureToastMoves Feature = "toast-moves"
)

// Features lists all features.
var Features = []Feature{
	FeatureSchemaChanges, FeaturePartitionJobs, FeatureAttachedPartitions, FeaturePartitionKeys, FeatureParallelWorkers, FeatureUnsupportedTypes,
	FeatureOpenTransactions, FeatureToastMoves,
}

const (
	// migrationInterval is the mean time between two migrations at Options.Rate.
	migrationInterval      = 500 * time.Millisecond
	preparedMigrationShare = 0.25
	maxMigrationDelay      = 100 * time.Millisecond // of its verdict
)

// featureFunction is a function of features.sql that takes a region and a random number.
type featureFunction struct {
	feature Feature
	name    string
	weight  int
}

var rowFunctions = []featureFunction{
	{FeatureSchemaChanges, "change_item", 3}, {FeaturePartitionKeys, "change_event", 3}, {FeatureUnsupportedTypes, "write_unsupported", 1},
}

var migrationFunctions = []featureFunction{
	{FeatureSchemaChanges, "migrate_item", 12}, {FeaturePartitionJobs, "rotate_partitions", 5}, {FeatureAttachedPartitions, "attach_partition", 1},
}

// SetFeatures replaces Options.Features.
func (r *Recorder) SetFeatures(features []Feature) { r.features.Store(&features) }

func (r *Recorder) hasFeature(feature Feature) bool {
	return slices.Contains(*r.features.Load(), feature)
}

// addFunctionCall draws a function by weight, and adds its call to p if its feature is enabled.
func (r *Recorder) addFunctionCall(p *plan, random *rand.Rand, functions []featureFunction) {
	var weighted []featureFunction
	for _, function := range functions {
		weighted = append(weighted, slices.Repeat([]featureFunction{function}, function.weight)...)
	}
	if function := weighted[random.IntN(len(weighted))]; r.hasFeature(function.feature) {
		p.add("SELECT history."+function.name+"($1, $2)", int16(p.drawRegion(random)), random.Int32())
	}
}

// addParallelQuery makes a parallel worker write the first WAL record of a subtransaction that has an XID.
func (p *plan) addParallelQuery(random *rand.Rand) {
	p.add("SAVEPOINT outer_savepoint")
	p.add("SAVEPOINT inner_savepoint")
	p.addOperation(random, "update_account")
	p.add("RELEASE inner_savepoint")
	p.add("SELECT history.scan_in_parallel()")
	p.addOperation(random, "update_account")
	p.add("RELEASE outer_savepoint")
}

// PauseMigrations waits for the current migration, and starts none until resume is called.
func (r *Recorder) PauseMigrations() (resume func()) {
	r.migrationMutex.Lock()
	return r.migrationMutex.Unlock
}

// drawInterval returns a duration that has the given mean at Options.Rate.
func (r *Recorder) drawInterval(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(2 * random.Float64() * float64(mean) * r.options.Rate / r.getRate())
}

// runMigrations runs one transaction with DDL at a time until stop ends.
func (c *client) runMigrations(ctx, stop context.Context) error {
	defer c.close()
	options := c.recorder.options
	random := rand.New(rand.NewPCG(options.Seed, uint64(options.ClientCount)))
	for task.Sleep(stop, c.recorder.drawInterval(random, migrationInterval)) == nil {
		p := plan{region: BothRegions, isTwoPhase: random.Float64() < preparedMigrationShare, shouldCommit: random.Float64() >= rollbackShare}
		if p.isTwoPhase {
			p.verdictDelay = time.Duration(random.Int64N(int64(maxMigrationDelay)))
		}
		c.recorder.addFunctionCall(&p, random, migrationFunctions)
		if len(p.statements) == 0 {
			continue
		}
		if err := c.runMigration(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) runMigration(ctx context.Context, p plan) error {
	defer c.recorder.PauseMigrations()()
	p.isMigration = true
	if _, err := c.runTransaction(ctx, p); err != nil {
		return err
	}
	if err := task.Sleep(ctx, p.verdictDelay); err != nil {
		return err
	}
	return c.deliverVerdicts(ctx, time.Now())
}
