-- The record of a table that counts, or NULL.
CREATE OR REPLACE FUNCTION pgfanout.get_ownership(own_id bigint, checked regclass) RETURNS pgfanout.owned_objects LANGUAGE sql STABLE AS $$
    SELECT * FROM (SELECT * FROM pgfanout.owned_objects WHERE subscription_id = own_id AND table_oid = checked OFFSET 0) records ORDER BY id DESC LIMIT 1
$$;

-- Whether a retired table has a row version that is not known to precede its retirement. A frozen row of an earlier
-- XID epoch can count as one, and without a valid row in retirement_writers every row does.
CREATE OR REPLACE FUNCTION pgfanout.has_later_rows(own_id bigint, checked regclass) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    retired_xid bigint := (SELECT xid::text FROM pgfanout.get_ownership(own_id, checked) WHERE state = 'retired');
    is_time_known boolean;
    running_xids xid[];
BEGIN
    IF retired_xid IS NULL OR retired_xid = pg_current_xact_id_if_assigned()::text::bigint THEN
        RETURN false;
    END IF;
    SELECT pg_catalog.count(*) > 0, pg_catalog.array_agg(writer_xid) INTO is_time_known, running_xids
    FROM pgfanout.retirement_writers w LEFT JOIN pg_catalog.unnest(writer_xids) writer_xid ON true WHERE w.xid = retired_xid::text::xid8 AND w.xmin = insert_xid::xid;
    -- The record's own subtransaction follows those in which the applier has written rows.
    retired_xid := retired_xid + (SELECT (xmin::text::bigint - retired_xid) & 4294967295 FROM pgfanout.owned_objects
        WHERE subscription_id = own_id AND table_oid = checked ORDER BY id + 0 DESC LIMIT 1);
    RETURN pgfanout.has_matching_rows(checked, format('SELECT FROM %s WHERE NOT %L OR (xmin::text::bigint - %L) & 4294967295 BETWEEN 1 AND %L AND xmin <> ALL (%L) OR xmin = ANY (%L)',
        checked, is_time_known, retired_xid, abs(pg_snapshot_xmax(pg_current_snapshot())::text::bigint - retired_xid),
        ARRAY(SELECT xmin FROM pgfanout.resent_transactions r WHERE subscription_id = own_id AND r.xid::text::bigint > retired_xid AND xmin = r.xid::xid), running_xids));
END $$;

-- Deletes the records of dropped objects. A dump has their OIDs as numbers, which identify other objects after a restore.
-- Those of a table stay until check_leaf_files has forgotten it.
CREATE OR REPLACE FUNCTION pgfanout.delete_dangling_records(own_id bigint) RETURNS void LANGUAGE sql
SET search_path = pg_catalog, pg_temp SET enable_seqscan = on SET jit = off AS $$
    WITH dangling AS MATERIALIZED (SELECT table_oid FROM (SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = own_id
                UNION SELECT table_oid FROM pgfanout.owned_objects WHERE subscription_id = own_id AND table_oid IS NOT NULL
                UNION TABLE pgfanout.accepted_partitions UNION TABLE pgfanout.shared_partitions UNION TABLE pgfanout.unrecorded_partitions UNION TABLE pgfanout.followed_children) r
            WHERE CASE WHEN (SELECT true FROM pg_class WHERE oid = r.table_oid) THEN false
                ELSE NOT EXISTS (SELECT FROM pgfanout.leaf_files WHERE subscription_id = own_id AND recorded_oid = r.table_oid) END),
        tables AS (DELETE FROM pgfanout.replicated_tables WHERE subscription_id = own_id AND table_oid = ANY (ARRAY(TABLE dangling))),
        children AS (DELETE FROM pgfanout.followed_children WHERE table_oid = ANY (ARRAY(TABLE dangling))),
        detached AS (DELETE FROM pgfanout.detached_partitions
            WHERE (SELECT true FROM pg_class WHERE oid = table_oid) IS NULL OR (SELECT true FROM pg_class WHERE oid = parent_oid) IS NULL),
        accepted AS (DELETE FROM pgfanout.accepted_partitions WHERE table_oid = ANY (ARRAY(TABLE dangling))),
        departures AS (DELETE FROM pgfanout.departures WHERE NOT EXISTS (SELECT FROM pgfanout.owned_objects WHERE id = ownership_id)),
        types AS (DELETE FROM pgfanout.source_types WHERE subscription_id = own_id AND (SELECT true FROM pg_type WHERE oid = type_oid) IS NULL),
        shared AS (DELETE FROM pgfanout.shared_partitions WHERE table_oid = ANY (ARRAY(TABLE dangling))),
        unproven AS (DELETE FROM pgfanout.unproven_partitions WHERE table_oid = ANY (ARRAY(TABLE dangling))),
        unrecorded AS (DELETE FROM pgfanout.unrecorded_partitions u WHERE table_oid = ANY (ARRAY(TABLE dangling))
            -- An earlier prepared transaction may have created the table.
            AND NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database() AND age(transaction) > age(u.xmin)))
    DELETE FROM pgfanout.owned_objects WHERE subscription_id = own_id
        AND (table_oid = ANY (ARRAY(TABLE dangling)) OR type_oid IS NOT NULL AND (SELECT true FROM pg_type WHERE oid = type_oid) IS NULL)
$$;

-- CREATE EXTENSION for an operator. WAL does not show which tables belong to an extension, so an applier creates
-- them as ordinary ones. Their rows and records move to the extension's tables.
CREATE OR REPLACE FUNCTION pgfanout.create_extension(extension_name name, namespace_name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    message text;
    occupant record;
    records regclass;
    columns text;
    moved_names text[] := '{}';
    moved_tables regclass[] := '{}';
BEGIN
    EXECUTE format('CREATE SCHEMA IF NOT EXISTS %I', namespace_name);
    LOOP
        BEGIN
            EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I SCHEMA %I CASCADE', extension_name, namespace_name);
            EXIT;
        EXCEPTION WHEN duplicate_table THEN
            -- The error has no field for the name.
            GET STACKED DIAGNOSTICS message = MESSAGE_TEXT;
            SELECT oid::regclass AS table_oid, format('%s.%I', relnamespace::regnamespace, relname) AS name INTO occupant FROM pg_class
            WHERE oid IN (SELECT table_oid FROM pgfanout.replicated_tables) AND oid <> ALL (moved_tables::oid[]) AND strpos(message, relname) > 0
            ORDER BY length(relname) DESC, relnamespace <> to_regnamespace(quote_ident(namespace_name)) LIMIT 1;
            IF NOT FOUND THEN
                RAISE;
            END IF;
            moved_names := moved_names || occupant.name;
            moved_tables := moved_tables || occupant.table_oid;
            EXECUTE format('ALTER TABLE %s RENAME TO pgfanout_renamed_%s', occupant.name, occupant.table_oid::oid);
        END;
    END LOOP;
    FOR occupant IN SELECT table_oid, name::regclass AS successor FROM unnest(moved_tables, moved_names) moved (table_oid, name) LOOP
        columns := (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = occupant.table_oid AND attnum > 0 AND NOT attisdropped);
        EXECUTE format('DELETE FROM %s WHERE true; INSERT INTO %1$s (%s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM %s', occupant.successor, columns, occupant.table_oid);
        DELETE FROM pgfanout.replicated_columns WHERE table_oid = occupant.table_oid;
        FOREACH records IN ARRAY '{pgfanout.replicated_tables, pgfanout.partially_published_tables, pgfanout.owned_objects}'::regclass[] LOOP
            EXECUTE format('UPDATE %s SET table_oid = $1 WHERE table_oid = $2', records) USING occupant.successor, occupant.table_oid;
        END LOOP;
        EXECUTE format('DROP TABLE %s', occupant.table_oid);
    END LOOP;
END $$;
