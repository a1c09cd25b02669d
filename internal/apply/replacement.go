package apply

import (
	"cmp"
	"errors"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/schema"
)

// needsStaging reports whether a rewrite must compare the previous rows of a table with the new ones.
func (e *ddlRunner) needsStaging(change *schema.TableChange, table *ddl.Table) (bool, error) {
	triggers, triggerErr := ddl.ReadTriggerSuspension(e.sessionContext, e.store.Conn, table.OID)
	constraints, constraintErr := ddl.ReadConstraintSuspension(e.sessionContext, e.store.Conn, table.OID)
	return table.HasLocalValues(change) || triggers.StartSQL+constraints.StartSQL != "", cmp.Or(triggerErr, constraintErr)
}

// writeWithoutTriggers calls write, which deletes or inserts the rows of a refill. The publisher has done neither.
func (e *ddlRunner) writeWithoutTriggers(staged *refill, write func() error) error {
	if staged.triggers.StartSQL == "" {
		return write()
	}
	if refusal, err := tryStatement(e.sessionContext, e.store.Conn, staged.triggers.StartSQL); err != nil {
		return err
	} else if refusal != nil {
		return e.requestCopy(staged.change, "it was rewritten, and its triggers on the subscriber cannot be disabled for that: "+describeCause(refusal))
	}
	if err := write(); err != nil {
		return err
	}
	return e.executeSQL(staged.triggers.EndSQL)
}

// installRefill inserts the staged rows. Triggers may miss that only if they equal the previous ones. Otherwise the
// transaction or a trigger has changed rows, and a copy writes those differences.
func (e *ddlRunner) installRefill(staged *refill) error {
	columns := staged.previous.ListRewrittenColumns(staged.change)
	if staged.triggers.StartSQL != "" {
		if areEqual, err := e.compareRefill(staged, columns); err != nil {
			return err
		} else if !areEqual {
			return e.requestCopy(staged.change, "the rows of its rewrite differ from the subscriber's, and it has triggers there")
		}
	}
	if staged.table == nil {
		return nil
	}
	endSQL, err := e.suspendConstraints(staged, columns)
	if err == nil {
		err = e.writeWithoutTriggers(staged, func() error { return e.insertRefill(staged) })
	}
	if err != nil || endSQL == "" {
		return err
	}
	return e.executeSQL(endSQL)
}

// compareRefill reports whether the previous rows equal the staged ones in columns.
func (e *ddlRunner) compareRefill(staged *refill, columns []string) (bool, error) {
	stagedRows := staged.stagedName.Quote()
	if staged.table == nil {
		stagedRows = staged.previousName.Quote() + " WHERE false"
	}
	return ddl.CompareRows(e.sessionContext, e.store.Conn, staged.previousName.Quote(), stagedRows, columns)
}

// suspendConstraints drops the NOT VALID constraints if their columns keep their values. It returns the SQL that adds them again, or "".
func (e *ddlRunner) suspendConstraints(staged *refill, columns []string) (endSQL string, err error) {
	constraints, err := ddl.ReadConstraintSuspension(e.sessionContext, e.store.Conn, staged.previous.OID)
	if constraints.StartSQL == "" {
		return "", err
	}
	if areEqual, err := e.compareRefill(staged, constraints.SelectColumns(columns)); !areEqual {
		return "", err
	}
	// Without the privilege, only a row that violates a constraint is a conflict.
	if refusal, err := tryStatement(e.sessionContext, e.store.Conn, constraints.StartSQL); refusal != nil || err != nil {
		return "", err
	}
	return constraints.EndSQL, nil
}

func (e *ddlRunner) insertRefill(staged *refill) error {
	source := staged.table.Source
	sql := staged.table.ConfineBulkStatement(func(tables ...string) string {
		return staged.pairing.FormatInsertion(source.Name.Quote(), tables[0], tables[1],
			listColumnNames(source), staged.table.GetRaiseSQL(staged.newUnpairedError()), staged.table.GetRaiseSQL(staged.newAmbiguityError()))
	}, staged.previousName.Quote(), staged.stagedName.Quote())
	err := e.executeSQL("SELECT pgfanout.execute_bulk($1)", sql)
	if raised := target.ConvertRaisedFailure(err); !errors.Is(err, raised) {
		return raised
	} else if isRefusal(err) {
		return newStopError(e.header, "rewrite of table "+source.Name.String()+": ", err)
	}
	return err
}
