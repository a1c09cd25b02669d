package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func formatType(t *schema.Type) string {
	if t == nil {
		return "dropped"
	}
	var parts []string
	if t.Element != nil {
		parts = append(parts, formatType(t.Element))
	}
	for _, field := range t.Fields {
		parts = append(parts, formatType(field.Type))
	}
	for _, label := range t.Labels {
		parts = append(parts, label.Name)
	}
	return fmt.Sprintf("%c:%s%v", t.Kind, t.Name, parts)
}

func TestDescriptors(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		p := startPublisher(t, pgserver.Options{Version: version})
		p.startMirror()
		p.execSQL(`
			CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN moods AS mood[]; CREATE TYPE span AS RANGE (subtype = float8);
			CREATE TYPE pair AS (a int, b int8, c moods); ALTER TYPE pair DROP ATTRIBUTE b;
			CREATE TABLE item (id int NOT NULL, removed int8, name varchar(9), p pair, s span_multirange, v int2vector, acl aclitem);
			ALTER TABLE item DROP COLUMN removed, ADD COLUMN n int2 DEFAULT 258, ADD COLUMN g int GENERATED ALWAYS AS (1) STORED;
			ALTER TABLE item ADD COLUMN e text DEFAULT '';
			CREATE UNIQUE INDEX item_key ON item (id) INCLUDE (name); ALTER TABLE item REPLICA IDENTITY USING INDEX item_key;
			CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
			CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF root DEFAULT;
			ALTER TABLE leaf REPLICA IDENTITY FULL; CREATE TABLE child () INHERITS (deferred);
			CREATE SCHEMA pgfanout; CREATE TABLE pgfanout.slots (); CREATE UNLOGGED TABLE unlogged (); CREATE VIEW names AS SELECT 1;
			CREATE PUBLICATION b FOR TABLE item (id, name) WHERE (id > 0) WITH (publish = 'insert, truncate');
			CREATE PUBLICATION a FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)`)
		p.requireMirrored()
		state, err := LoadState(t.Context(), p.observer)
		p.requireSuccess(err)
		p.requireEqualStates(state, p.state)
		requireEqual(t, "database", schema.Database{MajorVersion: version, Encoding: "UTF8", LocaleProvider: 'c', Collate: "C", CharacterType: "C"}, state.Database)
		requireEqual(t, "relation count", 5, state.Relations.Len())

		item := p.resolveName("item")
		var columns []string
		for _, column := range item.Table.Columns {
			columns = append(columns, fmt.Sprintf("%d %s %s %d %t %d",
				column.Number, column.Name, formatType(column.Type), column.TypeModifier, column.IsKey, column.Generated))
		}
		requireEqual(t, "columns", []string{
			"1 id b:int4[] -1 true 0",
			"3 name b:varchar[] 13 false 0",
			"4 p c:pair[b:int4[] dropped d:moods[a:_mood[e:mood[sad ok]]]] -1 false 0",
			"5 s m:span_multirange[r:span[b:float8[]]] -1 false 0",
			"6 v b:int2vector[] -1 false 0",
			"7 acl b:aclitem[] -1 false 0",
			"8 n b:int2[] -1 false 0",
			"9 g b:int4[] -1 false 115",
			"10 e b:text[] -1 false 0",
		}, columns)
		requireEqual(t, "dropped attribute", Attribute{Storage: schema.Storage{Length: 8, Alignment: 8}, ColumnIndex: -1, AbsentValue: nullAbsentValue}, item.Attributes[1])
		requireEqual(t, "absent missing value", nil, item.Attributes[0].Missing)
		requireEqual(t, "empty missing value", []byte{}, item.Attributes[9].Missing)
		toast, err := p.Mirror.ResolveOID(item.ToastOID, 0)
		p.requireSuccess(err)
		requireEqual(t, "kind of the TOAST relation", KindToast, toast.Kind)
		for _, name := range []string{"pgfanout.slots", "unlogged", "names", "item_key", "pg_class"} {
			requireEqual(t, "kind of "+name, KindIgnored, p.resolveName(name).Kind)
		}
		for name, expected := range map[string]schema.Identity{
			"item": schema.IdentityKey, "root": schema.IdentityKey, "leaf": schema.IdentityFull, "deferred": schema.IdentityNone,
		} {
			requireEqual(t, "identity of "+name, expected, p.resolveName(name).Table.Identity)
		}
		requireEqual(t, "root is partitioned", true, p.resolveName("root").IsPartitioned)
		requireEqual(t, "parent of a partition", p.queryOID("root"), p.resolveName("leaf").Parent)
		requireEqual(t, "parent of an inheritance child", 0, p.resolveName("child").Parent)
		requireEqual(t, "publications", []schema.Publication{
			{Name: "a", Actions: schema.AllActions, IsViaRoot: true, Namespaces: []pg.OID{item.Namespace}},
			{Name: "b", Actions: schema.ActionInsert | schema.ActionTruncate, Tables: []schema.PublishedTable{{
				OID: item.OID, Columns: []int16{1, 3}, Filter: pgserver.MustQueryValue[string](t, p.conn, "SELECT prqual::text FROM pg_publication_rel"),
			}}},
		}, state.Publications)
		if _, err := p.Mirror.ResolveOID(1<<30, 0); !errors.Is(err, ErrUnknownRelation) {
			t.Fatalf("expected ErrUnknownRelation, actual %v", err)
		}
	})
}

// summarizeEffects replays WAL and describes the new changes and added columns.
func (p *publisher) summarizeEffects() string {
	previous := p.state
	p.changes = nil
	p.added = nil
	p.replayWAL()
	var effects []string
	for _, added := range p.added {
		p.requireSuccess(added.MissingErr)
		effects = append(effects, fmt.Sprintf("fill %s.%s=%x", added.Table.Name.Name, added.Table.Columns[added.ColumnIndex].Name, added.Missing))
	}
	for _, change := range p.changes {
		appendEffect := func(label string, state *schema.State, oids ...pg.OID) {
			for _, oid := range oids {
				effects = append(effects, label+" "+state.Relations.Get(oid).Table.Name.Name)
			}
		}
		for _, relation := range change.Relations {
			appendEffect("define", p.state, relation.Table.OID)
		}
		appendEffect("drop", previous, change.Dropped...)
		appendEffect("create", p.state, change.Created...)
		appendEffect("rewrite", p.state, change.Rewritten...)
		if !slices.EqualFunc(previous.Publications, change.Publications, func(a, b schema.Publication) bool { return a.Name == b.Name }) {
			effects = append(effects, "publications")
		}
		effects = append(effects, "commit")
	}
	return strings.Join(effects, ", ")
}

func TestChangesAndAddedColumns(t *testing.T) {
	steps := []struct{ sql, expected string }{
		{"CREATE TYPE mood AS ENUM ('sad')", ""},
		{"CREATE TABLE a (id int PRIMARY KEY, v varchar(3), m mood[]); INSERT INTO a VALUES (1)", "define a, create a, commit"},
		{"BEGIN; CREATE TABLE b (id int); PREPARE TRANSACTION 'g'", ""},
		{"COMMIT PREPARED 'g'", "define b, create b, commit"},
		{"VACUUM FULL a", ""},
		{"CLUSTER a USING a_pkey; INSERT INTO a VALUES (2)", ""},
		{"TRUNCATE b; ANALYZE a; GRANT SELECT ON a TO observer; CREATE TEMPORARY TABLE t (id int)", ""},
		{"CREATE INDEX ON a (lower(v))", "define a, commit"},
		{"CREATE INDEX ON a (v)", "define a, commit"},
		{"ALTER TABLE a ALTER id TYPE int USING id + 10", "define a, rewrite a, commit"},
		{"BEGIN; SAVEPOINT s; ALTER TABLE a ALTER id TYPE int8; ROLLBACK TO s; COMMIT", ""},
		{"BEGIN; TRUNCATE b; SAVEPOINT s; SAVEPOINT t; DROP TABLE a; RELEASE t; ROLLBACK TO s; TRUNCATE b; INSERT INTO a VALUES (9); COMMIT", ""},
		{"ALTER TABLE a ALTER v TYPE text", "define a, commit"},
		{"ALTER TABLE b ALTER id TYPE oid", "define b, rewrite b, commit"},
		{"ALTER TABLE a ADD c int2 DEFAULT 258, ADD d text", "fill a.c=0102, fill a.d=, define a, commit"},
		{"ALTER TABLE a ADD e float8 DEFAULT random()", "fill a.e=, define a, rewrite a, commit"},
		{"ALTER TABLE a ADD f int2 DEFAULT 3; CLUSTER a", "fill a.f=0003, define a, commit"},
		{"ALTER TABLE a ADD g int2 DEFAULT 3; ALTER TABLE a DROP g", ""},
		{
			"BEGIN; ALTER TABLE a ADD h int2 DEFAULT 4; SAVEPOINT s; INSERT INTO a VALUES (3); ROLLBACK TO s; " +
				"INSERT INTO a VALUES (4), (5); COMMIT",
			"fill a.h=0004, fill a.h=0004, define a, commit",
		},
		{"BEGIN; ALTER TABLE a ADD i mood DEFAULT 'sad'; PREPARE TRANSACTION 'g'", "fill a.i=736164"},
		{"ROLLBACK PREPARED 'g'", ""},
		{"CREATE TABLE c AS SELECT 1 AS id; ALTER TABLE c ADD d int2 DEFAULT 5", "fill c.d=0005, define c, create c, commit"},
		{"ALTER TYPE mood ADD VALUE 'ok'", "define a, commit"},
		{"ALTER TYPE mood RENAME VALUE 'ok' TO 'good'", "define a, commit"},
		{"ALTER TABLE c SET UNLOGGED; DELETE FROM c; ALTER TABLE c SET LOGGED", "rewrite c, commit"},
		{"ALTER TABLE c SET UNLOGGED", "drop c, commit"},
		{"ALTER TABLE c SET LOGGED", "define c, create c, rewrite c, commit"},
		{"CREATE UNLOGGED TABLE d AS SELECT 1 AS id; ALTER TABLE d SET LOGGED", "define d, create d, rewrite d, commit"},
		{"CREATE PUBLICATION p FOR ALL TABLES", "publications, commit"},
		{"DROP TABLE b, c, d", "drop b, drop c, drop d, commit"},
		{"ALTER SCHEMA public RENAME TO pgfanout", "drop a, commit"},
		{"ALTER SCHEMA pgfanout RENAME TO public", "define a, commit"},
	}
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		p := startPublisher(t, pgserver.Options{Version: version})
		p.startMirror()
		for _, step := range steps {
			p.execSQL(step.sql)
			requireEqual(t, step.sql, step.expected, p.summarizeEffects())
		}
		p.requireMirrored()
	})
}

// TestCatalogRewrites rewrites each catalog below a prepared transaction that has changed it, and
// then crashes the server.
func TestCatalogRewrites(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		p := startPublisher(t, pgserver.Options{Version: version})
		p.startMirror()
		const externalFilter = `DO $$ BEGIN EXECUTE format('CREATE PUBLICATION %[1]s FOR TABLE %[1]s WHERE (v = %%L)',
			(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) AS n)); END $$`
		createObjects := func(name string) string {
			return fmt.Sprintf("CREATE TYPE %[1]s_enum AS ENUM ('a'); CREATE TABLE %[1]s (v text PRIMARY KEY, e %[1]s_enum); "+externalFilter, name)
		}
		p.execSQL(createObjects("early"), "BEGIN; ALTER TABLE early ADD c int DEFAULT 1; PREPARE TRANSACTION 'g'")
		for _, definition := range definitions[:filterChunks] {
			p.execSQL("VACUUM FULL " + definition.name)
		}
		p.execSQL(
			"BEGIN; CLUSTER pg_class USING pg_class_oid_index; "+createObjects("aborted")+"; ROLLBACK",
			"CLUSTER pg_publication_rel USING pg_publication_rel_oid_index; CLUSTER pg_attribute USING pg_attribute_relid_attnum_index; "+createObjects("late"))
		pgserver.MustExec(t, p.server.ConnectForTest(t, "postgres"), "BEGIN; CLUSTER pg_enum USING pg_enum_oid_index; CREATE TABLE crashed (id int)")
		p.onRecord = func(record *wal.Record) {
			if record.ResourceManager == wal.ManagerRelationMap || record.ResourceManager == wal.ManagerTransaction && record.GetOpcode() <= wal.OpcodeAbortPrepared {
				p.restoreMirror()
			}
		}
		p.replayWAL()
		p.server.Kill()
		p.requireSuccess(p.server.Start(t.Context()))
		p.connect()
		p.execSQL("COMMIT PREPARED 'g'", "DROP PUBLICATION early", "ALTER TYPE late_enum ADD VALUE 'b'")
		p.requireMirrored()
		requireEqual(t, "prqual is external", true, pgserver.MustQueryValue[bool](t, p.conn, "SELECT EXISTS (SELECT FROM pg_toast.pg_toast_6106)"))
		requireEqual(t, "open transactions", nil, p.Mirror.GetOpenXIDs())
	})
}

func TestOtherDatabasesAndDefaultTablespace(t *testing.T) {
	t.Parallel()
	p := startPublisher(t, pgserver.Options{Settings: map[string]string{"allow_in_place_tablespaces": "on"}})
	p.execSQL("CREATE TABLESPACE second LOCATION ''", "CREATE TABLE a (id int)", "CREATE DATABASE other")
	p.startMirror()
	other := p.server.ConnectForTest(t, "other")
	pgserver.MustExec(t, other, "CREATE TABLE b (id int); CLUSTER pg_class USING pg_class_oid_index")
	p.requireSuccess(errors.Join(p.conn.Close(t.Context()), p.observer.Close(t.Context())))
	pgserver.MustExec(t, other, "ALTER DATABASE postgres SET TABLESPACE second")
	p.connect()
	p.execSQL("ALTER TABLE a ADD c int2 DEFAULT 1; INSERT INTO a VALUES (1)")
	requireEqual(t, "effects", "fill a.c=0001, define a, commit", p.summarizeEffects())
	p.requireMirrored()
}

func TestStateIsBoundedUnderChurn(t *testing.T) {
	t.Parallel()
	p := startPublisher(t, pgserver.Options{})
	p.startMirror()
	p.Mirror.pages.retainedCount = 0
	countEntries := func() []int {
		p.execSQL(`DO $$ BEGIN FOR n IN 1..100 LOOP
			CREATE SCHEMA s; CREATE TYPE s.e AS ENUM ('a'); CREATE TABLE s.t (id int PRIMARY KEY, e s.e[]); COMMIT;
			CREATE TEMPORARY TABLE t (v text); INSERT INTO s.t VALUES (1); CLUSTER s.t USING t_pkey; COMMIT;
			DROP SCHEMA s CASCADE; DROP TABLE t; COMMIT;
		END LOOP; END $$`, "CHECKPOINT")
		p.requireMirrored()
		cache := p.Mirror.committed
		for _, file := range p.Mirror.pages.files {
			for number, cached := range file.pages {
				if redoLSN := p.queryLSN("SELECT redo_lsn::text FROM pg_control_checkpoint()"); cached.lsn != 0 && cached.lsn <= redoLSN {
					t.Fatalf("page %d has LSN %s, expected more than the redo LSN %s", number, cached.lsn, redoLSN)
				}
			}
		}
		return []int{len(cache.committed), len(cache.types), len(cache.relations), len(cache.graph.dependents), len(cache.graph.dependencies), len(p.Mirror.transactions)}
	}
	requireEqual(t, "entry counts", countEntries(), countEntries())
}

func TestDisabledFullPageWritesIsAnError(t *testing.T) {
	t.Parallel()
	p := startPublisher(t, pgserver.Options{})
	p.execSQL("CREATE TABLE a (id int)", "CHECKPOINT")
	p.startMirror()
	p.replayWAL()
	fileNode := p.Mirror.mappedFiles[pgClass]
	p.Mirror.pages.files[fileNode].pages = map[uint32]*page{}
	deletion := &wal.Record{
		LSN: p.readLSN, ResourceManager: wal.ManagerHeap, Info: wal.OpcodeDelete, MainData: []byte{0, 0, 0, 0, 1, 0, 0, 0},
		Blocks: []wal.Block{{File: wal.RelFileLocator{Tablespace: 1663, Database: p.Database, FileNode: fileNode}}},
	}
	if err := p.Mirror.Observe(deletion, 1000); !errors.Is(err, ErrMissingTuple) {
		t.Fatalf("expected ErrMissingTuple, actual %v", err)
	}
	p.server.SetSetting("full_page_writes", "off")
	p.requireSuccess(p.server.Restart(t.Context()))
	p.connect()
	if _, err := Load(t.Context(), p.observer, p.StartLSN, nil); err == nil || !strings.Contains(err.Error(), "full_page_writes = on") {
		t.Fatalf("expected an error that names full_page_writes, actual %v", err)
	}
}
