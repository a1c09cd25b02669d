package schemadiff

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// catalogSettings make both servers print a definition identically, and keep the joins linear without statistics.
const catalogSettings = `SET LOCAL search_path = pg_catalog; SET LOCAL TimeZone = 'UTC'; SET LOCAL lock_timeout = '500ms';
	SET LOCAL enable_seqscan = off; SET LOCAL plan_cache_mode = force_custom_plan`

// catalog holds one server's definitions. Every name is SQL, and qualified unless it is that of a part of a table.
type catalog struct {
	version      int
	role         string
	tables       map[string]*table    // all; only the compared ones have their parts
	sequences    map[string]*sequence // all
	domains      map[string]*domain
	enums        map[string]*enum
	userTypes    map[string]*userType
	partTypes    map[string][]string     // of each container
	collations   map[string]*requirement // the nondeterministic ones, by requirement name
	isSuperuser  map[string]bool         // has every role
	takenNames   map[string]bool         // of all relations
	namespaces   map[string]bool
	requirements map[string]bool // by requirement name
	grants       []grant
}

type table struct {
	OID             pg.OID
	Name, Namespace string
	Owner           string
	IsPartitioned   bool
	IsPublishable   bool   // it stores rows, and is logged
	Bound           string // empty unless it is a partition
	Parents         []string

	HasRowSecurity, ForcesRowSecurity, HasPolicy bool
	// IsOwned and BypassesRowSecurity describe the connection's role.
	IsOwned, BypassesRowSecurity bool

	isEmptyParent bool // a published partitioned table without partitions
	partitionKey  string
	partitions    []*table // those that are compared
	// otherPartitions are not compared, and have no parts but constraints. Only readOtherPartitions sets it.
	otherPartitions []*table
	columns         []*column
	constraints     []*constraint
	indexes         []*index
	requirements    []*requirement
}

type column struct {
	TableOID   pg.OID
	Number     int16
	Name       string
	Type       string
	Collation  string // empty if it is that of the type
	IsNotNull  bool
	Expression string // the default, or that of a generated column
	Identity   string // "ALWAYS", "BY DEFAULT" or ""
	Generation string // "STORED", "VIRTUAL" or ""

	sequences []string // that it or the same column of a partitioned ancestor owns or uses
}

// constraint is a CHECK or FOREIGN KEY constraint.
type constraint struct {
	TableOID          pg.OID
	Name              string
	Definition        string // without NOT VALID
	IsValid           bool
	Columns           []int16
	Referenced        string // empty unless it is a foreign key
	ReferencedColumns []int16
}

// index is an index, with the constraint that it implements.
type index struct {
	TableOID                         pg.OID
	Name                             string // unqualified
	Definition                       string // from USING
	Constraint                       string // its definition, or empty
	IsUnique, IsPrimary, IsExclusion bool
	Timing                           string // whether the constraint is deferrable and deferred
	Columns                          []int16
}

type sequence struct {
	OID                                 pg.OID
	Name, Namespace, Type               string
	Size                                int // of Type, in bytes
	Start, Increment, Min, Max, Cache   int64
	IsCyclic, IsIdentity, IsUsedByTable bool
	OwnerTableOID                       pg.OID // 0 unless a column owns it
	OwnerColumn                         int16
	CanAdvance, IsLocked                bool
}

type grant struct {
	Kind, Object string // as in GRANT: TABLE, SEQUENCE or SCHEMA
	Column       string
	Role         string
	Privilege    string
}

const userNamespaceCondition = ` NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^(pg_|(information_schema|pgfanout)$)')`

const (
	tablesSQL = `SELECT oid, oid::regclass::text, relnamespace::regnamespace::text, relowner::regrole::text,
			relkind = 'p', relkind = 'r' AND relpersistence = 'p', CASE WHEN oid IN (SELECT inhrelid FROM pg_inherits WHERE inhdetachpending) THEN '' ELSE coalesce(pg_get_expr(relpartbound, 0), '') END,
			ARRAY(SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = c.oid AND NOT inhdetachpending ORDER BY inhseqno),
			relrowsecurity, relforcerowsecurity, oid IN (SELECT polrelid FROM pg_policy),
			pg_has_role(relowner, 'USAGE'), (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user)
		FROM pg_class c WHERE relkind IN ('r', 'p') AND relnamespace` + userNamespaceCondition

	sequencesSQL = `SELECT seqrelid, seqrelid::regclass::text, namespace::regnamespace::text, format_type(seqtypid, NULL),
			(SELECT typlen FROM pg_type WHERE oid = seqtypid), seqstart, seqincrement, seqmin, seqmax, seqcache, seqcycle,
			coalesce(deptype = 'i', false),
			'pg_attrdef'::regclass = ANY (ARRAY(SELECT classid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid)),
			coalesce(refobjid, 0), coalesce(refobjsubid, 0)::int2,
			coalesce(has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'UPDATE') AND has_schema_privilege(namespace, 'USAGE'), false),
			seqrelid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE locktype = 'relation' AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')))
		FROM pg_sequence CROSS JOIN LATERAL (SELECT relnamespace FROM pg_class WHERE oid = seqrelid OFFSET 0) c (namespace)
		LEFT JOIN LATERAL (SELECT * FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = seqrelid OFFSET 0) d ON refobjsubid > 0
		WHERE namespace` + userNamespaceCondition

	// From version 18, attnotnull is also set for a constraint that is NOT VALID.
	columnsSQL = `SELECT attrelid, attnum, quote_ident(attname), format_type(atttypid, atttypmod),
			CASE attcollation WHEN (SELECT typcollation FROM pg_type WHERE oid = atttypid) THEN '' ELSE attcollation::regcollation::text END,
			attnotnull AND (attrelid, attnum) NOT IN (SELECT conrelid, conkey[1] FROM pg_constraint WHERE contype = 'n' AND conrelid <> 0 AND NOT convalidated),
			coalesce((SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum), ''),
			CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' ELSE '' END,
			CASE attgenerated WHEN 's' THEN 'STORED' WHEN 'v' THEN 'VIRTUAL' ELSE '' END
		FROM pg_attribute WHERE attrelid = ANY ($1) AND attnum > 0 AND NOT attisdropped ORDER BY attrelid, attnum`

	columnSequencesSQL = `SELECT t.oid, quote_ident(a.attname), s.seqrelid::regclass::text FROM unnest($1::oid[]) t (oid) ` + sqlconn.SequenceJoinSQL + ` ORDER BY 3`

	// A foreign key to a partitioned table has a further row for each partition.
	// A NOT NULL that is NOT VALID becomes a CHECK, which every version has.
	constraintsSQL = `SELECT conrelid, quote_ident(conname),
			regexp_replace(regexp_replace(pg_get_constraintdef(oid), ' NOT VALID$', ''), '^NOT NULL (.*?)( NO INHERIT)?$', 'CHECK ((\1 IS NOT NULL))\2'), convalidated,
			coalesce(conkey, '{}'), coalesce(nullif(confrelid, 0)::regclass::text, ''), coalesce(confkey, '{}')
		FROM pg_constraint k WHERE conrelid = ANY ($1) AND (contype IN ('c', 'f') OR contype = 'n' AND NOT convalidated)
			AND conrelid IS DISTINCT FROM (SELECT conrelid FROM pg_constraint WHERE oid = k.conparentid) ORDER BY conrelid, conname`

	indexesSQL = `SELECT indrelid, name, substr(definition, strpos(definition, prefix) + length(prefix) - length('USING ')),
			coalesce(pg_get_constraintdef(k.oid), ''), indisunique, indisprimary, indisexclusion,
			concat(coalesce(condeferrable, false), coalesce(condeferred, false)),
			array_remove(ARRAY(SELECT unnest(indkey) UNION SELECT refobjsubid::int2 FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid), 0::int2)
		FROM pg_index LEFT JOIN LATERAL (SELECT * FROM pg_constraint WHERE conrelid = indrelid OFFSET 0) k ON conindid = indexrelid AND contype IN ('p', 'u', 'x'),
			LATERAL (SELECT quote_ident(relname), pg_get_indexdef(oid), ' ' || indrelid::regclass || ' USING ' FROM pg_class WHERE oid = indexrelid OFFSET 0) c (name, definition, prefix)
		WHERE indrelid = ANY ($1) AND indisvalid ORDER BY indrelid, NOT indisprimary, name`

	granteeSQL = `CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END`

	grantsSQL = `SELECT kind, object, column_name, ` + granteeSQL + `, privilege_type FROM (
			SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, oid::regclass::text, '',
				coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) FROM pg_class WHERE oid = ANY ($1) OR relkind = 'S'
			UNION ALL SELECT 'TABLE', attrelid::regclass::text, quote_ident(attname), attacl FROM pg_attribute WHERE attrelid = ANY ($1) AND attacl IS NOT NULL
			UNION ALL SELECT 'SCHEMA', quote_ident(nspname), '', coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace
		) objects (kind, object, column_name, acl), aclexplode(nullif(acl, '{}')) ORDER BY 1 DESC, 2, 3, 4, 5`
)

// maxQueriedTableCount bounds the locks of one transaction, and the time for which it holds them.
const maxQueriedTableCount = 100

// catalogReader keeps the first error of a series of queries.
type catalogReader struct {
	conn *pgx.Conn
	err  error
}

func queryRows[Row any](ctx context.Context, reader *catalogReader, sql string, arguments ...any) (rows []*Row) {
	if reader.err == nil {
		reader.err = sqlconn.RunInTransaction(ctx, reader.conn, catalogSettings, func() (err error) {
			result, _ := reader.conn.Query(ctx, sql, arguments...) // CollectRows returns the error
			rows, err = pgx.CollectRows(result, pgx.RowToAddrOfStructByPos[Row])
			return err
		})
	}
	return rows
}

// queryFlags returns the second column of a query by its first.
func queryFlags(ctx context.Context, reader *catalogReader, sql string) map[string]bool {
	flags := map[string]bool{}
	for _, row := range queryRows[struct {
		Name  string
		IsSet bool
	}](ctx, reader, sql) {
		flags[row.Name] = row.IsSet
	}
	return flags
}

// readCatalog returns a catalog whose tables have no parts.
func readCatalog(ctx context.Context, conn *pgx.Conn) (*catalog, error) {
	c := &catalog{
		tables: map[string]*table{}, sequences: map[string]*sequence{}, domains: map[string]*domain{},
		enums: map[string]*enum{}, userTypes: map[string]*userType{}, collations: map[string]*requirement{}, partTypes: map[string][]string{},
	}
	reader := &catalogReader{conn: conn}
	reader.err = conn.QueryRow(ctx, "SELECT current_setting('server_version_num')::int / 10000, quote_ident(current_user)").Scan(&c.version, &c.role)
	for _, found := range queryRows[table](ctx, reader, tablesSQL) {
		c.tables[found.Name] = found
	}
	for _, found := range queryRows[sequence](ctx, reader, sequencesSQL) {
		c.sequences[found.Name] = found
	}
	c.readDomains(ctx, reader)
	for _, found := range queryRows[enum](ctx, reader, enumsSQL) {
		c.enums[found.Name] = found
	}
	for _, found := range queryRows[userType](ctx, reader, userTypesSQL) {
		c.userTypes[found.Name] = found
	}
	for _, found := range queryRows[container](ctx, reader, containersSQL) {
		c.partTypes[found.Name] = found.PartTypes
	}
	for _, found := range queryRows[requirement](ctx, reader, collationsSQL) {
		c.collations[found.Name] = found
	}
	c.isSuperuser = queryFlags(ctx, reader, "SELECT quote_ident(rolname), rolsuper FROM pg_roles UNION SELECT 'PUBLIC', false")
	c.takenNames = queryFlags(ctx, reader, "SELECT oid::regclass::text, true FROM pg_class WHERE relnamespace"+userNamespaceCondition)
	c.namespaces = queryFlags(ctx, reader, "SELECT quote_ident(nspname), true FROM pg_namespace")
	c.requirements = queryFlags(ctx, reader, fmt.Sprintf(`SELECT 'extension ' || quote_ident(extname), true FROM pg_extension
		UNION ALL SELECT 'collation ' || oid::regcollation, true FROM pg_collation
		UNION ALL SELECT 'function ' || oid::regprocedure, true FROM pg_proc WHERE oid >= %d
		UNION ALL SELECT name, true FROM (%s) other (class_oid, oid, name)`, pg.FirstNormalOID, otherObjectsSQL))
	return c, reader.err
}

// readParts completes those of the named tables that exist, and reads the grants.
func (c *catalog) readParts(ctx context.Context, conn *pgx.Conn, names []string) error {
	reader := &catalogReader{conn: conn}
	byOID := map[pg.OID]*table{}
	for _, name := range names {
		if found := c.tables[name]; found != nil {
			byOID[found.OID] = found
		}
	}
	allOIDs := slices.Collect(maps.Keys(byOID))
	for oids := range slices.Chunk(allOIDs, maxQueriedTableCount) {
		for _, part := range queryRows[tableText](ctx, reader, "SELECT oid, '', coalesce(pg_get_partkeydef(oid), '') FROM unnest($1::oid[]) oid", oids) {
			byOID[part.TableOID].partitionKey = part.Text
		}
		for _, part := range queryRows[column](ctx, reader, columnsSQL, oids) {
			byOID[part.TableOID].columns = append(byOID[part.TableOID].columns, part)
		}
		for _, part := range queryRows[tableText](ctx, reader, columnSequencesSQL, oids) {
			if found := byOID[part.TableOID].findColumn(part.Column); found != nil && c.sequences[part.Text] != nil {
				found.sequences = append(found.sequences, part.Text)
			}
		}
		for _, part := range queryRows[constraint](ctx, reader, constraintsSQL, oids) {
			byOID[part.TableOID].constraints = append(byOID[part.TableOID].constraints, part)
		}
		for _, part := range queryRows[index](ctx, reader, indexesSQL, oids) {
			byOID[part.TableOID].indexes = append(byOID[part.TableOID].indexes, part)
		}
		for _, part := range queryRows[requirement](ctx, reader, requirementsSQL, oids, []pg.OID{}, []pg.OID{}) {
			byOID[part.TableOID].requirements = append(byOID[part.TableOID].requirements, part)
		}
	}
	for _, found := range queryRows[grant](ctx, reader, grantsSQL, allOIDs) {
		c.grants = append(c.grants, *found)
	}
	return reader.err
}

// readOtherPartitions sets otherPartitions at all levels below the subscriber's compared tables whose partitions
// may have to take a foreign key in their place.
func (c *comparison) readOtherPartitions(ctx context.Context, subscriber *pgx.Conn) error {
	tables := c.subscriber.tables
	byOID := map[pg.OID]*table{}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		partition, ancestor := tables[name], tables[name]
		for ancestor != nil && !c.isCompared(ancestor.Name) && ancestor.Bound != "" {
			ancestor = tables[ancestor.Parents[0]]
		}
		if ancestor != nil && ancestor != partition && c.isCompared(ancestor.Name) && c.subscriber.validatesForeignKeys(ancestor) {
			parent := tables[partition.Parents[0]]
			parent.otherPartitions = append(parent.otherPartitions, partition)
			byOID[partition.OID] = partition
		}
	}
	reader := &catalogReader{conn: subscriber}
	for oids := range slices.Chunk(slices.Collect(maps.Keys(byOID)), maxQueriedTableCount) {
		for _, part := range queryRows[constraint](ctx, reader, constraintsSQL, oids) {
			byOID[part.TableOID].constraints = append(byOID[part.TableOID].constraints, part)
		}
	}
	return reader.err
}

// tableText is a property of a table or of one of its columns.
type tableText struct {
	TableOID     pg.OID
	Column, Text string
}

func (t *table) findColumn(name string) *column {
	if position := slices.IndexFunc(t.columns, func(c *column) bool { return c.Name == name }); position >= 0 {
		return t.columns[position]
	}
	return nil
}

// hasColumns reports whether the table has a column for each number. 0, which denotes the whole row, always counts.
func (t *table) hasColumns(numbers []int16) bool {
	return !slices.ContainsFunc(numbers, func(number int16) bool {
		return number > 0 && !slices.ContainsFunc(t.columns, func(c *column) bool { return c.Number == number })
	})
}
