package batch

import (
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// transaction is the payload of a scheduled batch or PREPARE.
type transaction interface {
	// queueFirstStatement queues the record or marker.
	queueFirstStatement(*pipeline.Conn, store.ID)
	queueTwoPhaseCommands(*pipeline.Conn, store.ID)
	// takeRows returns the row changes, and releases the transaction's reference to them.
	takeRows() *plan.Batch
	// describeFailure returns the error with which the session ends if the transaction fails with err.
	describeFailure(err error) error
}

type plannedRows struct{ rows *plan.Batch }

func (p *plannedRows) takeRows() *plan.Batch {
	rows := p.rows
	p.rows = nil
	return rows
}

// batchTransaction is consecutive entries that commit together, and the verdict after them, if any.
type batchTransaction struct {
	plannedRows
	*order.Batch               // set when the batch is closed
	size                       int
	lastTimeOffset             int32 // see target.Operation.TimeOffset
	sharesTime, needsTimeOrder bool  // see entryCode
}

func (b *batchTransaction) queueFirstStatement(conn *pipeline.Conn, id store.ID) {
	id.QueueRecord(conn, b.Sequence, &b.Record)
}

func (b *batchTransaction) parseVerdict(conn *pipeline.Conn, index int) {
	conn.ParseUnnamed(store.GetVerdictSQL(b.VerdictGIDs[index], b.Record.Verdicts[index].IsCommit))
}

func (b *batchTransaction) queueTwoPhaseCommands(conn *pipeline.Conn, _ store.ID) {
	conn.QueueUnnamed()
	for index := 1; index < len(b.VerdictGIDs); index++ {
		b.parseVerdict(conn, index)
		conn.QueueUnnamed()
	}
}

func (b *batchTransaction) describeFailure(err error) error {
	switch verdicts := b.Record.Verdicts; {
	case !sessionerror.IsRejection(err), b.size == 0 && len(verdicts) == 0:
		return err
	case b.ReplayedVerdict != nil:
		return sessionerror.NewStop(b.ReplayedVerdict, "", err)
	case len(verdicts) > 0:
		return &sessionerror.Replay{StartLSN: b.StartLSN, EndLSN: verdicts[len(verdicts)-1].Position.LSN, Cause: err}
	default:
		return &sessionerror.Replay{StartLSN: b.StartLSN, EndLSN: b.Record.Position.LSN, Cause: err}
	}
}

// PrepareTransaction is one Prepare entry.
type PrepareTransaction struct {
	plannedRows
	Header              entry.Header
	LastSliceRemovalLSN pg.LSN // see connection.Control
}

func (p *PrepareTransaction) queueFirstStatement(conn *pipeline.Conn, id store.ID) {
	p.QueueStart(conn, id, id.GetPrepareWakeLock(p.Header.LSN))
}

// QueueStart queues the marker, and parses PREPARE TRANSACTION as the unnamed statement.
func (p *PrepareTransaction) QueueStart(conn *pipeline.Conn, id store.ID, wakeLock store.WakeLock) {
	id.QueueMarker(conn, p.Header.LSN, order.NewIdentity(p.Header.Time), wakeLock)
	if p.Header.LSN < p.LastSliceRemovalLSN {
		id.QueueResentTransaction(conn, p.Header.LSN)
	}
	conn.ParseUnnamed(store.GetPrepareSQL(p.Header.GID))
}

func (p *PrepareTransaction) queueTwoPhaseCommands(conn *pipeline.Conn, id store.ID) {
	conn.QueueUnnamed()
	id.GetPrepareWakeLock(p.Header.LSN).QueueUnlock(conn)
}

func (p *PrepareTransaction) describeFailure(err error) error {
	if sessionerror.IsRejection(err) {
		return &sessionerror.Replay{StartLSN: p.Header.LSN, EndLSN: p.Header.EndLSN, Cause: err}
	}
	return err
}
