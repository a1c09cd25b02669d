package apply

import (
	"fmt"
	"slices"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// refill collects the rows of a rewrite in a staging table, so that the rows that remain keep the values of
// the subscriber's own columns. It ends at the first change of its table that is not such a row.
type refill struct {
	condition string // selects the rows to replace
	tableSQL  string

	// table and staging are nil until the first row.
	table, staging *target.Table
	lastID         schema.TableID // the descriptor of the last row
}

// getRowTable returns the table to which a row change is written.
func (w *entryWriter) getRowTable(kind entry.MessageKind, id schema.TableID) (*target.Table, error) {
	changed := w.findChangedTable(id)
	if changed == nil || changed.refill == nil || kind != entry.MessageInsert {
		return w.getTable(id)
	}
	staged := changed.refill
	if staged.lastID == id {
		return staged.staging, nil
	}
	source := copyIdentity(w.tables.getSource(id), changed.change.After.Table)
	if staged.table != nil && staged.table.Source.ID != source.ID {
		return w.getTable(id)
	}
	staged.lastID = id
	if staged.table != nil {
		return staged.staging, nil
	}
	err := w.queryTransaction(func() error { return w.createStagingTable(staged, source) })
	return staged.staging, err
}

// copyIdentity returns source with the replica identity of final. While ALTER TABLE rewrites a key, its index does not exist.
func copyIdentity(source, final *schema.Table) *schema.Table {
	result := &schema.Table{OID: source.OID, Name: source.Name, Identity: final.Identity, Columns: slices.Clone(source.Columns)}
	for _, column := range final.Columns {
		if index := source.FindColumnByNumber(column.Number); index >= 0 {
			result.Columns[index].IsKey = column.IsKey
		} else if column.IsKey && final.Identity == schema.IdentityKey {
			result.Identity = schema.IdentityNone
		}
	}
	return result.Seal()
}

// createStagingTable creates no temporary table, which a prepared transaction cannot use.
func (w *entryWriter) createStagingTable(staged *refill, source *schema.Table) (err error) {
	ctx := w.sessionContext
	staged.table, err = target.Load(ctx, w.store.Conn, source)
	if err != nil {
		return err
	}
	name := schema.TableName{Namespace: "pgfanout", Name: fmt.Sprintf("rewritten_%d", staged.table.OID)}
	if _, err = w.store.Conn.Exec(ctx, staged.table.GetStagingSQL(name.Quote())); err != nil {
		return err
	}
	staged.staging, err = target.Load(ctx, w.store.Conn, (&schema.Table{Name: name, Identity: schema.IdentityNone, Columns: source.Columns}).Seal())
	return err
}

// finishRefill replaces the rows of a table, which may be nil, by those that are staged.
func (w *entryWriter) finishRefill(changed *changedTable) error {
	if changed == nil || changed.refill == nil {
		return nil
	}
	staged := changed.refill
	changed.refill = nil
	if err := w.sendPart(); err != nil {
		return err
	}
	if staged.table == nil {
		w.writer.WriteBulk("DELETE FROM " + staged.tableSQL + " WHERE " + staged.condition)
		return nil
	}
	name := staged.staging.Source.Name.Quote()
	w.writer.WriteBulk("SELECT pgfanout.analyze_table(" + pg.QuoteLiteral(name) + ")")
	for _, sql := range staged.table.GetMergeSQL(name, staged.condition) {
		w.queued[w.writer.Conn.GetStatementCount()] = plan.Statement{Table: staged.table}
		w.writer.WriteBulk(sql)
	}
	w.writer.WriteBulk("DROP TABLE " + name)
	return nil
}
