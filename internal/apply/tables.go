package apply

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/pg"
	"pgfanout/internal/schema"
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

	fingerprintMutex sync.Mutex
	fingerprints     map[pg.OID]int64 // of the tables as they were first loaded
}

func (t *tables) initializeTables() {
	t.sources, t.loaded = map[schema.TableID]*schema.Table{}, map[schema.TableID]*target.Table{}
	t.active, t.inactive = map[pg.OID]*target.Table{}, map[schema.TableID]*target.Table{}
	t.fingerprints = map[pg.OID]int64{}
}

// activateTable adds a descriptor to loaded. No planned change may be unsent. locked holds the tables
// that the applier has locked exclusively, so that reading their definitions would deadlock.
func (s *session) activateTable(id schema.TableID, locked map[schema.TableName]*target.Table) (table *target.Table, isFirstUse bool, err error) {
	table = s.inactive[id]
	if table == nil {
		source := s.sources[id]
		if source == nil {
			return nil, false, newSequenceError("a change of table %x without its descriptor", id)
		}
		if lockedTable := locked[source.Name]; lockedTable != nil {
			table, err = lockedTable.MapDescriptor(source)
		} else {
			err = s.runWithTimeout(func(ctx context.Context) error { table, err = s.loadTable(ctx, source); return err })
		}
		if err != nil {
			return nil, false, err
		}
	}
	previous := s.active[table.OID]
	if previous != nil {
		delete(s.loaded, previous.Source.ID)
		s.inactive[previous.Source.ID] = previous
	}
	s.loaded[id], s.active[table.OID] = table, table
	return table, previous == nil, nil
}

// loadTable reads a model and records its fingerprint.
func (s *session) loadTable(ctx context.Context, source *schema.Table) (*target.Table, error) {
	table, err := target.Load(ctx, s.store.Conn, source)
	if err != nil {
		return nil, err
	}
	s.fingerprintMutex.Lock()
	defer s.fingerprintMutex.Unlock()
	if _, isKnown := s.fingerprints[table.OID]; !isKnown {
		s.fingerprints[table.OID] = table.GetFingerprint()
	}
	return table, nil
}

// hasTableChanged reports whether DDL on the subscriber has outdated a model.
func (t *tables) hasTableChanged(ctx context.Context, conn *pgx.Conn) (bool, error) {
	t.fingerprintMutex.Lock()
	expected := maps.Clone(t.fingerprints)
	t.fingerprintMutex.Unlock()
	actual, err := target.ReadFingerprints(ctx, conn, slices.Collect(maps.Keys(expected)))
	return err == nil && !maps.Equal(expected, actual), err
}
