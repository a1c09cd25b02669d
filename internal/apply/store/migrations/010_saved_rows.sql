-- The rows that an applier has deleted or overwritten without proof that the publisher has had their values. The table has
-- no column subscription_id, because its rows outlast the subscription's records.
CREATE TABLE pgfanout.saved_rows (
    id           bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    subscription text NOT NULL,
    table_name   text NOT NULL, -- qualified, and quoted where necessary
    saved_at     timestamptz NOT NULL DEFAULT now(),
    cause        text NOT NULL,
    column_names text[] NOT NULL,
    row_text     text NOT NULL -- the output of a record with those columns
);

-- Default privileges would let a role read rows of tables on which it has no privilege.
DO $$ BEGIN
    EXECUTE (SELECT coalesce(pg_catalog.string_agg('REVOKE ALL ON pgfanout.saved_rows FROM ' || coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), '; '), '')
        FROM pg_catalog.pg_class, pg_catalog.aclexplode(relacl) WHERE oid = 'pgfanout.saved_rows'::regclass AND grantee <> relowner
            AND CASE grantee WHEN 0 THEN true ELSE NOT pg_catalog.has_parameter_privilege(grantee, 'session_replication_role', 'SET') END);
END $$;

-- The tables from which the pending resync may remove the rows that the subscription has kept. 0 stands for all tables.
CREATE TABLE pgfanout.removal_consents (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    PRIMARY KEY (subscription_id, table_oid)
);
