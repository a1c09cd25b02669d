package adopt

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// refuseEarlyDDL refuses a subscriber that was given the publisher's DDL before the rows that precede it, at which the applier would stop.
// Without the operator's credential it cannot read the change log, and examines only renames.
func (a *adopter) refuseEarlyDDL(ctx context.Context, position pg.LSN) error {
	state, targets, err := a.readSliceAtLSN(ctx, position)
	if err != nil {
		return a.refuseUnknownRenames(ctx, position, err)
	}
	if err := a.refuseReusedNames(ctx, position, state, targets); err != nil {
		return err
	}
	altered := a.listAlteredTables(targets)
	reasons, err := admin.CheckTables(ctx, a.Store.Conn, altered)
	if err != nil {
		return err
	}
	reasonsAtPosition := map[pg.OID]string{}
	for index, reason := range reasons {
		if reason != nil {
			reasonsAtPosition[altered[index].OID] = reason.Error()
		}
	}
	if len(reasonsAtPosition) == 0 {
		return nil
	}
	written := slices.DeleteFunc(a.listWrittenTables(ctx, position), func(table *schema.Table) bool { return reasonsAtPosition[table.OID] == "" })
	reasons, err = admin.CheckTables(ctx, a.Store.Conn, written)
	for index, reason := range reasons {
		// The applier follows the DDL that causes any other reason.
		if reason != nil && reason.Error() == reasonsAtPosition[written[index].OID] {
			return fmt.Errorf("table %s has pending changes from before it was altered, renamed or dropped on the subscriber; disable built-in subscription %q, "+
				"undo that DDL on the subscriber, and run this command again; or else drop the built-in subscription and run `pgfanout resync %s`",
				written[index].Name, a.BuiltInName, a.Subscription.Name)
		}
	}
	return err
}

// listAlteredTables returns the descriptors of targets that differ from those of the checked targets.
func (a *adopter) listAlteredTables(targets []publication.Target) []*schema.Table {
	isChecked := map[schema.TableID]bool{}
	for _, target := range a.targets {
		isChecked[target.Table.ID] = true
	}
	return slices.DeleteFunc(published.ListDescriptors(targets), func(table *schema.Table) bool { return isChecked[table.ID] })
}

// listWrittenTables returns the descriptor of each table's first row change or TRUNCATE after position, apart from the rolled-back PREPAREs.
func (a *adopter) listWrittenTables(ctx context.Context, position pg.LSN) []*schema.Table {
	endLSN, err := published.ReadCurrentLSN(ctx, a.publisher.Conn)
	if err != nil {
		return nil
	}
	a.Relays.WaitForLog(ctx, endLSN, a.Timeout)
	tables := map[pg.OID]*schema.Table{}
	preparedTables := map[pg.LSN][]*schema.Table{} // by prepare LSN
	addTables := func(written []*schema.Table) {
		for _, table := range written {
			tables[table.OID] = cmp.Or(tables[table.OID], table)
		}
	}
	_, _ = a.Relays.ReadSubscription(ctx, a.Subscription, relayset.LogRange{StartLSN: position, EndLSN: endLSN}, func(reader *logreader.Reader, message entry.Message) error {
		var written []*schema.Table
		var err error
		switch message.GetKind() {
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
			written = make([]*schema.Table, 1)
			_, written[0], err = reader.ParseRow(message)
		case entry.MessageTruncate:
			_, written, err = reader.ParseTruncate(message)
		case entry.MessageBegin:
			if reader.Header.Kind == entry.CommitPrepared {
				written = preparedTables[reader.Header.PrepareLSN]
			}
			if reader.Header.IsVerdict() {
				delete(preparedTables, reader.Header.PrepareLSN)
			}
		default:
		}
		if err != nil {
			return err
		}
		if reader.Header.Kind != entry.Prepare {
			addTables(written)
			return nil
		}
		for _, table := range written {
			if lsn := reader.Header.LSN; !slices.Contains(preparedTables[lsn], table) {
				preparedTables[lsn] = append(preparedTables[lsn], table)
			}
		}
		return nil
	})
	for _, lsn := range slices.Sorted(maps.Keys(preparedTables)) {
		addTables(preparedTables[lsn])
	}
	return slices.Collect(maps.Values(tables))
}
