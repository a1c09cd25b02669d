-- Whether a query of a table returns a row. It uses query_as_owner, keeps no lock, and returns true if the query cannot be
-- confined. If the owner may not read all rows, the applier's role does, unless planning could evaluate an expression.
CREATE OR REPLACE FUNCTION pgfanout.has_matching_rows(queried regclass, query text) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    result bigint;
BEGIN
    query := 'SELECT pg_catalog.count(*) WHERE EXISTS (' || query || ')';
    BEGIN
        result := pgfanout.query_as_owner(queried, query);
    EXCEPTION WHEN insufficient_privilege THEN
        IF EXISTS (WITH RECURSIVE tree (member) AS (SELECT queried::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
            SELECT FROM tree WHERE EXISTS (SELECT FROM pg_index WHERE indrelid = member AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
                UNION ALL SELECT FROM pg_statistic_ext WHERE stxrelid = member UNION ALL SELECT FROM pg_constraint WHERE conrelid = member AND contype = 'c'
                UNION ALL SELECT FROM pg_partitioned_table WHERE partrelid = member AND partexprs IS NOT NULL)) THEN
            RAISE;
        END IF;
        EXECUTE query INTO result;
    END;
    RAISE SQLSTATE 'PF100' USING MESSAGE = 'release the locks';
EXCEPTION WHEN SQLSTATE 'PF100' THEN
    RETURN result IS DISTINCT FROM 0;
END $$;

-- Executes a statement during which the owner of source may insert into destination.
CREATE OR REPLACE FUNCTION pgfanout.execute_transfer(source regclass, destination regclass, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    grantee constant regrole := (SELECT relowner FROM pg_class WHERE oid = source AND NOT has_table_privilege(relowner, destination, 'INSERT'));
BEGIN
    EXECUTE CASE WHEN grantee IS NULL THEN statement ELSE format('GRANT INSERT ON %s TO %s; %s; REVOKE INSERT ON %1$s FROM %2$s', destination, grantee, statement) END;
END $$;
