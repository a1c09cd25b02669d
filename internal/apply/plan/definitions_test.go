package plan_test

// tableDefinition is a publisher's keys and a subscriber's table for TestBatchEqualsRowByRow.
type tableDefinition struct {
	name                           string
	uniqueColumns, identityColumns []int // see publisher
	acceptsAll                     bool
	sql                            string
}

// A build without ICU gets ordinary collations.
const sharedObjectsSQL = `CREATE EXTENSION citext; CREATE EXTENSION btree_gist;
	DO $$ BEGIN
		CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE COLLATION linguistic (provider = icu, locale = 'und');
	EXCEPTION WHEN feature_not_supported THEN CREATE COLLATION caseless FROM "C"; CREATE COLLATION linguistic FROM "C"; END $$;
	CREATE DOMAIN small AS int CHECK (VALUE < 9);
	CREATE FUNCTION record_state() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO audit (state) SELECT concat(TG_NAME, TG_OP, count(*), ':', sum(quantity)) FROM item; RETURN NULL; END $$;
	CREATE FUNCTION check_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF (SELECT sum(quantity) % 5 = 0 FROM item) THEN RAISE check_violation; END IF; RETURN NULL; END $$`

const (
	createItem   = "CREATE TABLE item (region int, id text, code text, quantity int, body text)"
	alterKeyless = createItem + "; ALTER TABLE item "
	alterItem    = alterKeyless + "ADD PRIMARY KEY (id), "
	indexItem    = alterKeyless + "ADD PRIMARY KEY (id); CREATE "

	createPartitions = createItem + ` PARTITION BY RANGE (region);
		CREATE TABLE item_1 PARTITION OF item FOR VALUES FROM (MINVALUE) TO (2) PARTITION BY LIST (id);
		CREATE TABLE item_1_a PARTITION OF item_1 FOR VALUES IN ('a', 'b', 'it''s', NULL); CREATE TABLE item_1_z PARTITION OF item_1 DEFAULT;
		CREATE TABLE item_2 (body text, quantity int, code text, id text, region int); ALTER TABLE item ATTACH PARTITION item_2 FOR VALUES FROM (2) TO (3);
		CREATE TABLE item_3 PARTITION OF item DEFAULT PARTITION BY HASH (id);
		CREATE TABLE item_3_0 PARTITION OF item_3 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE item_3_1 PARTITION OF item_3 FOR VALUES WITH (MODULUS 2, REMAINDER 1);`

	createTotalTrigger = `CONSTRAINT TRIGGER total AFTER INSERT OR UPDATE ON item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_total();
		ALTER TABLE item ENABLE ALWAYS TRIGGER total;`
)

var (
	idKey     = []int{idColumn}
	regionKey = []int{regionColumn, idColumn}
)

var tableDefinitions = []tableDefinition{
	{"plain", idKey, idKey, true, alterKeyless + "ADD PRIMARY KEY (id)"},
	{"full_identity", idKey, nil, false, alterItem + "ADD UNIQUE (code), ADD CHECK (quantity < 9 OR body IS NULL)"},
	{"narrower_key", regionKey, regionKey, false, alterKeyless + "ADD PRIMARY KEY (id)"},
	{"competing_index", regionKey, regionKey, true, createItem + "; CREATE UNIQUE INDEX ON item (region, id DESC); CREATE INDEX ON item (region, code)"},
	{"converted", regionKey, regionKey, true, alterKeyless + "ALTER region TYPE int8, ALTER quantity TYPE numeric, ADD PRIMARY KEY (id, region)"},
	{"local_column", idKey, idKey, false, alterItem + "ADD first_quantity int DEFAULT 3, ADD CHECK (quantity <> first_quantity)"},

	{"citext_key", idKey, idKey, false, alterItem + "ALTER id TYPE citext"},
	{"caseless_key", idKey, idKey, false, alterItem + "ALTER id TYPE text COLLATE caseless, ADD CHECK (code <> 'Z')"},
	{"checked_key", idKey, nil, false, alterItem + "ADD CHECK (id <> 'A')"},
	{"check_collation", idKey, idKey, false, alterItem + "ALTER code TYPE text COLLATE linguistic; ALTER TABLE item ADD CHECK (code < 'I')"},
	{"check_columns", idKey, idKey, false, alterItem + "ADD CHECK (quantity < 9 OR body IS NULL), ALTER code SET NOT NULL"},
	{"narrow_types", idKey, idKey, false, alterItem + "ALTER quantity TYPE small, ALTER body TYPE varchar(4)"},
	{"plain_storage", idKey, idKey, false, alterItem + "ALTER body SET STORAGE PLAIN"},
	{"generated", idKey, idKey, false, alterItem + "ADD inverse int GENERATED ALWAYS AS (1 / quantity) STORED"},
	{"generated_narrow", idKey, idKey, false, alterItem + "ADD short varchar(1) GENERATED ALWAYS AS (code) STORED, " +
		"ADD doubled numeric(1) NOT NULL GENERATED ALWAYS AS (2 * quantity) STORED"},
	{"index_predicate", idKey, idKey, false, indexItem + "INDEX ON item (id) WHERE 1 / quantity > 0"},
	{"index_expression", idKey, idKey, false, indexItem + "INDEX ON item (quantity, (1 / quantity))"},
	{"index_expression_size", idKey, idKey, false, indexItem + `FUNCTION expand(int) RETURNS text IMMUTABLE
		RETURN (SELECT string_agg(md5(number::text), '') FROM generate_series(1, $1 * 11) number); CREATE INDEX ON item (code, expand(quantity))`},

	{"unique_column", idKey, idKey, false, alterItem + "ADD UNIQUE (code)"},
	{"unique_columns", idKey, idKey, false, alterItem + "ADD UNIQUE NULLS NOT DISTINCT (region, code), ADD UNIQUE (code, quantity)"},
	{"unique_citext", idKey, idKey, false, alterItem + "ALTER code TYPE citext, ADD UNIQUE (code)"},
	{"unique_expression", idKey, idKey, false, indexItem + "UNIQUE INDEX ON item (lower(code))"},
	{"unique_whole_row", idKey, idKey, false, indexItem + `FUNCTION get_code(item) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1.code; END';
		CREATE UNIQUE INDEX ON item (get_code(item)); ALTER TABLE item ADD UNIQUE (code, quantity)`},
	{"unique_partial", idKey, idKey, false, indexItem + "UNIQUE INDEX ON item (region) WHERE quantity > 3"},
	{"exclusion", idKey, idKey, false, alterItem + "ADD EXCLUDE USING gist (code WITH =, region WITH <>)"},
	{"scoped_unique", regionKey, regionKey, false, alterKeyless + "ADD PRIMARY KEY (region, id), ADD UNIQUE NULLS NOT DISTINCT (region, code)"},
	{"scoped_exclusion", regionKey, nil, false, alterKeyless + "ADD PRIMARY KEY (region, id), ADD EXCLUDE USING gist (region WITH =, code WITH <>)"},
	{"unscoped_exclusion", regionKey, nil, false, alterKeyless + "ADD PRIMARY KEY (region, id), ADD EXCLUDE USING gist (region WITH <>, code WITH =)"},
	{"deferrable", idKey, idKey, false, alterItem + "ADD UNIQUE (code) DEFERRABLE"},
	{"deferrable_columns", idKey, nil, false, alterItem + "ALTER code TYPE citext, ADD UNIQUE NULLS NOT DISTINCT (region, code) DEFERRABLE"},
	{"deferrable_toast", idKey, idKey, false, alterItem + "ADD UNIQUE (quantity, body) DEFERRABLE, ADD UNIQUE (region, code) DEFERRABLE"},
	{"deferrable_key", nil, nil, false, alterKeyless + "ADD PRIMARY KEY (id, region) DEFERRABLE"},

	{"keyless", nil, nil, true, createItem},
	{"keyless_citext", nil, nil, true, alterKeyless + "ALTER id TYPE citext, ALTER code TYPE text COLLATE caseless"},
	{"keyless_indexed", nil, nil, true, alterKeyless + "ALTER code TYPE citext; CREATE INDEX ON item (code, lower(id)); CREATE INDEX ON item USING hash (quantity)"},
	{"keyless_unique", nil, nil, false, alterKeyless + "ADD UNIQUE (code), ADD CHECK (quantity < 9)"},
	{"keyless_checked", nil, nil, false, alterKeyless + "ADD CHECK (quantity < 9 OR body IS NULL), ALTER code SET NOT NULL"},
	{"keyless_partitions", nil, nil, true, createPartitions},
	{"unindexed_key", idKey, idKey, true, createItem},

	{"partitions", regionKey, regionKey, true, createPartitions + "ALTER TABLE item ADD PRIMARY KEY (region, id)"},
	{"partition_constraints", regionKey, regionKey, false, createPartitions +
		"ALTER TABLE item ADD PRIMARY KEY (id, region); ALTER TABLE item_2 ADD UNIQUE (code), ADD CHECK (quantity < 4); CREATE INDEX ON item (region)"},
	{"partition_defaults", regionKey, regionKey, true, createItem + ` PARTITION BY RANGE (region); CREATE TABLE item_1 PARTITION OF item DEFAULT;
		ALTER TABLE item ADD PRIMARY KEY (id, region), ADD origin text DEFAULT 'root';
		ALTER TABLE item_1 ALTER origin DROP DEFAULT; CREATE UNIQUE INDEX ON item_1 (id, region, code)`},
	{"partition_keys", regionKey, idKey, false, createPartitions + "ALTER TABLE item_2 ADD PRIMARY KEY (id)"},
	{"partition_keys_merged", regionKey, idKey, false, createItem},
	{"bounds", regionKey, idKey, true, createPartitions + "ALTER TABLE item_2 ADD PRIMARY KEY (id)"},
	{"bounds_unique", regionKey, idKey, false, alterKeyless + "ADD UNIQUE (code)"},
	{"bounds_key", regionKey, idKey, false, alterItem + "ADD UNIQUE (code) DEFERRABLE"},
	{"partition_bound", idKey, idKey, false, indexItem +
		"TABLE parent (LIKE item) PARTITION BY LIST (region); ALTER TABLE parent ATTACH PARTITION item FOR VALUES IN (1, 2)"},

	{"row_trigger", idKey, idKey, true, indexItem + `TRIGGER record AFTER INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION record_state();
		ALTER TABLE item ENABLE REPLICA TRIGGER record`},
	{"statement_trigger", idKey, idKey, true, indexItem + `TRIGGER record AFTER INSERT OR UPDATE OR DELETE ON item EXECUTE FUNCTION record_state();
		ALTER TABLE item ENABLE REPLICA TRIGGER record`},
	{"log_trigger", idKey, idKey, false, indexItem + `FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN INSERT INTO audit (state) VALUES (concat(TG_OP, OLD.id, NEW.quantity)); RETURN NULL; END';
		CREATE TRIGGER log AFTER INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION log_change();
		ALTER TABLE item ENABLE REPLICA TRIGGER log; ALTER TABLE audit ADD CHECK (state NOT LIKE '%9')`},
	{"row_local_trigger", idKey, idKey, false, alterItem + `ADD version int DEFAULT 0 CHECK (version < 5);
		CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := OLD.version + 1; RETURN NEW; END';
		CREATE TRIGGER count BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION count_version(); ALTER TABLE item ENABLE REPLICA TRIGGER count`},
	{"deferred_trigger", idKey, idKey, false, indexItem + createTotalTrigger},
	{"mixed_triggers", idKey, idKey, false, indexItem + createTotalTrigger + `
		CREATE CONSTRAINT TRIGGER record AFTER UPDATE ON item DEFERRABLE FOR EACH ROW EXECUTE FUNCTION record_state();
		ALTER TABLE item ENABLE REPLICA TRIGGER record`},
}
