package alter

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// writeWithoutTriggers calls write, which deletes or inserts the rows of a table rewrite. The publisher has done neither.
func (e *ddlRunner) writeWithoutTriggers(staged *tableRewrite, write func() error) error {
	if staged.triggers.StartSQL == "" {
		return write()
	}
	if refusal, err := tryStatement(e.SessionContext, e.Store.Conn, staged.triggers.StartSQL); err != nil {
		return err
	} else if refusal != nil {
		return newTriggerError(staged.change, staged.previous, "it was rewritten, and its triggers cannot be disabled for that: "+sessionerror.DescribeCause(refusal))
	}
	if err := write(); err != nil {
		return err
	}
	return e.executeSQL(staged.triggers.EndSQL)
}

// installTableRewrite inserts the staged rows. Triggers may miss that only if the rewrite alone explains how those differ from the
// previous rows. Otherwise its transaction or a trigger has changed some.
func (e *ddlRunner) installTableRewrite(staged *tableRewrite) error {
	if staged.triggers.StartSQL != "" {
		columns := append(staged.previous.ListRewrittenColumns(staged.change, staged.triggers.MayChangeRows),
			staged.triggers.SelectColumns(staged.previous.ListRewrittenColumns(staged.change, true))...)
		if areEqual, err := e.compareTableRewrite(staged, slices.Compact(slices.Sorted(slices.Values(columns)))); err != nil {
			return err
		} else if !areEqual || staged.hasUpdates() {
			return newTriggerError(staged.change, staged.previous, "the rows of its rewrite have other changes too, which its triggers must see")
		}
	}
	if err := e.saveSurplusRows(staged); err != nil || staged.table == nil {
		return err
	}
	endSQL, err := e.suspendConstraints(staged, staged.previous.ListRewrittenColumns(staged.change, staged.hasUpdates()))
	if err == nil {
		err = e.writeWithoutTriggers(staged, func() error { return e.insertTableRewrite(staged) })
	}
	if err != nil || endSQL == "" {
		return err
	}
	_, err = e.executeScan(newUnvalidatedRestoration(endSQL, staged.previous.OID))
	return err
}

// getRewriteID identifies a change that replaces the rows of a table.
func getRewriteID(change *schema.TableChange) pg.OID {
	return cmp.Or(change.Rewrite.FileNode, pg.OID(change.After.Table.ID))
}

// newTriggerError offers no copy, which would hide the later changes of the table from its triggers.
func newTriggerError(change *schema.TableChange, table *ddl.Table, reason string) *failure.Error {
	return failure.New(failure.CodeSubscriberSchema, "%s; all of its rows must be deleted and inserted again, so either disable its replica triggers "+
		"until the subscription has continued, or let them fire for every row", reason).
		WithTable(table.Name).WithRepairSQL(store.GetTriggerConfirmationSQL(table.OID, getRewriteID(change)))
}

// readTriggers returns the triggers that must not fire while a change replaces the rows of table.
func (e *ddlRunner) readTriggers(change *schema.TableChange, table *ddl.Table) (ddl.Suspension, error) {
	if hasConfirmation, err := e.Store.HasTriggerConfirmation(e.SessionContext, table.OID, getRewriteID(change)); hasConfirmation || err != nil {
		return ddl.Suspension{}, err
	}
	return ddl.ReadTriggerSuspension(e.SessionContext, e.Store.Conn, table.OID)
}

// deleteReplacedRows fails if a trigger keeps one of the rows, which would then exist twice.
func (e *ddlRunner) deleteReplacedRows(table *ddl.Table, condition string) error {
	if err := e.executeWrite(table, "DELETE FROM "+table.GetSQLName()+" WHERE "+condition); err != nil {
		return err
	}
	if hasRows, err := e.hasMatchingRows(table, condition); !hasRows {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "a trigger keeps rows that a rewrite replaces; disable it until the subscription has continued").WithTable(table.Name)
}

// formatStagedRows returns the text after FROM that selects the new rows.
func (r *tableRewrite) formatStagedRows() string {
	if r.table == nil {
		return r.previousName.Quote() + " WHERE false"
	}
	return r.stagedName.Quote()
}

// compareTableRewrite reports whether the previous rows equal the staged ones in columns.
func (e *ddlRunner) compareTableRewrite(staged *tableRewrite, columns []string) (bool, error) {
	return staged.previous.CompareRows(e.SessionContext, e.Store.Conn, staged.change, staged.previousName.Quote(), staged.formatStagedRows(), columns)
}

// saveSurplusRows saves the previous rows that have no later version, such as those that the subscriber has inserted.
func (e *ddlRunner) saveSurplusRows(staged *tableRewrite) error {
	rowsSQL := staged.previous.FormatSurplusRows(staged.change, staged.previousName.Quote(), staged.formatStagedRows(), staged.rowChanges, staged.triggers.MayChangeRows)
	saver := target.Saver{SubscriptionID: int64(e.Store.ID), ColumnTable: staged.previousName.Quote()}
	return e.executeSQL(target.FormatBulkExecution(saver.ListStagedReadStatements(staged.previous.OID, rowsSQL, target.SaveDeleted)))
}

// suspendConstraints drops the NOT VALID constraints if those of columns that they read keep their values. It returns the SQL that adds them again, or "".
func (e *ddlRunner) suspendConstraints(staged *tableRewrite, columns []string) (endSQL string, err error) {
	constraints, err := ddl.ReadConstraintSuspension(e.SessionContext, e.Store.Conn, staged.previous.OID)
	if constraints.StartSQL == "" {
		return "", err
	}
	if areEqual, err := e.compareTableRewrite(staged, constraints.SelectColumns(columns)); !areEqual {
		return "", err
	}
	// Without an exact definition or the privilege, only a row that violates a constraint is a conflict.
	if isExact, err := e.isRecreatedExactly(staged.previous.OID, constraints.StartSQL, newUnvalidatedRestoration(constraints.EndSQL, staged.previous.OID)); !isExact {
		return "", err
	}
	if refusal, err := tryStatement(e.SessionContext, e.Store.Conn, constraints.StartSQL); refusal != nil || err != nil {
		return "", err
	}
	return constraints.EndSQL, nil
}

// newUnvalidatedRestoration is newRestoration for NOT VALID constraints, which scan no table.
func newUnvalidatedRestoration(createSQL string, table pg.OID) ddl.Statement {
	statement := newRestoration(createSQL, table)
	statement.ScannedTable = 0
	return statement
}

func (e *ddlRunner) insertTableRewrite(staged *tableRewrite) error {
	source := staged.table.Source
	statements := staged.table.ShareRows(func(tables ...string) []string {
		insertion := staged.pairing.FormatInsertion(source.Name.Quote(), tables[0], tables[1],
			listColumnNames(source), staged.table.GetRaiseSQL(staged.newUnpairedError()), staged.table.GetRaiseSQL(staged.newAmbiguityError()), target.RowTextSQL)
		if !staged.pairing.MayResetRetiredValues() {
			return []string{staged.table.ConfineStatement(insertion, false)}
		}
		return target.Saver{SubscriptionID: int64(e.Store.ID), ColumnTable: staged.previousName.Quote()}.ListWriteStatements(staged.table, insertion, target.SaveUnpaired)
	}, staged.previousName.Quote(), staged.stagedName.Quote())
	err := e.executeSQL("SELECT pgfanout.execute_bulk($1)", strings.Join(statements, ";"))
	if raised := target.ConvertRaisedFailure(err); !errors.Is(err, raised) {
		return raised
	} else if isRefusal(err) {
		return sessionerror.NewStop(e.header, "rewrite of table "+source.Name.String()+": ", err)
	}
	return err
}
