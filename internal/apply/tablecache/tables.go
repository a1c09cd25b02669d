package tablecache

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"fmt"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// Cache maps descriptors to the subscriber's tables.
type Cache struct {
	*connection.Control
	// RowLocalTriggers is that of config.Subscription.
	RowLocalTriggers []string

	Descriptors       map[schema.TableID]*Descriptor
	descriptorsByOID  map[pg.OID][]*Descriptor // of the publisher's table
	descriptorsByName map[schema.TableName][]*Descriptor
	// alteredSources has the publisher's tables whose schema change may still await its COMMIT PREPARED. Their models
	// are loaded only after all earlier entries, never by PrefetchTables.
	alteredSources    map[pg.OID]bool
	hasOutdatedTables atomic.Bool
	// IsTarget has the tables that receive rows. It is nil after a schema change, until requireNoOverlap needs it.
	IsTarget map[schema.TableName]bool
	// ProvisionalSources has the descriptors whose models activateUnderLocks has loaded for the current entry only.
	ProvisionalSources []*schema.Table

	mutex  sync.Mutex // guards tables against the monitor, which reads the fingerprints
	Tables map[pg.OID]*cachedTable
}

// Descriptor is what is known about one descriptor of the stream.
type Descriptor struct {
	Source *schema.Table
	Model  *target.Table // nil until it is loaded
	// IsActive means that changes can be planned. The planner cannot order the changes of two versions of a
	// table, so all changes of one are written before the next becomes active.
	IsActive      bool
	skipsPrefetch bool // PrefetchTables has tried to load it, or must not
	// IsRecorded means that the store has the table and all of its columns, so that entryWriter.GetTable
	// would find nothing to refuse or to record.
	IsRecorded bool
}

// cachedTable is a table of the subscriber that has a model.
type cachedTable struct {
	Descriptors []*Descriptor
	fingerprint int64
	// isUncommitted means that only the current entry's transaction sees the definition.
	isUncommitted bool
	isOutdated    bool // by DDL on the subscriber
}

func New(control *connection.Control) *Cache {
	return &Cache{
		Control: control, Descriptors: map[schema.TableID]*Descriptor{}, Tables: map[pg.OID]*cachedTable{},
		descriptorsByOID: map[pg.OID][]*Descriptor{}, descriptorsByName: map[schema.TableName][]*Descriptor{},
		alteredSources: map[pg.OID]bool{},
	}
}

func (t *Cache) AddSource(message entry.Message) (schema.TableID, error) {
	source, err := entry.ParseTable(message)
	if err != nil {
		return 0, err
	}
	t.PutSource(source)
	return source.ID, nil
}

func (t *Cache) PutSource(source *schema.Table) {
	if t.Descriptors[source.ID] == nil {
		descriptor := &Descriptor{Source: source}
		t.Descriptors[source.ID] = descriptor
		t.descriptorsByOID[source.OID] = append(t.descriptorsByOID[source.OID], descriptor)
		t.descriptorsByName[source.Name] = append(t.descriptorsByName[source.Name], descriptor)
	}
}

// GetSource returns a descriptor, or nil if the stream has not defined it.
func (t *Cache) GetSource(id schema.TableID) *schema.Table {
	if descriptor := t.Descriptors[id]; descriptor != nil {
		return descriptor.Source
	}
	return nil
}

// GetActiveModel returns nil unless the descriptor is active.
func (t *Cache) GetActiveModel(id schema.TableID) *target.Table {
	if t.hasOutdatedTables.Load() {
		t.discardOutdatedModels()
	}
	if descriptor := t.Descriptors[id]; descriptor != nil && descriptor.IsActive {
		return descriptor.Model
	}
	return nil
}

func (t *Cache) AddModel(model *target.Table, isUncommitted bool) {
	model.AllowBatchedTriggers(t.RowLocalTriggers)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.Tables[model.OID] == nil {
		t.Tables[model.OID] = &cachedTable{fingerprint: model.GetFingerprint(), isUncommitted: isUncommitted}
	}
	descriptor := t.Descriptors[model.Source.ID]
	descriptor.Model = model
	if !isUncommitted {
		delete(t.alteredSources, model.Source.OID)
	}
	t.Tables[model.OID].Descriptors = append(t.Tables[model.OID].Descriptors, descriptor)
}

// DiscardModels forgets the subscriber's tables that have a model for one of the publisher's. It visits all tables.
func (t *Cache) DiscardModels(isOutdated func(source *schema.Table) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for oid, table := range t.Tables {
		if slices.ContainsFunc(table.Descriptors, func(descriptor *Descriptor) bool { return isOutdated(descriptor.Source) }) {
			t.discardTable(oid, false)
		}
	}
}

// DiscardProvisionalModels follows the last row of an entry.
func (t *Cache) DiscardProvisionalModels() {
	if len(t.ProvisionalSources) > 0 {
		t.DiscardModels(func(source *schema.Table) bool { return slices.Contains(t.ProvisionalSources, source) })
		t.ProvisionalSources = nil
	}
}

// DiscardSourceModels forgets the subscriber's tables that have a model for the publisher's table sourceOID, or for one with the name.
func (t *Cache) DiscardSourceModels(sourceOID pg.OID, name schema.TableName) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.alteredSources[sourceOID] = true
	t.IsTarget = nil
	for _, descriptor := range slices.Concat(t.descriptorsByOID[sourceOID], t.descriptorsByName[name]) {
		if descriptor.Model != nil {
			t.discardTable(descriptor.Model.OID, false)
		}
	}
}

// discardOutdatedModels lets entryWriter.GetTable load the tables again, which first waits for the changes
// that were planned with the old models.
func (t *Cache) discardOutdatedModels() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasOutdatedTables.Store(false)
	for oid, table := range t.Tables {
		if table.isOutdated {
			t.discardTable(oid, true)
		}
	}
}

// discardTable requires the mutex.
func (t *Cache) discardTable(oid pg.OID, skipsPrefetch bool) {
	for _, descriptor := range t.Tables[oid].Descriptors {
		*descriptor = Descriptor{Source: descriptor.Source, skipsPrefetch: skipsPrefetch}
	}
	delete(t.Tables, oid)
}

// listConflictingDescriptors returns the active descriptors that cannot stay so beside the given one. Those of the partitions
// of one version of a table can, since they share no row.
func (t *Cache) listConflictingDescriptors(descriptor *Descriptor) []*Descriptor {
	return slices.DeleteFunc(slices.Clone(t.Tables[descriptor.Model.OID].Descriptors), func(other *Descriptor) bool {
		bound := descriptor.Source.Bound
		return !other.IsActive || bound != nil && other.Source.Bound != nil && !reflect.DeepEqual(bound, other.Source.Bound)
	})
}

// ActivateDescriptor requires a model. No planned change of a conflicting descriptor may be unsent.
func (t *Cache) ActivateDescriptor(descriptor *Descriptor) {
	for _, conflicting := range t.listConflictingDescriptors(descriptor) {
		conflicting.IsActive = false
	}
	descriptor.IsActive = true
}

// HasTableChanged reports whether DDL on the subscriber has outdated a model. If the session continues,
// the next change of that table gets a new one.
func (t *Cache) HasTableChanged(ctx context.Context, conn *pgx.Conn) (bool, error) {
	t.mutex.Lock()
	checked := maps.Clone(t.Tables)
	t.mutex.Unlock()
	return t.markOutdatedTables(ctx, conn, checked)
}

// RequireCurrentModels replaces the guards of a transaction with a schema change, which the control connection does not see.
func (t *Cache) RequireCurrentModels(oids map[pg.OID]bool) error {
	checked := map[pg.OID]*cachedTable{}
	for oid := range oids {
		if table := t.Tables[oid]; table != nil && !table.isUncommitted {
			checked[oid] = table
		}
	}
	return t.RunWithTimeout(func(ctx context.Context) error {
		hasChanged, err := t.markOutdatedTables(ctx, t.Store.Conn, checked)
		if hasChanged {
			return order.NewRestart("the definition of a written table has changed on the subscriber")
		}
		return err
	})
}

func (t *Cache) markOutdatedTables(ctx context.Context, conn *pgx.Conn, checked map[pg.OID]*cachedTable) (hasChanged bool, err error) {
	actual, err := target.ReadFingerprints(ctx, conn, slices.Collect(maps.Keys(checked)))
	if err != nil {
		return false, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for oid, table := range checked {
		if t.Tables[oid] == table && !table.isUncommitted && table.fingerprint != actual[oid] {
			table.isOutdated = true
			t.hasOutdatedTables.Store(true)
			hasChanged = true
		}
	}
	return hasChanged, nil
}

// DescribeLockHolders lists other transactions that hold locks on the replicated tables.
func (t *Cache) DescribeLockHolders() string {
	var holders string
	err := t.RunWithTimeout(func(ctx context.Context) error {
		return t.Store.Conn.QueryRow(ctx, `SELECT string_agg(holder, ', ') FROM (
			SELECT DISTINCT coalesce('process ' || pid, 'a prepared transaction') AS holder FROM pg_catalog.pg_locks
			WHERE relation = ANY ($1::oid[]) AND (pid <> ALL ($2::int8[])) IS NOT FALSE
			AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()) LIMIT 10) holders`,
			slices.Collect(maps.Keys(t.Tables)), t.Activity.ListWriterPIDs()).Scan(&holders)
	})
	if err != nil {
		return ""
	}
	return fmt.Sprintf("; locks on the replicated tables are held or awaited by %s (see pg_locks and pg_prepared_xacts on the subscriber)", holders)
}
