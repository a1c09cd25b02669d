package publication

import (
	"errors"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// An entry's DDL precedes its rows, but a table's rows belong to a published root only between its ATTACH and its
// removal. Where that matters, the filter reads ahead in the open entry.

// EntryReader gives a filter what the messages that it has received do not tell about its open entry.
type EntryReader interface {
	// ReadContents passes the messages between Begin and End to visit; for a verdict, those of its Prepare entry.
	// It returns ErrMissingRows if the log no longer has that.
	ReadContents(header entry.Header, visit func(entry.Message) error) error
	// FlushOutput may consume the filter's output so far, and returns what remains.
	FlushOutput(dst []byte) ([]byte, error)
	// CompleteRow appends insert, a message of table in the transaction xid, with the data of its unchanged TOAST values.
	// It may consume the output, like FlushOutput. With ErrMissingValue, it returns dst.
	CompleteRow(dst []byte, xid pg.XID, table *schema.Table, insert entry.Message) ([]byte, error)
	// WaitForVerdict reports whether the log has the verdict of a Prepare entry, after a short wait for it.
	WaitForVerdict(prepareLSN pg.LSN) bool
}

// visitEntry calls visit for each table that a message of the open entry changes.
func (f *Filter) visitEntry(visit func(message entry.Message, table *schema.Table) error) error {
	tables := map[schema.TableID]*schema.Table{}
	var ids []schema.TableID
	return f.EntryReader.ReadContents(f.getHeader(), func(message entry.Message) error {
		switch message.GetKind() {
		case entry.MessageTable:
			table, err := entry.ParseSharedTable(message)
			if err == nil {
				tables[table.ID] = table
			}
			return err
		case entry.MessageTableRewrite:
			tableRewrite, err := entry.ParseTableRewrite(message)
			return errors.Join(err, visit(message, &schema.Table{OID: tableRewrite.Table}))
		case entry.MessageFailure:
			failed, err := entry.ParseFailure(message)
			return errors.Join(err, visit(message, &schema.Table{OID: failed.Table}))
		default:
		}
		ids = entry.AppendTableIDs(ids[:0], message)
		for _, id := range ids {
			if tables[id] == nil {
				return newUnexpectedError(message)
			}
			if err := visit(message, tables[id]); err != nil {
				return err
			}
		}
		return nil
	})
}

// errUnknownOrder directs the first change of a new partition to orderCreatedRows.
var errUnknownOrder = errors.New("the default partition may still have the rows of the new one")

// IsInDefaultPartition reports whether a member's bound narrows when the target gains a partition.
func (t *Target) IsInDefaultPartition(oid pg.OID) bool {
	for ; oid != t.Table.OID && t.members[oid].Definition != nil; oid = t.members[oid].Parent {
		if isDefaultPartition(t.members[oid]) {
			return true
		}
	}
	return false
}

func isDefaultPartition(relation schema.Relation) bool {
	return relation.Definition != nil && strings.Contains(relation.Definition.PartitionBound, ":is_default true")
}

// defaultSplit detects that a transaction fills new partitions of a target, and only then removes rows from a default
// partition. In that order, the target would have those rows twice in between.
type defaultSplit struct {
	target      *Target
	createdOIDs []pg.OID
	isLoaded    bool
	isFound     bool
}

func (s *defaultSplit) isDestination(oid pg.OID) bool {
	return slices.Contains(s.createdOIDs, oid) && s.target.members[oid].Table != nil
}

// AddChange takes the transaction's messages in order.
func (s *defaultSplit) AddChange(kind entry.MessageKind, oid pg.OID) {
	switch {
	case s.isDestination(oid):
		s.isLoaded = s.isLoaded || kind == entry.MessageInsert
	case s.isLoaded && (kind == entry.MessageUpdate || kind == entry.MessageDelete || kind == entry.MessageTruncate):
		s.isFound = s.isFound || s.target.IsInDefaultPartition(oid)
	}
}

// restrictCreatedSource completes the route of a partition that the open entry has created.
func (f *Filter) restrictCreatedSource(r *route) {
	isDeferred, isOrdered := f.details.deferredTargets[r.target.Table.OID]
	hasDefault := func(source Source) bool { return r.target.IsInDefaultPartition(source.Table.OID) }
	switch {
	case isDeferred:
		r.insert, r.update, r.delete = rule{}, rule{}, rule{}
	case f.hasOtherColumns(r):
		r.insert.err = errSeparateColumn
	case !isOrdered && f.EntryReader != nil && slices.ContainsFunc(r.target.Sources, hasDefault):
		r.insert.err = errUnknownOrder
	}
}

// orderCreatedRows precedes the first insert into a new partition of a target. After a defaultSplit, the rows of
// the new partitions follow at the end of the entry, or by a copy if other messages depend on their order.
func (f *Filter) orderCreatedRows(dst []byte, targetOID pg.OID) ([]byte, error) {
	split := defaultSplit{target: f.slice.byOID[targetOID], createdOIDs: f.details.change.Created}
	canDefer := true
	err := f.visitEntry(func(message entry.Message, table *schema.Table) error {
		kind := message.GetKind()
		split.AddChange(kind, table.OID)
		if split.target.members[table.OID].Table != nil && !kind.IsRow() && (kind != entry.MessageTruncate || split.isDestination(table.OID)) {
			canDefer = canDefer && !split.isLoaded
		}
		return nil
	})
	if f.details.deferredTargets == nil {
		f.details.deferredTargets = map[pg.OID]bool{}
	}
	canDefer = canDefer && !slices.ContainsFunc(f.details.change.TableRewrites, func(tableRewrite schema.TableRewrite) bool { return split.isDestination(tableRewrite.Table) })
	f.details.deferredTargets[targetOID] = split.isFound && canDefer
	f.discardRoutes()
	if split.isFound && !canDefer {
		dst = f.requireCopy(dst, split.target, "a transaction split its default partition and altered it", split.target.IsFullyPublished)
	}
	return dst, err
}

// appendDeferredRows outputs the rows that orderCreatedRows has deferred.
func (f *Filter) appendDeferredRows(dst []byte) ([]byte, error) {
	isDeferred := map[pg.OID]bool{}
	for targetOID, hasDeferredRows := range f.details.deferredTargets {
		f.details.deferredTargets[targetOID] = false
		for _, oid := range f.details.change.Created {
			if hasDeferredRows && f.slice.byOID[targetOID].members[oid].Table != nil {
				isDeferred[oid] = true
			}
		}
	}
	if len(isDeferred) == 0 {
		return dst, nil
	}
	f.discardRoutes()
	err := f.visitEntry(func(message entry.Message, table *schema.Table) (err error) {
		if !isDeferred[table.OID] || !message.GetKind().IsRow() {
			return nil
		}
		if dst, err = f.processRow(dst, message); err == nil {
			dst, err = f.EntryReader.FlushOutput(dst)
		}
		return err
	})
	return dst, err
}
