-- A swap detaches a partition, replaces it like any other table, and attaches the replacement. That scans its rows once.

-- Returns NULL if a partition can be attached again without running code of a role, and otherwise the reason.
CREATE OR REPLACE FUNCTION pgfanout.find_attachment_obstacle(partition_oid oid) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ancestor_oids constant oid[] := ARRAY(SELECT relid FROM pg_partition_ancestors(partition_oid) WHERE relid <> partition_oid);
BEGIN
    RETURN CASE
        WHEN ancestor_oids = '{}' THEN 'it is being detached'
        WHEN EXISTS (SELECT FROM pg_class WHERE oid = ANY (ancestor_oids) AND NOT pg_has_role(relowner, 'USAGE')) THEN 'the role does not own its ancestors'
        WHEN EXISTS (SELECT FROM pg_class c WHERE oid = ANY (ancestor_oids) AND (EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = c.oid)
            OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnnspid = relnamespace) OR EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = c.oid)))
            THEN 'a publication or a built-in subscription of the subscriber contains an ancestor'
        -- ATTACH PARTITION evaluates the bound and the key, and simplifies the constraints and indexes of the parent and of its default partition.
        WHEN EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = ANY (ancestor_oids) AND (partexprs IS NOT NULL
            OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = partrelid AND attnum = ANY (partattrs) AND atttypid >= 16384)))
            THEN 'its partition key has an expression or a user-defined type'
        WHEN pgfanout.has_planned_code(pg_partition_root(partition_oid)) THEN 'an index or a constraint in its partition tree calls a user-defined function'
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = partition_oid AND attidentity <> '') THEN 'it is a partition with an identity column'
    END;
END $$;

-- The properties of partitions that detaching them changes.
CREATE OR REPLACE FUNCTION pgfanout.describe_attachments(table_oids oid[]) RETURNS text[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT ROW(position, (SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid), pg_get_expr(relpartbound, c.oid),
            ARRAY(SELECT ROW(indexrelid::regclass, (SELECT inhparent FROM pg_inherits WHERE inhrelid = indexrelid))::text FROM pg_index WHERE indrelid = c.oid ORDER BY 1),
            ARRAY(SELECT ROW(conname, conparentid, convalidated, obj_description(oid, 'pg_constraint'))::text FROM pg_constraint WHERE conrelid = c.oid ORDER BY 1),
            ARRAY(SELECT ROW(tgname, tgparentid, tgenabled, obj_description(oid, 'pg_trigger'))::text FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal ORDER BY 1))::text
        FROM unnest(table_oids) WITH ORDINALITY listed (table_oid, position), LATERAL (SELECT * FROM pg_class WHERE oid = table_oid AND relispartition OFFSET 0) c ORDER BY position);
END $$;

-- Detaches the partitions among the tables, which pgfanout.remove_dependents has locked. It returns the arguments of attach_partitions.
CREATE OR REPLACE FUNCTION pgfanout.detach_partitions(table_oids oid[], OUT script text, OUT signatures text[]) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    removal_script text;
    obstacle text;
BEGIN
    -- This also locks a tree to which a table has just been attached.
    EXECUTE coalesce((SELECT 'LOCK TABLE ' || string_agg(DISTINCT pg_partition_root(oid)::text, ', ') FROM pg_class WHERE oid = ANY (table_oids) AND relispartition), '');
    PERFORM pgfanout.lock_names(oid, array_remove(ARRAY[pgfanout.describe_untrusted_schema(relnamespace)], NULL)) FROM pg_class
    WHERE oid = ANY (ARRAY(SELECT pg_partition_ancestors(table_oid)::oid FROM unnest(table_oids) table_oid));
    SELECT min(pgfanout.find_attachment_obstacle(c.oid)),
        string_agg(format('ALTER TABLE %s DETACH PARTITION %s;', inhparent::regclass, c.oid::regclass), ''),
        -- Each later attachment would scan a default partition again.
        string_agg(format('ALTER TABLE %s ATTACH PARTITION %s %s;', inhparent::regclass, c.oid::regclass, bound), '' ORDER BY bound = 'DEFAULT')
    INTO obstacle, removal_script, script
    FROM pg_class c, pg_get_expr(relpartbound, c.oid) bound, LATERAL (SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid OFFSET 0) parent
    WHERE c.oid = ANY (table_oids) AND relispartition;
    IF obstacle IS NOT NULL THEN
        RAISE EXCEPTION 'a partition has changed during its copy: %', obstacle;
    END IF;
    signatures := pgfanout.describe_attachments(table_oids);
    EXECUTE coalesce(removal_script, '');
END $$;

-- table_oids has the replacements, in the order of the tables that detach_partitions has received.
CREATE OR REPLACE FUNCTION pgfanout.attach_partitions(table_oids oid[], script text, signatures text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF script IS NULL THEN RETURN; END IF;
    EXECUTE script;
    IF signatures <> pgfanout.describe_attachments(table_oids) THEN
        RAISE EXCEPTION 'a partition would not have its former bound, indexes, constraints and triggers';
    END IF;
END $$;
