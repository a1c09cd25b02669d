-- These functions let transactions that fire a trigger share a batch; see target/triggerproof.go.

-- The relations that the names can denote. An empty schema name stands for any search_path.
CREATE OR REPLACE FUNCTION pgfanout.list_named_relations(schema_names name[], relation_names name[]) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    SELECT relation_oid FROM pg_catalog.generate_subscripts(relation_names, 1) number, LATERAL (
        SELECT oid FROM pg_catalog.pg_class WHERE relname = relation_names[number] AND relpersistence <> 't'
            AND (schema_names[number] = '' OR relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = schema_names[number])) OFFSET 0) named(relation_oid)
$$;

-- Returns a value that changes with the trigger function, or with any object that its source can use.
CREATE OR REPLACE FUNCTION pgfanout.hash_trigger_objects(function_oid oid, function_names name[], schema_names name[], relation_names name[]) RETURNS bigint
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    hash bigint := (SELECT sum(hashtextextended(xmin::text, oid::bigint) >> 24) FROM (
        SELECT oid, xmin FROM pg_proc WHERE oid = function_oid
        UNION ALL SELECT oid, xmin FROM pg_proc WHERE proname = ANY (function_names) AND (oid >= 16384) IS TRUE
        UNION ALL SELECT oid, xmin FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT oid, xmin FROM pg_cast WHERE oid >= 16384) versions);
BEGIN
    IF cardinality(relation_names) = 0 THEN
        RETURN hash;
    END IF;
    RETURN hash + (SELECT coalesce(sum(hashtextextended(version, relation::bigint) >> 24), 0) FROM pgfanout.list_named_relations(schema_names, relation_names) relation, LATERAL (
        SELECT concat(relhasrules, relrowsecurity, relhassubclass) FROM pg_class WHERE oid = relation
        UNION ALL SELECT xmin::text FROM pg_attribute WHERE attrelid = relation AND attnum > 0
        UNION ALL SELECT xmin::text FROM pg_attrdef WHERE adrelid = relation
        UNION ALL SELECT xmin::text FROM pg_trigger WHERE tgrelid = relation
        UNION ALL SELECT xmin::text FROM pg_inherits WHERE inhrelid = relation
        UNION ALL SELECT 'replicated' FROM pgfanout.replicated_tables WHERE table_oid::oid = relation) versions(version));
END $$;

-- Fails like a guard unless the actual result of hash_trigger_objects is the expected one.
CREATE OR REPLACE FUNCTION pgfanout.require_trigger_hash(function_oid oid, expected bigint, actual bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF actual IS DISTINCT FROM expected THEN
        RAISE EXCEPTION 'trigger function %, or an object that it uses, has just changed on the subscriber', function_oid::pg_catalog.regproc USING ERRCODE = 'PF002';
    END IF;
END $$;
