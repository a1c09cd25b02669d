-- Covers the objects that most tables lack. As a part of list_fingerprints, these scans would be initialized for every table.
CREATE OR REPLACE FUNCTION pgfanout.hash_optional_objects(member oid) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT sum(pg_catalog.hashtext(xmin::text)) FROM (
        SELECT xmin FROM pg_catalog.pg_rewrite WHERE ev_class = member
        UNION ALL SELECT xmin FROM pg_catalog.pg_trigger WHERE tgrelid = member
        UNION ALL SELECT xmin FROM pg_catalog.pg_inherits WHERE inhparent = member
            AND (SELECT relkind = 'p' FROM pg_catalog.pg_class WHERE oid = member) -- a statement on a hypertable can create a child
        UNION ALL SELECT xmin FROM pg_catalog.pg_constraint WHERE conrelid = member AND contype = 'c') versions);
END $$;

-- Whether a publication of this database that omits an action may contain the table. Its subscribers would miss merged changes.
CREATE OR REPLACE FUNCTION pgfanout.is_partially_published(member oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (WITH RECURSIVE related(relid) AS (SELECT member UNION
            SELECT pg_catalog.unnest(ARRAY(SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = relid)) FROM related)
        SELECT FROM pg_catalog.pg_publication p WHERE oid > 0 AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate) AND (puballtables
            OR EXISTS (SELECT FROM pg_catalog.pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (ARRAY(TABLE related)))
            OR EXISTS (SELECT FROM pg_catalog.pg_publication_namespace WHERE pnpubid = p.oid
                AND pnnspid = ANY (ARRAY(SELECT relnamespace FROM pg_catalog.pg_class WHERE oid = ANY (ARRAY(TABLE related)))))));
END $$;

-- The relations of the composite types that the columns of a table contain.
CREATE OR REPLACE FUNCTION pgfanout.list_composite_types(member oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(WITH RECURSIVE contained(type, relid) AS (SELECT atttypid, 0::oid FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0 AND atttypid >= 16384
        UNION SELECT part.* FROM contained, LATERAL (SELECT greatest(typelem, typbasetype), typrelid FROM pg_catalog.pg_type WHERE oid = type
            UNION ALL SELECT rngsubtype, 0 FROM pg_catalog.pg_range WHERE rngtypid = type
            UNION ALL SELECT rngtypid, 0 FROM pg_catalog.pg_range WHERE rngmultitypid = type
            UNION ALL SELECT atttypid, 0 FROM pg_catalog.pg_attribute WHERE attrelid = relid AND attnum > 0 AND atttypid >= 16384) part)
        SELECT relid FROM contained WHERE relid <> 0);
END $$;

-- For each of the relations, two values of which one changes when DDL changes what target.Load would return. It locks no relation.
-- indirect_fingerprint covers the DDL that discards no plan of the relation, or does not affect its rows. A guard does not compute it.
CREATE OR REPLACE FUNCTION pgfanout.list_fingerprints(members oid[]) RETURNS TABLE (member_oid oid, fingerprint bigint, indirect_fingerprint bigint)
LANGUAGE sql STABLE AS $$
    SELECT member, (SELECT sum(pg_catalog.hashtextextended(version, member::bigint) >> 32)::bigint FROM (
        SELECT pg_catalog.concat(relnamespace::regnamespace, '.', relname, '.', relowner, relpersistence, relrowsecurity, relforcerowsecurity, nullif(relispartition, false),
            CASE WHEN EXISTS (SELECT FROM pg_catalog.pg_publication WHERE oid > 0 AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate))
                THEN nullif(pgfanout.is_partially_published(member), false)::int END,
            CASE WHEN relhasrules OR relhastriggers OR relhassubclass OR relchecks > 0 THEN pgfanout.hash_optional_objects(member) END)
            FROM pg_catalog.pg_class WHERE oid = member
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_index WHERE indrelid = member
        UNION ALL SELECT oid::text FROM pg_catalog.pg_statistic_ext WHERE stxrelid = member AND stxexprs IS NOT NULL) versions(version)),
    (SELECT coalesce(sum(pg_catalog.hashtext(version)), 0) FROM (
        SELECT xmin::text FROM pg_catalog.pg_constraint WHERE conrelid = member
        -- The fields, defaults, constraints and casts of all types that the columns contain.
        UNION ALL SELECT pg_catalog.unnest(ARRAY(WITH RECURSIVE contained(type, version) AS (SELECT atttypid, NULL::text UNION ALL
                SELECT part.* FROM contained, LATERAL (
                    SELECT greatest(typelem, typbasetype), typdefault COLLATE "default" FROM pg_catalog.pg_type WHERE oid = type
                    UNION ALL SELECT rngsubtype, NULL FROM pg_catalog.pg_range WHERE rngtypid = type
                    UNION ALL SELECT rngtypid, NULL FROM pg_catalog.pg_range WHERE rngmultitypid = type
                    UNION ALL SELECT 0, oid::text FROM pg_catalog.pg_constraint WHERE contypid = type
                    UNION ALL SELECT 0, oid::text FROM pg_catalog.pg_cast WHERE castsource = 'pg_catalog.text'::regtype AND casttarget = type
                    UNION ALL SELECT atttypid, xmin::text FROM pg_catalog.pg_attribute
                        WHERE attrelid = (SELECT typrelid FROM pg_catalog.pg_type WHERE oid = type) AND attnum > 0) part WHERE type >= 16384)
            SELECT version FROM contained)) FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0 AND atttypid >= 16384
        UNION ALL SELECT pg_catalog.concat(xmin, ARRAY(SELECT (SELECT provolatile FROM pg_catalog.pg_proc WHERE oid = refobjid) FROM pg_catalog.pg_depend
            WHERE classid = 'pg_catalog.pg_attrdef'::regclass AND objid = d.oid)) FROM pg_catalog.pg_attrdef d WHERE adrelid = member) versions(version))
    FROM pg_catalog.unnest(members) member
$$;

-- Fails unless the first element of guard is the sum of the fingerprints of the others. As a volatile function, it takes a new snapshot.
-- A prepared transaction must keep no lock on a catalog: its verdict would wait behind a VACUUM FULL that waits for it.
CREATE OR REPLACE FUNCTION pgfanout.require_definition(guard bigint[]) RETURNS boolean LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET enable_memoize = off SET jit = off
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF guard[1] IS DISTINCT FROM (SELECT sum(fingerprint)::bigint FROM pgfanout.list_fingerprints(guard[2:]::oid[])) THEN
        RAISE EXCEPTION 'the definition of table % has just changed on the subscriber', guard[2]::regclass USING ERRCODE = 'PF002';
    END IF;
    RAISE EXCEPTION 'release the locks on the catalogs';
EXCEPTION WHEN raise_exception THEN
    RETURN true;
END $$;

-- The server evaluates the constraint when it analyzes a statement that has a literal of type guard[].
DO $$ BEGIN
    CREATE DOMAIN pgfanout.guard AS bigint[] CHECK (pgfanout.require_definition(VALUE));
EXCEPTION WHEN duplicate_object THEN
END $$;
