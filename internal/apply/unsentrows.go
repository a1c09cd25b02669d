package apply

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/format/schema"
)

// unsentRemoval is the removal of a kept partition whose last rows follow in the entry.
type unsentRemoval struct {
	change    *schema.TableChange
	table     *ddl.Table
	removal   schema.Removal
	condition string
	isRetired bool
}

// keepPartition retains the rows of a removal and retires its partition. Both depend on whether that is empty, and so await its rows.
func (e rowRemover) keepPartition(change *schema.TableChange, table *ddl.Table, removal schema.Removal, condition string) error {
	if removal.HasUnsentRows && change.Rows != schema.RowsCopied {
		removal.HasUnsentRows = false
		isNameReused := slices.ContainsFunc(change.Partitions, func(partition schema.Partition) bool { return partition.Name == removal.FormerName }) ||
			e.schema.messageTables[removal.FormerName]
		e.schema.unsentRemovals = append(e.schema.unsentRemovals, unsentRemoval{change, table, removal, condition, isNameReused})
		if !isNameReused {
			return e.retainRows(change, table, removal, condition)
		}
	}
	if err := e.retainRows(change, table, removal, condition); err != nil {
		return err
	}
	return tableClaimer(e).retireMember(table, removal)
}

// retainSentRows repeats keepPartition for the rows that have arrived. isFinal tells that their transaction has ended.
func (w *entryWriter) retainSentRows(isFinal bool) error {
	for _, kept := range w.schema.unsentRemovals {
		err := w.queryTransaction(func() error {
			e := rowRemover{newDDLRunner(w, kept.change)}
			if isFinal && !kept.isRetired {
				return e.keepPartition(kept.change, kept.table, kept.removal, kept.condition)
			}
			return e.retainRows(kept.change, kept.table, kept.removal, kept.condition)
		})
		if err != nil {
			return err
		}
		w.discardModels(kept.change)
	}
	if isFinal {
		w.schema.unsentRemovals = nil
	}
	return nil
}
