-- These functions let the records of columns survive a dump and restore, which changes OIDs and attnums.

-- Whether the OIDs and attnums in the records are those of this database. The marker, a row of pgfanout.former_columns with
-- source_attnum -8, has the XID that inserted it, and gets another xmin only from a restore.
CREATE OR REPLACE FUNCTION pgfanout.has_current_attnums() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT bool_and(xmin::text = source_oid::text) IS TRUE FROM pgfanout.former_columns WHERE table_oid = 0 AND source_attnum = -8
$$;

-- The present value of pgfanout.column_names.names for those of table_oids that are tables, and for their ancestors. It locks none of them.
CREATE OR REPLACE FUNCTION pgfanout.list_column_names(table_oids oid[]) RETURNS TABLE (member oid, names name[]) LANGUAGE sql STABLE AS $$
    WITH RECURSIVE tables (member) AS (SELECT unnest(table_oids) UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = member)) FROM tables)
    SELECT member, ARRAY(SELECT CASE WHEN NOT attisdropped THEN attname END FROM pg_attribute WHERE attrelid = member AND attnum > 0 ORDER BY attnum)
    FROM tables WHERE (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = member)
$$;

-- Follows DDL in the transaction of an entry, so that every dump has its names. It only inserts rows, and so a prepared transaction locks none.
CREATE OR REPLACE FUNCTION pgfanout.add_column_names(altered_oid oid) RETURNS void LANGUAGE plpgsql SET jit = off AS $$
BEGIN
    INSERT INTO pgfanout.column_names (table_oid, recorded_oid, names) SELECT member, member, names FROM pgfanout.list_column_names(ARRAY[altered_oid]) present
    WHERE names IS DISTINCT FROM (SELECT names FROM pgfanout.column_names WHERE table_oid = member AND recorded_oid = member ORDER BY id + 0 DESC LIMIT 1);
END $$;

-- Follows DDL on the subscriber for the tables of all subscriptions, and deletes the outdated rows.
CREATE OR REPLACE FUNCTION pgfanout.record_column_names() RETURNS void LANGUAGE plpgsql SET jit = off SET enable_seqscan = on AS $$
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    WITH present AS MATERIALIZED (SELECT member, member AS recorded_oid, names FROM pgfanout.list_column_names(ARRAY(
        SELECT table_oid::oid FROM pgfanout.replicated_tables UNION SELECT table_oid FROM pgfanout.owned_objects WHERE table_oid IS NOT NULL))),
    differences AS MATERIALIZED (SELECT id, present.* FROM present FULL JOIN pgfanout.column_names recorded
            ON (member, present.recorded_oid, present.names) = (table_oid::oid, recorded.recorded_oid, recorded.names)
        WHERE (id IS NULL OR member IS NULL) AND (SELECT pgfanout.has_current_attnums())),
    outdated AS (DELETE FROM pgfanout.column_names WHERE id = ANY (ARRAY(
        SELECT id FROM pgfanout.column_names WHERE id = ANY (ARRAY(SELECT id FROM differences)) FOR UPDATE SKIP LOCKED)))
    INSERT INTO pgfanout.column_names (table_oid, recorded_oid, names) SELECT member, recorded_oid, names FROM differences WHERE id IS NULL;
END $$;

-- Whether a store without a marker, which an earlier release has written, is from a dump. A restore loads the records after it has created their
-- table and before it adds the primary key, whereas an applier writes them after both, and pg_upgrade creates both after all rows.
-- REINDEX CONCURRENTLY updates the key's row of pg_constraint, but not that of pg_depend.
CREATE OR REPLACE FUNCTION pgfanout.has_restored_records() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM pgfanout.replicated_columns r, pg_attribute a, pg_constraint k, pg_depend d
        WHERE (attrelid, attname) = (r.tableoid, 'ctid') AND (conrelid, contype) = (r.tableoid, 'p')
            AND (classid, objid, refobjid, refobjsubid) = (k.tableoid, k.oid, r.tableoid, 1) AND recorded_oid = table_oid
            AND (r.xmin::text::int8 - a.xmin::text::int8) & 4294967295 <= (d.xmin::text::int8 - a.xmin::text::int8) & 4294967295)
$$;

-- Gives the records of all subscriptions the OIDs and attnums of a restored database. A table is unbound if its columns or those of an
-- ancestor have changed on the subscriber since the last pgfanout.record_column_names, or if an earlier release has written the dump.
-- Its rows of pgfanout.replicated_columns then get the recorded_oid 0, and its other records are deleted.
CREATE OR REPLACE FUNCTION pgfanout.rebind_restored_columns() RETURNS void LANGUAGE plpgsql
SET jit = off SET enable_seqscan = on SET enable_nestloop = off -- restored tables have no statistics
AS $$
DECLARE
    histories pgfanout.former_columns[];
    creations pgfanout.created_columns[];
    reordered_oids oid[];
BEGIN
    IF pgfanout.has_current_attnums() THEN
        RETURN;
    END IF;
    -- The applier of another subscription can call the function at the same time.
    LOCK pgfanout.column_names IN SHARE ROW EXCLUSIVE MODE;
    IF pgfanout.has_current_attnums() THEN
        RETURN;
    END IF;
    DELETE FROM pgfanout.former_columns WHERE table_oid = 0 AND source_attnum = -8;
    IF FOUND OR pgfanout.has_restored_records() THEN
        reordered_oids := ARRAY(SELECT table_oid FROM (SELECT DISTINCT ON (table_oid) * FROM pgfanout.column_names ORDER BY table_oid, recorded_oid = table_oid, id DESC) latest
            WHERE restored_attnums IS NULL AND array_remove(names, NULL) <@ ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = table_oid));
        -- A dump has the OID of a dropped table as a number, which can be that of another table now.
        WITH RECURSIVE latest AS MATERIALIZED (SELECT DISTINCT ON (table_oid) * FROM pgfanout.column_names ORDER BY table_oid, recorded_oid = table_oid, id DESC),
        unbound (member) AS (SELECT table_oid::oid FROM latest WHERE restored_attnums IS NULL
            UNION SELECT table_oid FROM latest JOIN pgfanout.replicated_columns USING (table_oid, recorded_oid) WHERE attnum > cardinality(names)
            UNION SELECT inhrelid FROM unbound JOIN pg_inherits ON inhparent = member)
        DELETE FROM pgfanout.column_names WHERE id IN (
            SELECT id FROM pgfanout.column_names EXCEPT SELECT id FROM latest WHERE table_oid::oid NOT IN (TABLE unbound));

        -- The attnum -1 stands for a column that the subscriber has dropped.
        UPDATE pgfanout.replicated_columns r SET recorded_oid = CASE WHEN n.id IS NULL THEN 0 ELSE r.table_oid::oid END,
            attnum = CASE WHEN n.id IS NULL THEN r.attnum ELSE coalesce(restored_attnums[r.attnum], -1) END
        FROM pgfanout.replicated_columns source LEFT JOIN pgfanout.column_names n USING (table_oid, recorded_oid)
        WHERE (r.subscription_id, r.table_oid, r.publisher_oid, r.publisher_attnum) = (source.subscription_id, source.table_oid, source.publisher_oid, source.publisher_attnum);

        -- For the negative values of source_attnum, see store.SourceExpression. A rewrite request (-1 and -2) describes files.
        WITH removed AS (DELETE FROM pgfanout.former_columns WHERE table_oid <> 0 RETURNING *)
        SELECT array_agg(ROW(n.table_oid, new_attnum, name, is_dropped, is_discardable, is_readable, source_attnum, new_source_oid)::pgfanout.former_columns) INTO histories
        FROM removed JOIN pgfanout.column_names n ON recorded_oid = removed.table_oid, LATERAL (SELECT CASE attnum WHEN 0 THEN attnum ELSE restored_attnums[attnum] END,
            CASE WHEN source_attnum IN (-3, -5) THEN restored_attnums[source_oid::int]::int::oid
                WHEN source_attnum = -7 THEN (SELECT max(restored)::int::oid FROM unnest(restored_attnums[:source_oid::int]) restored)
                ELSE source_oid END) translated (new_attnum, new_source_oid)
        WHERE new_attnum IS NOT NULL AND (source_attnum IS NULL OR source_attnum NOT IN (-1, -2) AND new_source_oid IS NOT NULL);
        INSERT INTO pgfanout.former_columns SELECT * FROM unnest(histories);

        WITH removed AS (DELETE FROM pgfanout.created_columns WHERE true RETURNING *)
        SELECT array_agg(ROW(n.table_oid, restored_attnums[attnum])::pgfanout.created_columns) INTO creations
        FROM removed JOIN pgfanout.column_names n ON recorded_oid = removed.table_oid WHERE restored_attnums[attnum] IS NOT NULL;
        INSERT INTO pgfanout.created_columns SELECT * FROM unnest(creations);

        DELETE FROM pgfanout.source_enums WHERE true;
        DELETE FROM pgfanout.column_names WHERE true;
        -- See store.MarkerReordered and store.MarkerUnverified.
        INSERT INTO pgfanout.former_columns (table_oid, attnum, source_attnum, source_oid) SELECT unnest(reordered_oids), 0, -10, 0;
    ELSE
        INSERT INTO pgfanout.former_columns (table_oid, attnum, source_attnum, source_oid)
        SELECT table_oid, 0, -9, 0 FROM pgfanout.replicated_columns WHERE recorded_oid = table_oid GROUP BY 1;
    END IF;
    INSERT INTO pgfanout.former_columns (table_oid, attnum, source_attnum, source_oid) VALUES (0, 0, -8, pg_current_xact_id()::xid::text::oid);
END $$;

-- Makes a table unbound, for an operator. An applier then matches its columns by name.
CREATE OR REPLACE FUNCTION pgfanout.unbind_columns(unbound regclass) RETURNS void LANGUAGE sql AS $$
    UPDATE pgfanout.replicated_columns SET recorded_oid = 0 WHERE table_oid = unbound;
    DELETE FROM pgfanout.former_columns WHERE table_oid = unbound;
    DELETE FROM pgfanout.created_columns WHERE table_oid = unbound;
    DELETE FROM pgfanout.source_enums WHERE table_oid = unbound;
$$;
