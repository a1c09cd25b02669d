package alter

import (
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// An operator's DDL commits before the entry that it repairs. That is right only if the publisher's DDL is the next
// committed change of its tables, which a Prepare entry and the Copy entry of a held stream do not guarantee.

// repairState is what decides whether an operator may run the DDL of an entry.
type repairState struct {
	// writtenSources has the descriptors of the entry's rows since its first SchemaChange message, and of all rows of a Copy entry.
	writtenSources map[schema.TableID]*schema.Table
	// isRepairHarmless reports that the failure's repair SQL only removes an obstacle, after which the applier runs the DDL.
	isRepairHarmless bool
}

func findSchemaFailure(err error) *failure.Error {
	if cause, isFailure := errors.AsType[*failure.Error](err); isFailure && (cause.Code == failure.CodeSubscriberSchema || cause.RepairSQL != "") {
		return cause
	}
	return nil
}

// RecordWrittenSources takes the messages that writtenSources covers.
func (e *Editor) RecordWrittenSources(message entry.Message) error {
	var ids []schema.TableID
	if message.GetKind().IsRow() {
		row, err := entry.ParseRow(message)
		if err != nil || e.schema.writtenSources[row.Table] != nil {
			return err
		}
		ids = []schema.TableID{row.Table}
	} else if message.GetKind() == entry.MessageTruncate {
		truncate, err := entry.ParseTruncate(message)
		if err != nil {
			return err
		}
		ids = truncate.Tables
	}
	if e.schema.writtenSources == nil {
		e.schema.writtenSources = map[schema.TableID]*schema.Table{}
	}
	for _, id := range ids {
		if source := e.Tables.GetSource(id); source != nil {
			e.schema.writtenSources[id] = source
		}
	}
	return nil
}

func (s *repairState) hasWrittenTable(publisherOID pg.OID) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.writtenSources)), func(source *schema.Table) bool { return source.OID == publisherOID })
}

// requireCopyBeforeManualDDL takes the result of a SchemaChange message. Before an operator sees its failure, it adds to the copy
// each table whose earlier rows in the entry would have another meaning after that DDL.
func (e *Editor) requireCopyBeforeManualDDL(err error, changes []*schema.TableChange) error {
	cause := findSchemaFailure(err)
	if cause == nil || e.Header.Kind != entry.Copy || e.schema.isRepairHarmless {
		return err
	}
	var names []schema.TableName
	for _, source := range e.schema.writtenSources {
		for _, change := range changes {
			if !changesMeaning(change, source) {
				continue
			}
			if !change.IsFullyPublished {
				return failure.NewUnsafeCopy("its pending rows precede a schema change that the applier cannot make (" + cause.Error() + ")").WithTable(source.Name)
			}
			names = append(names, source.Name)
		}
	}
	for _, name := range names {
		err = e.tx.RequireCopy(entry.CopyRequired{Table: name, Reason: "its pending rows precede a schema change that an operator must make", Mode: entry.CopyModePause})
		if !errors.Is(err, sessionerror.ErrStreamPaused) {
			break
		}
	}
	return err
}

// changesMeaning reports whether a row of source could reach another table, column or label if change preceded it.
func changesMeaning(change *schema.TableChange, source *schema.Table) bool {
	if change.GetTableOID() != source.OID {
		return change.After != nil && change.After.Table.Name == source.Name
	}
	if change.After == nil || change.After.Table.Name != source.Name || change.HasRenamedLabel() ||
		change.HasRemoval(schema.RemovalDetached) || change.HasRemoval(schema.RemovalDropped) {
		return true
	}
	return slices.ContainsFunc(source.Columns, func(column schema.Column) bool {
		index := change.After.Table.FindColumn(column.Name)
		if index < 0 || change.Before == nil {
			return true
		}
		earlierIndex := change.Before.Table.FindColumn(column.Name)
		return earlierIndex < 0 || change.Before.Table.Columns[earlierIndex].Number != change.After.Table.Columns[index].Number
	})
}

// RequireVerdict returns the error for a stop. If the subscriber has refused the DDL of a Prepare entry, the remedy awaits its commit.
func (e *Editor) RequireVerdict(stop *sessionerror.Stop) error {
	cause := findSchemaFailure(stop)
	if cause == nil || e.Header.Kind != entry.Prepare || e.schema.messageTables == nil {
		return stop
	}
	inDoubt := *cause
	inDoubt.Cause += "; the transaction is in doubt, so make none of its changes before the publisher commits it"
	if !e.schema.isRepairHarmless && cause.Code != failure.CodeSubscriberPrivilege && cause.RepairSQL != "" && !store.IsConfirmationSQL(cause.RepairSQL) {
		inDoubt.RepairSQL = ""
		inDoubt.Cause += "; the repair SQL appears then"
	}
	return &order.VerdictRequired{Cause: stop, InDoubtCause: sessionerror.NewStop(e.Header, "", &inDoubt)}
}
