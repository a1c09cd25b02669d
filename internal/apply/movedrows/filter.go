package movedrows

import (
	"context"
	"hash/maphash"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxKeyCount bounds the memory of a Filter, and the time for which a Copy entry checks the moved rows.
const maxKeyCount = 500_000

// Tables resolves the descriptors of a stream.
type Tables interface {
	GetSource(schema.TableID) *schema.Table
	// GetActiveModel returns nil if the subscriber's table is not known yet.
	GetActiveModel(schema.TableID) *target.Table
}

// Filter removes the entry.MovedRow messages that concern no moved row, so that their transactions can join a batch.
type Filter struct {
	tables Tables
	seed   maphash.Seed
	// keys has the hash of every key that a moved row has, and may have others. hasKeys is by the publisher's OID.
	keys    map[uint64]struct{}
	hasKeys map[pg.OID]bool
}

// NewFilter returns a filter that knows no key.
func NewFilter(tables Tables) *Filter {
	return &Filter{tables: tables, seed: maphash.MakeSeed(), keys: map[uint64]struct{}{}, hasKeys: map[pg.OID]bool{}}
}

// LoadKeys adds the keys of earlier sessions.
func (f *Filter) LoadKeys(ctx context.Context, conn *pgx.Conn, id store.ID) error {
	var table int64
	var names, values []string
	rows, _ := conn.Query(ctx, `SELECT publisher_oid, fields.* FROM pgfanout.moved_rows,
		LATERAL (SELECT pg_catalog.array_agg(name), pg_catalog.array_agg(value) FROM pg_catalog.jsonb_each_text(key) field (name, value)) fields WHERE subscription_id = $1`, id)
	_, err := pgx.ForEachRow(rows, []any{&table, &names, &values}, func() error {
		columns := make([]entry.KeyColumn, len(names))
		for index, name := range names {
			columns[index] = entry.KeyColumn{Name: name, New: values[index]}
		}
		f.addKey(pg.OID(table), columns)
		return nil
	})
	return err
}

// hashKey does not depend on the order of columns.
func (f *Filter) hashKey(table pg.OID, columns []entry.KeyColumn, isNew bool) uint64 {
	hash := maphash.Comparable(f.seed, table)
	for _, column := range columns {
		hash += maphash.Comparable(f.seed, [2]string{column.Name, getValue(column, isNew)})
	}
	return hash
}

func (f *Filter) addKey(table pg.OID, columns []entry.KeyColumn) {
	f.keys[f.hashKey(table, columns, true)], f.hasKeys[table] = struct{}{}, true
}

// IsFull reports whether the stream must pause instead of hiding a further row.
func (f *Filter) IsFull() bool { return len(f.keys) > maxKeyCount }

// FilterMessage takes each MovedRow message of the stream, in order. It returns the message to apply, or nil.
func (f *Filter) FilterMessage(message entry.Message) entry.Message {
	moved, err := entry.ParseMovedRow(message)
	source := f.tables.GetSource(moved.Table)
	if err != nil || source == nil {
		return message // its receiver reports that
	}
	_, isKnown := f.keys[f.hashKey(source.OID, moved.Columns, false)]
	switch model := f.tables.GetActiveModel(moved.Table); {
	case moved.Kind == entry.MoveHidden && model != nil && model.CanReinsertRows():
		return moved.Deletion
	case moved.Kind == entry.MoveHidden, moved.Kind == entry.MoveUpdated && isKnown:
		f.addKey(source.OID, moved.Columns)
	case moved.Kind == entry.MoveUnknown && !f.hasKeys[source.OID], moved.Kind != entry.MoveUnknown && !isKnown:
		return nil
	}
	return message
}
