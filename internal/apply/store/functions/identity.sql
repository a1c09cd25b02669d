-- Runs a statement that deletes or updates rows of a table in place of the publisher's DDL. A table without a replica identity
-- refuses that if the subscriber publishes it, as one from pg_dump does, so it has the identity FULL meanwhile.
CREATE OR REPLACE FUNCTION pgfanout.execute_with_identity(table_oid oid, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    changes text;
    reversals text;
BEGIN
    EXECUTE statement;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
    SELECT string_agg(prefix || 'FULL', '; '), string_agg(prefix || CASE relreplident WHEN 'd' THEN 'DEFAULT' ELSE 'NOTHING' END, '; ') INTO changes, reversals
    FROM pg_class c, format('ALTER TABLE %s REPLICA IDENTITY ', c.oid::regclass) prefix
    WHERE c.oid = ANY (table_oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(table_oid)))
        AND relkind = 'r' AND relreplident <> 'f' AND pg_get_replica_identity_index(c.oid) IS NULL;
    IF changes IS NULL THEN
        RAISE;
    END IF;
    EXECUTE changes;
    EXECUTE statement;
    EXECUTE reversals;
END $$;
