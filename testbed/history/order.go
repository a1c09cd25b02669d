package history

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/coordinator"
)

// fate is what a server's WAL says about one transaction.
type fate struct {
	gid         string
	prepareLSN  pg.LSN // 0 if it was not prepared
	endLSN      pg.LSN // of the commit or verdict; 0 if there is none
	endTime     UnixMicroseconds
	isCommitted bool
}

// wasResolvedAt reports whether the verdict of a publisher's transaction can have been in a change log at the given time.
func (c *checker) wasResolvedAt(f fate, time UnixMicroseconds) bool {
	return f.endLSN != 0 && f.endTime < time+UnixMicroseconds(c.record.MaxClockSkew.Microseconds())
}

// indexWAL returns the fates of the transactions that were prepared or committed.
func indexWAL(records []WALRecord) map[pg.XID]fate {
	fates := make(map[pg.XID]fate, len(records))
	for _, record := range records {
		f := fates[record.XID]
		if record.Kind == WALPrepare {
			f.gid = record.GID
			f.prepareLSN = record.LSN
		} else {
			f.endLSN = record.LSN
			f.endTime = record.Time
			f.isCommitted = record.Kind != WALAbortPrepared
		}
		fates[record.XID] = f
	}
	return fates
}

// resolveTransactions finds the fate of each transaction on the publisher, and checks that it is
// the one that the client was told.
func (c *checker) resolveTransactions() {
	c.fates = make([]fate, len(c.record.Transactions))
	// A crash frees the xids that are not in the WAL, so only a receipt proves a commit.
	isClaimed := map[pg.XID]bool{}
	for _, receipt := range c.record.PublisherReceipts {
		id := int(receipt.Key / 2)
		f := c.publisherFates[receipt.XID]
		if receipt.Key < 0 || id >= len(c.fates) || !f.isCommitted || c.record.Transactions[id].XID != receipt.XID {
			c.report(KindPublisher, "", "the receipt %+v matches no client transaction with a commit record", receipt)
			continue
		}
		c.fates[id] = f
		isClaimed[receipt.XID] = true
	}
	for id, transaction := range slices.Backward(c.record.Transactions) {
		if f := c.publisherFates[transaction.XID]; f.gid != "" && f.gid == transaction.GID && !isClaimed[transaction.XID] {
			c.fates[id] = f
			isClaimed[transaction.XID] = true
		}
		// A change log can have had an earlier verdict, which the publisher has erased.
		if transaction.VerdictTime != 0 && c.findErasure(id) != nil {
			c.fates[id].endTime = min(c.fates[id].endTime, UnixMicroseconds(c.record.StartTime.Add(transaction.VerdictTime).UnixMicro()))
		}
		switch f := c.fates[id]; {
		case f.isCommitted && (!transaction.IsCommitSent || transaction.Outcome == coordinator.OutcomeRefused),
			!f.isCommitted && transaction.isCommitAcknowledged() && c.findErasure(id) == nil,
			f.prepareLSN == 0 && transaction.PrepareOutcome == coordinator.OutcomeAcknowledged && c.findErasure(id) == nil:
			c.report(KindPublisher, "", "the WAL contradicts the client of %s: %+v", c.describe(id), transaction)
		case f.isCommitted:
			c.commitOrder = append(c.commitOrder, id)
		}
	}
	slices.SortFunc(c.commitOrder, func(a, b int) int { return cmp.Compare(c.fates[a].endLSN, c.fates[b].endLSN) })
}

// findErasure returns the first erasure that may have erased a transaction, or nil.
func (c *checker) findErasure(id int) *Erasure {
	for index, erasure := range c.record.Erasures {
		if id < erasure.NextID && c.record.Transactions[id].EndTime >= erasure.StartTime {
			return &c.record.Erasures[index]
		}
	}
	return nil
}

// isErased reports whether a transaction may have committed on a publisher that has lost it since.
func (c *checker) isErased(id int) bool {
	return !c.fates[id].isCommitted && c.record.Transactions[id].IsCommitSent && c.findErasure(id) != nil
}

// resolvePayments is resolveTransactions for the coordinator's transactions, whose GIDs are unique.
func (c *checker) resolvePayments() {
	byGID := map[string]fate{}
	for _, event := range c.record.Payments {
		f, isPrepared := byGID[event.GID]
		switch {
		case event.Operation == coordinator.OperationPrepare:
			if f = c.publisherFates[event.XID]; f.gid != event.GID {
				c.report(KindPublisher, "", "the WAL has no PREPARE for the payment %s with xid %d", event.GID, event.XID)
				continue
			}
			byGID[event.GID] = f
			c.payments = append(c.payments, f)
		case isPrepared && (f.endLSN == 0 || f.isCommitted != (event.Operation == coordinator.OperationCommit)):
			c.report(KindPublisher, "", "the WAL contradicts the acknowledged %s of the payment %s", event.Operation, event.GID)
		}
	}
}

func (c *checker) describe(id int) string {
	return fmt.Sprintf("transaction %d (xid %d, %s)", id, c.record.Transactions[id].XID, c.fates[id])
}

func (f fate) String() string {
	text := "not committed"
	if f.isCommitted {
		text = fmt.Sprintf("committed at %s", f.endLSN)
	} else if f.endLSN != 0 {
		text = fmt.Sprintf("rolled back at %s", f.endLSN)
	}
	if f.prepareLSN != 0 {
		text = fmt.Sprintf("prepared as %s at %s, %s", f.gid, f.prepareLSN, text)
	}
	return text
}
