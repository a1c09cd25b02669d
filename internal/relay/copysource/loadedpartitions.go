package copysource

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// tableLoad is what a transaction has done after its first insert into a table that it creates. A fixed filter
// passes those rows as they were logged, which is right only if nothing of this affects them.
type tableLoad struct {
	isLoaded      map[pg.OID]bool // has a key for each created table
	isAltered     map[pg.OID]bool // by a AddedColumnValue or TableRewrite message, while loaded
	isOverwritten map[pg.OID]bool
	hasRows       bool
}

// tableLoads has the transactions that create tables, from their first entry to their last.
type tableLoads map[pg.XID]*tableLoad

// observeMessage takes a message of the transaction xid. oids resolves the descriptors.
func (l tableLoads) observeMessage(message entry.Message, xid pg.XID, oids map[schema.TableID]pg.OID) error {
	switch kind, load := message.GetKind(), l[xid]; {
	case load == nil && (kind == entry.MessageSchema || kind == entry.MessagePreparedSchema):
		change, err := entry.ParseSharedSchema(message)
		if err != nil || len(change.Created) == 0 {
			return err
		}
		l[xid] = &tableLoad{isLoaded: map[pg.OID]bool{}, isAltered: map[pg.OID]bool{}, isOverwritten: map[pg.OID]bool{}}
		for _, oid := range change.Created {
			l[xid].isLoaded[oid] = false
		}
	case load == nil:
	case kind == entry.MessageTableRewrite:
		tableRewrite, err := entry.ParseTableRewrite(message)
		load.addChange(kind, tableRewrite.Table)
		return err
	default:
		for _, id := range entry.AppendTableIDs(nil, message) {
			load.addChange(kind, oids[id])
		}
	}
	return nil
}

func (l *tableLoad) addChange(kind entry.MessageKind, oid pg.OID) {
	switch isLoaded, isCreated := l.isLoaded[oid]; {
	case kind == entry.MessageInsert && isCreated:
		l.isLoaded[oid], l.hasRows = true, true
	case kind == entry.MessageAddedColumnValue || kind == entry.MessageTableRewrite:
		l.isAltered[oid] = isLoaded
	case kind != entry.MessageInsert && !isCreated && l.hasRows:
		l.isOverwritten[oid] = true
	}
}

// isReplayable reports whether the logged rows of the target's new partitions can be added to its staged rows.
func (l *tableLoad) isReplayable(target *publication.Target) bool {
	oids := target.GetSourceOIDs()
	return !slices.ContainsFunc(oids, func(oid pg.OID) bool { return l.isLoaded[oid] }) ||
		!slices.ContainsFunc(oids, func(oid pg.OID) bool {
			return l.isAltered[oid] || l.isOverwritten[oid] && target.IsInDefaultPartition(oid)
		})
}
