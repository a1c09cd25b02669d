package target

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

var localLookupSettings = formatTransition(plannerDefault, plannerLookup, "true") + "; SET LOCAL enable_sort = on; SET LOCAL TimeZone = 'UTC'; SET LOCAL search_path = pg_catalog, pg_temp;"

// readCatalog runs queries with LookupSettings and one snapshot. They use subqueries in place of joins,
// which leaves the planner no join order to search or to get wrong.
func readCatalog(ctx context.Context, conn *pgx.Conn, runQueries func() error) error {
	return sqlconn.RunInTransaction(ctx, conn, localLookupSettings, runQueries)
}

// The OIDs of index access methods, which are the same in every cluster.
const (
	btreeOID = "403"
	hashOID  = "405"
	ginOID   = "2742"
)

// membersSQL selects the table c and its partitions. pg_partition_tree would lock the partitions, and
// so wait for a transaction with TRUNCATE.
const membersSQL = `WITH RECURSIVE tree(member) AS (SELECT c.oid UNION ALL
  SELECT unnest(ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = member)) FROM tree WHERE c.relkind = 'p') TABLE tree`

// tableNameSQL is the condition that c is the table $2 of the schema $1. The index of pg_class starts with relname.
const tableNameSQL = `c.relname = $2 AND c.relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = $1)`

const isWritableSQL = `(SELECT bool_and(pg_catalog.has_table_privilege(c.oid, p)) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) p)`

const (
	setRolePrivilegeSQL       = `CASE WHEN pg_catalog.current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END`
	isWritableByOwnerSQL      = `pg_catalog.has_schema_privilege(c.relowner, c.relnamespace, 'USAGE') AND ` + hasOwnerPrivilegesSQL
	hasOwnerPrivilegesSQL     = `(SELECT bool_and(pg_catalog.has_table_privilege(c.relowner, c.oid, p)) FROM unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}'::text[]) p)`
	hasRowSecurityForOwnerSQL = `c.relrowsecurity AND c.relforcerowsecurity AND (SELECT NOT (rolsuper OR rolbypassrls) FROM pg_catalog.pg_roles WHERE oid = c.relowner)`
)

type relationRow struct {
	OID            pg.OID
	MemberOIDs     []pg.OID // see membersSQL
	IsPartitioned  bool
	IsHypertable   bool
	IsWritable     bool
	HasRowSecurity bool
	HasTriggers    bool
	HasActiveRules bool
	HasRules       bool
	MayBePublished bool   // the subscriber's database has a publication
	Role           string // of the connection
	UnloggedMember string // the quoted name of the table or of a partition, if that is UNLOGGED
	ForeignMember  string // the quoted name of a partition that is a foreign table
	// AssumableOwner is the table's owner, if that is another role than Role, and SET ROLE accepts it.
	AssumableOwner string
	// UnprivilegedOwner is the table's owner, if that lacks the privileges of Role.
	UnprivilegedOwner      string
	IsWritableByOwner      bool
	HasRowSecurityForOwner bool
	HasDefaults            bool // of a column, or possibly of its type
	CanCreateInSchema      bool
	HasOwnerPrivileges     bool // the owner has not revoked its own on the table
	// HasExpressions is false if, apart from defaults, the table has no object in which its owner could name a function.
	HasExpressions bool
	// CanCreateExecutor is also true before the schema pgfanout exists.
	CanCreateExecutor    bool
	CanOwnerUseSequences bool // of the defaults
	HasConfinementGrants bool // a confinement role has privileges on the table
}

const relationSQL = `
SELECT c.oid, members, c.relkind = 'p', ` + sqlconn.IsHypertableSQL + `,
  ` + isWritableSQL + `,
  pg_catalog.row_security_active(c.oid),
  EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = ANY (members) AND tgenabled IN ('R', 'A')),
  c.relhasrules AND EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid AND ev_enabled IN ('R', 'A')),
  c.relhasrules, EXISTS (SELECT FROM pg_catalog.pg_publication WHERE oid > 0), current_user::text,
  coalesce((SELECT pg_catalog.format('%s.%I', relnamespace::regnamespace, relname) FROM pg_catalog.pg_class
    WHERE oid = ANY (members) AND relkind = 'r' AND relpersistence = 'u' LIMIT 1), ''),
  coalesce((SELECT pg_catalog.format('%s.%I', relnamespace::regnamespace, relname) FROM pg_catalog.pg_class WHERE oid = ANY (members) AND relkind = 'f' LIMIT 1), ''),
  coalesce(CASE WHEN pg_catalog.pg_has_role(session_user, c.relowner, ` + setRolePrivilegeSQL + `)
    THEN nullif(pg_catalog.pg_get_userbyid(c.relowner), current_user) END::text, ''),
  CASE WHEN pg_catalog.pg_has_role(c.relowner, current_user, 'USAGE') OR $1 = 'pgfanout' THEN '' ELSE pg_catalog.pg_get_userbyid(c.relowner)::text END,
  ` + isWritableByOwnerSQL + `, ` + hasRowSecurityForOwnerSQL + `,
  (SELECT bool_or(atthasdef OR atttypid >= 16384) FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0) IS TRUE,
  pg_catalog.has_schema_privilege(c.relnamespace, 'CREATE'), ` + hasOwnerPrivilegesSQL + `,
  c.relkind = 'p' OR c.relispartition OR c.relchecks > 0
    OR EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('R', 'A')
      UNION ALL SELECT FROM pg_catalog.pg_index WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
      UNION ALL SELECT FROM pg_catalog.pg_statistic_ext WHERE stxrelid = c.oid AND stxexprs IS NOT NULL
      UNION ALL SELECT FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND (attgenerated <> ''
        OR atttypid >= 16384 AND (SELECT typtype <> 'b' OR typcategory = 'A' FROM pg_catalog.pg_type WHERE oid = atttypid))),
  pg_catalog.has_schema_privilege(pg_catalog.to_regnamespace('pgfanout'), 'CREATE WITH GRANT OPTION') IS NOT FALSE,
  CASE WHEN NOT pg_catalog.pg_has_role(c.relowner, current_user, 'USAGE') THEN (
      SELECT bool_and(pg_catalog.has_sequence_privilege(c.relowner, (SELECT seqrelid FROM pg_catalog.pg_sequence WHERE seqrelid = refobjid), 'USAGE, UPDATE'))
      FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_attrdef'::regclass
        AND objid = ANY (ARRAY(SELECT oid FROM pg_catalog.pg_attrdef WHERE adrelid = c.oid))) END IS NOT FALSE,
  pg_catalog.strpos(c.relacl::text, '` + confinementRolePrefix + `') > 0 IS TRUE
FROM pg_catalog.pg_class c, LATERAL (SELECT ARRAY(` + membersSQL + `) OFFSET 0) tree(members)
WHERE ` + tableNameSQL + ` AND c.relkind IN ('r', 'p')`

type columnRow struct {
	Number                        int16
	Name, DeclaredType            string
	TypeOID                       pg.OID // of the base type
	TypeNamespace, TypeName       string
	TypeKind                      string
	TypeModifier                  int32
	ElementOID                    pg.OID // 0 unless the base type is an array
	Labels                        []string
	IsNotNull, HasDefault         bool
	IsIdentityAlways, IsGenerated bool
	// IsComputedFrom is true if a partition key, a generated column, an index expression or a
	// constraint of a single partition reads the column, and checksSQL does not cover that.
	IsComputedFrom                   bool
	Collation                        string // a COLLATE clause, or empty
	IsDeterministic                  bool
	IsVariableLength, IsPlainStorage bool
	// MayHaveNulls can be true with IsNotNull, if the constraint is NOT VALID or covers only some partitions.
	MayHaveNulls bool
	// CanOwnerNameType reports that the table's owner has USAGE on TypeNamespace.
	CanOwnerNameType bool
	// DomainName is the column's domain as SQL, or empty if it has none, or the connection's role or the table's owner cannot name it.
	DomainName            string
	HasNotValidConstraint bool   // in that domain, or in one below it
	ArrayOID              pg.OID // of the base type
	HasBinaryInput        bool   // the base type has a receive function

	columnType        *typeNode // of TypeOID
	isUTF8            bool      // a character of the column is one of UTF-8 on the connection
	mayIdentifyRows   bool      // a copy or a rewrite may pair rows by its value
	mayLackCharacters bool      // the server converts text to another encoding
}

// columnsSQL takes the table as $1 and its MemberOIDs as $2.
var columnsSQL = `
WITH RECURSIVE typed AS (
  SELECT attnum, attname, atthasdef OR attidentity <> '' AS has_default, attidentity, attcollation, attstorage,
    atttypid AS type, atttypmod AS modifier, atttypid AS declared_type, false AS has_not_valid
  FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
  UNION ALL
  SELECT attnum, attname, true, attidentity, attcollation, attstorage, typbasetype, typtypmod, declared_type,
    has_not_valid OR (SELECT bool_or(NOT convalidated) FROM pg_catalog.pg_constraint WHERE contypid = type) IS TRUE
  FROM typed, LATERAL (SELECT typbasetype, typtypmod, typnotnull FROM pg_catalog.pg_type WHERE oid = type AND typtype = 'd' OFFSET 0) t
), computed AS (
  SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum = number)
  FROM unnest($2::oid[] || ARRAY(SELECT relid::oid FROM pg_catalog.pg_partition_ancestors($1) WHERE relid::oid <> $1)) member, LATERAL (
    SELECT objsubid FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_class'::regclass
      AND objid = member AND objsubid > 0 AND (refobjid = member) IS TRUE
    UNION ALL
    SELECT refobjsubid FROM pg_catalog.pg_depend d WHERE refclassid = 'pg_catalog.pg_class'::regclass
      AND refobjid = member AND refobjsubid > 0 AND (classid = 'pg_catalog.pg_attrdef'::regclass) IS TRUE AND deptype = 'n'
      AND NOT (SELECT ` + isValidatedDefaultSQL + ` FROM pg_catalog.pg_attrdef d WHERE oid = objid)
    UNION ALL
    SELECT unnest(ARRAY(SELECT attnum FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0
        AND ARRAY[0, attnum]::int2[] && ` + formatReadNumbers("concat(indexprs, indpred)") + `))
      FROM pg_catalog.pg_index WHERE indrelid = member AND (indexprs IS NOT NULL OR indpred IS NOT NULL) AND NOT (` + isValidatedIndexSQL + `)
    UNION ALL
    SELECT unnest(conkey) FROM pg_catalog.pg_constraint WHERE conrelid = member AND member <> $1 AND member = ANY ($2) AND contype = 'c' AND coninhcount = 0
  ) used(number)
)
SELECT attnum, attname::text, pg_catalog.format_type(type, modifier), type,
  (SELECT nspname::text FROM pg_catalog.pg_namespace WHERE oid = typnamespace), typname::text,
  typtype::text, modifier, CASE WHEN typcategory = 'A' THEN typelem ELSE 0 END,
  ARRAY(SELECT enumlabel::text FROM pg_catalog.pg_enum WHERE enumtypid = type),
  attname = ANY (ARRAY(SELECT DISTINCT attname FROM pg_catalog.pg_attribute WHERE attrelid = ANY ($2) AND attnum > 0 AND attnotnull)),
  has_default, attidentity = 'a',
  attname = ANY (ARRAY(SELECT DISTINCT attname FROM pg_catalog.pg_attribute WHERE attrelid = ANY ($2) AND attnum > 0 AND attgenerated <> '')), (attname IN (TABLE computed)) IS TRUE,
  coalesce((SELECT pg_catalog.format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_catalog.pg_collation WHERE oid = attcollation), ''),
  (SELECT collisdeterministic FROM pg_catalog.pg_collation WHERE oid = attcollation) IS NOT FALSE, typlen < 0, attstorage = 'p',
  attnum <> ALL (ARRAY(SELECT attnum FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum > 0 AND attnotnull))
    OR attnum = ANY (ARRAY(SELECT conkey[1] FROM pg_catalog.pg_constraint WHERE conrelid = $1 AND contype = 'n' AND NOT convalidated)),
  type < 16384 OR pg_catalog.has_schema_privilege((SELECT relowner FROM pg_catalog.pg_class WHERE oid = $1), typnamespace, 'USAGE'),
  coalesce((SELECT pg_catalog.format('%s.%I', d.typnamespace::regnamespace, d.typname) FROM pg_catalog.pg_type d WHERE d.oid = declared_type AND declared_type <> type
    AND pg_catalog.has_schema_privilege(d.typnamespace, 'USAGE')
    AND pg_catalog.has_schema_privilege((SELECT relowner FROM pg_catalog.pg_class WHERE oid = $1), d.typnamespace, 'USAGE')), ''), has_not_valid, typarray, typreceive <> 0
FROM typed, LATERAL (SELECT typarray, typreceive, typlen, typnamespace, typname, typtype, typcategory, typelem FROM pg_catalog.pg_type WHERE oid = type AND typtype <> 'd' OFFSET 0) t`

type indexRow struct {
	Name                    string
	IsUnique, IsExclusion   bool
	IsImmediate             bool
	AreNullsDistinct        bool
	IsPlain                 bool // a valid B-tree on columns of the whole table, with default operators and collations
	KeyColumns, ReadColumns []string
	StoredColumns           []string // the key columns and those of INCLUDE, unless the index stores only hashes of long values
	// SearchColumns has a name for each key column, which is empty unless the index can search the column by equality.
	SearchColumns []string
	Options       []int16
	// EqualityColumns lists the key columns in which any two conflicting rows are equal.
	EqualityColumns []string
	HasExpressions  bool
}

// indexesSQL has the parameters of columnsSQL. It omits the indexes of partitions that are attached to an index of their parent.
var indexesSQL = `
SELECT c.relname::text, i.indisunique, i.indisexclusion, i.indimmediate, NOT i.indnullsnotdistinct,
  i.indrelid = $1 AND i.indisvalid AND i.indexprs IS NULL AND i.indpred IS NULL
    AND c.relam = (SELECT oid FROM pg_catalog.pg_am WHERE amname = 'btree')
    AND NOT EXISTS (SELECT FROM generate_series(0, i.indnkeyatts - 1) k
      WHERE NOT (SELECT opcdefault FROM pg_catalog.pg_opclass WHERE oid = i.indclass[k])
        OR i.indcollation[k] <> (SELECT attcollation FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[k])),
  ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute
    WHERE attrelid = i.indrelid AND attnum = ANY (i.indkey[0:i.indnkeyatts - 1])
    ORDER BY pg_catalog.array_position(i.indkey::int2[], attnum)),
  ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum > 0
    AND (attnum = ANY (i.indkey[0:i.indnkeyatts - 1]) OR (i.indexprs IS NOT NULL OR i.indpred IS NOT NULL)
      AND ARRAY[0, attnum]::int2[] && ` + formatReadNumbers("concat(i.indexprs, i.indpred)") + `)),
  ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum = ANY (i.indkey) AND c.relam <> ` + hashOID + `
    AND NOT (c.relam = ` + ginOID + ` AND (SELECT bool_and(opcname IN ('jsonb_ops', 'jsonb_path_ops', 'gin_trgm_ops')) FROM pg_catalog.pg_opclass WHERE oid = ANY (i.indclass)))),
  ARRAY(SELECT coalesce((SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[k] AND attcollation = i.indcollation[k]), '')
    FROM generate_series(0, i.indnkeyatts - 1) k WHERE i.indisvalid AND i.indpred IS NULL AND c.relam IN (` + btreeOID + `, ` + hashOID + `)),
  ARRAY(SELECT unnest(i.indoption)),
  pg_catalog.array_remove(ARRAY(SELECT (SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[k] AND attcollation = i.indcollation[k])
    FROM generate_series(0, i.indnkeyatts - 1) k WHERE CASE WHEN i.indisexclusion
      THEN (SELECT (SELECT oid < 16384 AND oprname = '=' AND oprcanmerge FROM pg_catalog.pg_operator WHERE oid = conexclop[k + 1])
        FROM pg_catalog.pg_constraint WHERE conrelid = i.indrelid AND conindid = i.indexrelid AND contype <> 'f')
      ELSE i.indisunique AND (SELECT opcdefault FROM pg_catalog.pg_opclass WHERE oid = i.indclass[k]) END), NULL),
  i.indexprs IS NOT NULL
FROM pg_catalog.pg_index i, LATERAL (SELECT relname, relam, relispartition FROM pg_catalog.pg_class WHERE oid = i.indexrelid OFFSET 0) c
WHERE i.indrelid = ANY ($2::oid[]) AND (i.indrelid = $1 OR NOT c.relispartition)
ORDER BY i.indisprimary DESC, i.indisreplident DESC, i.indexrelid`

// isInstalledSQL is false if a command examines a subscriber on which no applier of this release has run.
const isInstalledSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE proname = 'list_composite_types'
  AND pronamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout' AND pg_catalog.has_schema_privilege(oid, 'USAGE')))`

// definition holds the subscriber's catalog rows for one table.
type definition struct {
	relation            relationRow
	columns             []columnRow
	indexes             []indexRow
	checks              []checkRow
	partitions          []partitionRow // only if the table is partitioned
	triggers            []triggerRow
	triggerProofs       map[pg.OID]*triggerProof // by function; nil for one without a proof
	memberFingerprints  []fingerprintRow
	fingerprint         int64            // their sum
	typeFingerprints    []fingerprintRow // of the composite types that the columns contain
	partiallyPublished  []memberRow
	guardStatements     []string
	undecidedLeaves     []memberRow
	partitionRecordSQL  string // "" without undecidedLeaves
	defaults            []defaultRow
	ownerCode           []ownerCodeRow
	controllingRoles    []string             // see executorrole.go
	nameDescriptions    []nameDescriptionRow // see names.go
	confinementRole     confinementRole
	executors           map[executorRole]executor
	executorsByRoleName map[string]executor // shared by the definitions that were read together
	database            databaseRow         // read only if canQuery
}

// databaseRow describes the tables that a trigger or default can reach.
type databaseRow struct{ hasDeferrableTriggers, hasPolicies bool }

// readDefinitions returns a definition for each name, whose OID is 0 if the table does not exist. The
// number of round trips does not depend on the number of tables.
func readDefinitions(ctx context.Context, conn *pgx.Conn, names []schema.TableName, lockTimeout time.Duration) ([]*definition, error) {
	definitions := make([]*definition, len(names))
	return definitions, readCatalog(ctx, conn, func() error {
		batch := &pgx.Batch{}
		batch.Queue("SELECT pg_catalog.set_config('lock_timeout', $1, true)", strconv.FormatInt(lockTimeout.Milliseconds(), 10))
		executorsByRoleName := map[string]executor{}
		for index := range names {
			definitions[index] = &definition{executorsByRoleName: executorsByRoleName}
		}
		var isInstalled, hasPartitionRecords, hasNameGuard bool
		batch.Queue(hasNameGuardSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&hasNameGuard) })
		batch.Queue(hasPartitionRecordsSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&hasPartitionRecords) })
		batch.Queue(isInstalledSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&isInstalled) })
		queueRelations(batch, names, func(index int, row relationRow) { definitions[index].relation = row })
		if err := conn.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		batch = &pgx.Batch{}
		queueTableRows(batch, columnsSQL, definitions, func(d *definition) *[]columnRow { return &d.columns })
		queueTableRows(batch, indexesSQL, definitions, func(d *definition) *[]indexRow { return &d.indexes })
		queueTableRows(batch, checksSQL, definitions, func(d *definition) *[]checkRow { return &d.checks })
		queueTableRows(batch, partitionsSQL, definitions, func(d *definition) *[]partitionRow { return selectIf(d.relation.IsPartitioned, &d.partitions) })
		queueTableRows(batch, defaultsSQL, definitions, func(d *definition) *[]defaultRow { return selectIf(d.relation.HasDefaults, &d.defaults) })
		queueTableRows(batch, triggersSQL, definitions, func(d *definition) *[]triggerRow { return selectIf(d.relation.HasTriggers, &d.triggers) })
		queueTableRows(batch, ownerCodeSQL, definitions, func(d *definition) *[]ownerCodeRow {
			return selectIf(d.relation.HasExpressions || d.relation.HasDefaults, &d.ownerCode)
		})
		queueTableRows(batch, nameDescriptionsSQL, definitions, func(d *definition) *[]nameDescriptionRow { return selectIf(hasNameGuard, &d.nameDescriptions) })
		queueTableRows(batch, memberFingerprintsSQL, definitions, func(d *definition) *[]fingerprintRow { return selectIf(isInstalled, &d.memberFingerprints) })
		queueTableRows(batch, typeFingerprintsSQL, definitions, func(d *definition) *[]fingerprintRow {
			return selectIf(isInstalled && d.relation.HasExpressions, &d.typeFingerprints)
		})
		queueTableRows(batch, undecidedLeavesSQL, definitions, func(d *definition) *[]memberRow {
			return selectIf(hasPartitionRecords && d.relation.IsPartitioned, &d.undecidedLeaves)
		})
		queueTableRows(batch, partialPublicationSQL, definitions, func(d *definition) *[]memberRow {
			return selectIf(isInstalled && d.relation.MayBePublished, &d.partiallyPublished)
		})
		if err := conn.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		for index, d := range definitions {
			d.addGuards(names[index])
			d.addControllingRoles(names[index])
			d.addPartitionRecordSQL()
			for _, row := range d.memberFingerprints {
				d.fingerprint += row.Fingerprint + row.IndirectFingerprint
			}
		}
		if err := loadConfinementRoles(ctx, conn, definitions); err != nil {
			return err
		}
		if err := loadDatabaseRow(ctx, conn, definitions); err != nil {
			return err
		}
		if err := loadTriggerProofs(ctx, conn, definitions); err != nil {
			return err
		}
		return loadColumnTypes(ctx, conn, definitions)
	})
}

func loadDatabaseRow(ctx context.Context, conn *pgx.Conn, definitions []*definition) error {
	if !slices.ContainsFunc(definitions, (*definition).canQuery) {
		return nil
	}
	var row databaseRow
	err := conn.QueryRow(ctx, "SELECT "+hasDeferrableTriggersSQL+", EXISTS (SELECT FROM pg_catalog.pg_policy WHERE oid > 0)").
		Scan(&row.hasDeferrableTriggers, &row.hasPolicies)
	for _, d := range definitions {
		d.database = row
	}
	return err
}

// Load reads the subscriber's table for source. The connection must be outside a transaction, and its
// client_encoding that of the names in source. A table that cannot receive the rows yields a *failure.Error.
func Load(ctx context.Context, conn *pgx.Conn, source *schema.Table) (*Table, error) {
	d, err := readDefinition(ctx, conn, source.Name)
	if err == nil {
		err = d.provideWriteExecutors(ctx, conn, source)
	}
	if err != nil {
		return nil, err
	}
	return buildTable(source, d)
}

// Check returns the error of Load for each table, but writes nothing.
func Check(ctx context.Context, conn *pgx.Conn, sources []*schema.Table) (reasons []error, err error) {
	definitions, err := readSourceDefinitions(ctx, conn, sources, 0)
	for index := 0; err == nil && index < len(sources); index++ {
		_, reason := buildTable(sources[index], definitions[index])
		reasons = append(reasons, reason)
	}
	return reasons, err
}

// ListConfinementWarnings returns a warning for each table whose functions a confinement role runs in place of a more privileged owner.
// Only a call shows whether they need other privileges.
func ListConfinementWarnings(ctx context.Context, conn *pgx.Conn, sources []*schema.Table) (warnings []string, err error) {
	definitions, err := readSourceDefinitions(ctx, conn, sources, 0)
	for index, d := range definitions {
		code := d.listWriteCode(sources[index])
		if functions := listFunctions(code); len(functions) > 0 && d.chooseExecutorRole(code, accessRows) == roleConfinement {
			warnings = append(warnings, fmt.Sprintf("writing table %s calls the function %s as the confinement role %s, because %s can add functions to the table; "+
				"the subscription stops if that function needs other privileges", sources[index].Name, functions[0].FunctionName, d.confinementRole.Name, strings.Join(d.controllingRoles, " and ")))
		}
	}
	return warnings, err
}

func readSourceDefinitions(ctx context.Context, conn *pgx.Conn, sources []*schema.Table, lockTimeout time.Duration) ([]*definition, error) {
	names := make([]schema.TableName, len(sources))
	for index, source := range sources {
		names[index] = source.Name
	}
	definitions, err := readDefinitions(ctx, conn, names, lockTimeout)
	if err != nil {
		return nil, fmt.Errorf("read the definitions of %d tables: %w", len(sources), err)
	}
	return definitions, nil
}

func readDefinition(ctx context.Context, conn *pgx.Conn, name schema.TableName) (*definition, error) {
	definitions, err := readDefinitions(ctx, conn, []schema.TableName{name}, 0)
	if err != nil {
		return nil, fmt.Errorf("read the definition of table %s: %w", name, err)
	}
	return definitions[0], nil
}

// Prefetch is Load for several tables, but omits those that cannot receive the rows. It returns none
// if one is locked exclusively, since the holder can be a prepared transaction that awaits its verdict.
func Prefetch(ctx context.Context, conn *pgx.Conn, sources []*schema.Table) (tables []*Table, err error) {
	definitions, err := readSourceDefinitions(ctx, conn, sources, time.Millisecond)
	if sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for index, source := range sources {
		if err := definitions[index].provideWriteExecutors(ctx, conn, source); err != nil {
			return nil, err
		}
		if table, err := buildTable(source, definitions[index]); err == nil {
			tables = append(tables, table)
		}
	}
	return tables, nil
}
