package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

const promotePollInterval = 50 * time.Millisecond

func (p *promotion) waitForLastCommit(ctx context.Context) error {
	cfg := p.collector.Config
	if err := cfg.RequirePublisherDSN(); err != nil {
		return err
	}
	_, err := readCurrentLSN(ctx, cfg)
	if err == nil {
		return p.waitForPublisher(ctx)
	}
	p.printf("warning: the publisher is unreachable, so the subscriber lacks any commit that no relay has received: %v\n", err)
	task.Poll(ctx, promotePollInterval, p.timeout, func() bool {
		err = p.checkChangeLogApplied(ctx)
		return err == nil
	})
	return err
}

// waitForPublisher opens the connection that all later checks use.
func (p *promotion) waitForPublisher(ctx context.Context) (err error) {
	if p.publisher, err = published.OpenPublisher(ctx, p.collector.Config); err != nil {
		return err
	}
	lsn, err := published.ReadCurrentLSN(ctx, p.publisher.Conn)
	if err = cmp.Or(err, p.collector.PinPublisher(ctx, p.publisher.Conn), p.collector.CheckPublications(ctx, p.subscription)); err != nil {
		return err
	}
	return waitForLSN(ctx, p.collector, lsn, p.timeout)
}

// checkChangeLogApplied returns nil if the subscriber has all entries of every relay.
func (p *promotion) checkChangeLogApplied(ctx context.Context) error {
	statuses, errs := p.collector.Relays.GetStatuses(ctx)
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("a relay may have further commits: %w", err)
	}
	var endLSN pg.LSN
	for _, current := range statuses {
		if current.Relay.State == protocol.RelayStreaming || current.Relay.State == protocol.RelayRestoring || current.IsDecoding || current.Relay.EndLSN == 0 {
			return fmt.Errorf("relay %s is %s, so the end of its change log is not final", current.Relay.Name, current.Relay.State)
		}
		endLSN = max(endLSN, current.Relay.EndLSN)
	}
	progress, err := admin.ReadProgress(ctx, p.subscription)
	if err != nil {
		return err
	}
	current := p.collector.Collect(ctx).GetSubscription(p.subscription.Name)
	if progress.NeedsCopy || progress.AppliedLSN < endLSN || current.State == protocol.StateLost {
		return fmt.Errorf("the subscriber lacks rows: its position is %s, and the change log ends at %s; %s", progress.AppliedLSN, endLSN, current.DescribeState())
	}
	return nil
}

// checkRows refuses a fenced subscriber that lacks rows which the publisher has, or may still commit.
func (p *promotion) checkRows(ctx context.Context, released *release) error {
	tables, err := released.Store.ID.CheckTableFiles(ctx, released.Store.Conn)
	if err != nil {
		return err
	}
	if len(tables) > 0 {
		return fmt.Errorf("table %s lacks replicated rows, because %s on the subscriber", tables[0].Name, tables[0].Cause)
	}
	if released.State.Generation == 0 || len(released.State.CopyTables) > 0 {
		return errors.New("a copy is outstanding")
	}
	if p.publisher != nil {
		if err := runWait(ctx, p.timeout, func(ctx context.Context) error { return p.publisher.RequireNoOmittedRows(ctx, p.subscription) }); err != nil {
			return err
		}
	}
	return p.checkInDoubt(ctx, released)
}

// checkInDoubt refuses the transactions that were prepared before the position, and whose rows the subscriber lacks.
// requireVerdicts reports those that are prepared there.
func (p *promotion) checkInDoubt(ctx context.Context, released *release) error {
	descriptions := map[pg.LSN]string{}
	addTransaction := func(lsn pg.LSN, gid string) {
		descriptions[lsn] = fmt.Sprintf("in doubt: GID %q, prepared at %s", gid, lsn)
	}
	for _, lsn := range released.State.ListUnprepared() {
		descriptions[lsn] = fmt.Sprintf("in doubt: the transaction that was prepared at %s", lsn)
	}
	for lsn, transaction := range released.State.Prepared {
		addTransaction(lsn, transaction.GID)
	}
	if !released.State.IsTwoPhase { // its position tracks no transaction
		if err := p.readUnresolved(ctx, released.State.Position.LSN, addTransaction); err != nil {
			return fmt.Errorf("search the change log for transactions in doubt: %w", err)
		}
	}
	presentLSNs, err := released.Store.ListCommitted(ctx) // by an operator
	if err != nil {
		return err
	}
	for _, transaction := range released.pending {
		presentLSNs = append(presentLSNs, transaction.LSN)
	}
	for _, lsn := range presentLSNs {
		delete(descriptions, lsn)
	}
	return newListError("the publisher may commit prepared transactions whose rows the subscriber lacks", slices.Sorted(maps.Values(descriptions)),
		"repeat the command after their verdicts")
}

// readUnresolved visits the transactions of the slice that are prepared at position.
func (p *promotion) readUnresolved(ctx context.Context, position pg.LSN, visit func(lsn pg.LSN, gid string)) error {
	relays, latest, err := p.waitForLatestRelay(ctx)
	if err != nil {
		return err
	}
	// The slot retains the log from the oldest transaction that the subscriber may still need.
	startLSN := min(position, cmp.Or(latest.Relay.OldestActiveLSN, position))
	for _, slot := range latest.Slots {
		if slot.Name == p.subscription.Name && slot.RestartLSN != 0 {
			startLSN = min(startLSN, slot.RestartLSN)
		}
	}
	lsns, err := relays.ListUnresolved(ctx, relayset.LogRange{StartLSN: max(startLSN, latest.Relay.FloorLSN), EndLSN: position})
	if err != nil {
		return err
	}
	return relays.ReadPrepares(ctx, p.subscription, position, lsns, func(reader *logreader.Reader, message entry.Message) error {
		if message.GetKind() == entry.MessageBegin {
			visit(reader.Header.LSN, reader.Header.GID)
		}
		return nil
	})
}

// waitForLatestRelay returns the relay with the longest change log, once that has the last commit of a reachable publisher.
func (p *promotion) waitForLatestRelay(ctx context.Context) (relays *relayset.Set, latest *protocol.Status, err error) {
	var host publisher.HostStatus
	var publisherLSN pg.LSN
	if p.publisher != nil {
		if host, err = publisher.ReadHostStatus(ctx, p.publisher.Conn); err != nil {
			return nil, nil, err
		}
		if publisherLSN, err = published.ReadCurrentLSN(ctx, p.publisher.Conn); err != nil {
			return nil, nil, err
		}
	}
	task.Poll(ctx, promotePollInterval, p.timeout, func() bool {
		statuses, errs := p.collector.Relays.GetStatuses(ctx)
		err = errors.Join(fmt.Errorf("no relay has reached the publisher's position %s", publisherLSN), errors.Join(errs...))
		for index, current := range statuses {
			isCurrent := current != nil && (p.publisher == nil || current.Relay.Incarnation == host.GetIncarnation() && current.Relay.EndLSN >= publisherLSN)
			if isCurrent && (latest == nil || current.Relay.EndLSN > latest.Relay.EndLSN) {
				relays, latest, err = p.collector.Relays.SelectRelay(index), current, nil
			}
		}
		return latest != nil || !slices.Contains(errs, nil)
	})
	return relays, latest, err
}

// checkWriters refuses unless the publisher has stopped writing the slice. It is the last check before the write fence, so that
// it covers the time of all others.
func (p *promotion) checkWriters(ctx context.Context, released *release) error {
	if p.publisher != nil {
		if err := p.waitForQuietPeriod(ctx, released.State); err != nil {
			return err
		}
		if err := p.checkOpenTransactions(ctx); err != nil {
			return err
		}
	}
	for _, transaction := range released.pending {
		if transaction.Verdict == protocol.VerdictCommit {
			return fmt.Errorf("the publisher has committed prepared transaction %q after the subscriber's position; stop its writers", transaction.GID)
		}
	}
	return p.checkLaterTransactions(ctx, released.State)
}

// checkLaterTransactions refuses a transaction of the slice after the subscriber's position.
func (p *promotion) checkLaterTransactions(ctx context.Context, state *order.State) error {
	relays, latest, err := p.waitForLatestRelay(ctx)
	if err != nil {
		return err
	}
	// A relay admits a position only if the slice has no transaction between that and its anchor.
	position := state.Position
	end := pg.Position{SystemID: position.SystemID, Timeline: latest.Relay.Timeline, LSN: latest.Relay.EndLSN, Anchor: position.GetAnchor()}
	if err = relays.CheckPosition(ctx, p.subscription.Name, state.Generation, position); err != nil {
		return fmt.Errorf("no relay confirms the subscriber's position %s: %w", position.LSN, err)
	}
	err = relays.CheckPosition(ctx, p.subscription.Name, state.Generation, end)
	if protocol.HasCode(err, protocol.CodeRewind) {
		return fmt.Errorf("the publisher has committed or prepared a change of the slice after the subscriber's position %s; stop its writers", position.LSN)
	}
	return err
}

// openWriter is a transaction of the publisher that has written, and holds a write lock on a table.
type openWriter struct {
	VirtualXID, Description string
	IsPrepared              bool
}

// checkOpenTransactions refuses the open writers of the slice. Under a row filter a lock may be for other rows, and
// uncommitted DDL may add any table to the slice, so it awaits those writers, whose commits the change log then shows.
func (p *promotion) checkOpenTransactions(ctx context.Context) error {
	targets, err := p.publisher.ResolveTargets(p.subscription)
	if err != nil {
		return err
	}
	oidsByFilter := map[bool][]pg.OID{}
	for _, target := range targets {
		oidsByFilter[target.CopyFilters != nil] = append(oidsByFilter[target.CopyFilters != nil], target.GetSourceOIDs()...)
	}
	writers, err := p.listOpenWriters(ctx, oidsByFilter[true], true)
	task.Poll(ctx, promotePollInterval, p.timeout, func() bool {
		var current []openWriter
		if len(writers) > 0 {
			current, err = p.listOpenWriters(ctx, oidsByFilter[true], true)
		}
		writers = slices.DeleteFunc(writers, func(writer openWriter) bool {
			return !slices.ContainsFunc(current, func(other openWriter) bool { return other.VirtualXID == writer.VirtualXID })
		})
		return !slices.ContainsFunc(writers, func(writer openWriter) bool { return !writer.IsPrepared || !p.isForced })
	})
	if err == nil && len(writers) == 0 {
		writers, err = p.listOpenWriters(ctx, oidsByFilter[false], false)
	}
	var descriptions []string
	for _, writer := range writers {
		descriptions = append(descriptions, p.publisher.DecodeText(writer.Description))
	}
	return cmp.Or(err, newListError("open transactions on the publisher may have written the slice", descriptions, "stop its writers"))
}

// publicationWritersSQL selects, if $2, an openWriter for each uncommitted update of the publications $3. ALTER PUBLICATION SET (publish) keeps no lock
// on the publication, and a released savepoint none on its XID, so only the status of xmax shows it. An xmax that is a multixact may exceed every XID.
const publicationWritersSQL = `SELECT xmax::text, format('%s, uncommitted DDL of publication %I',
		coalesce('process ' || pid, 'prepared transaction ' || quote_literal(gid), 'subtransaction ' || xmax), pubname), pid IS NULL
	FROM (SELECT pubname, xmax FROM pg_publication WHERE $2 AND pubname = ANY ($3) AND xmax <> '0' OFFSET 0) updated
	LEFT JOIN pg_stat_activity ON backend_xid = xmax LEFT JOIN pg_prepared_xacts ON transaction = xmax,
		LATERAL (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8) snapshot (recent_xid),
		LATERAL (SELECT recent_xid + (xmax::text::int8 - recent_xid)::bit(32)::int4) widened (full_xid)
	WHERE CASE WHEN age(xmax) > 0 AND full_xid > 0 THEN pg_xact_status(full_xid::text::xid8) = 'in progress' END`

// listOpenWriters returns the writers of tables and, if includesDDL, the transactions that hold a lock of any DDL. A prepared one
// counts only if it has locked or updated one of the slice's publications or schemas; checkInDoubt finds its changes of the present slice.
func (p *promotion) listOpenWriters(ctx context.Context, tables []pg.OID, includesDDL bool) ([]openWriter, error) {
	publications, err := publication.EncodeNames(p.publisher.State, p.subscription.Publications)
	if err != nil {
		return nil, err
	}
	rows, _ := p.publisher.Conn.Query(ctx, `SELECT virtualtransaction,
			format('%s, %s', coalesce('process ' || pid,
					'prepared transaction ' || (SELECT quote_literal(min(gid)) FROM pg_catalog.pg_prepared_xacts WHERE transaction = ANY (array_agg(transactionid)))),
				coalesce('table ' || min(relation::regclass::text) FILTER (WHERE relation = ANY ($1)), 'uncommitted DDL')), pid IS NULL
		FROM pg_catalog.pg_locks
		WHERE (locktype = 'transactionid' AND mode = 'ExclusiveLock'
			OR database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
				AND (pid IS NOT NULL AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation = ANY ($1)
					OR $2 AND pid IS NOT NULL AND (locktype = 'relation' AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock') OR locktype = 'object' AND classid = 'pg_publication'::regclass)
					OR $2 AND pid IS NULL AND locktype = 'object' AND (classid, objid) IN (SELECT tableoid, oid FROM pg_publication WHERE pubname = ANY ($3)
						UNION ALL SELECT 'pg_namespace'::regclass::oid, pnnspid FROM pg_publication_namespace JOIN pg_publication p ON p.oid = pnpubid WHERE pubname = ANY ($3))))
		GROUP BY pid, virtualtransaction HAVING count(database) > 0 AND count(transactionid) > 0
		UNION ALL `+publicationWritersSQL+` ORDER BY 2`, tables, includesDDL, publications) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[openWriter])
}
