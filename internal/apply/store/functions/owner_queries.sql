-- Whether planning a query of a table can call a user-defined function that is not written in C.
CREATE OR REPLACE FUNCTION pgfanout.has_planned_code(queried regclass) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE tree (member) AS (SELECT queried::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
    SELECT EXISTS (SELECT FROM tree, LATERAL (SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = member
        UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = member UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = member AND contype = 'c'
        UNION ALL SELECT 'pg_class'::regclass, partrelid FROM pg_partitioned_table WHERE partrelid = member AND partexprs IS NOT NULL OFFSET 0) objects (class, id)
        WHERE EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = id AND CASE refclassid
            WHEN 'pg_type'::regclass THEN (SELECT typtype NOT IN ('b', 'e') FROM pg_type WHERE oid = (SELECT coalesce(nullif(typelem, 0), oid) FROM pg_type WHERE oid = refobjid))
            WHEN 'pg_proc'::regclass THEN (SELECT prolang NOT IN (12, 13) FROM pg_proc WHERE oid = refobjid)
            WHEN 'pg_operator'::regclass THEN (SELECT prolang NOT IN (12, 13) FROM pg_proc WHERE oid = (SELECT oprcode FROM pg_operator WHERE oid = refobjid)) END))
$$;

-- Whether a query of a table returns a row. It uses query_as_owner, and keeps no lock. If the owner has no executor or may not
-- read all rows, the applier's role does, unless has_planned_code; without an executor the result is then true.
CREATE OR REPLACE FUNCTION pgfanout.has_matching_rows(queried regclass, query text) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    result bigint;
BEGIN
    query := 'SELECT pg_catalog.count(*) WHERE EXISTS (' || query || ')';
    BEGIN
        IF pg_has_role((SELECT relowner FROM pg_class WHERE oid = queried), current_user, 'USAGE') AND pgfanout.has_planned_code(queried) THEN
            result := pgfanout.execute_with_user_search_path(query, true);
        ELSE
            result := pgfanout.query_as_owner(queried, query);
        END IF;
    EXCEPTION WHEN insufficient_privilege THEN
        IF pgfanout.has_planned_code(queried) THEN RAISE; END IF;
    END;
    PERFORM pgfanout.lock_definition(queried) WHERE result IS NULL;
    IF result IS NULL AND NOT pgfanout.has_planned_code(queried) THEN
        EXECUTE query INTO result;
    END IF;
    RAISE SQLSTATE 'PF100' USING MESSAGE = 'release the locks';
EXCEPTION WHEN SQLSTATE 'PF100' THEN
    RETURN result IS DISTINCT FROM 0;
END $$;

-- Executes a statement during which the owner of source may insert into destination.
CREATE OR REPLACE FUNCTION pgfanout.execute_transfer(source regclass, destination regclass, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    grantee constant regrole := (SELECT relowner FROM pg_class WHERE oid = source AND NOT has_table_privilege(relowner, destination, 'INSERT'));
BEGIN
    EXECUTE CASE WHEN grantee IS NULL THEN statement ELSE format('GRANT INSERT ON %s TO %s; %s; REVOKE INSERT ON %1$s FROM %2$s', destination, grantee, statement) END;
END $$;
