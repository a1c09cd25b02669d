package apply

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

const (
	// fileCheckPauseFactor limits the checks to 5% of the time, but each of them delays `pgfanout wait` by at
	// most maxFileCheckPause.
	fileCheckPauseFactor = 20
	maxFileCheckPause    = 3 * time.Second
	// finalFileCheckTimeout limits the delay of the applier's exit.
	finalFileCheckTimeout = 2 * time.Second
)

// fileChecker reports the tables of the slice that were dropped, replaced, truncated or set UNLOGGED on the subscriber. The
// stream continues, because the same command may be about to arrive from the publisher. It outlasts sessions.
type fileChecker struct {
	progress      *statusTracker
	relay         *relayClient
	nextCheckTime time.Time
	changes       target.ChangeTracker
	// mayClassifyPartitions is set once a session has run excludeLocalPartitions.
	mayClassifyPartitions bool
}

// checkTables calls progress.startCheck, unless the last check is too recent.
func (c *fileChecker) checkTables(ctx context.Context, conn *pgx.Conn, id store.ID) error {
	startTime := time.Now()
	if startTime.Before(c.nextCheckTime) {
		return nil
	}
	c.progress.startCheck()
	if c.mayClassifyPartitions {
		if err := id.ClassifyUnrecordedPartitions(ctx, conn); err != nil {
			return err
		}
	}
	deletedOIDs, filledOIDs, updatedOIDs := c.changes.ListRecentTables()
	tables, err := id.CheckChangedTableFiles(ctx, conn, deletedOIDs, filledOIDs, updatedOIDs)
	if err != nil {
		return err
	}
	unlogged, err := id.ListUnloggedTables(ctx, conn)
	var cause *failure.Error
	if err == nil && len(tables)+len(unlogged) > 0 {
		cause, err = c.findFailure(ctx, conn, id, tables, unlogged)
	}
	if err == nil && len(tables) > 0 {
		err = id.DeleteDanglingRecords(ctx, conn)
	}
	if err != nil {
		return err
	}
	c.progress.setMissingRows(cause)
	c.nextCheckTime = time.Now().Add(min(fileCheckPauseFactor*time.Since(startTime), maxFileCheckPause))
	return nil
}

// runFinalCheck runs checkTables after ctx has ended, so that a dump of a stopped subscriber has no records of recently dropped tables,
// and shows which tables have rows.
func (c *fileChecker) runFinalCheck(ctx context.Context, subscriberStore *store.Store) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalFileCheckTimeout)
	defer cancel()
	c.nextCheckTime = time.Time{}
	if err := c.checkTables(ctx, subscriberStore.Conn, subscriberStore.ID); err != nil {
		return err
	}
	return subscriberStore.MarkFilledLeaves(ctx)
}

// findFailure forgets the tables that have left the slice, and describes the first of the others. While the
// relay cannot list the slice, all tables count as part of it.
func (c *fileChecker) findFailure(ctx context.Context, conn *pgx.Conn, id store.ID, tables []store.IncompleteTable, unlogged []store.UnloggedTable) (*failure.Error, error) {
	relayCtx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	slice, relayErr := c.relay.getClient().GetOrigins(relayCtx, c.progress.subscription)
	for _, table := range tables {
		if relayErr != nil || containsTable(slice, table.Name.Quote()) {
			return failure.New(failure.CodeCopyRequired, "%s on the subscriber, which therefore lacks rows that were replicated", table.Cause).WithTable(table.Name), nil
		}
		if err := id.ForgetTableFiles(ctx, conn, table.OID); err != nil {
			return nil, err
		}
	}
	for _, table := range unlogged {
		if relayErr != nil || containsTable(slice, table.Name.Quote()) {
			return target.NewUnloggedFailure(table.Name, table.LeafName), nil
		}
	}
	return nil, nil
}

// acceptReleasedNames keeps the fileChecker from reporting the tables that the publisher has dropped or renamed.
func (e tableNamer) acceptReleasedNames() error {
	err := e.readCatalog()
	for _, change := range e.changes {
		if err != nil || change.Before == nil || change.After != nil && change.After.Table.Name == change.Before.Table.Name {
			continue
		}
		if table := e.catalog.Tables[change.Before.Table.Name]; table != nil {
			err = e.store.AcceptTable(e.sessionContext, table.OID)
		}
	}
	return err
}

// runRewrite calls run, whose statements may give table and its descendants new files, and keeps the fileChecker from reporting those.
// table is 0 if they rewrite none.
func (e *ddlRunner) runRewrite(table pg.OID, run func() error) error {
	if table == 0 {
		return run()
	}
	files, err := e.store.ReadTableFiles(e.sessionContext, table)
	if err == nil {
		err = run()
	}
	if err != nil {
		return err
	}
	return e.store.AcceptEmptyRewrites(e.sessionContext, files)
}

// setMissingRows records the result of a fileChecker, which is nil if all tables are complete.
func (p *statusTracker) setMissingRows(cause *failure.Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.missingRows = nil
	if cause != nil {
		p.missingRows = newProblem(cause, p.subscription, "")
	}
}
