package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// requireWholeHierarchy refuses to drop, rename or convert a column of rootSQL if that would also change a table of
// the slice that the publisher has left as it was, such as a partition that the subscriber keeps after DETACH PARTITION.
// retiredColumn is as in ddl.Statement.
func (e *ddlRunner) requireWholeHierarchy(rootSQL, retiredColumn string) error {
	// The partitions of a table that receives rows are not tables of the slice, though they may have been.
	if len(e.changes) == 1 && e.changes[0].Parent == nil && e.changes[0].After != nil {
		table, err := e.selectChanges(e.changes...).readTable(e.changes[0])
		if err != nil || table != nil && table.PartitionStrategy != 0 && !table.IsPartition {
			return err
		}
	}
	members, err := e.Store.ListWrittenTables(e.SessionContext, rootSQL)
	isDivergent := map[schema.TableName]bool{}
	for _, other := range e.messageChanges {
		if len(e.changes) == 1 && ddl.LacksColumnChange(other, e.changes[0]) {
			isDivergent[other.After.Table.Name] = true
		}
	}
	unchanged := slices.DeleteFunc(members, func(name schema.TableName) bool { return e.schema.messageTables[name] && !isDivergent[name] })
	if len(unchanged) > 0 && retiredColumn != "" {
		var receivers []schema.TableName
		receivers, err = e.listColumnReceivers(rootSQL, retiredColumn)
		unchanged = slices.DeleteFunc(unchanged, func(name schema.TableName) bool { return !slices.Contains(receivers, name) })
	}
	if len(unchanged) > 0 && len(e.changes) == 1 && err == nil {
		unchanged, err = e.listAffectedTables(e.changes[0], unchanged)
	}
	if len(unchanged) == 0 || err != nil {
		return err
	}
	slice, err := e.listSliceTables()
	for _, name := range unchanged {
		if ContainsTable(slice, sessionerror.ToUTF8(e.info.Encoding, name.Quote())) {
			return failure.New(failure.CodeSubscriberSchema, "its columns changed, but the subscriber shares them through %s with %s, whose columns did not; "+
				"run DETACH PARTITION or NO INHERIT as on the publisher", rootSQL, name)
		}
	}
	return err
}

// listAffectedTables returns names, without the tables that neither receive nor have retired a renamed column if change only renames columns.
// The publisher sends no change for those.
func (e *ddlRunner) listAffectedTables(change *schema.TableChange, names []schema.TableName) ([]schema.TableName, error) {
	var columnNames [][]byte
	for _, name := range ddl.ListNamesOfPureRename(change) {
		columnNames = append(columnNames, []byte(name))
	}
	if columnNames == nil {
		return names, nil
	}
	isReceiver, err := e.listTargets(e.SessionContext, e.header.EndLSN, columnNames...)
	if err != nil {
		return nil, err
	}
	tables, err := e.readTables(names...)
	return slices.DeleteFunc(names, func(name schema.TableName) bool {
		table := tables[name]
		return table != nil && !e.schema.messageTables[name] && !isReceiver[name] && !slices.ContainsFunc(columnNames, func(columnName []byte) bool {
			column := table.FindColumn(string(columnName))
			return column != nil && column.IsDropped && table.HasColumnRecord(column)
		})
	}), err
}

// ContainsTable reports whether a slice has the table of a quoted name in UTF-8.
func ContainsTable(slice []protocol.TableOrigins, quotedName string) bool {
	return slices.ContainsFunc(slice, func(member protocol.TableOrigins) bool { return member.Table == quotedName })
}
