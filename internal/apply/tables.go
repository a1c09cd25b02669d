package apply

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// tables is the part of a session that maps descriptors to the subscriber's tables.
type tables struct {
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

func (t *tables) initializeTables() {
	t.sources, t.loaded = map[schema.TableID]*schema.Table{}, map[schema.TableID]*target.Table{}
	t.active, t.inactive = map[pg.OID]*target.Table{}, map[schema.TableID]*target.Table{}
	t.prefetched, t.fingerprints = map[schema.TableID]prefetchedTable{}, map[pg.OID]int64{}
}

// activateTable adds a descriptor to loaded. No planned change of another descriptor of its table may
// be unsent. locked holds the tables that the applier has locked exclusively, so that reading their
// definitions would deadlock.
func (s *session) activateTable(id schema.TableID, locked map[schema.TableName]*target.Table) (table *target.Table, isFirstUse bool, err error) {
	table = s.inactive[id]
	if table == nil {
		source := s.sources[id]
		if source == nil {
			return nil, false, newSequenceError("a change of table %x without its descriptor", id)
		}
		if lockedTable := locked[source.Name]; lockedTable != nil {
			table, err = lockedTable.MapDescriptor(source)
		} else if table = s.prefetched[id].table; table == nil {
			err = s.runWithTimeout(func(ctx context.Context) error { table, err = target.Load(ctx, s.store.Conn, source); return err })
		}
		if err != nil {
			return nil, false, err
		}
		s.recordFingerprint(table)
		delete(s.prefetched, id)
	}
	previous := s.active[table.OID]
	if previous != nil {
		delete(s.loaded, previous.Source.ID)
		s.inactive[previous.Source.ID] = previous
	}
	s.loaded[id], s.active[table.OID] = table, table
	return table, previous == nil, nil
}

func (t *tables) recordFingerprint(table *target.Table) {
	t.fingerprintMutex.Lock()
	defer t.fingerprintMutex.Unlock()
	if _, isKnown := t.fingerprints[table.OID]; !isKnown {
		t.fingerprints[table.OID] = table.GetFingerprint()
	}
}

// hasTableChanged reports whether DDL on the subscriber has outdated a model.
func (t *tables) hasTableChanged(ctx context.Context, conn *pgx.Conn) (bool, error) {
	t.fingerprintMutex.Lock()
	expected := maps.Clone(t.fingerprints)
	t.fingerprintMutex.Unlock()
	actual, err := target.ReadFingerprints(ctx, conn, slices.Collect(maps.Keys(expected)))
	return err == nil && !maps.Equal(expected, actual), err
}
