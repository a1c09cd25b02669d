-- The rows that the stream has deleted under the earlier filter of a widening, and whose subscriber-only values the pending copy restores.
CREATE TABLE pgfanout.moved_rows (
    subscription_id bigint NOT NULL,
    publisher_oid   bigint NOT NULL,
    key             jsonb NOT NULL, -- the present texts of the row's replica identity, by the names of its columns; empty if unknown
    -- The other columns are as in pgfanout.saved_rows. They are NULL in a record of a key that a prepared transaction may give to a row here.
    table_name      text,
    column_names    text[],
    row_text        text
);
CREATE INDEX ON pgfanout.moved_rows USING hash (key);
ALTER TABLE pgfanout.moved_rows REPLICA IDENTITY FULL;

DO $$ BEGIN
    EXECUTE (SELECT coalesce(pg_catalog.string_agg('REVOKE ALL ON pgfanout.moved_rows FROM ' || coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), '; '), '')
        FROM pg_catalog.pg_class, pg_catalog.aclexplode(relacl) WHERE oid = 'pgfanout.moved_rows'::regclass AND grantee <> relowner
            AND CASE grantee WHEN 0 THEN true ELSE NOT pg_catalog.has_parameter_privilege(grantee, 'session_replication_role', 'SET') END);
END $$;
