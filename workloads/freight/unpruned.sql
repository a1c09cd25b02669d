-- Runs on the publisher before a recording, in which long prepared transactions prevent pruning. A hot
-- dock then has hundreds of thousands of versions, and a backward index scan finds the live one first.
-- The WAL is that of the function in seed.sql.
CREATE OR REPLACE FUNCTION create_order(p_customer_id bigint, p_dock_id integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_order_id bigint   := nextval('order_id_seq');
    v_region   smallint := get_region(v_order_id);
    v_dock_tid tid;
BEGIN
    INSERT INTO orders (region, order_id, customer_id, amount, destination, updated_at)
    VALUES (v_region, v_order_id, p_customer_id, 20 + v_order_id % 100000 / 100.0,
            md5(v_order_id::text), clock_timestamp());
    INSERT INTO shipment_events VALUES (v_region, v_order_id, 1, 'created', clock_timestamp());
    LOOP
        SELECT ctid INTO STRICT v_dock_tid FROM dock_capacity
        WHERE dock_id = p_dock_id AND region BETWEEN v_region AND v_region ORDER BY region DESC LIMIT 1;
        UPDATE dock_capacity SET reserved_count = reserved_count + 1 WHERE ctid = v_dock_tid;
        EXIT WHEN FOUND; -- otherwise a concurrent transaction has updated the row
    END LOOP;
END $$;

ALTER TABLE dock_capacity SET (autovacuum_enabled = false);
