-- ATTACH PARTITION does not block readers. One that plans before its commit and takes its snapshot afterwards
-- would see the transaction without the new partition's rows, so this takes the lock of CREATE TABLE ... PARTITION OF.
-- A transaction that is in doubt would block readers and the stream with it, and is prepared again at its verdict.
CREATE OR REPLACE FUNCTION pgfanout.lock_partition_parent(parent regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('pgfanout.is_in_doubt', true) IS DISTINCT FROM 'on' THEN
        EXECUTE pg_catalog.format('LOCK ONLY %s', parent);
    ELSE
        PERFORM pg_catalog.pg_advisory_xact_lock_shared(5::int8 << 53 | parent::oid::int8); -- see lockOmittedParent
    END IF;
    PERFORM pgfanout.transfer_new_partitions(parent);
END $$;

-- Gives the partitions that the applier's role owns and has just attached to the less privileged owner of their parent, whose triggers and
-- constraints they inherit. Under FORCE ROW LEVEL SECURITY that would show the owner their rows.
CREATE OR REPLACE FUNCTION pgfanout.transfer_new_partitions(parent regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    script text;
BEGIN
    BEGIN
        SELECT string_agg(format('ALTER TABLE %s OWNER TO %s', inhrelid::regclass, p.relowner::regrole), '; ') INTO script
        FROM pg_class p, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = p.oid AND age(xmin) <= 0 OFFSET 0) children
        WHERE p.oid = parent AND relkind = 'p' AND NOT relforcerowsecurity AND NOT pg_has_role(relowner, current_user, 'USAGE')
            AND (SELECT pg_get_userbyid(relowner) = current_user FROM pg_class WHERE oid = inhrelid);
        RAISE EXCEPTION 'release the locks on the catalogs';
    EXCEPTION WHEN raise_exception THEN
    END;
    EXECUTE coalesce(script, '');
EXCEPTION WHEN insufficient_privilege THEN -- a partition that needs the other owner then stops the subscription
END $$;
