-- These functions replace an empty table by a staging table that has the same definition.

-- Returns NULL if the role may drop the table, and nothing would be lost with it that a swap does not restore. Otherwise it returns the reason.
-- With allows_dependents, the table may have those of pgfanout.list_restorable_dependents, and may be a partition.
CREATE OR REPLACE FUNCTION pgfanout.find_swap_obstacle(table_oid oid, allows_dependents boolean) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    t constant pg_class := (SELECT c FROM pg_class c WHERE oid = find_swap_obstacle.table_oid);
    allows_partition constant boolean := allows_dependents AND t.relispartition;
BEGIN
    IF t.relkind IS DISTINCT FROM 'r' THEN
        RETURN 'it is partitioned';
    -- ALTER TABLE ... OWNER TO checks the privilege of the new owner, unless a superuser runs it.
    ELSIF NOT (pg_has_role(t.relowner, 'USAGE') AND (current_setting('is_superuser')::boolean OR has_schema_privilege(t.relowner, t.relnamespace, 'CREATE'))) THEN
        RETURN 'the role does not own it, or its owner lacks CREATE on its schema';
    ELSIF EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled IN ('R', 'A')) THEN
        RETURN 'the database has an event trigger that is enabled for replicas';
    -- A publication would not send the staged rows.
    ELSIF pgfanout.is_staging_published() OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnnspid = t.relnamespace)
        OR EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = t.oid)
    THEN
        RETURN 'a publication or a built-in subscription of the subscriber contains it';
    ELSIF EXISTS (SELECT FROM pg_seclabel WHERE objoid = t.oid) THEN
        RETURN 'it has a security label';
    ELSIF (SELECT typacl IS NOT NULL OR obj_description(oid, 'pg_type') IS NOT NULL FROM pg_type WHERE oid = t.reltype) THEN
        RETURN 'its row type has privileges or a comment';
    ELSIF EXISTS (SELECT FROM pgfanout.lowered_fillfactors l WHERE l.table_oid = t.oid) THEN -- the new table would keep it
        RETURN 'an applier has lowered its fillfactor';
    -- Such an expression is valid only for this table.
    ELSIF EXISTS (SELECT FROM (SELECT conbin::text FROM pg_constraint WHERE conrelid = t.oid UNION ALL SELECT adbin::text FROM pg_attrdef WHERE adrelid = t.oid
        UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = t.oid) expressions(tree) WHERE tree ~ ':varattno (0|-)')
    THEN
        RETURN 'one of its expressions reads the whole row or a system column';
    END IF;
    RETURN coalesce(CASE WHEN allows_partition THEN pgfanout.find_attachment_obstacle(t.oid) END,
        (SELECT 'it depends on ' || pg_describe_object(refclassid, refobjid, 0) FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND objid = t.oid AND objsubid = 0 AND refclassid <> 'pg_namespace'::regclass
                AND NOT (allows_partition AND refclassid = 'pg_class'::regclass) LIMIT 1),
        (SELECT pg_describe_object(classid, objid, 0) || ' uses its row type' FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype <> 'i'
            AND refobjid = ANY (ARRAY[t.reltype, (SELECT typarray FROM pg_type WHERE oid = t.reltype)]) LIMIT 1),
        (SELECT pg_describe_object(classid, objid, 0) || ' cannot be restored' FROM (
            SELECT classid, pgfanout.get_root_object(classid, objid) AS objid FROM pg_depend d WHERE refclassid = 'pg_class'::regclass AND refobjid = t.oid AND CASE classid
                WHEN 'pg_type'::regclass THEN objid = t.reltype
                WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid = t.oid AND (d.refobjsubid > 0) FROM pg_attrdef WHERE oid = objid)
                WHEN 'pg_constraint'::regclass THEN (SELECT conrelid = t.oid AND contype IN ('c', 'n', 'p', 'u') FROM pg_constraint WHERE oid = objid)
                WHEN 'pg_trigger'::regclass THEN (SELECT allows_partition AND tgparentid <> 0 AND tgenabled IN ('O', 'D') FROM pg_trigger WHERE oid = objid)
                WHEN 'pg_class'::regclass THEN (SELECT relkind IN ('i', 't') OR relkind = 'S'
                    AND (deptype = 'a' OR relacl IS NULL AND obj_description(oid, 'pg_class') IS NULL) FROM pg_class WHERE oid = objid)
                END IS NOT TRUE
            EXCEPT SELECT class_oid, object_oid FROM pgfanout.list_restorable_dependents(ARRAY[t.oid]) WHERE allows_dependents) dependents LIMIT 1),
        (SELECT format('index %s cannot be built again', indexrelid::regclass) FROM pg_index WHERE indrelid = t.oid
            AND indexrelid NOT IN (SELECT index_oid FROM pgfanout.list_rebuildable_indexes(t.oid, allows_dependents)) LIMIT 1));
END $$;

-- Returns the WITH clause of a table or view, or NULL.
CREATE OR REPLACE FUNCTION pgfanout.format_options(relation_oid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT 'WITH (' || string_agg(format('%I = %L', option_name, option_value), ', ') || ')' FROM pg_class, pg_options_to_table(reloptions) WHERE oid = relation_oid
$$;

-- Creates a staging table that is LIKE a table with dropped columns, and has the same column numbers, to which the store's records refer.
-- LIKE omits those columns, but takes the positions of a parent's. It returns false if the table has a column that the server cannot merge so.
CREATE OR REPLACE FUNCTION pgfanout.create_with_dropped_columns(old_table regclass, staging_name name, like_clause text) RETURNS boolean LANGUAGE plpgsql
SET client_min_messages = warning AS $$
DECLARE
    staging_table constant text := format('pgfanout.%I', staging_name);
    parent constant text := format('pgfanout.%I', staging_name || '_parent');
    select_list text;
    removals text;
BEGIN
    SELECT string_agg(format(CASE WHEN attisdropped THEN 'true AS %I' ELSE '%I' END, column_name), ', ' ORDER BY attnum),
        string_agg(format(', DROP COLUMN %I', column_name), '') FILTER (WHERE attisdropped) INTO select_list, removals
    FROM pg_attribute, LATERAL (SELECT CASE WHEN attisdropped THEN staging_name || '_' || attnum ELSE attname END) names (column_name) WHERE attrelid = old_table AND attnum > 0;
    IF removals IS NULL THEN RETURN false; END IF;
    EXECUTE format('CREATE TABLE %s AS SELECT %s FROM %s WITH NO DATA', parent, select_list, old_table);
    PERFORM pgfanout.create_staging_table(staging_table, format('%s INHERITS (%s) %s', like_clause, parent, pgfanout.format_options(old_table)));
    EXECUTE format('ALTER TABLE %s NO INHERIT %s; ALTER TABLE %1$s %3$s; DROP TABLE %2$s', staging_table, parent, substr(removals, 2));
    RETURN true;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR feature_not_supported THEN -- a generated column, or another storage than the type's
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION pgfanout.create_replacement(old_table regclass, staging_name name) RETURNS void LANGUAGE plpgsql
SET default_tablespace = '' AS $$
DECLARE
    like_clause constant text := format('(LIKE %s INCLUDING ALL EXCLUDING INDEXES)', old_table);
    statement text;
BEGIN
    IF NOT pgfanout.create_with_dropped_columns(old_table, staging_name, like_clause) THEN
        PERFORM pgfanout.create_staging_table(format('pgfanout.%I', staging_name), concat_ws(' ', like_clause, pgfanout.format_options(old_table)));
    END IF;
    -- LIKE gives every identity sequence the type bigint.
    FOR statement IN SELECT format('ALTER SEQUENCE %s AS %s MINVALUE %s MAXVALUE %s',
            pg_get_serial_sequence(format('pgfanout.%I', staging_name), attname), seqtypid::regtype, seqmin, seqmax)
        FROM pg_attribute JOIN pg_depend ON (refclassid, refobjid, refobjsubid, classid, deptype) = ('pg_class'::regclass, attrelid, attnum, 'pg_class'::regclass, 'i')
            JOIN pg_sequence ON seqrelid = objid
        WHERE attrelid = old_table
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- The properties of a table that its replacement must already have.
CREATE OR REPLACE FUNCTION pgfanout.describe_table(table_oid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT ROW(relam, reltablespace, relpersistence, relforcerowsecurity, nullif(array_remove(reloptions, 'autovacuum_enabled=false'), '{}'),
        (SELECT reloptions FROM pg_class WHERE oid = t.reltoastrelid),
        ARRAY(SELECT ROW(attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attstorage, attcompression, attidentity,
                attgenerated, attstattarget, attacl, col_description(attrelid, attnum),
                -- The server's internal options, such as the version pg_attver, differ in every table.
                ARRAY(SELECT option FROM unnest(attoptions) option WHERE NOT starts_with(option, 'pg_')),
                (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum))
            FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
        ARRAY(SELECT ROW(conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
            FROM pg_constraint WHERE conrelid = t.oid AND contype NOT IN ('f', 'p', 'u') ORDER BY conname))::text
    FROM pg_class t WHERE t.oid = table_oid
$$;

-- The counterpart of each index is named after the staging table and the OID of that index.
CREATE OR REPLACE FUNCTION pgfanout.swap_table(old_table regclass, staging_table regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    old constant pg_class := (SELECT c FROM pg_class c WHERE oid = old_table);
    staging_name constant name := (SELECT relname FROM pg_class WHERE oid = staging_table);
    table_name constant text := format('%s.%I', old.relnamespace::regnamespace, old.relname);
    privileges constant aclitem[] := coalesce(old.relacl, acldefault('r', old.relowner));
    script text := format('COMMENT ON TABLE %s IS %L; ALTER TABLE %1$s OWNER TO %3$s, REPLICA IDENTITY %s, %s ROW LEVEL SECURITY;', table_name,
        obj_description(old_table, 'pg_class'), old.relowner::regrole, CASE old.relreplident WHEN 'd' THEN 'DEFAULT' WHEN 'f' THEN 'FULL' ELSE 'NOTHING' END,
        CASE WHEN old.relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END);
    selected record;
    is_used boolean;
    has_rows boolean;
BEGIN
    -- Planning the query would call the function of an index or statistics object that the owner has added.
    IF pgfanout.find_swap_obstacle(old_table, false) IS NULL AND pgfanout.describe_table(old_table) = pgfanout.describe_table(staging_table) THEN
        EXECUTE format('SELECT EXISTS (SELECT FROM %s)', old_table) INTO has_rows;
    END IF;
    IF has_rows IS NOT FALSE THEN
        RAISE EXCEPTION 'table % has changed during its copy', old_table;
    END IF;
    -- If the old index was altered instead of dropped, renaming its counterpart fails.
    FOR selected IN SELECT indexrelid::regclass AS index_oid FROM pg_index WHERE indrelid = staging_table
        EXCEPT SELECT n.index_oid::regclass FROM pgfanout.list_rebuildable_indexes(staging_table, false) n JOIN pgfanout.list_rebuildable_indexes(old_table, false) o
            ON n.index_name = staging_name || '_' || o.index_oid AND n.definition = o.definition
    LOOP
        EXECUTE format('DROP INDEX %s', selected.index_oid);
    END LOOP;
    FOR selected IN SELECT * FROM pgfanout.list_rebuildable_indexes(old_table, false) LOOP
        script := script || format('ALTER INDEX %s.%I RENAME TO %I;', old.relnamespace::regnamespace, staging_name || '_' || selected.index_oid, selected.index_name)
            || selected.completion;
    END LOOP;
    FOR selected IN SELECT s.oid::regclass AS sequence, s.relname, attname, deptype FROM pg_depend JOIN pg_class s ON s.oid = objid AND s.relkind = 'S'
        JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
        WHERE refclassid = 'pg_class'::regclass AND refobjid = old_table AND classid = 'pg_class'::regclass
    LOOP
        IF selected.deptype = 'a' THEN
            EXECUTE format('ALTER SEQUENCE %s OWNED BY NONE', selected.sequence);
            script := script || format('ALTER SEQUENCE %s OWNED BY %s.%I;', selected.sequence, table_name, selected.attname);
        ELSE
            -- The staging table has an identity sequence of its own, which began at the start value.
            EXECUTE format('SELECT is_called OR last_value <> seqstart FROM %s, pg_sequence WHERE seqrelid = $1', selected.sequence)
                INTO is_used USING selected.sequence;
            IF is_used THEN RAISE EXCEPTION 'sequence % is in use', selected.sequence; END IF;
            script := script || format('ALTER SEQUENCE %s.%I RENAME TO %I;', old.relnamespace::regnamespace,
                (SELECT relname FROM pg_class WHERE oid = pg_get_serial_sequence(staging_table::text, selected.attname)::regclass), selected.relname);
        END IF;
    END LOOP;
    -- Autovacuum is disabled on a staging table, because its lock would prevent the swap.
    IF ('autovacuum_enabled=false' = ANY (old.reloptions)) IS NOT TRUE THEN
        script := script || format('ALTER TABLE %s RESET (autovacuum_enabled);', table_name);
    END IF;
    EXECUTE format('DROP TABLE %s; ALTER TABLE %s SET SCHEMA %s; ALTER TABLE %3$s.%I RENAME TO %I;',
        old_table, staging_table, old.relnamespace::regnamespace, staging_name, old.relname) || script;

    -- Default privileges can have granted more than the old table did.
    FOR selected IN SELECT DISTINCT grantee FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner)))
        WHERE oid = staging_table AND (relacl IS NOT NULL OR old.relacl IS NOT NULL)
    LOOP
        EXECUTE format('REVOKE ALL ON %s FROM %s', table_name, coalesce(nullif(selected.grantee, 0)::regrole::text, 'PUBLIC'));
    END LOOP;
    FOR selected IN SELECT e.* FROM pg_class, aclexplode(privileges) e WHERE oid = staging_table AND relacl IS NOT NULL LOOP
        EXECUTE format('GRANT %s ON %s TO %s %s', selected.privilege_type, table_name, coalesce(nullif(selected.grantee, 0)::regrole::text, 'PUBLIC'),
            CASE WHEN selected.is_grantable THEN 'WITH GRANT OPTION' END);
    END LOOP;
    IF (SELECT NOT (relacl @> privileges AND privileges @> relacl) FROM pg_class WHERE oid = staging_table) THEN
        RAISE EXCEPTION 'table % has a privilege that its owner did not grant', table_name;
    END IF;

    UPDATE pgfanout.replicated_columns SET recorded_oid = staging_table WHERE table_oid = old_table AND recorded_oid = old_table;
    FOR selected IN SELECT attrelid::regclass AS records FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attname = 'table_oid'
        WHERE relnamespace = 'pgfanout'::regnamespace AND relkind = 'r' AND relname NOT IN (SELECT name FROM pgfanout.copy_tables)
    LOOP
        EXECUTE format('UPDATE %s SET table_oid = $1 WHERE table_oid = $2', selected.records) USING staging_table, old_table;
    END LOOP;
END $$;

-- Swaps all tables or none, and returns which. A barrier must follow the last change of the staged rows: a snapshot
-- that precedes this transaction finds the new tables by their names, and must see every row of all of them.
DROP FUNCTION IF EXISTS pgfanout.swap_tables(regclass[], regclass[], interval, boolean);
CREATE OR REPLACE FUNCTION pgfanout.swap_tables(old_tables regclass[], staging_tables regclass[], timeout interval) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '100ms' SET enable_seqscan = on AS $$
DECLARE
    deadline constant timestamptz := clock_timestamp() + timeout;
    partitions record;
    dependents record;
BEGIN
    IF NOT pgfanout.is_barrier_passed() THEN
        RAISE LOG 'pgfanout inserts the copied rows instead of swapping tables: a transaction of this server or of a standby precedes the staged rows';
        RETURN false;
    END IF;
    LOOP
        BEGIN
            dependents := pgfanout.remove_dependents(old_tables);
            partitions := pgfanout.detach_partitions(old_tables);
            PERFORM pgfanout.swap_table(old_table, staging_table) FROM unnest(old_tables, staging_tables) pairs(old_table, staging_table);
            PERFORM pgfanout.attach_partitions(staging_tables, partitions.script, partitions.signatures);
            PERFORM pgfanout.restore_dependents(staging_tables, dependents.script, dependents.signatures);
            RETURN true;
        EXCEPTION
            WHEN lock_not_available OR deadlock_detected OR query_canceled THEN -- the applier cancels a wait for a blocked reader
                EXIT WHEN clock_timestamp() >= deadline;
            WHEN OTHERS THEN -- the insertion needs none of these statements
                RAISE LOG 'pgfanout inserts the copied rows instead of swapping tables: %', SQLERRM;
                RETURN false;
        END;
    END LOOP;
    RAISE LOG 'pgfanout inserts the copied rows instead of swapping tables: another transaction locks one of them';
    RETURN false;
END $$;
