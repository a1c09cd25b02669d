-- These functions keep a TRUNCATE or a rewrite from removing more or fewer rows than on the publisher.

-- The leaf partitions or inheritance children of a table at any level, each with the transaction that has put it below that table.
CREATE OR REPLACE FUNCTION pgfanout.list_descendants(root regclass) RETURNS TABLE (member regclass, attachment_xid xid) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    members regclass[];
    xids xid[];
BEGIN
    WITH RECURSIVE tree (child_oid, link_xid) AS (SELECT inhrelid, xmin FROM pg_inherits WHERE inhparent = root
        UNION ALL SELECT child.* FROM tree, LATERAL (SELECT inhrelid, CASE WHEN age(xmin) < age(link_xid) THEN xmin ELSE link_xid END
            FROM pg_inherits WHERE inhparent = child_oid OFFSET 0) child)
    SELECT array_agg(child_oid), array_agg(link_xid) INTO members, xids FROM tree WHERE (SELECT relkind = 'r' FROM pg_class WHERE oid = child_oid);
    RAISE EXCEPTION 'release the locks on the catalogs, which a prepared transaction would keep';
EXCEPTION WHEN raise_exception THEN
    RETURN QUERY SELECT * FROM unnest(members, xids);
END $$;

CREATE OR REPLACE FUNCTION pgfanout.raise_table_failure(code text, failed regclass, cause text, repair_sql text) RETURNS boolean LANGUAGE sql
SET search_path = pg_catalog, pg_temp AS $$
    SELECT pgfanout.raise_failure(code, (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname, cause, repair_sql) FROM pg_class WHERE oid = failed
$$;

-- Precedes a TRUNCATE.
CREATE OR REPLACE FUNCTION pgfanout.require_no_retained_rows(truncated regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    retained text;
    has_rows boolean := true;
BEGIN
    BEGIN
        retained := (SELECT pg_catalog.string_agg('(' || condition || ')', ' OR ') FROM pgfanout.retained_rows WHERE table_oid = truncated);
        RAISE EXCEPTION 'release the lock, which a prepared transaction would keep';
    EXCEPTION WHEN raise_exception THEN
    END;
    IF retained IS NULL THEN RETURN; END IF;
    BEGIN
        has_rows := pgfanout.has_matching_rows(truncated, 'SELECT FROM ' || CASE WHEN pg_catalog.pg_partition_root(truncated) IS NULL THEN 'ONLY ' ELSE '' END || truncated::text
            || ' WHERE ' || retained);
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN -- a column or a label of a condition has changed
    END;
    PERFORM pgfanout.raise_table_failure('retained_rows', truncated, 'it was truncated, and has kept the rows of removed partitions, or was adopted with rows that may be the subscriber''s own',
        'DELETE FROM pgfanout.retained_rows WHERE table_oid = ' || truncated::oid) WHERE has_rows;
END $$;

-- Follows the TRUNCATE of a table with a BEFORE INSERT trigger.
CREATE OR REPLACE FUNCTION pgfanout.require_no_routed_rows(truncated regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    local_children constant oid[] := ARRAY(SELECT member FROM pgfanout.list_descendants(truncated) WHERE member NOT IN (SELECT table_oid FROM pgfanout.replicated_tables));
    has_rows boolean;
BEGIN
    IF local_children = '{}' THEN RETURN; END IF;
    has_rows := pgfanout.has_matching_rows(truncated, pg_catalog.format('SELECT FROM %s WHERE tableoid = ANY (%L)', truncated, local_children));
    PERFORM pgfanout.raise_table_failure('routed_rows', truncated,
        'it was truncated, but a trigger may have moved its rows to inheritance children, and no TRUNCATE trigger has emptied those', '') WHERE has_rows;
END $$;

-- Follows a DELETE in place of a TRUNCATE, and fails if that would have. Each foreign key has a trigger on the referenced table.
CREATE OR REPLACE FUNCTION pgfanout.require_no_referencing_rows(members oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    referencing regclass;
    has_rows boolean;
BEGIN
    FOR referencing IN SELECT DISTINCT tgconstrrelid FROM pg_catalog.pg_trigger
        WHERE tgrelid = ANY (members) AND tgrelid = (SELECT confrelid FROM pg_catalog.pg_constraint WHERE oid = tgconstraint)
    LOOP
        has_rows := pgfanout.has_matching_rows(referencing, 'SELECT FROM ' || referencing::text);
        PERFORM pgfanout.raise_conflict(pg_catalog.format('table %s has rows and a foreign key to a truncated table', referencing)) WHERE has_rows;
    END LOOP;
END $$;
