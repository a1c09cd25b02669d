package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/coordinator"
)

const (
	gidPrefix        = "history-"
	insertReceiptSQL = "INSERT INTO history.receipt VALUES ($1, $2, $3)"
	// maxDelayedCount bounds the transactions of one client that await a delayed verdict.
	maxDelayedCount = 4
	// gidReuseDistance is the number of a client's verdicts after which it normally reuses a GID.
	gidReuseDistance = 20

	// A verdict fails with these if another session has ended the transaction, or is ending it.
	objectNotInPrerequisiteState = "55000"
)

var selectDeltasSQL = "SELECT pg_current_xact_id()::xid, " + buildDeltaSQL()

// expectedSQLStates are lock_not_available, deadlock_detected, unique_violation, query_canceled, and the admin_shutdown
// of a parallel worker, which its leader reports as an ERROR.
var expectedSQLStates = []string{"55P03", "40P01", "23505", "57014", "57P01"}

// client runs transactions on one connection to the publisher.
type client struct {
	session
	recorder *Recorder
	freeGIDs []string
	delayed  []pendingVerdict
}

// pendingVerdict is a transaction that may be prepared.
type pendingVerdict struct {
	id          int
	transaction Transaction
	dueTime     time.Time
}

func (r *Recorder) newClient() *client {
	return &client{recorder: r, session: session{dsn: r.options.PublisherDSN, settings: map[string]string{"lock_timeout": "30ms"}}}
}

// runLoad runs random transactions until stop ends, and then delivers the delayed verdicts.
func (c *client) runLoad(ctx, stop context.Context, index int) error {
	defer c.close()
	options := c.recorder.options
	random := rand.New(rand.NewPCG(options.Seed, uint64(index)))
	nextTime := time.Now()
	nextLargeTime := time.Now()
	for task.Sleep(stop, time.Until(nextTime)) == nil {
		if earliest := time.Now().Add(-time.Second); nextTime.Before(earliest) {
			nextTime = earliest
		}
		nextTime = nextTime.Add(time.Duration(random.ExpFloat64() * float64(time.Second) * float64(options.ClientCount) / c.recorder.getRate()))
		isLarge := index == 0 && time.Now().After(nextLargeTime)
		if isLarge {
			nextLargeTime = time.Now().Add(largeTransactionInterval)
		}
		if _, err := c.runTransaction(ctx, c.recorder.drawPlan(random, isLarge)); err != nil {
			return err
		}
		if err := c.deliverVerdicts(ctx, time.Now()); err != nil {
			return err
		}
	}
	return c.deliverVerdicts(ctx, time.Now().Add(options.MaxVerdictDelay))
}

// runTransaction records the transaction and returns its ID. A failure that faults or contention
// can cause is an outcome, not an error.
func (c *client) runTransaction(ctx context.Context, p plan) (int, error) {
	c.recorder.loadMutex.RLock()
	defer c.recorder.loadMutex.RUnlock()
	p.isTwoPhase = p.isTwoPhase && c.recorder.twoPhaseMutex.TryRLock()
	id := c.recorder.addTransaction()
	transaction := Transaction{Region: p.region, IsMigration: p.isMigration}
	err := c.runStatements(ctx, id, p, &transaction)
	if err != nil && p.isTwoPhase {
		c.recorder.twoPhaseMutex.RUnlock()
	}
	if classifyOutcome(err) == coordinator.OutcomeRefused && !slices.Contains(expectedSQLStates, sqlconn.GetErrorCode(err)) {
		return id, fmt.Errorf("run transaction %d: %w", id, err)
	}
	switch {
	case err != nil:
		transaction.Outcome = classifyOutcome(err)
		if c.conn != nil && c.exec(ctx, "ROLLBACK") != nil {
			c.close()
		}
	case p.isTwoPhase:
		return id, c.prepare(ctx, id, p, transaction)
	case p.shouldCommit:
		transaction.IsCommitSent, transaction.Outcome = true, classifyOutcome(c.exec(ctx, "COMMIT"))
	default:
		transaction.Outcome = classifyOutcome(c.exec(ctx, "ROLLBACK"))
	}
	c.recorder.finishTransaction(id, transaction)
	return id, nil
}

func (c *client) runStatements(ctx context.Context, id int, p plan, transaction *Transaction) error {
	batch := &pgx.Batch{}
	batch.Queue("BEGIN")
	batch.Queue(insertReceiptSQL, c.recorder.run, 2*id, int16(p.region))
	for _, s := range p.statements {
		batch.Queue(s.sql, s.arguments...)
	}
	batch.Queue(insertReceiptSQL, c.recorder.run, 2*id+1, int16(p.region))
	batch.Queue(selectDeltasSQL).QueryRow(func(row pgx.Row) error {
		var deltas []int64
		err := row.Scan((*uint32)(&transaction.XID), &deltas)
		copy(transaction.Deltas[:], deltas)
		return err
	})
	return c.run(ctx, requestTimeout, func(ctx context.Context, conn *pgx.Conn) error { return conn.SendBatch(ctx, batch).Close() })
}

func (c *client) prepare(ctx context.Context, id int, p plan, transaction Transaction) error {
	switch count := len(c.freeGIDs); {
	case count > 0 && p.reusesLastGID:
		transaction.GID = c.freeGIDs[count-1]
		c.freeGIDs = c.freeGIDs[:count-1]
	case count >= gidReuseDistance:
		transaction.GID = c.freeGIDs[0]
		c.freeGIDs = c.freeGIDs[1:]
	default:
		transaction.GID = fmt.Sprintf("%s%d", gidPrefix, id)
	}
	transaction.PrepareOutcome = classifyOutcome(c.exec(ctx, "PREPARE TRANSACTION '"+transaction.GID+"'"))
	transaction.IsCommitSent = p.shouldCommit && transaction.PrepareOutcome == coordinator.OutcomeAcknowledged
	pending := pendingVerdict{id: id, transaction: transaction, dueTime: time.Now().Add(p.verdictDelay)}
	if p.verdictDelay == 0 || len(c.delayed) == maxDelayedCount {
		defer c.recorder.twoPhaseMutex.RUnlock()
		return c.deliverVerdict(ctx, pending)
	}
	c.delayed = append(c.delayed, pending)
	return nil
}

// deliverVerdicts ends the delayed transactions that are due at the given time.
func (c *client) deliverVerdicts(ctx context.Context, now time.Time) (err error) {
	c.delayed = slices.DeleteFunc(c.delayed, func(pending pendingVerdict) bool {
		if err != nil || pending.dueTime.After(now) {
			return false
		}
		defer c.recorder.twoPhaseMutex.RUnlock()
		err = c.deliverVerdict(ctx, pending)
		return true
	})
	return err
}

// deliverVerdict repeats the verdict until the publisher no longer has the prepared transaction.
// The checker allows one commit for each transaction, so a COMMIT PREPARED that may have been executed and
// erased is followed by ROLLBACK PREPARED.
func (c *client) deliverVerdict(ctx context.Context, pending pendingVerdict) error {
	transaction := pending.transaction
	command := "ROLLBACK"
	if transaction.IsCommitSent {
		command = "COMMIT"
	}
	// A request without a reply may still arrive, so its GID is not used again.
	isReusable := transaction.PrepareOutcome == coordinator.OutcomeAcknowledged
	transaction.Outcome = coordinator.OutcomeAcknowledged
	transaction.VerdictTime = c.recorder.getTime()
	mayHaveEnded := false
	for {
		if mayHaveEnded && c.recorder.isErasing.Load() {
			command = "ROLLBACK"
			transaction.Outcome = coordinator.OutcomeUnknown
		}
		err := c.exec(ctx, command+" PREPARED '"+transaction.GID+"'")
		if err == nil {
			break
		}
		isReusable = false
		mayHaveEnded = mayHaveEnded || mayHaveExecuted(err)
		if sqlconn.GetErrorCode(err) == sqlconn.CodeUndefinedObject {
			transaction.Outcome = coordinator.OutcomeUnknown
			break
		}
		if task.Sleep(ctx, retryInterval) != nil {
			return fmt.Errorf("end the prepared transaction %s: %w", transaction.GID, err)
		}
	}
	// If this verdict is erased, the verdict of the next transaction with its GID would end this transaction.
	if isReusable && !c.recorder.isErasing.Load() {
		c.freeGIDs = append(c.freeGIDs, transaction.GID)
	}
	c.recorder.finishTransaction(pending.id, transaction)
	return nil
}

// rollBackPrepared ends the transactions of earlier runs, and those whose PREPARE arrived after
// its client had given up.
func (c *client) rollBackPrepared(ctx context.Context) error {
	gids, err := c.listPreparedGIDs(ctx)
	if err != nil {
		return err
	}
	for _, gid := range gids {
		err := c.exec(ctx, "ROLLBACK PREPARED '"+gid+"'")
		if state := sqlconn.GetErrorCode(err); err != nil && state != sqlconn.CodeUndefinedObject && state != objectNotInPrerequisiteState {
			return err
		}
	}
	return nil
}
