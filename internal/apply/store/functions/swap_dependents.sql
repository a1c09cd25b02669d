-- A foreign key, a trigger, a policy or a view refers to a table by its OID, and so would not follow a swap. The swap removes such an
-- object, and restores it from its definition. A view keeps its OID: it selects NULLs in between.
--
-- The applier's role parses those definitions, so no code of a less privileged role may run meanwhile. None of the statements plans or
-- evaluates an expression, apart from the validation of a foreign key. The parser only calls the input function of each constant.

-- Returns the user-defined types of the constants in a node tree, with each array replaced by its element.
CREATE OR REPLACE FUNCTION pgfanout.list_constant_types(tree text) RETURNS oid[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT DISTINCT coalesce((SELECT e.oid FROM pg_type e WHERE e.oid = t.typelem AND e.typarray = t.oid), t.oid)
        FROM regexp_matches(tree, ':consttype (\d{5,})', 'g') captures, LATERAL (SELECT * FROM pg_type WHERE oid = captures[1]::oid OFFSET 0) t WHERE t.oid >= 16384);
END $$;

-- Whether the input of the types calls no code of a role, and lock_constant_types can keep their names.
CREATE OR REPLACE FUNCTION pgfanout.can_parse_constants(type_oids oid[]) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (type_oids) AND NOT (typtype IN ('b', 'e') AND (current_setting('is_superuser')::boolean
        OR pg_has_role(typowner, current_user, 'USAGE') AND pgfanout.describe_untrusted_schema(typnamespace) IS NULL)));
END $$;

-- Until the transaction ends, no less privileged role can give the name of one of the types, or of its array, to another type.
CREATE OR REPLACE FUNCTION pgfanout.lock_constant_types(type_oids oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF type_oids = '{}' OR NOT current_setting('is_superuser')::boolean THEN RETURN; END IF;
    PERFORM FROM pg_type WHERE oid = ANY (type_oids || ARRAY(SELECT typarray FROM pg_type WHERE oid = ANY (type_oids))) FOR SHARE;
    PERFORM FROM pg_namespace WHERE oid = ANY (ARRAY(SELECT typnamespace FROM pg_type WHERE oid = ANY (type_oids))) FOR SHARE;
    -- A definition has the name in the cache, which can be outdated.
    IF EXISTS (SELECT FROM unnest(type_oids) type_oid WHERE (pgfanout.resolve_type_name(type_oid::regtype::text)).oid <> type_oid) THEN
        RAISE EXCEPTION 'a type has just been renamed';
    END IF;
END $$;

-- Returns the foreign key of a partitioned table from which a constraint is derived, and otherwise the object itself.
CREATE OR REPLACE FUNCTION pgfanout.get_root_object(class_oid oid, object_oid oid) RETURNS oid LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce((SELECT pgfanout.get_root_object(class_oid, conparentid) FROM pg_constraint
        WHERE class_oid = 'pg_constraint'::regclass AND oid = object_oid AND conparentid <> 0), object_oid);
END $$;

-- Returns a foreign key and those that its table's partitions have derived from it.
CREATE OR REPLACE FUNCTION pgfanout.list_derived_keys(constraint_oid oid) RETURNS SETOF pg_constraint LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT * FROM pg_constraint WHERE oid = constraint_oid
        UNION ALL SELECT derived.* FROM pg_constraint child, pgfanout.list_derived_keys(child.oid) derived WHERE child.conparentid = constraint_oid;
END $$;

-- Returns the objects that depend on the tables, and that the role can restore exactly. relation_oid is the table or view to which an object belongs.
CREATE OR REPLACE FUNCTION pgfanout.list_restorable_dependents(table_oids oid[])
RETURNS TABLE (class_oid oid, object_oid oid, relation_oid oid, constant_types oid[]) LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    relation pg_class;
    foreign_key pg_constraint;
    tree text;
BEGIN
    FOR class_oid, object_oid IN SELECT DISTINCT classid, pgfanout.get_root_object(classid, objid) FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (table_oids)
        AND CASE WHEN classid = 'pg_constraint'::regclass THEN (SELECT contype = 'f' FROM pg_constraint WHERE oid = objid)
            ELSE classid IN ('pg_trigger'::regclass, 'pg_policy'::regclass, 'pg_rewrite'::regclass) END
    LOOP
        CASE class_oid
        WHEN 'pg_trigger'::regclass THEN -- that no copied row fires
            SELECT tgrelid, tgqual INTO relation_oid, tree FROM pg_trigger WHERE oid = object_oid AND tgrelid = ANY (table_oids)
                AND tgenabled IN ('O', 'D') AND tgconstraint = 0 AND tgparentid = 0 AND has_function_privilege(tgfoid, 'EXECUTE');
        WHEN 'pg_policy'::regclass THEN
            SELECT polrelid, concat(polqual, polwithcheck) INTO relation_oid, tree FROM pg_policy WHERE oid = object_oid;
        WHEN 'pg_rewrite'::regclass THEN
            SELECT ev_class, ev_action INTO relation_oid, tree FROM pg_rewrite WHERE oid = object_oid AND ev_type = '1'
                AND (SELECT relkind = 'v' AND has_schema_privilege(relnamespace, 'CREATE') FROM pg_class WHERE oid = ev_class);
        ELSE
            SELECT * INTO foreign_key FROM pg_constraint WHERE oid = object_oid;
            SELECT foreign_key.conrelid, '' INTO relation_oid, tree FROM pg_class WHERE oid = foreign_key.confrelid AND relkind = 'r' AND pg_has_role(relowner, 'USAGE')
                AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgconstraint = ANY (ARRAY(SELECT oid FROM pgfanout.list_derived_keys(object_oid))) AND tgenabled <> 'O')
                -- The validation plans a query of both tables, which can cast the columns.
                AND (current_setting('is_superuser')::boolean AND (SELECT relkind = 'r' FROM pg_class WHERE oid = foreign_key.conrelid)
                    OR NOT pgfanout.has_planned_code(foreign_key.conrelid) AND NOT pgfanout.has_planned_code(foreign_key.confrelid)
                    AND pgfanout.find_untrusted_type(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = foreign_key.conrelid AND attnum = ANY (foreign_key.conkey)
                        UNION SELECT atttypid FROM pg_attribute WHERE attrelid = foreign_key.confrelid AND attnum = ANY (foreign_key.confkey))) IS NULL);
        END CASE;
        SELECT * INTO relation FROM pg_class WHERE oid = relation_oid;
        constant_types := pgfanout.list_constant_types(tree);
        IF relation.relkind IN ('p', 'r', 'v') AND relation.relpersistence <> 't' AND pg_has_role(relation.relowner, 'USAGE') AND pgfanout.can_parse_constants(constant_types)
            AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = class_oid AND objid = object_oid AND deptype IN ('e', 'x'))
        THEN
            RETURN NEXT;
        END IF;
    END LOOP;
END $$;

-- Returns the statements for a result of list_restorable_dependents. signature also has what the object uses besides table_oids and their
-- indexes and constraints. It is the same after the restoration, unless a name has come to denote another object.
CREATE OR REPLACE FUNCTION pgfanout.describe_dependent(class_oid oid, object_oid oid, table_oids oid[], OUT removal text, OUT restoration text, OUT signature text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    object_name text;
BEGIN
    CASE class_oid
    WHEN 'pg_trigger'::regclass THEN
        SELECT format('TRIGGER %I ON %s', tgname, tgrelid::regclass), pg_get_triggerdef(oid) || ';'
            || CASE tgenabled WHEN 'D' THEN format('ALTER TABLE %s DISABLE TRIGGER %I;', tgrelid::regclass, tgname) ELSE '' END
        INTO object_name, restoration FROM pg_trigger WHERE oid = object_oid;
        removal := format('DROP %s;', object_name);
    WHEN 'pg_policy'::regclass THEN
        SELECT format('POLICY %I ON %s', polname, polrelid::regclass), format(' AS %s FOR %s TO %s %s %s;', CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
            CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
            (SELECT string_agg(coalesce(nullif(role_oid, 0)::regrole::text, 'PUBLIC'), ', ') FROM unnest(polroles) role_oid),
            'USING (' || pg_get_expr(polqual, polrelid) || ')', 'WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
        INTO object_name, restoration FROM pg_policy WHERE oid = object_oid;
        removal := format('DROP %s;', object_name);
        restoration := 'CREATE ' || object_name || restoration;
    WHEN 'pg_rewrite'::regclass THEN
        SELECT format('CREATE OR REPLACE VIEW %s AS SELECT %s;', ev_class::regclass, (SELECT string_agg(format('NULL::%s %s AS %I', format_type(atttypid, atttypmod),
                'COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = ev_class AND attnum > 0)),
            format('CREATE OR REPLACE VIEW %s %s AS %s', ev_class::regclass, pgfanout.format_options(ev_class), pg_get_viewdef(ev_class))
        INTO removal, restoration FROM pg_rewrite WHERE oid = object_oid;
    ELSE
        SELECT format('CONSTRAINT %I ON %s', conname, conrelid::regclass), format('ALTER TABLE %s DROP CONSTRAINT %I;', conrelid::regclass, conname)
        INTO object_name, removal FROM pg_constraint WHERE oid = object_oid;
        -- A partitioned table follows its partitions, and takes over their keys without a validation.
        SELECT string_agg(format('ALTER TABLE %s ADD CONSTRAINT %I %s', conrelid::regclass, conname, pg_get_constraintdef(oid))
                || CASE WHEN convalidated AND is_leaf THEN format(' NOT VALID; SELECT pgfanout.validate_foreign_key(%L, %L);', conrelid::regclass, conname) ELSE ';' END,
            '' ORDER BY (SELECT count(*) FROM pg_partition_ancestors(conrelid)) DESC, conrelid::regclass::text)
        INTO restoration FROM pgfanout.list_derived_keys(object_oid), LATERAL (SELECT relkind = 'r' FROM pg_class WHERE oid = conrelid) kinds (is_leaf);
    END CASE;
    restoration := concat(restoration, (SELECT 'COMMENT ON ' || object_name || format(' IS %L;', description) FROM pg_description WHERE classoid = class_oid AND objoid = object_oid));
    signature := restoration || ARRAY(SELECT DISTINCT ARRAY[refclassid, refobjid] FROM pg_depend WHERE classid = class_oid AND objid = object_oid AND (CASE refclassid
        WHEN 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = refobjid), refobjid)
        WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = refobjid) END = ANY (table_oids)) IS NOT TRUE ORDER BY 1)::text;
END $$;

-- No replicated row is checked against a foreign key, and a slice can violate one. A superuser therefore only makes the one change that
-- VALIDATE CONSTRAINT makes after its query. Any other role must run that query, and a violation then prevents the swap.
CREATE OR REPLACE FUNCTION pgfanout.validate_foreign_key(referencing_table regclass, constraint_name name) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET enable_hashjoin = on SET enable_mergejoin = on SET enable_sort = on SET enable_nestloop = off SET maintenance_work_mem = '256MB' AS $$
BEGIN
    IF current_setting('is_superuser')::boolean THEN
        UPDATE pg_constraint SET convalidated = true WHERE conrelid = referencing_table AND conname = constraint_name AND contype = 'f';
        RETURN;
    END IF;
    PERFORM pgfanout.lock_names(c.oid, array_remove(ARRAY[pgfanout.describe_untrusted_schema(relnamespace)], NULL))
    FROM pg_constraint k, pg_class c WHERE conrelid = referencing_table AND conname = constraint_name AND c.oid IN (conrelid, confrelid);
    -- Both tables are locked, so the result is final.
    IF NOT EXISTS (SELECT FROM pgfanout.list_restorable_dependents(ARRAY[referencing_table]) WHERE class_oid = 'pg_constraint'::regclass
        AND object_oid = (SELECT oid FROM pg_constraint WHERE conrelid = referencing_table AND conname = constraint_name))
    THEN
        RAISE EXCEPTION 'the validation of foreign key % could run a function of another role', constraint_name;
    END IF;
    EXECUTE format('ALTER TABLE %s VALIDATE CONSTRAINT %I', referencing_table, constraint_name);
END $$;

-- Locks the relations of the dependents exclusively, and returns their OIDs. LOCK TABLE would also lock all that a view reads.
-- Resetting an option that a view cannot have takes the same lock, and changes nothing.
CREATE OR REPLACE FUNCTION pgfanout.lock_dependents(table_oids oid[]) RETURNS oid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    relation_oids constant oid[] := ARRAY(SELECT DISTINCT relation_oid FROM pgfanout.list_restorable_dependents(table_oids));
BEGIN
    EXECUTE (SELECT coalesce(string_agg(format(CASE relkind WHEN 'v' THEN 'ALTER VIEW %s RESET (user_catalog_table);' WHEN 'p' THEN 'LOCK TABLE %s;' ELSE 'LOCK TABLE ONLY %s;' END, oid::regclass), ''
        ORDER BY relkind <> 'v', relkind, oid DESC), '') FROM pg_class WHERE oid = ANY (relation_oids));
    -- A name can have denoted another relation.
    IF relation_oids <> '{}' AND NOT relation_oids <@ ARRAY(SELECT relation FROM pg_lock_status() WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock') THEN
        RAISE EXCEPTION 'a relation has just been renamed';
    END IF;
    RETURN relation_oids;
END $$;

-- Locks the tables and their partition trees, and removes their restorable dependents. It returns the arguments of restore_dependents.
CREATE OR REPLACE FUNCTION pgfanout.remove_dependents(table_oids oid[], OUT script text, OUT signatures text[]) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    locked_relations oid[];
    locked_types oid[];
    removal_script text;
BEGIN
    PERFORM pgfanout.lock_dependents(table_oids); -- a reader locks a view before its tables
    EXECUTE (SELECT 'LOCK TABLE ' || string_agg(DISTINCT coalesce(pg_partition_root(table_oid), table_oid)::text, ', ') FROM unnest(table_oids::regclass[]) table_oid);
    EXECUTE format('LOCK TABLE %s', array_to_string(table_oids::regclass[], ', ')); -- one can have been detached meanwhile
    locked_relations := pgfanout.lock_dependents(table_oids);
    locked_types := ARRAY(SELECT unnest(constant_types) FROM pgfanout.list_restorable_dependents(table_oids));
    PERFORM pgfanout.lock_constant_types(locked_types);
    SELECT string_agg(removal, ''), string_agg(restoration, '' ORDER BY object_oid), array_agg(signature ORDER BY signature) INTO removal_script, script, signatures
    FROM pgfanout.list_restorable_dependents(table_oids), pgfanout.describe_dependent(class_oid, object_oid, table_oids)
    WHERE relation_oid = ANY (locked_relations) AND constant_types <@ locked_types;
    EXECUTE coalesce(removal_script, '');
END $$;

CREATE OR REPLACE FUNCTION pgfanout.restore_dependents(table_oids oid[], script text, signatures text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE coalesce(script, '');
    IF signatures IS DISTINCT FROM (SELECT array_agg(signature ORDER BY signature)
        FROM pgfanout.list_restorable_dependents(table_oids), pgfanout.describe_dependent(class_oid, object_oid, table_oids))
    THEN
        RAISE EXCEPTION 'a foreign key, trigger, policy or view would not have its former definition';
    END IF;
END $$;
