-- DDL finds types by their names, and casts when it is parsed. A type is untrusted if its owner lacks the applier's privileges: that role can
-- give the name to a domain, or create a cast, at any time. These functions precede DDL that runs as the applier's role; see apply/alter/ddlowner.go.

-- Fails with insufficient_privilege if is_optional, and otherwise stops the subscription.
CREATE OR REPLACE FUNCTION pgfanout.refuse_untrusted_type(table_oid oid, type_oid regtype, is_optional boolean) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    cause constant text := format('a schema change that no less privileged owner of the table can run uses the type %s, to which the less privileged role %s can add functions',
        type_oid, (SELECT typowner::regrole FROM pg_type WHERE oid = type_oid));
BEGIN
    IF is_optional THEN
        RAISE insufficient_privilege USING MESSAGE = cause;
    END IF;
    PERFORM pgfanout.raise_failure('subscriber_privilege', (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname, cause,
        format('ALTER TYPE %s OWNER TO %I', type_oid, CASE WHEN pg_has_role(relowner, current_user, 'USAGE') THEN pg_get_userbyid(relowner) ELSE current_user END))
    FROM pg_class WHERE oid = table_oid;
END $$;

-- Returns the type that a name denotes, or the element of that array. Unlike to_regtype, it reads no cache, which can be outdated.
CREATE OR REPLACE FUNCTION pgfanout.resolve_type_name(type_name text) RETURNS pg_type LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    parts constant name[] := parse_ident(type_name, false);
    resolved constant pg_type := (SELECT t FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE nspname = parts[1] AND typname = parts[2]);
BEGIN
    IF cardinality(parts) = 1 THEN -- a built-in type
        RETURN (SELECT t FROM pg_type t WHERE oid = type_name::regtype);
    ELSIF resolved.oid IS NULL THEN
        PERFORM type_name::regtype; -- raises the server's error, unless the type has just been created
        RAISE EXCEPTION 'type % has just been altered', type_name USING ERRCODE = 'PF002';
    END IF;
    RETURN coalesce((SELECT t FROM pg_type t WHERE oid = resolved.typelem AND typarray = resolved.oid), resolved);
END $$;

-- Precedes ADD COLUMN, which evaluates nothing for an enum. Until the transaction ends, the row locks prevent any change of the names of an
-- untrusted enum, its array and its schema. They need a superuser, and do not conflict with those of a prepared transaction.
CREATE OR REPLACE FUNCTION pgfanout.lock_type_names(table_oid oid, type_names text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    type_name text;
    resolved pg_type;
BEGIN
    FOREACH type_name IN ARRAY type_names LOOP
        resolved := pgfanout.resolve_type_name(type_name);
        CONTINUE WHEN pg_has_role(resolved.typowner, current_user, 'USAGE');
        IF resolved.typtype <> 'e' OR NOT current_setting('is_superuser')::boolean THEN
            PERFORM pgfanout.refuse_untrusted_type(table_oid, resolved.oid, false);
        END IF;
        PERFORM FROM pg_type WHERE oid IN (resolved.oid, resolved.typarray) FOR SHARE;
        PERFORM FROM pg_namespace WHERE oid = (SELECT typnamespace FROM pg_type WHERE oid = resolved.oid) FOR SHARE;
        IF (pgfanout.resolve_type_name(type_name)).oid <> resolved.oid THEN
            RAISE EXCEPTION 'type % has just been altered', type_name USING ERRCODE = 'PF002';
        END IF;
    END LOOP;
END $$;

-- Returns an untrusted type among type_oids and their parts, or NULL.
CREATE OR REPLACE FUNCTION pgfanout.find_untrusted_type(type_oids oid[]) RETURNS oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE types AS (
        SELECT unnest(type_oids) AS type
        UNION SELECT part FROM types JOIN pg_type ON oid = type, LATERAL (SELECT greatest(typelem, typbasetype)
            UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
            UNION ALL SELECT unnest(ARRAY[rngtypid, rngsubtype]) FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part) WHERE part >= 16384
    )
    SELECT type FROM types JOIN pg_type ON oid = type WHERE type >= 16384 AND NOT pg_has_role(typowner, current_user, 'USAGE') ORDER BY typelem, type LIMIT 1
$$;

-- Returns the user-defined types in the expressions of a constraint or an index.
CREATE OR REPLACE FUNCTION pgfanout.list_expression_types(class_oid oid, object_oid oid) RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT (regexp_matches(tree, ':\w*typ\w* (\d{5,})', 'gi'))[1]::oid FROM (
        SELECT concat(conbin, indexprs, indpred) FROM pg_constraint c LEFT JOIN pg_index ON indexrelid = conindid WHERE c.tableoid = class_oid AND c.oid = object_oid
        UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE class_oid = 'pg_class'::regclass AND indexrelid = object_oid) expressions (tree)
$$;

-- Precedes ALTER COLUMN TYPE, which casts the columns, and parses the expressions that depend on them again. No lock prevents CREATE CAST.
CREATE OR REPLACE FUNCTION pgfanout.require_trusted_types(table_oid oid, column_numbers int2[], type_names text[], is_optional boolean) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    untrusted_type constant oid := pgfanout.find_untrusted_type(ARRAY(WITH RECURSIVE members AS (
            SELECT table_oid AS oid UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = oid
        ), converted AS (
            SELECT attrelid, attnum, atttypid FROM members JOIN pg_attribute ON attrelid = oid
            WHERE attname IN (SELECT attname FROM pg_attribute WHERE attrelid = table_oid AND attnum = ANY (column_numbers))
        )
        SELECT (pgfanout.resolve_type_name(unnest(type_names))).oid UNION SELECT atttypid FROM converted
        UNION SELECT pgfanout.list_expression_types(classid, objid) FROM converted JOIN pg_depend ON (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)));
BEGIN
    IF untrusted_type IS NOT NULL THEN
        PERFORM pgfanout.refuse_untrusted_type(table_oid, untrusted_type, is_optional);
    END IF;
END $$;
