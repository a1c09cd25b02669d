DO $$
DECLARE
  table_oid constant oid := :table_oid;
  -- Only indexes in the default tablespace of the database are dropped.
  script text := 'SET LOCAL default_tablespace = '''';';
  writer_lock_timeout constant text := pg_catalog.current_setting('lock_timeout');
  selected record;
  has_lock boolean := false;
BEGIN
  PERFORM pg_catalog.set_config('pgfanout.index_script', script, true);
  IF pg_catalog.strpos(pg_catalog.concat(pg_catalog.current_setting('pgfanout.empty_tables', true), ','), ',' || table_oid::text || ',') = 0
    -- A build needs temporary files, and event triggers would observe the DDL.
    OR pg_catalog.current_setting('temp_file_limit') <> '-1'
    OR EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE evtenabled IN ('R', 'A'))
  THEN
    RETURN;
  END IF;
  -- Each iteration takes the lock or drops one index, so the lock precedes the definitions that are kept.
  LOOP
    SELECT i.indexrelid, pg_catalog.pg_get_indexdef(i.indexrelid) AS definition, k.conname, k.contype INTO selected
    FROM pg_catalog.pg_index i
    JOIN pg_catalog.pg_class t ON t.oid = i.indrelid
    JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid
    JOIN pg_catalog.pg_am m ON m.oid = c.relam
    LEFT JOIN pg_catalog.pg_constraint k ON k.conrelid = t.oid AND k.conindid = c.oid AND k.contype IN ('p', 'u')
    WHERE t.oid = table_oid AND t.relkind = 'r'
      AND pg_catalog.pg_has_role(t.relowner, 'USAGE') AND pg_catalog.has_schema_privilege(t.relnamespace, 'CREATE')
      -- The lock would also block the readers of a parent, which need not be empty.
      AND NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE t.oid IN (inhrelid, inhparent))
      AND m.amname = 'btree' AND i.indisvalid AND i.indimmediate AND NOT i.indisexclusion AND i.indexprs IS NULL AND i.indpred IS NULL
      -- The definition omits the remaining properties.
      AND NOT i.indisclustered AND NOT i.indisreplident AND c.reltablespace = 0
      AND NOT EXISTS (SELECT FROM pg_catalog.pg_attribute a
        JOIN pg_catalog.pg_attribute source ON source.attrelid = t.oid AND source.attnum = i.indkey[a.attnum - 1]
        WHERE a.attrelid = c.oid AND a.attname <> source.attname)
      AND NOT EXISTS (SELECT FROM (VALUES ('pg_catalog.pg_class'::regclass, c.oid), ('pg_catalog.pg_constraint', k.oid)) object(class, id)
        WHERE EXISTS (SELECT FROM pg_catalog.pg_description WHERE classoid = class AND objoid = id)
          OR EXISTS (SELECT FROM pg_catalog.pg_depend WHERE classid = class AND objid = id AND deptype IN ('e', 'x'))
          OR EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refclassid = class AND refobjid = id AND deptype <> 'i'))
      -- A definition can name an operator class or a collation only in a schema that the role may use.
      AND NOT EXISTS (SELECT FROM (SELECT opcnamespace FROM pg_catalog.pg_opclass WHERE oid = ANY (i.indclass)
          UNION ALL SELECT collnamespace FROM pg_catalog.pg_collation WHERE oid = ANY (i.indcollation)) used(namespace)
        WHERE NOT pg_catalog.has_schema_privilege(namespace, 'USAGE'))
    ORDER BY i.indexrelid LIMIT 1;
    EXIT WHEN NOT FOUND;
    IF NOT has_lock THEN
      -- A short wait lets a polling reader finish. A longer reader keeps its lock, and the table its indexes.
      BEGIN
        SET LOCAL lock_timeout = '100ms';
        EXECUTE pg_catalog.format('LOCK TABLE ONLY %s IN ACCESS EXCLUSIVE MODE', table_oid::regclass);
        PERFORM pg_catalog.set_config('lock_timeout', writer_lock_timeout, true);
      EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
        RETURN;
      END;
      has_lock := true;
    ELSIF selected.conname IS NULL THEN
      script := script || selected.definition || ';';
      EXECUTE pg_catalog.format('DROP INDEX %s', selected.indexrelid::regclass);
    ELSE
      script := script || pg_catalog.format('%s; ALTER TABLE ONLY %s ADD CONSTRAINT %I %s USING INDEX %3$I;', selected.definition,
        table_oid::regclass, selected.conname, CASE selected.contype WHEN 'p' THEN 'PRIMARY KEY' ELSE 'UNIQUE' END);
      EXECUTE pg_catalog.format('ALTER TABLE ONLY %s DROP CONSTRAINT %I', table_oid::regclass, selected.conname);
    END IF;
  END LOOP;
  PERFORM pg_catalog.set_config('pgfanout.index_script', script, true);
END $$
