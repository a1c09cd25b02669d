package direct

import (
	"slices"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
)

// columnComparer finds the columns that the UPDATEs of one subscriber transaction need not assign. It compares each part
// with the committed rows on a connection of its own, while the transaction executes earlier parts.
//
// That connection cannot see the transaction's changes. So a column is omitted only as long as the transaction has kept
// it in every committed row of its table. Every part must pass through startComparison, and then in the same order through finishComparison.
type columnComparer struct {
	openWriter func() (*target.Writer, error)
	writer     *target.Writer // nil until the first comparison
	tables     map[pg.OID]*comparedTable
	// isDisabled is set after an error, and after a statement that can have written any table.
	isDisabled bool
}

type comparedTable struct {
	model       modelID
	keptColumns target.ColumnSet
}

func isPlainUpdate(operation target.Operation) bool {
	return operation.Kind == target.Update && len(operation.Old) == 0
}

// comparedPart is the statements of one part.
type comparedPart struct {
	statements []plan.Statement
	// identicalColumns has an element for each statement. It belongs to the comparer's connection while isSent.
	identicalColumns []target.ColumnSet
	isSent           bool
}

// startComparison requires that all commits before the statements are visible. c may be nil.
func (c *columnComparer) startComparison(statements []plan.Statement) *comparedPart {
	part := &comparedPart{statements: statements, identicalColumns: make([]target.ColumnSet, len(statements))}
	if c != nil && !c.isDisabled {
		c.isDisabled = slices.ContainsFunc(statements, func(statement plan.Statement) bool { return statement.Table.HasSideEffects() }) || c.sendComparisons(part) != nil
	}
	return part
}

// finishComparison returns the columns that each of the part's statements may omit. c may be nil.
func (c *columnComparer) finishComparison(part *comparedPart) []target.ColumnSet {
	omitted := make([]target.ColumnSet, len(part.statements))
	if c == nil {
		return omitted
	}
	if c.isDisabled = c.isDisabled || part.isSent && c.writer.Conn.Await() != nil; c.isDisabled {
		return omitted
	}
	for index, statement := range part.statements {
		// An INSERT fails if the row is committed, and the other kinds write nothing.
		if slices.ContainsFunc(statement.Operations, func(operation target.Operation) bool { return operation.Kind&(target.Update|target.Delete) != 0 }) {
			table := c.getTable(statement.Table)
			table.keptColumns = table.keptColumns.Intersect(part.identicalColumns[index])
			omitted[index] = table.keptColumns
		}
	}
	return omitted
}

func (c *columnComparer) getTable(model *target.Table) *comparedTable {
	table := c.tables[model.OID]
	if table == nil {
		table = &comparedTable{model: getModelID(model), keptColumns: model.ListOmittableColumns()}
		c.tables[model.OID] = table
	} else if table.model != getModelID(model) {
		table.keptColumns = ""
	}
	return table
}

// sendComparisons omits the statements that have more than plain UPDATEs, which therefore have no identical columns.
func (c *columnComparer) sendComparisons(part *comparedPart) error {
	for index, statement := range part.statements {
		if statement.IsRowByRow || slices.ContainsFunc(statement.Operations, func(operation target.Operation) bool { return !isPlainUpdate(operation) }) {
			continue
		}
		columns := c.getTable(statement.Table).keptColumns
		if columns == "" {
			continue
		}
		if !part.isSent {
			if err := c.beginTransaction(); err != nil {
				return err
			}
			part.isSent = true
		}
		if err := c.writer.QueueComparison(statement.Table, statement.Operations, columns, func(identical target.ColumnSet) { part.identicalColumns[index] = identical }); err != nil {
			return err
		}
	}
	if part.isSent {
		c.writer.FinishTransaction()
		c.writer.Conn.Queue("COMMIT")
		c.writer.Conn.SendSync()
	}
	return nil
}

func (c *columnComparer) beginTransaction() (err error) {
	if c.writer == nil {
		if c.writer, err = c.openWriter(); err != nil {
			return err
		}
		queueHeapRetention(c.writer.Conn)
	}
	c.writer.Conn.Begin()
	c.writer.Conn.Queue(setPreviewLockTimeoutSQL)
	return nil
}
