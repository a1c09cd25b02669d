// Package adopt gives a position to a subscriber that already has its rows, so that it needs no copy.
//
// A built-in subscription is taken over in these steps. A second run continues after an interruption.
//
//  1. Create the slot, which retains the whole change log.
//  2. Wait until the log covers the subscription's position. The subscription still runs.
//  3. Disable it, wait for its workers to exit, read its final position, and prove that the subscriber has
//     the transactions up to there (ownership.go).
//  4. Store that position and the pending prepared transactions, in one transaction.
//  5. Drop the subscription, and its slot if this server is known to be its consumer.
//
// The applier is fenced throughout, so the two never write at the same time.
package adopt

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

const retryInterval = 50 * time.Millisecond

// Options describes an adoption.
type Options struct {
	Config       *config.Config
	Subscription *config.Subscription
	Relays       *relayset.Set
	// BuiltInName names the built-in subscription. If it is empty, the subscriber has the commits up to LSN.
	BuiltInName string
	LSN         pg.LSN
	// Timeout limits each wait for a relay or for the built-in subscription.
	Timeout time.Duration
}

// Result describes an adopted subscriber.
type Result struct {
	LSN         pg.LSN
	PendingGIDs []string
	// KeptSlotName names the built-in subscription's inactive slot if that remains, because it may be another subscriber's.
	KeptSlotName string
	// UnequalTables were not shown to have only the publisher's rows.
	UnequalTables []string
}

type adopter struct {
	Options
	*admin.Maintenance
	publisher    *published.Publisher
	targets      []publication.Target
	hasSlot      bool
	logStartLSN  pg.LSN
	wasStreaming bool // the built-in subscription was using its slot when the command began
	keptSlotName string
	// resentGIDs were prepared in a backup, and are prepared again by the applier.
	resentGIDs []string
	// isTableEqual has the compared tables, by verify.Result.Table.
	isTableEqual map[string]bool
	// changedTables have changes after the compared position, which hide the earlier values of their rows.
	changedTables []string
}

// Run adopts a subscriber.
func Run(ctx context.Context, options Options) (*Result, error) {
	publisher, err := published.OpenPublisher(ctx, options.Config)
	if err != nil {
		return nil, err
	}
	defer publisher.Close(ctx)
	// StartMaintenance writes, so the dsn must first be known not to name the publisher.
	conn, err := publisher.ConnectSubscriber(ctx, options.Subscription)
	if err != nil {
		return nil, err
	}
	sqlconn.Close(conn)
	maintenance, err := admin.StartMaintenance(ctx, options.Subscription)
	if err != nil {
		return nil, err
	}
	defer maintenance.Close()
	a := &adopter{Options: options, Maintenance: maintenance, publisher: publisher, isTableEqual: map[string]bool{}}
	if err := a.adoptSubscriber(ctx); err != nil {
		return nil, errors.New(publisher.DecodeText(failure.DescribeError(err, options.Subscription.Name)))
	}
	// The first applier compares the files with this record, and reports any incomplete table.
	if _, err := a.Store.ID.CheckTableFiles(ctx, a.Store.Conn); err != nil {
		return nil, fmt.Errorf("record the files of the adopted tables; run the command again: %w", err)
	}
	pending, err := a.ListPending(ctx)
	result := &Result{LSN: a.State.Position.LSN, PendingGIDs: a.resentGIDs, KeptSlotName: a.keptSlotName}
	for _, transaction := range pending {
		result.PendingGIDs = append(result.PendingGIDs, transaction.GID)
	}
	for _, target := range a.targets {
		if a.hasSlot && a.mayHaveLocalRows(&target) {
			result.UnequalTables = append(result.UnequalTables, publisher.DecodeText(target.Table.Name.String()))
		}
	}
	return result, err
}

func (a *adopter) adoptSubscriber(ctx context.Context) error {
	if err := sqlconn.SetEncoding(ctx, a.Store.Conn, a.publisher.State.Database.Encoding); err != nil {
		return err
	}
	if err := a.resolveTargets(ctx); err != nil {
		return err
	}
	if a.BuiltInName != "" {
		return a.adoptBuiltIn(ctx)
	}
	return a.adoptBackup(ctx)
}

// resolveTargets refuses a slice at which the applier would stop.
func (a *adopter) resolveTargets(ctx context.Context) (err error) {
	if a.State.Generation != 0 { // no position will be stored; see isHandoverStored
		return nil
	}
	a.targets, err = a.publisher.ResolveTargets(a.Subscription)
	if err != nil {
		return err
	}
	if a.BuiltInName != "" {
		a.LSN = a.readDisabledPosition(ctx)
		a.removeLaterTargets(ctx)
	}
	if err = a.checkTargets(ctx, a.targets); err != nil && a.LSN != 0 {
		if backupErr := a.resolveBackupTargets(ctx); backupErr == nil || errors.Is(backupErr, errPublishedAndRenamed) {
			return backupErr
		}
	}
	return err
}

func (a *adopter) checkTargets(ctx context.Context, targets []publication.Target) error {
	reasons, err := admin.CheckTables(ctx, a.Store.Conn, published.ListDescriptors(targets))
	if err != nil {
		return err
	}
	for index, reason := range reasons {
		if err := errors.Join(targets[index].Check(), reason); err != nil {
			return err
		}
	}
	return nil
}

// requestSlot creates the slot, or moves it to lsn.
func (a *adopter) requestSlot(ctx context.Context, lsn pg.LSN) (adoption protocol.Adoption, err error) {
	request := protocol.AdoptRequest{SlotRequest: protocol.SlotRequest{Subscription: a.Subscription.Name}, LSN: lsn}
	err = a.Relays.CallAny(func(client *protocol.Client) (err error) {
		adoption, err = client.AdoptSlot(ctx, request)
		return err
	})
	a.hasSlot = a.hasSlot || err == nil
	if own := a.Subscription.Publications; err == nil && !slices.Equal(slices.Sorted(slices.Values(own)), slices.Sorted(slices.Values(adoption.Publications))) {
		err = fmt.Errorf("the relay's configuration has the publications %q, but that of this command has %q; make both files equal", adoption.Publications, own)
	}
	return adoption, err
}

// waitForSlot repeats requestSlot while a relay is starting or behind.
func (a *adopter) waitForSlot(ctx context.Context, lsn pg.LSN) (adoption protocol.Adoption, err error) {
	task.Poll(ctx, retryInterval, a.Timeout, func() bool {
		adoption, err = a.requestSlot(ctx, lsn)
		return !protocol.HasCode(err, protocol.CodeUnavailable)
	})
	return adoption, err
}

// dropUnusedSlot returns cause, the reason why no position was stored.
func (a *adopter) dropUnusedSlot(ctx context.Context, cause error) error {
	if !a.hasSlot {
		return cause
	}
	return errors.Join(cause, a.Relays.CallAny(func(client *protocol.Client) error {
		return client.DropSlot(context.WithoutCancel(ctx), a.Subscription.Name)
	}))
}

// handover is the state that the applier starts from.
type handover struct {
	state   *order.State
	adopted []order.Adopted
	tables  []schema.TableName // of the slice at the position, which later DDL may have changed
}

// planHandover matches the publisher's unresolved transactions with those that are prepared on the
// subscriber, whose local XIDs are keyed by the publisher's. The applier requests the others from the relay.
func (a *adopter) planHandover(adoption protocol.Adoption, localXIDs map[pg.XID]pg.XID) (*handover, error) {
	if !adoption.IsTwoPhase && len(localXIDs) > 0 {
		return nil, fmt.Errorf("two_phase is false, but %d of the publisher's transactions are prepared on the subscriber", len(localXIDs))
	}
	h := &handover{state: a.State.Clone()}
	h.state.Settings = order.Settings{Generation: adoption.Generation, Encoding: adoption.Encoding, IsTwoPhase: adoption.IsTwoPhase}
	h.state.Position = adoption.Position
	for _, prepare := range adoption.Unresolved {
		if localXID, isPrepared := localXIDs[prepare.XID]; isPrepared {
			h.adopted = append(h.adopted, order.Adopted{LSN: prepare.LSN, Time: prepare.Time, PublisherXID: prepare.XID, LocalXID: localXID})
			delete(localXIDs, prepare.XID)
		} else if adoption.IsTwoPhase {
			h.state.PreparesToResend = append(h.state.PreparesToResend, prepare.LSN)
		}
	}
	if len(localXIDs) > 0 {
		return nil, fmt.Errorf("the publisher's transactions %d are prepared on the subscriber, but the change log does not have them as prepared at %s",
			slices.Sorted(maps.Keys(localXIDs)), adoption.Position.LSN)
	}
	return h, nil
}

// buildHandover is planHandover with the tables.
func (a *adopter) buildHandover(ctx context.Context, adoption protocol.Adoption, localXIDs map[pg.XID]pg.XID) (*handover, error) {
	h, err := a.planHandover(adoption, localXIDs)
	if err != nil {
		return nil, err
	}
	h.tables, err = a.Relays.ListTargets(ctx, a.Subscription.Name, adoption.Position.LSN)
	return h, err
}

func (a *adopter) storeHandover(ctx context.Context, h *handover, source string) error {
	a.State = h.state
	if err := a.Store.ID.DropAllStaging(ctx, a.Store.Conn); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, a.Store.Conn, func(pgx.Tx) error {
		if err := a.Store.ForgetTables(ctx); err != nil {
			return err
		}
		for _, adopted := range h.adopted {
			if err := a.Store.AddAdopted(ctx, adopted); err != nil {
				return err
			}
		}
		if err := a.Store.AddTables(ctx, h.tables...); err != nil {
			return err
		}
		if err := a.retireLaterTables(ctx, h.tables); err != nil {
			return err
		}
		if err := a.protectRetainedRows(ctx); err != nil {
			return err
		}
		if err := a.Store.SetAdoptionSource(ctx, source); err != nil {
			return err
		}
		if err := a.Store.ReplaceState(ctx, h.state); err != nil {
			return err
		}
		return a.Relays.CallAny(func(client *protocol.Client) error { return a.RecordColumns(ctx, client, a.Subscription.Name) })
	})
}

// retireLaterTables lets a copy replace the present rows of the tables that enter the slice after the position.
func (a *adopter) retireLaterTables(ctx context.Context, tablesAtPosition []schema.TableName) error {
	for _, target := range a.targets {
		if slices.Contains(tablesAtPosition, target.Table.Name) {
			continue
		}
		oid, _, err := published.FindSubscriberTable(ctx, a.Store.Conn, target.Table.Name)
		if err == nil {
			err = a.Store.AddTables(ctx, target.Table.Name)
		}
		if err == nil {
			err = a.Store.RetireTable(ctx, oid, target.Table.OID)
		}
		if err != nil {
			return err
		}
	}
	return a.Store.RecordRetirementWriters(ctx)
}

// protectRetainedRows records the tables that may have rows which the publisher removed before the adoption.
// The partitions of any other have only the publisher's rows.
func (a *adopter) protectRetainedRows(ctx context.Context) (err error) {
	keepsPartitions := a.BuiltInName != "" && a.Subscription.GetRemovedPartitions() == config.RemovedPartitionsKeep
	for _, target := range a.targets {
		if target.IsPartitioned && keepsPartitions {
			err = a.Store.RetainRows(ctx, target.Table.Name, target.FormatRetainedCondition())
		} else if !target.IsFullyPublished {
			err = a.Store.RetainRows(ctx, target.Table.Name, "false")
		} else if a.mayHaveLocalRows(&target) {
			err = a.Store.ProtectUnverifiedRows(ctx, target.Table.Name)
		}
		if err == nil && !a.mayHaveLocalRows(&target) {
			_, err = a.Store.Conn.Exec(ctx, "SELECT pgfanout.accept_partitions(root) FROM pg_catalog.to_regclass($1) root WHERE root IS NOT NULL", target.Table.Name.Quote())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *adopter) describeSource() string {
	if a.BuiltInName != "" {
		return fmt.Sprintf("subscription %+q", a.BuiltInName)
	}
	return "LSN " + a.LSN.String()
}

// isHandoverStored reports whether an earlier run has stored the position from expectedSource, which may omit
// the details in parentheses. It refuses any other position.
func (a *adopter) isHandoverStored(ctx context.Context, expectedSource string) (bool, error) {
	if a.State.Generation == 0 {
		return false, nil
	}
	source, err := a.Store.ReadAdoptionSource(ctx)
	if err == nil && source != expectedSource && !strings.HasPrefix(source, expectedSource+" (") {
		err = fmt.Errorf("subscription %s already has the position %s, so there is nothing to adopt; to replace that position, stop its applier and run `pgfanout drop %[1]s` first",
			a.Subscription.Name, a.State.Position.LSN)
	}
	return err == nil, err
}

// readLocalXIDs returns the XIDs of the subscriber's prepared transactions whose GIDs start with prefix, by
// the rest of the GID. It refuses one that the applier's role could not end.
func (a *adopter) readLocalXIDs(ctx context.Context, prefix string) (map[string]pg.XID, error) {
	rows, _ := a.Store.Conn.Query(ctx, `SELECT gid, transaction, owner = current_user OR current_setting('is_superuser')::bool
		FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, $1)`, prefix) // ForEachRow returns the error
	xids := map[string]pg.XID{}
	var gid string
	var xid uint32
	var canEnd bool
	_, err := pgx.ForEachRow(rows, []any{&gid, &xid, &canEnd}, func() error {
		if !canEnd {
			return fmt.Errorf("prepared transaction %q belongs to another role; set the subscription's dsn to that role or to a superuser", gid)
		}
		xids[gid[len(prefix):]] = pg.XID(xid)
		return nil
	})
	return xids, err
}
