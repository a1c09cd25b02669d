package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"pgfanout/internal/base/task"
)

const publisherSetup = `SELECT FROM orders, payments, order_id_seq, payment_id_seq LIMIT 0`

// publisherPayment makes the changes of the freight workload's pay_order, for the order of age $2.
// It skips locked orders, because their verdicts may be minutes away.
const publisherPayment = `
	WITH chosen AS (
		SELECT order_id, region FROM orders
		WHERE order_id >= (SELECT pg_sequence_last_value('order_id_seq') - $2)
		ORDER BY order_id LIMIT 1 FOR UPDATE SKIP LOCKED
	), paid AS (
		UPDATE orders SET paid_amount = paid_amount + 10, updated_at = clock_timestamp()
		FROM chosen WHERE (orders.order_id, orders.region) = (chosen.order_id, chosen.region)
		RETURNING orders.order_id, orders.region
	)
	INSERT INTO payments (region, payment_id, order_id, amount, card_token, created_at)
	SELECT region, nextval('payment_id_seq'), order_id, 10, $1, clock_timestamp() FROM paid
	RETURNING xmin, payment_id, order_id, region`

const publisherCommitted = `SELECT array_agg(card_token) FROM payments WHERE card_token = ANY ($1)`

const ledgerSetup = `
	CREATE TABLE IF NOT EXISTS ledger_entries (
		payment_key text          PRIMARY KEY,
		payment_id  bigint        NOT NULL,
		order_id    bigint        NOT NULL,
		region      smallint      NOT NULL,
		amount      numeric(12,2) NOT NULL
	)`

const ledgerPayment = `INSERT INTO ledger_entries VALUES ($1, $2, $3, $4, 10) RETURNING xmin, payment_id, order_id, region`

const ledgerCommitted = `SELECT array_agg(payment_key) FROM ledger_entries WHERE payment_key = ANY ($1)`

// payment is the plan for one distributed transaction.
type payment struct {
	key          string
	orderAge     int64
	verdictDelay time.Duration
	shouldCommit bool
}

// preparePayment returns the participants that need a verdict, and whether all are prepared.
func (c *coordinator) preparePayment(ctx context.Context, p payment) (participants []*participant, isPrepared bool) {
	details, isSent, err := c.publisher.prepareTransaction(ctx, p.key, publisherPayment, p.key, p.orderAge)
	if isSent {
		participants = append(participants, c.publisher)
	}
	if err == nil {
		_, isSent, err = c.ledger.prepareTransaction(ctx, p.key, ledgerPayment, p.key, details.PaymentID, details.OrderID, details.Region)
		if isSent {
			participants = append(participants, c.ledger)
		}
	}
	if err != nil {
		c.logFailure(err)
	}
	return participants, err == nil
}

// runPayment carries p from PREPARE to the verdict. The caller has acquired one of c.prepareSlots.
// The end of stop shortens the verdict delay; the end of ctx leaves the payment in doubt.
func (c *coordinator) runPayment(ctx, stop context.Context, p payment) {
	participants, isPrepared := c.preparePayment(ctx, p)
	if !isPrepared {
		_ = task.Sleep(stop, retryInterval) // limits the rate of attempts while a participant is down
	}
	c.prepareSlots.Release(1)
	if isPrepared {
		_ = task.Sleep(stop, p.verdictDelay)
	}
	if !isPrepared || !p.shouldCommit {
		c.deliverVerdict(ctx, p.key, OperationRollback, participants)
		return
	}
	err := c.history.recordRequest(Event{Operation: OperationDecideCommit, Payment: p.key}, func() error {
		return c.log.recordCommit(p.key)
	})
	if err != nil {
		c.fail(err) // the decision may be durable, so neither verdict is safe
		return
	}
	c.deliverVerdict(ctx, p.key, OperationCommit, participants)
}

// deliverVerdict sends verdict to each participant, independently, until it is acknowledged or ctx
// ends. The payment stays active unless all have acknowledged.
func (c *coordinator) deliverVerdict(ctx context.Context, key string, verdict Operation, participants []*participant) {
	var deliveries sync.WaitGroup
	errs := make([]error, len(participants))
	for index, participant := range participants {
		deliveries.Go(func() {
			errs[index] = c.retryOperation(ctx, func() error { return participant.sendVerdict(ctx, key, verdict) })
		})
	}
	deliveries.Wait()
	if err := errors.Join(errs...); err != nil {
		if errors.Is(err, errSetup) {
			c.fail(err)
		}
		return
	}
	if verdict == OperationCommit {
		c.log.forgetCommit(key)
		c.commitCount.Add(1)
	} else {
		c.rollbackCount.Add(1)
	}
	c.active.Delete(key)
}
