package copier

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Policy decides which rows of the subscriber a subscription may replace.
type Policy struct {
	StoreID   store.ID
	IsInitial bool // the subscriber has no position
	// IsRewound reports that the subscriber may have commits which a failover has erased.
	IsRewound bool
	// KeepsPartitions reports removed_partitions = "keep", and DropsTables schema_changes = "all".
	KeepsPartitions, DropsTables bool
	// IsRequested reports whether an operator has asked to replace the rows of a table.
	IsRequested func(schema.TableName) bool
}

// Guard is a condition under which a table's rows must not be replaced.
type Guard struct {
	Condition string // SQL, which reads the table
	Failure   *failure.Error
	// HasOtherWriter reports that a built-in subscription also writes the table.
	HasOtherWriter bool
}

// FindGuard returns the guard for replacing the rows of a table, or nil if there is none. It returns an
// error if the subscription must not write the table at all. It takes no lock on the table.
func (p *Policy) FindGuard(ctx context.Context, conn *pgx.Conn, table *target.Table, isFullyPublished bool) (*Guard, error) {
	history, err := p.StoreID.ReadTableHistory(ctx, conn, table.OID)
	if err != nil {
		return nil, err
	}
	return p.selectGuard(ctx, conn, table, history, isFullyPublished)
}

func (p *Policy) selectGuard(ctx context.Context, conn *pgx.Conn, table *target.Table, history store.TableHistory, isFullyPublished bool) (*Guard, error) {
	name := table.Source.Name
	guard := &Guard{Condition: table.ConfineCondition("EXISTS (SELECT FROM " + table.GetSQLName() + ")")}
	switch {
	case history.OtherWriter != "":
		return nil, p.newSharedTableError(name, history.OtherWriter)
	case history.HasInsertTrigger && history.HasChildren && (history.IsReplicated || p.IsRequested(name)):
		guard.Condition = table.ConfineCondition("EXISTS (SELECT FROM " + name.Quote() + ")")
		guard.Failure = failure.New(failure.CodeRoutedRows, "a trigger may have moved its rows to inheritance children, where a copy would duplicate them")
	case p.IsRequested(name):
		return nil, nil
	case !history.IsReplicated:
		guard.Condition = table.ConfineCondition("EXISTS (SELECT FROM " + table.GetSQLName() + " " + history.UserRowCondition + ")")
		guard.Failure = p.newForeignRowsError(name)
		return guard, nil
	case !isFullyPublished || history.HasRetainedRows:
		guard.Failure = failure.New(failure.CodeCopyRequired, "it is not copied automatically, "+
			"because not all of its changes were published and a copy would remove the rows that only the subscriber has")
	default:
		writers, err := p.StoreID.ListOtherWriters(ctx, conn, table.OID)
		// A disabled subscription can continue as long as it names a slot.
		switch index := slices.IndexFunc(writers, func(writer store.Writer) bool { return writer.HasSlot }); {
		case index >= 0:
			guard.HasOtherWriter = true
			guard.Failure = failure.New(failure.CodeCopyRequired, "its rows are not replaced automatically, because some may be from the built-in subscription %q", writers[index].Name)
		case err == nil && history.IsRetired:
			return NewRetirementGuard(p.StoreID, table.OID, name), nil
		default:
			return nil, err
		}
	}
	guard.Failure = guard.Failure.WithTable(name)
	return guard, nil
}

// NewRetirementGuard returns the guard for the rows that the subscriber has written while a table was outside the slice.
func NewRetirementGuard(id store.ID, table pg.OID, name schema.TableName) *Guard {
	return &Guard{
		Condition: id.GetLaterRowsSQL(table),
		Failure:   failure.New(failure.CodeForeignRows, "it has rows that were written on the subscriber while it was outside the slice").WithTable(name),
	}
}

// newForeignRowsError reports rows that the subscription has not written.
func (p *Policy) newForeignRowsError(name schema.TableName) *failure.Error {
	if p.IsInitial {
		return failure.New(failure.CodeForeignRows, "table %s is not empty on the subscriber", name)
	}
	return failure.New(failure.CodeForeignRows, "it is not empty on the subscriber").WithTable(name)
}

// newSharedTableError reports a table that another subscription writes.
func (p *Policy) newSharedTableError(name schema.TableName, otherWriter string) *failure.Error {
	return failure.New(failure.CodeSharedTable, "subscription %q also writes it on the subscriber, and a copy or TRUNCATE of either would remove the other's rows",
		otherWriter).WithTable(name).WithRepairSQL(p.StoreID.GetOtherWriterRemovalSQL(name))
}
