package alter

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// ATTACH PARTITION and DETACH PARTITION check foreign keys even in a replica session. An entry does not tell the order of
// its DDL, so a statement that violates one is repeated after the entry's rows and its other statements.

const codeForeignKeyViolation = "23503"

// tableDetacher separates partitions and inheritance children from their parents.
type tableDetacher struct{ *ddlRunner }

// tryDetach reports false if a foreign key references rows of child. A table that is retired, or is about to be, loses the foreign keys of its
// parent, with which its outdated rows would restrict other tables.
func (e tableDetacher) tryDetach(child *ddl.Table) (isDetached bool, err error) {
	if err = e.recordAttachment(e.Store, child); err != nil {
		return false, err
	}
	script := &ddl.Generator{Statements: []ddl.Statement{{SQL: child.GetDetachSQL()}}}
	if child.Ownership.State == store.ObjectRetired || e.schema.isHiddenPartition(child.Name) {
		script.DropInheritedForeignKeys(child)
	}
	executedCount := len(e.executedStatements)
	err = e.runRequired(func(g *ddl.Generator) {
		g.Statements = []ddl.Statement{{SQL: child.GetDetachSQL(), ScriptSQL: ddl.FormatScript(script.Statements), IgnoredStates: []string{codeForeignKeyViolation}}}
	})
	if failure.HasCode(err, failure.CodeSubscriberSchema) { // the repair SQL detaches child after the entry's transaction is rolled back
		err = cmp.Or(e.recordAttachment(e.outerConnection.Store, child), err)
	}
	if err != nil || len(e.executedStatements) == executedCount {
		return false, err
	}
	if len(script.Statements) == 1 {
		return true, nil
	}
	return true, e.runRequired(func(g *ddl.Generator) { g.Statements = script.Statements[1:] })
}

// recordAttachment omits a table that is detached because the publisher has given it a parent or a bound outside the slice.
func (e tableDetacher) recordAttachment(records *store.Store, child *ddl.Table) error {
	parentOID := e.schema.findUnlistedParent(child.Ownership.PublisherOID)
	parent := e.schema.parents[parentOID]
	becomesDefault := parent != nil && slices.ContainsFunc(parent.change.Parent.FormerPartitions, func(former schema.Partition) bool {
		return former.OID == child.Ownership.PublisherOID && former.Values.IsDefault
	})
	if parentOID != 0 && !becomesDefault {
		return nil
	}
	return records.RecordAttachment(e.SessionContext, child.OID, becomesDefault)
}

// readTableByOID returns nil for a table that has been dropped.
func (e tableDetacher) readTableByOID(oid pg.OID) (*ddl.Table, error) {
	var name schema.TableName
	err := e.Store.Conn.QueryRow(e.SessionContext, "SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text FROM pg_class WHERE oid = $1", oid).
		Scan(&name.Namespace, &name.Name)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	tables, err := e.readTables(name)
	return tables[name], err
}

// finishDetach detaches an element of schemaState.referencedPartitions.
func (e tableDetacher) finishDetach(oid pg.OID) error {
	child, err := e.readTableByOID(oid)
	if child == nil || !child.IsPartition {
		return err
	}
	if isDetached, err := e.tryDetach(child); isDetached || err != nil {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has removed it from %s, and a foreign key of the subscriber still references its rows; "+
		`delete the referencing rows, drop that key, or set removed_partitions = "keep"`, child.Ancestors[0]).WithTable(child.Name)
}

// finishDrop drops an element of schemaState.droppedPartitions, unless its parent keeps it.
func (e tableDetacher) finishDrop(oid pg.OID) error {
	table, err := e.readTableByOID(oid)
	if table == nil || table.IsPartition {
		return err
	}
	return e.runRequired(func(g *ddl.Generator) { g.DropTables(table) })
}

// isRepeatableRefusal reports whether the subscriber has refused a step without aborting the transaction.
func (e *ddlRunner) isRepeatableRefusal(err error) bool {
	const statusInTransaction = 'T'
	return failure.HasCode(err, failure.CodeSubscriberSchema) && e.Store.Conn.PgConn().TxStatus() == statusInTransaction
}

// runInAnyOrder repeats the steps that the subscriber refuses, as long as another one succeeds.
func (e tableDetacher) runInAnyOrder(steps []func() error) error {
	for len(steps) > 0 {
		var refusals []error
		var refused []func() error
		for _, step := range steps {
			if err := step(); e.isRepeatableRefusal(err) {
				refusals, refused = append(refusals, err), append(refused, step)
			} else if err != nil {
				return err
			}
		}
		if len(refused) == len(steps) {
			return refusals[0]
		}
		steps = refused
	}
	return nil
}
