-- These functions decide whether the rows in a leaf partition of a replicated table are the publisher's.
--
-- A leaf is accepted if the subscription has created it or has written its first row, or if a copy or an operator has confirmed
-- its rows. That record commits with the rows, so a committed row in any other leaf was there before the subscription wrote it.
-- The record expires when the subscriber attaches the leaf again, because a detached table is the subscriber's to write.

-- Whether a leaf has a row that satisfies condition, among the first row_limit. It is true if the role may not find out.
CREATE OR REPLACE FUNCTION pgfanout.has_partition_rows(root regclass, leaf regclass, condition text, row_limit bigint DEFAULT NULL) RETURNS boolean LANGUAGE plpgsql
SET constraint_exclusion = on SET synchronize_seqscans = off AS $$
DECLARE
    -- The role may have privileges on the root alone.
    queried constant regclass := CASE WHEN pg_catalog.has_table_privilege(leaf, 'SELECT') AND NOT pg_catalog.row_security_active(leaf) THEN leaf ELSE root END;
    source text := pg_catalog.format('%s WHERE tableoid = %L', queried, leaf::oid);
BEGIN
    IF queried = root THEN
        source := pg_catalog.concat(source, ' AND ' || pg_catalog.pg_get_partition_constraintdef(leaf));
    END IF;
    IF row_limit IS NOT NULL THEN
        source := pg_catalog.format('(SELECT xmin, * FROM %s LIMIT %s) first_rows WHERE true', source, row_limit);
    END IF;
    RETURN pgfanout.has_matching_rows(queried, pg_catalog.format('SELECT FROM %s AND (%s)', source, condition));
EXCEPTION WHEN insufficient_privilege THEN
    RETURN true;
END $$;

-- The condition that another transaction than the current one has written a visible row. Counted from the current XID, an
-- earlier one is far beyond the snapshot, and that of a recent subtransaction directly beyond it.
CREATE OR REPLACE FUNCTION pgfanout.format_committed_row_condition() RETURNS text LANGUAGE sql AS $$
    SELECT pg_catalog.format('CASE WHEN %1$s < %2$s THEN pg_catalog.pg_xact_status(%1$s::text::xid8) = ''committed'' ELSE %1$s > %2$s + 1000000 END',
        pg_catalog.format('(%s + ((xmin::text::int8 - %1$s) & 4294967295))', pg_catalog.pg_current_xact_id()),
        '(SELECT pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::text::int8)')
$$;

-- Orders XIDs as age() does, but an XID that is more than 2^31 transactions old does not count as the latest.
CREATE OR REPLACE FUNCTION pgfanout.get_unsigned_age(measured_xid xid) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT (pg_catalog.age(measured_xid)::int8 + 1000000) & 4294967295
$$;

-- The last transaction that has confirmed the rows of a leaf, or NULL. A record of its ownership, such as its retirement, does so too.
CREATE OR REPLACE FUNCTION pgfanout.get_acceptance_xid(leaf regclass) RETURNS xid LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT xmin FROM (SELECT xmin FROM pgfanout.accepted_partitions WHERE table_oid = leaf UNION ALL SELECT xmin FROM pgfanout.owned_objects WHERE table_oid = leaf) records
        ORDER BY pgfanout.get_unsigned_age(xmin) LIMIT 1);
END $$;

-- Whether a leaf was accepted after it was last attached below its replicated table. The attachments of pg_upgrade, which precede
-- the creation of every index, do not count.
CREATE OR REPLACE FUNCTION pgfanout.has_current_acceptance(leaf regclass) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    acceptance_age constant bigint := pgfanout.get_unsigned_age(pgfanout.get_acceptance_xid(leaf));
    attachment_age bigint;
    ancestor regclass := leaf;
BEGIN
    IF acceptance_age IS NULL THEN RETURN false; END IF;
    WHILE ancestor IS NOT NULL AND (ancestor = leaf OR NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE table_oid = ancestor)) LOOP
        SELECT inhparent, pgfanout.get_unsigned_age(xmin) INTO ancestor, attachment_age FROM pg_catalog.pg_inherits WHERE inhrelid = ancestor;
        IF attachment_age < acceptance_age AND attachment_age < (SELECT pgfanout.get_unsigned_age(xmin) FROM pg_catalog.pg_index
            WHERE indrelid = 'pgfanout.positions'::regclass AND indisprimary)
        THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;

-- format_committed_row_condition without the rows that precede an expired acceptance of the leaf.
CREATE OR REPLACE FUNCTION pgfanout.format_unconfirmed_row_condition(leaf regclass, OUT condition text) LANGUAGE plpgsql AS $$
BEGIN
    condition := pgfanout.format_committed_row_condition();
    condition := pg_catalog.concat(condition, (SELECT pg_catalog.format(' AND pg_catalog.age(xmin) BETWEEN -1000000 AND ((pg_catalog.age(%L::pg_catalog.xid)::int8 + 1000000) & 4294967295) - 1000001', acceptance_xid)
        FROM pgfanout.get_acceptance_xid(leaf) acceptance_xid WHERE acceptance_xid IS NOT NULL));
    RAISE EXCEPTION 'release the locks, which a prepared transaction would keep';
EXCEPTION WHEN raise_exception THEN
END $$;

-- The state of a leaf: 'accepted', also if it is a table of a subscription that is not retired; 'shared' if it had other rows when
-- a subscription first inserted into it; or 'undecided'.
CREATE OR REPLACE FUNCTION pgfanout.get_partition_state(leaf regclass, OUT leaf_state text) LANGUAGE plpgsql AS $$
BEGIN
    leaf_state := CASE WHEN pgfanout.has_current_acceptance(leaf) OR coalesce((SELECT state <> 'retired' FROM pgfanout.owned_objects WHERE table_oid = leaf ORDER BY id + 0 DESC LIMIT 1),
            EXISTS (SELECT FROM pgfanout.replicated_tables WHERE table_oid = leaf)) THEN 'accepted'
        WHEN EXISTS (SELECT FROM pgfanout.shared_partitions WHERE table_oid = leaf) THEN 'shared' ELSE 'undecided' END;
    RAISE EXCEPTION 'release the locks, which a prepared transaction would keep';
EXCEPTION WHEN raise_exception THEN
END $$;

-- Declares that the present rows of a leaf are the publisher's.
CREATE OR REPLACE FUNCTION pgfanout.accept_partition(leaf regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM pgfanout.shared_partitions WHERE table_oid = leaf;
    DELETE FROM pgfanout.unproven_partitions WHERE table_oid = leaf;
    INSERT INTO pgfanout.accepted_partitions VALUES (leaf);
EXCEPTION WHEN raise_exception THEN -- the subtransaction has a later XID than an attachment in the same transaction
    RAISE;
END $$;

-- Declares that the present rows in the partitions of a table are the publisher's. An empty partition stays undecided.
CREATE OR REPLACE FUNCTION pgfanout.accept_partitions(root regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM pgfanout.unproven_partitions WHERE table_oid = ANY (ARRAY(SELECT member FROM pgfanout.list_descendants(root)));
    PERFORM pgfanout.accept_partition(member) FROM pgfanout.list_descendants(root)
    WHERE CASE WHEN pg_catalog.pg_partition_root(root) IS NULL OR pgfanout.get_partition_state(member) = 'accepted' THEN false ELSE pgfanout.has_partition_rows(root, member, 'true') END;
END $$;

-- Follows the writes of a transaction to a table. The statistics only select the leaves that are worth a query.
CREATE OR REPLACE FUNCTION pgfanout.record_written_partitions(root regclass, leaves oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    leaf regclass;
BEGIN
    FOR leaf IN SELECT listed FROM pg_catalog.unnest(leaves) listed
        WHERE pg_catalog.pg_stat_get_xact_tuples_inserted(listed) > 0 OR NOT (SELECT pg_catalog.current_setting('track_counts')::boolean)
    LOOP
        CONTINUE WHEN pgfanout.get_partition_state(leaf) <> 'undecided';
        BEGIN
            IF pgfanout.has_partition_rows(root, leaf, pgfanout.format_unconfirmed_row_condition(leaf)) THEN
                INSERT INTO pgfanout.shared_partitions VALUES (leaf);
            ELSIF pgfanout.has_partition_rows(root, leaf, 'true') THEN
                INSERT INTO pgfanout.accepted_partitions VALUES (leaf);
            END IF;
        EXCEPTION WHEN lock_not_available OR syntax_error_or_access_rule_violation THEN -- this transaction has not locked the leaf, and so not written it
        END;
    END LOOP;
END $$;

-- record_written_partitions for a transaction whose DDL or copy may have written any table.
CREATE OR REPLACE FUNCTION pgfanout.record_all_written_partitions() RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    roots regclass[];
    leaves oid[];
BEGIN
    BEGIN
        WITH written AS MATERIALIZED (SELECT inhrelid FROM pg_catalog.pg_inherits
            WHERE pg_catalog.pg_stat_get_xact_tuples_inserted(inhrelid) > 0 OR NOT (SELECT pg_catalog.current_setting('track_counts')::boolean))
        SELECT pg_catalog.array_agg(relid), pg_catalog.array_agg(inhrelid) INTO roots, leaves FROM written, pg_catalog.pg_partition_ancestors(inhrelid)
        WHERE relid <> inhrelid AND (SELECT relkind = 'r' FROM pg_catalog.pg_class WHERE oid = inhrelid) AND relid IN (SELECT table_oid FROM pgfanout.replicated_tables);
        RAISE EXCEPTION 'release the locks on the catalogs, which a prepared transaction would keep';
    EXCEPTION WHEN raise_exception THEN
    END;
    PERFORM pgfanout.record_written_partitions(root, ARRAY[leaf]) FROM ROWS FROM (pg_catalog.unnest(roots), pg_catalog.unnest(leaves)) written (root, leaf);
END $$;

-- The condition for the rows that show a leaf to be the subscriber's own.
--
-- For an unrecorded leaf, those are the rows that it had when it was attached. That is unknown after pg_upgrade, which
-- attaches all partitions before it creates any index, and after a restore in one transaction. An applier of an earlier release attached
-- a new partition in the subtransaction that created its row type, and inserted rows outside it, under an earlier XID.
CREATE OR REPLACE FUNCTION pgfanout.format_local_row_condition(leaf regclass, attachment_xid xid, OUT condition text) LANGUAGE plpgsql AS $$
DECLARE
    earlier_condition constant text := pg_catalog.format('pg_catalog.age(xmin) >= pg_catalog.age(%L::pg_catalog.xid)', attachment_xid);
    index_xid xid;
BEGIN
    condition := pgfanout.format_unconfirmed_row_condition(leaf);
    index_xid := (SELECT xmin FROM pg_catalog.pg_index WHERE indrelid = 'pgfanout.positions'::regclass AND indisprimary);
    condition := CASE WHEN pgfanout.get_partition_state(leaf) = 'accepted' THEN 'false'
        WHEN NOT EXISTS (SELECT FROM pgfanout.unrecorded_partitions WHERE table_oid = leaf) THEN condition
        WHEN attachment_xid = index_xid THEN 'false'
        WHEN EXISTS (SELECT FROM pg_catalog.pg_depend
            WHERE refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = leaf AND classid = 'pg_catalog.pg_type'::regclass AND xmin = attachment_xid)
        THEN pg_catalog.format('xmin = %L', attachment_xid)
        ELSE earlier_condition END;
    RAISE EXCEPTION 'release the locks, which a prepared transaction would keep';
EXCEPTION WHEN raise_exception THEN
END $$;

-- Registers the leaves of a table whose rows have arrived without record_written_partitions.
CREATE OR REPLACE FUNCTION pgfanout.add_unrecorded_partitions(root regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO pgfanout.unrecorded_partitions SELECT member FROM pgfanout.list_descendants(root)
    WHERE pg_catalog.pg_partition_root(root) IS NOT NULL AND pgfanout.get_partition_state(member) <> 'accepted';
END $$;

-- Makes an unrecorded leaf undecided, unless its first rows can be read and none satisfies condition.
CREATE OR REPLACE FUNCTION pgfanout.exclude_unrecorded_partition(root regclass, leaf regclass, condition text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    BEGIN
        IF NOT EXISTS (SELECT FROM pgfanout.unrecorded_partitions WHERE table_oid = leaf) THEN RETURN; END IF;
        IF NOT pgfanout.has_partition_rows(root, leaf, condition, 10000) THEN RETURN; END IF;
    EXCEPTION WHEN lock_not_available OR syntax_error_or_access_rule_violation OR data_exception THEN -- the subscriber's column may have another type
    END;
    PERFORM pg_catalog.set_config('synchronous_commit', 'off', true);
    DELETE FROM pgfanout.unrecorded_partitions WHERE table_oid = leaf;
END $$;

-- Decides about some unrecorded leaves, before an UPDATE or a restore replaces the XIDs of their first rows.
CREATE OR REPLACE FUNCTION pgfanout.classify_unrecorded_partitions(id bigint) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
    leaf record;
BEGIN
    IF NOT EXISTS (TABLE pgfanout.unrecorded_partitions) THEN RETURN; END IF;
    DELETE FROM pgfanout.unrecorded_partitions WHERE ctid = ANY (ARRAY(SELECT ctid FROM pgfanout.unrecorded_partitions
        WHERE (SELECT relkind <> 'r' OR NOT relispartition FROM pg_catalog.pg_class WHERE oid = table_oid) FOR UPDATE SKIP LOCKED));
    FOR leaf IN SELECT table_oid AS root, d.* FROM pgfanout.replicated_tables, pgfanout.list_descendants(table_oid) d
        WHERE subscription_id = id AND table_oid IN (SELECT partrelid FROM pg_catalog.pg_partitioned_table) AND member IN (TABLE pgfanout.unrecorded_partitions)
        ORDER BY pg_catalog.random() LIMIT 64
    LOOP
        BEGIN
            -- The file may have only the rows of a prepared transaction.
            IF pg_catalog.pg_relation_size(leaf.member) > 0
                AND NOT pgfanout.has_partition_rows(leaf.root, leaf.member, pgfanout.format_local_row_condition(leaf.member, leaf.attachment_xid), 10000)
            THEN
                INSERT INTO pgfanout.accepted_partitions VALUES (leaf.member);
            ELSE
                DELETE FROM pgfanout.unproven_partitions WHERE table_oid = leaf.member;
            END IF;
            DELETE FROM pgfanout.unrecorded_partitions WHERE table_oid = leaf.member;
        EXCEPTION WHEN lock_not_available OR syntax_error_or_access_rule_violation THEN -- DDL is changing the leaf
        END;
    END LOOP;
END $$;

-- A leaf outside counterpart that may have rows of the subscriber's own which satisfy condition, or NULL.
DROP FUNCTION IF EXISTS pgfanout.find_local_partition(regclass);
CREATE OR REPLACE FUNCTION pgfanout.find_local_partition(root regclass, condition text DEFAULT 'true', counterpart regclass DEFAULT NULL) RETURNS regclass LANGUAGE plpgsql AS $$
DECLARE
    leaf record;
BEGIN
    FOR leaf IN SELECT * FROM pgfanout.list_descendants(root) WHERE pgfanout.get_partition_state(member) <> 'accepted' LOOP
        CONTINUE WHEN counterpart <> root AND counterpart IN (SELECT pg_catalog.pg_partition_ancestors(leaf.member));
        CONTINUE WHEN NOT pgfanout.has_partition_rows(root, leaf.member, pg_catalog.format('(%s) AND %s', condition, pgfanout.format_local_row_condition(leaf.member, leaf.attachment_xid)));
        -- An earlier batch may just have committed the rows, together with the record.
        IF pgfanout.get_partition_state(leaf.member) <> 'accepted' THEN RETURN leaf.member; END IF;
    END LOOP;
    RETURN NULL;
END $$;

-- Precedes the removal of the rows of a partitioned table that satisfy condition.
DROP FUNCTION IF EXISTS pgfanout.require_no_local_partition(regclass);
CREATE OR REPLACE FUNCTION pgfanout.require_no_local_partition(root regclass, condition text DEFAULT 'true', counterpart regclass DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgfanout.raise_table_failure('retained_rows', root, 'the publisher has replaced or removed all rows of it or of a partition, but the subscriber has attached the partition '
            || (pg_catalog.pg_identify_object('pg_catalog.pg_class'::regclass, leaf, 0)).identity || ' with rows that may be its own',
        pg_catalog.format('SELECT pgfanout.accept_partition(%s::oid)', leaf::oid)) FROM pgfanout.find_local_partition(root, condition, counterpart) leaf WHERE leaf IS NOT NULL;
    PERFORM pgfanout.save_unproven_partitions(root, condition, counterpart);
    -- Only the subscription's rows follow in a leaf that the subscriber has emptied.
    PERFORM pgfanout.accept_partition(member) FROM pgfanout.list_descendants(root)
    WHERE condition = 'true' AND pgfanout.get_partition_state(member) = 'shared';
END $$;

-- has_matching_rows for a query that DDL may have invalidated, or that the role may not run. The result is then true.
CREATE OR REPLACE FUNCTION pgfanout.may_have_matching_rows(queried regclass, query text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN pgfanout.has_matching_rows(queried, query);
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
    RETURN true;
END $$;
