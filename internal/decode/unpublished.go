package decode

import (
	"maps"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// omitter removes from a Commit entry the changes of tables that no publication contains, either before
// or after the commit. See unpublishedRows for open and prepared transactions.
type omitter struct {
	// recentXIDs holds, for each table, the commits with omitted changes that may not be visible on the
	// publisher yet; see entry.Omitted.
	recentXIDs map[pg.OID][]pg.XID
	// keepsNextChange is true from the removal of a publication until the next row change of an unpublished
	// table, at which the subscriptions to that publication must stop.
	keepsNextChange bool

	selected map[schema.TableID]pg.OID // the unpublished tables of the commit that is being output
	tableIDs []schema.TableID          // scratch space
}

func newOmitter() omitter {
	return omitter{recentXIDs: map[pg.OID][]pg.XID{}, selected: map[schema.TableID]pg.OID{}}
}

// commitCatalog applies the catalog changes of the commit in w.transactionEnd, and selects the tables
// whose changes its entry omits. The result is nil if the schema is unaffected.
func (w *entryWriter) commitCatalog(t *transaction) *schema.Change {
	w.omitter.selectTables(w.mirror, t.tables.list)
	previous := w.mirror.GetPublications()
	change := w.markDiscardedTables(t, w.mirror.Commit(t.xid, w.transactionEnd.SubXIDs))
	if change != nil {
		w.retainPublishedRows()
		w.output.omittedMessages = w.omitter.applySchemaChange(w.mirror, previous)
	}
	return change
}

// selectTables starts a commit, before its catalog changes are applied.
func (o *omitter) selectTables(mirror *catalog.Mirror, tables []*schema.Table) {
	for _, table := range tables {
		if !mirror.IsPublished(table.OID) {
			o.selected[table.ID] = table.OID
		}
	}
}

// applySchemaChange follows the catalog changes of a commit, and returns its Omitted messages.
func (o *omitter) applySchemaChange(mirror *catalog.Mirror, previous []schema.Publication) (messages []byte) {
	for _, publication := range previous {
		if !slices.ContainsFunc(mirror.GetPublications(), func(current schema.Publication) bool { return current.Name == publication.Name }) {
			o.keepsNextChange = true
		}
	}
	maps.DeleteFunc(o.selected, func(_ schema.TableID, oid pg.OID) bool { return mirror.IsPublished(oid) })
	for _, oid := range slices.Sorted(maps.Keys(o.recentXIDs)) {
		if mirror.IsPublished(oid) {
			messages = entry.AppendOmitted(messages, entry.Omitted{Table: oid, XIDs: slices.Sorted(slices.Values(o.recentXIDs[oid]))})
			delete(o.recentXIDs, oid)
		}
	}
	return messages
}

// omitsAll reports whether omitMessage would leave out every message of the current commit.
func (o *omitter) omitsAll(t *transaction) bool {
	return len(o.selected) > 0 && len(o.selected) == len(t.tables.list) && len(t.changedTables) == 0 && !t.hasLogicalMessages && !o.keepsNextChange
}

// omitMessage reports whether a message of the current commit is left out.
func (o *omitter) omitMessage(message entry.Message) bool {
	if len(o.selected) == 0 || !o.isUnpublished(message) {
		return false
	}
	if kind := message.GetKind(); !o.keepsNextChange || kind == entry.MessageAddedColumnValue || kind == entry.MessageFailure {
		return true
	}
	o.keepsNextChange = false
	return false
}

func (o *omitter) isSelected(id schema.TableID) bool {
	return len(o.selected) > 0 && o.selected[id] != 0
}

func (o *omitter) isUnpublished(message entry.Message) bool {
	if message.GetKind() == entry.MessageFailure {
		failure, err := entry.ParseFailure(message)
		return err == nil && slices.Contains(slices.Collect(maps.Values(o.selected)), failure.Table)
	}
	o.tableIDs = entry.AppendTableIDs(o.tableIDs[:0], message)
	return len(o.tableIDs) > 0 && !slices.ContainsFunc(o.tableIDs, func(id schema.TableID) bool { return !o.isSelected(id) })
}

// listSelectedTables returns the unpublished tables that a message refers to, until the next call.
func (o *omitter) listSelectedTables(message entry.Message) []schema.TableID {
	if len(o.selected) == 0 {
		return nil
	}
	o.tableIDs = slices.DeleteFunc(entry.AppendTableIDs(o.tableIDs[:0], message), func(id schema.TableID) bool { return !o.isSelected(id) })
	return o.tableIDs
}

// finishCommit records the commit for its unpublished tables.
func (o *omitter) finishCommit(xid pg.XID) {
	if len(o.selected) == 0 {
		return
	}
	for _, oid := range o.selected {
		o.recentXIDs[oid] = append(o.recentXIDs[oid], xid)
	}
	const maxReusedCount = 8 // iterating costs as much as the map's greatest size
	if len(o.selected) > maxReusedCount {
		o.selected = map[schema.TableID]pg.OID{}
	}
	clear(o.selected)
}

// removeVisibleXIDs forgets the commits that a snapshot of the publisher contains. A busy publisher logs one every 15 s.
func (o *omitter) removeVisibleXIDs(snapshot pg.Snapshot) {
	for oid, xids := range o.recentXIDs {
		o.recentXIDs[oid] = slices.DeleteFunc(xids, snapshot.HasEnded)
		if len(o.recentXIDs[oid]) == 0 {
			delete(o.recentXIDs, oid)
		}
	}
}

func (o *omitter) appendState(dst []byte) []byte {
	return codec.AppendList(codec.AppendBool(dst, o.keepsNextChange), slices.Sorted(maps.Keys(o.recentXIDs)), func(dst []byte, oid pg.OID) []byte {
		var previousXID pg.XID
		return codec.AppendList(codec.AppendInteger(dst, oid), slices.Sorted(slices.Values(o.recentXIDs[oid])), func(dst []byte, xid pg.XID) []byte {
			dst = codec.AppendInteger(dst, xid-previousXID)
			previousXID = xid
			return dst
		})
	})
}

func (o *omitter) readState(r *codec.Reader) {
	o.keepsNextChange = r.ReadBool()
	for range r.ReadCount() {
		var xid pg.XID
		oid := codec.ReadInteger[pg.OID](r)
		o.recentXIDs[oid] = codec.ReadList(r, func(r *codec.Reader) pg.XID {
			xid += codec.ReadInteger[pg.XID](r)
			return xid
		})
	}
}
