package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/prepares"
)

// verdictScanTimeout limits the search in the change log, which may be hours long.
const verdictScanTimeout = 5 * time.Second

var (
	verdictsByKind   = map[entry.Kind]protocol.Verdict{entry.CommitPrepared: protocol.VerdictCommit, entry.RollbackPrepared: protocol.VerdictRollback}
	verdictsByStatus = map[string]protocol.Verdict{
		"committed": protocol.VerdictCommit, "aborted": protocol.VerdictRollback, "in progress": protocol.VerdictPending,
	}
)

// findVerdicts asks the publisher, and searches the change log if that is unavailable.
func (o operation) findVerdicts(ctx context.Context, request protocol.VerdictRequest) ([]protocol.Verdict, error) {
	// Most transactions are still prepared, which needs no read of the log.
	var pendingTimes map[pg.Timestamp]bool
	primaryErr := o.useFollowedPrimary(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
		pendingTimes, err = publisher.ReadPrepareTimes(ctx, conn)
		return err
	})
	verdicts := make([]protocol.Verdict, len(request.Transactions))
	var lsns []pg.LSN
	for index, transaction := range request.Transactions {
		verdicts[index] = protocol.VerdictPending
		if !pendingTimes[pg.NewTimestamp(transaction.PreparedAt)] {
			verdicts[index] = protocol.VerdictUnknown
			lsns = append(lsns, transaction.LSN)
		}
	}
	headers, err := prepares.FindHeaders(ctx, o.log, lsns)
	if err != nil {
		return nil, err
	}
	var found map[pg.LSN]protocol.Verdict
	if primaryErr == nil {
		found, primaryErr = o.queryVerdicts(ctx, headers)
	}
	if primaryErr != nil {
		found = o.scanVerdicts(ctx, headers)
	}
	orphans := o.scanOrphanedVerdicts(ctx, lsns)
	for index, transaction := range request.Transactions {
		if verdict, exists := orphans[transaction.LSN]; exists && datum.DecodeText(o.log.GetState(), verdict.GID) == transaction.GID {
			verdicts[index] = verdictsByKind[verdict.Kind]
		}
		if header, exists := headers[transaction.LSN]; exists && o.isSameTransaction(&header, transaction) {
			verdicts[index] = cmp.Or(found[transaction.LSN], protocol.VerdictUnknown)
		}
	}
	return verdicts, nil
}

// isSameTransaction is false if a failover or a restore has given the LSN to another transaction.
func (o operation) isSameTransaction(header *entry.Header, transaction protocol.PreparedTransaction) bool {
	if transaction.PreparedAt.IsZero() {
		return datum.DecodeText(o.log.GetState(), header.GID) == transaction.GID
	}
	return header.Time == pg.NewTimestamp(transaction.PreparedAt)
}

// useFollowedPrimary refuses a primary whose XIDs may not be those of the change log.
func (o operation) useFollowedPrimary(ctx context.Context, run func(context.Context, *pgx.Conn) error) error {
	// A client that disconnects must not close the shared connection.
	return o.hosts.UsePrimary(context.WithoutCancel(ctx), func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		if o.health.getState().state != protocol.RelayStreaming || primary.Status.Timeline != o.log.GetEnd().Timeline {
			return o.health.newNotReadyError()
		}
		return run(ctx, conn)
	})
}

func (o operation) queryVerdicts(ctx context.Context, headers map[pg.LSN]entry.Header) (map[pg.LSN]protocol.Verdict, error) {
	var xids []pg.XID
	for _, header := range headers {
		xids = append(xids, header.XID)
	}
	verdicts := map[pg.LSN]protocol.Verdict{}
	err := o.useFollowedPrimary(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		statuses, err := sqlconn.ReadTransactionStatuses(ctx, conn, xids)
		for lsn, header := range headers {
			verdicts[lsn] = verdictsByStatus[statuses[header.XID]]
		}
		return err
	})
	return verdicts, err
}

func (o operation) scanVerdicts(ctx context.Context, headers map[pg.LSN]entry.Header) map[pg.LSN]protocol.Verdict {
	ctx, cancel := context.WithTimeout(ctx, verdictScanTimeout)
	defer cancel()
	kinds, _ := prepares.FindVerdicts(ctx, o.log, headers) // the other verdicts remain unknown
	verdicts := map[pg.LSN]protocol.Verdict{}
	for lsn, kind := range kinds {
		verdicts[lsn] = verdictsByKind[kind]
	}
	return verdicts
}

// scanOrphanedVerdicts returns the verdicts of those Prepare entries that the log no longer has.
func (o operation) scanOrphanedVerdicts(ctx context.Context, lsns []pg.LSN) map[pg.LSN]entry.Header {
	ctx, cancel := context.WithTimeout(ctx, verdictScanTimeout)
	defer cancel()
	lsns = slices.DeleteFunc(slices.Clone(lsns), func(lsn pg.LSN) bool { return lsn >= o.log.GetFloor() })
	verdicts, _ := prepares.FindVerdictsAfter(ctx, o.log, o.slots.GetSlot(o.subscription.Name).ConfirmedLSN, lsns) // the others remain unknown
	return verdicts
}
