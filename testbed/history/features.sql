CREATE FUNCTION history.track_item() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN
        PERFORM history.add_delta('item_' || OLD.region, -history.hash_item(to_jsonb(OLD)));
    END IF;
    IF TG_OP <> 'DELETE' THEN
        PERFORM history.add_delta('item_' || NEW.region, history.hash_item(to_jsonb(NEW)));
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER track AFTER INSERT OR UPDATE OR DELETE ON history.item FOR EACH ROW EXECUTE FUNCTION history.track_item();
CREATE TRIGGER track AFTER INSERT OR UPDATE OR DELETE ON history.event FOR EACH ROW EXECUTE FUNCTION history.track_row('event');

INSERT INTO history.item SELECT id, 1 + id % 2, '2027-01-02'::date + id, id / 7.0 FROM generate_series(0, 19) id;
INSERT INTO history.event_day VALUES (0), (1);

-- In all of these functions, p_value is a random number.
CREATE FUNCTION history.change_item(p_region smallint, p_value integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_id     integer := p_value % 20;
    v_column text;
BEGIN
    LOCK history.item IN ROW EXCLUSIVE MODE;
    v_column := (SELECT name FROM history.item_column ORDER BY md5(name || p_value) LIMIT 1);
    IF p_value % 7 = 0 THEN
        DELETE FROM history.item WHERE id = v_id AND region = p_region;
    ELSIF p_value % 7 < 4 OR v_column IS NULL THEN
        INSERT INTO history.item (id, region, due, weight) VALUES (v_id, p_region, '2027-01-01'::date + p_value % 365, p_value / 7.0)
        ON CONFLICT (id, region) DO UPDATE SET weight = excluded.weight;
    ELSE
        EXECUTE format('UPDATE history.item SET %I = %L WHERE id = $1 AND region = $2', v_column, p_value % 1000) USING v_id, p_region;
    END IF;
END $$;

CREATE FUNCTION history.add_item_deltas(p_sign integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM history.add_delta('item_' || region, p_sign * history.hash_item(to_jsonb(t))) FROM history.item t;
END $$;

-- Changes the schema between two row changes.
CREATE FUNCTION history.migrate_item(p_region smallint, p_value integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_additions text[] := ARRAY['ADD %2$I integer', 'ADD %2$I integer NOT NULL DEFAULT %3$s', 'ADD %2$I bigint DEFAULT (random() * %3$s)::bigint'];
    v_changes   text[] := ARRAY['DROP %1$I', 'DROP %1$I', 'RENAME %1$I TO %2$I', 'ALTER %1$I DROP NOT NULL',
        'ALTER %1$I TYPE bigint USING %1$I + 1', 'ALTER %1$I TYPE numeric', 'DROP %1$I, ADD %1$I integer DEFAULT %3$s'];
    v_actions   text[];
    v_column    text;
BEGIN
    LOCK history.item;
    PERFORM history.change_item(p_region, p_value / 3), history.add_item_deltas(-1);
    v_column := (SELECT name FROM history.item_column ORDER BY md5(name || p_value) LIMIT 1);
    v_actions := CASE (SELECT count(*) FROM history.item_column) WHEN 0 THEN v_additions WHEN 3 THEN v_changes ELSE v_additions || v_changes END;
    EXECUTE format('ALTER TABLE history.item ' || v_actions[1 + p_value % cardinality(v_actions)], v_column, 'column_' || p_value, p_value % 997);
    DELETE FROM history.item_column;
    INSERT INTO history.item_column SELECT attname FROM pg_attribute WHERE attrelid = 'history.item'::regclass AND attnum > 4 AND NOT attisdropped;
    PERFORM history.add_item_deltas(1), history.change_item(p_region, p_value / 11);
END $$;

CREATE FUNCTION history.change_event(p_region smallint, p_value integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_id  integer := p_value % 10;
    v_day integer;
BEGIN
    LOCK ONLY history.event IN ROW EXCLUSIVE MODE;
    v_day := (SELECT day FROM history.event_day ORDER BY md5(day || '.' || p_value) LIMIT 1);
    IF p_value % 7 = 0 THEN
        DELETE FROM history.event WHERE day = v_day AND id = v_id AND region = p_region;
        RETURN;
    END IF;
    UPDATE history.event SET value = p_value WHERE day = v_day AND id = v_id AND region = p_region;
    IF NOT FOUND THEN
        INSERT INTO history.event VALUES (v_day, v_id, p_region, p_value);
    END IF;
END $$;

-- Creates the next partition, or removes the oldest.
CREATE FUNCTION history.rotate_partitions(p_region smallint, p_value integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_day integer;
BEGIN
    LOCK history.event;
    IF (SELECT count(*) FROM history.event_day) <= 2 THEN
        INSERT INTO history.event_day SELECT max(day) + 1 FROM history.event_day RETURNING day INTO v_day;
        EXECUTE format('CREATE TABLE history.event_day_%s PARTITION OF history.event (PRIMARY KEY (id, region)) FOR VALUES FROM (%1$s) TO (%s)',
            v_day, v_day + 1);
        INSERT INTO history.event SELECT v_day, id, 1 + id % 2, p_value FROM generate_series(0, 11) id;
        RETURN;
    END IF;
    DELETE FROM history.event_day WHERE day = (SELECT min(day) FROM history.event_day) RETURNING day INTO v_day;
    PERFORM history.add_delta('event_' || region, -history.hash_row(t::text)) FROM history.event t WHERE day = v_day;
    IF p_value % 2 = 0 THEN
        EXECUTE format('ALTER TABLE history.event DETACH PARTITION history.event_day_%s', v_day);
    END IF;
    EXECUTE format('DROP TABLE history.event_day_%s', v_day);
    PERFORM history.change_event(p_region, p_value / 2);
END $$;

-- Attaches the next partition with rows, which subscribers must copy.
CREATE FUNCTION history.attach_partition(p_region smallint, p_value integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_day integer;
BEGIN
    LOCK history.event;
    INSERT INTO history.event_day SELECT max(day) + 1 FROM history.event_day RETURNING day INTO v_day;
    EXECUTE format('CREATE TABLE history.event_day_%1$s (LIKE history.event, PRIMARY KEY (id, region));
        INSERT INTO history.event_day_%1$s SELECT %1$s, id, 1 + id %% 2, %3$s FROM generate_series(0, 11) id;
        ALTER TABLE history.event ATTACH PARTITION history.event_day_%1$s FOR VALUES FROM (%1$s) TO (%2$s)', v_day, v_day + 1, p_value);
    PERFORM history.add_delta('event_' || region, history.hash_row(t::text)) FROM history.event t WHERE day = v_day;
    PERFORM history.change_event(p_region, p_value);
END $$;

-- The parallel worker prunes pages, and so writes the first WAL record of the caller's subtransaction.
CREATE FUNCTION history.scan_in_parallel() RETURNS void LANGUAGE plpgsql
SET parallel_setup_cost = 0 SET parallel_tuple_cost = 0 SET min_parallel_table_scan_size = 0 SET parallel_leader_participation = off AS $$
BEGIN
    PERFORM count(note) FROM history.account;
END $$;

-- No publication has this table, whose types pgfanout cannot convert.
CREATE TABLE history.unsupported (id integer PRIMARY KEY, privileges aclitem[], relations regclass[], expression pg_node_tree);

CREATE FUNCTION history.write_unsupported(p_region smallint, p_value integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO history.unsupported
    VALUES (p_value % 1000, acldefault('r', 10), '{pg_class}', (SELECT adbin FROM pg_attrdef LIMIT 1))
    ON CONFLICT (id) DO UPDATE SET relations = excluded.relations;
END $$;
