package tablecache

import (
	"context"
	"slices"

	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxPrefetchCount is the number of tables whose definitions are read within one connection.ControlTimeout.
const maxPrefetchCount = 500

// ActivateRecordedTable activates a descriptor while batches run, which spares a session one wait for all
// batches for each of its tables. It returns nil if the descriptor needs entryWriter.GetTable.
func (t *Cache) ActivateRecordedTable(id schema.TableID, unread []byte) (*target.Table, error) {
	descriptor := t.Descriptors[id]
	if descriptor.needsPrefetch() {
		ids, err := t.addBufferedSources(unread)
		if err == nil {
			err = t.PrefetchTables(append(ids, id))
		}
		if err != nil {
			return nil, err
		}
	}
	if descriptor == nil || !descriptor.IsRecorded || len(t.listConflictingDescriptors(descriptor)) > 0 {
		return nil, nil
	}
	t.ActivateDescriptor(descriptor)
	return descriptor.Model, nil
}

func (d *Descriptor) needsPrefetch() bool {
	return d != nil && d.Model == nil && !d.skipsPrefetch
}

// addBufferedSources adds the descriptors in the unread part of the buffer, and returns their IDs.
func (t *Cache) addBufferedSources(buffer []byte) (ids []schema.TableID, err error) {
	for len(buffer) > 0 {
		var message entry.Message
		if message, buffer, err = entry.CutMessage(buffer); err != nil {
			return nil, err
		}
		if message.GetKind() == entry.MessageTable {
			id, err := t.AddSource(message)
			if err != nil {
				return nil, err
			}
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// PrefetchTables adds the descriptors that have no model to prefetched. If the subscriber rejects the
// read, each table is loaded at its first use, so that the error stops only the entry that needs the table.
func (t *Cache) PrefetchTables(ids []schema.TableID) error {
	var sources []*schema.Table
	for _, id := range ids {
		if descriptor := t.Descriptors[id]; descriptor.needsPrefetch() && !t.alteredSources[descriptor.Source.OID] {
			descriptor.skipsPrefetch = true
			sources = append(sources, descriptor.Source)
		}
	}
	for chunk := range slices.Chunk(sources, maxPrefetchCount) {
		err := t.RunWithTimeout(func(ctx context.Context) error { return t.prefetchSources(ctx, chunk) })
		if err != nil && !sessionerror.IsRejection(err) {
			return err
		}
	}
	return nil
}

func (t *Cache) prefetchSources(ctx context.Context, sources []*schema.Table) error {
	tables, err := target.Prefetch(ctx, t.Store.Conn, sources)
	if err != nil {
		return err
	}
	oids := make([]pg.OID, len(tables))
	names := make([]schema.TableName, len(tables))
	for index, table := range tables {
		oids[index], names[index] = table.OID, table.Source.Name
	}
	overlaps, err := t.Store.ListOverlaps(ctx, names)
	if err != nil {
		return err
	}
	mayOverlap := map[schema.TableName]bool{}
	for _, overlap := range overlaps {
		mayOverlap[overlap.Ancestor], mayOverlap[overlap.Partition] = true, true
	}
	records, err := t.Store.ReadTableRecords(ctx, oids...)
	if err != nil {
		return err
	}
	for _, table := range tables {
		t.AddModel(table, false)
		t.Descriptors[table.Source.ID].IsRecorded = isRecorded(table, records[table.OID]) && !mayOverlap[table.Source.Name]
	}
	return nil
}

func isRecorded(table *target.Table, record store.TableRecord) bool {
	for index, column := range table.Source.Columns {
		if record.Columns[table.Source.OID][column.Number] != table.Columns[index].Number {
			return false
		}
	}
	return record.IsReplicated
}
