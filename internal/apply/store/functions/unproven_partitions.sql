-- These functions save the rows of the leaves whose acceptance (see local_partitions.sql) is no proof. An upgrade accepts a leaf by
-- the XIDs of its rows, which do not show a load that has followed its attachment. A restore or pg_upgrade attaches all leaves again,
-- and so hides that the subscriber had detached one.

-- Registers the accepted leaves once after a restore or pg_upgrade.
CREATE OR REPLACE FUNCTION pgfanout.register_restored_partitions() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_catalog_xid constant xid := (SELECT xmin FROM pg_attribute WHERE attrelid = 'pgfanout.attachment_markers'::regclass AND attname = 'ctid');
BEGIN
    IF (SELECT bool_and(xmin = row_xid AND catalog_xid = current_catalog_xid) FROM pgfanout.attachment_markers) THEN RETURN; END IF;
    DELETE FROM pgfanout.attachment_markers WHERE true;
    INSERT INTO pgfanout.attachment_markers VALUES (pg_current_xact_id()::xid, current_catalog_xid);
    INSERT INTO pgfanout.unproven_partitions SELECT table_oid, false FROM (TABLE pgfanout.accepted_partitions
        EXCEPT SELECT table_oid FROM pgfanout.owned_objects EXCEPT SELECT table_oid FROM pgfanout.unproven_partitions WHERE NOT needs_comparison) leaves;
END $$;

-- Saves the rows that satisfy condition in the unproven leaves of root, except those below counterpart.
CREATE OR REPLACE FUNCTION pgfanout.save_unproven_partitions(root regclass, condition text, counterpart regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    leaves oid[];
    own_id bigint;
    result bigint;
BEGIN
    BEGIN
        IF EXISTS (TABLE pgfanout.unproven_partitions) THEN
            leaves := (SELECT pg_catalog.array_agg(member) FROM pgfanout.list_descendants(root) WHERE member IN (SELECT table_oid FROM pgfanout.unproven_partitions)
                AND (counterpart <> root AND counterpart IN (SELECT pg_catalog.pg_partition_ancestors(member))) IS NOT TRUE);
            own_id := (SELECT id FROM pgfanout.subscriptions ORDER BY is_dropped, id IN (SELECT subscription_id FROM pgfanout.replicated_tables WHERE table_oid = root) DESC LIMIT 1);
        END IF;
        RAISE EXCEPTION 'release the locks, which a prepared transaction would keep';
    EXCEPTION WHEN raise_exception THEN
    END;
    IF leaves IS NULL THEN RETURN; END IF;
    BEGIN
        result := pgfanout.query_as_owner(root, pg_catalog.format('DECLARE pgfanout_saved_rows SCROLL CURSOR FOR WITH captured AS MATERIALIZED '
            '(SELECT ROW(t.*)::pg_catalog.text FROM %s t WHERE tableoid = ANY (%L) AND (%s)) TABLE captured; '
            'MOVE ALL IN pgfanout_saved_rows; MOVE ABSOLUTE 0 IN pgfanout_saved_rows; SELECT 1', root, leaves, condition));
    EXCEPTION WHEN insufficient_privilege THEN
    END;
    PERFORM pgfanout.raise_table_failure('retained_rows', root, 'the publisher has replaced or removed all rows of it or of a partition, and its owner cannot read those that '
        'the subscriber may have loaded before an upgrade or a restore', pg_catalog.format('SELECT pgfanout.accept_partitions(%s::oid)', root::oid)) WHERE result IS NULL;
    PERFORM pgfanout.save_cursor_rows(own_id, root, 'deleted');
    DELETE FROM pgfanout.unproven_partitions WHERE table_oid = ANY (leaves) AND condition = 'true';
END $$;
