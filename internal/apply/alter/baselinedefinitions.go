package alter

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

func ReadBaseline(ctx context.Context, client *protocol.Client, subscriptionName string, state *order.State, selectsColumns bool) ([]schema.TableChange, error) {
	return ReadBaselinePages(ctx, client, protocol.TargetsRequest{SlotRequest: protocol.SlotRequest{Subscription: subscriptionName}, LSN: state.Position.LSN, SelectsColumns: selectsColumns})
}

func ReadBaselinePages(ctx context.Context, client *protocol.Client, request protocol.TargetsRequest) (changes []schema.TableChange, _ error) {
	for {
		request.Offset = len(changes)
		message, err := client.DescribeBaseline(ctx, request)
		if err != nil {
			return nil, err
		}
		page, err := entry.ParseSchemaChange(message)
		if len(page) == 0 || err != nil {
			return changes, err
		}
		changes = append(changes, page...)
	}
}

func IsAwaitingCopy(state *order.State, name schema.TableName) bool {
	return slices.ContainsFunc(state.CopyTables, func(pending entry.PendingCopy) bool { return pending.Table == name })
}

// RecordBaseline commits the types and inheritance links that the stream of an earlier release has omitted. It needs no transaction.
func (e *Editor) RecordBaseline(changes []schema.TableChange, state *order.State) error {
	for _, change := range changes {
		// A table that awaits a copy may have missed changes of its types.
		if !IsAwaitingCopy(state, change.After.Table.Name) {
			if err := newDDLRunner(e, &change).runRequired(func(g *ddl.Generator) { g.RecordBaselineTypes(&change) }); err != nil {
				return err
			}
		}
	}
	for index := range changes {
		if err := (partitionEditor{newDDLRunner(e)}).addBaselineLinks(&changes[index]); err != nil {
			return err
		}
	}
	return nil
}

// addBaselineLinks commits each missing link of a table separately.
func (e partitionEditor) addBaselineLinks(change *schema.TableChange) error {
	for _, link := range change.Inheritance {
		tables, err := e.readTables(change.After.Table.Name)
		if !tables[change.After.Table.Name].IsUnrecordedCreation() {
			return err
		}
		link.State = schema.LinkDiscovered
		if err = pgx.BeginTxFunc(e.SessionContext, e.Store.Conn, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '250ms'"}, func(pgx.Tx) error {
			return e.addInheritance(&changedTable{change: schema.TableChange{Before: change.After, After: change.After}}, link)
		}); err != nil {
			return err
		}
	}
	return nil
}
