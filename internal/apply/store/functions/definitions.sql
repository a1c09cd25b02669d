-- For each of the relations, a value that changes when DDL changes what target.Load would return. It locks none of them.
CREATE OR REPLACE FUNCTION pgfanout.list_fingerprints(members oid[]) RETURNS TABLE (member_oid oid, fingerprint bigint) LANGUAGE sql STABLE AS $$
    SELECT member, (SELECT sum(pg_catalog.hashtext(member::text || version)) FROM (
        SELECT ((SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = relnamespace), relname, relowner, relpersistence,
            relrowsecurity, relforcerowsecurity)::text FROM pg_catalog.pg_class WHERE oid = member
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0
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
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_rewrite WHERE ev_class = member
        UNION ALL SELECT pg_catalog.concat(xmin, ARRAY(SELECT (SELECT provolatile FROM pg_catalog.pg_proc WHERE oid = refobjid) FROM pg_catalog.pg_depend
            WHERE classid = 'pg_catalog.pg_attrdef'::regclass AND objid = d.oid)) FROM pg_catalog.pg_attrdef d WHERE adrelid = member
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_index WHERE indrelid = member
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_trigger WHERE tgrelid = member
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_inherits WHERE inhparent = member
        UNION ALL SELECT oid::text FROM pg_catalog.pg_statistic_ext WHERE stxrelid = member AND stxexprs IS NOT NULL
        UNION ALL SELECT xmin::text FROM pg_catalog.pg_constraint WHERE conrelid = member) versions(version))
    FROM pg_catalog.unnest(members) member
$$;

-- Fails unless the first element of guard is the sum of the fingerprints of the others. As a volatile function, it takes a new snapshot.
CREATE OR REPLACE FUNCTION pgfanout.require_definition(guard bigint[]) RETURNS boolean LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET enable_memoize = off SET jit = off AS $$
BEGIN
    IF guard[1] IS DISTINCT FROM (SELECT sum(fingerprint)::bigint FROM pgfanout.list_fingerprints(guard[2:]::oid[])) THEN
        RAISE EXCEPTION 'the definition of table % has just changed on the subscriber', guard[2]::regclass USING ERRCODE = 'PF002';
    END IF;
    RETURN true;
END $$;

-- The server evaluates the constraint when it analyzes a statement that has a literal of type guard[].
DO $$ BEGIN
    CREATE DOMAIN pgfanout.guard AS bigint[] CHECK (pgfanout.require_definition(VALUE));
EXCEPTION WHEN duplicate_object THEN
END $$;
