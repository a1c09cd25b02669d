package apply

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// tableCache maps descriptors to the subscriber's tables.
type tableCache struct {
	*controlConnection

	sources map[schema.TableID]*schema.Table
	// loaded holds at most one descriptor for each table of the subscriber: the planner cannot order
	// the changes of two, so all changes of one are written before those of the next are planned.
	loaded map[schema.TableID]*target.Table
	active map[pg.OID]*target.Table
	// inactive keeps the models that were replaced in loaded.
	inactive map[schema.TableID]*target.Table
	// prefetched has a key for each descriptor that prefetchTables has tried and that was never in loaded.
	prefetched map[schema.TableID]prefetchedTable

	fingerprintMutex sync.Mutex
	fingerprints     map[pg.OID]int64 // of the tables as they were first loaded
}

func newTableCache(control *controlConnection) *tableCache {
	return &tableCache{
		controlConnection: control,
		sources:           map[schema.TableID]*schema.Table{},
		loaded:            map[schema.TableID]*target.Table{},
		active:            map[pg.OID]*target.Table{},
		inactive:          map[schema.TableID]*target.Table{},
		prefetched:        map[schema.TableID]prefetchedTable{},
		fingerprints:      map[pg.OID]int64{},
	}
}

func (t *tableCache) addSource(message entry.Message) (schema.TableID, error) {
	source, err := entry.ParseTable(message)
	if err != nil {
		return 0, err
	}
	t.sources[source.ID] = source
	return source.ID, nil
}

// activateTable adds a descriptor to loaded. No planned change of another descriptor of its table may
// be unsent. locked holds the tables that the applier has locked exclusively, so that reading their
// definitions would deadlock.
func (t *tableCache) activateTable(id schema.TableID, locked map[schema.TableName]*target.Table) (table *target.Table, isFirstUse bool, err error) {
	table = t.inactive[id]
	if table == nil {
		source := t.sources[id]
		if source == nil {
			return nil, false, newSequenceError("a change of table %x without its descriptor", id)
		}
		if lockedTable := locked[source.Name]; lockedTable != nil {
			table, err = lockedTable.MapDescriptor(source)
		} else if table = t.prefetched[id].table; table == nil {
			err = t.runWithTimeout(func(ctx context.Context) error { table, err = target.Load(ctx, t.store.Conn, source); return err })
		}
		if err != nil {
			return nil, false, err
		}
		t.recordFingerprint(table)
		delete(t.prefetched, id)
	}
	previous := t.active[table.OID]
	if previous != nil {
		delete(t.loaded, previous.Source.ID)
		t.inactive[previous.Source.ID] = previous
	}
	t.loaded[id], t.active[table.OID] = table, table
	return table, previous == nil, nil
}

func (t *tableCache) recordFingerprint(table *target.Table) {
	t.fingerprintMutex.Lock()
	defer t.fingerprintMutex.Unlock()
	if _, isKnown := t.fingerprints[table.OID]; !isKnown {
		t.fingerprints[table.OID] = table.GetFingerprint()
	}
}

// hasTableChanged reports whether DDL on the subscriber has outdated a model.
func (t *tableCache) hasTableChanged(ctx context.Context, conn *pgx.Conn) (bool, error) {
	t.fingerprintMutex.Lock()
	expected := maps.Clone(t.fingerprints)
	t.fingerprintMutex.Unlock()
	actual, err := target.ReadFingerprints(ctx, conn, slices.Collect(maps.Keys(expected)))
	return err == nil && !maps.Equal(expected, actual), err
}

func (w *entryWriter) getTable(id schema.TableID) (*target.Table, error) {
	id = w.redirectTable(id)
	if table := w.tables.loaded[id]; table != nil {
		return table, nil
	}
	if err := w.sendPart(); err != nil {
		return nil, err
	}
	table, isFirstUse, err := w.tables.activateTable(id, w.locked)
	// A copy records its tables in its own transaction, once it has seen that it may write them.
	if err != nil || w.header.Kind == entry.Copy {
		return table, err
	}
	if isFirstUse {
		if err = w.requireOriginalTable(table); err != nil {
			return nil, err
		}
		if err = w.requireReplaceable(table); err != nil {
			return nil, err
		}
		if err = w.runWithTimeout(func(ctx context.Context) error { return w.store.AddTables(ctx, table.Source.Name) }); err != nil {
			return nil, err
		}
	}
	return table, w.checkColumnNumbers(table)
}
