-- The deltas are transaction-local settings, so ROLLBACK TO SAVEPOINT reverts them.
CREATE FUNCTION history.get_delta(checksum text) RETURNS bigint LANGUAGE sql
RETURN coalesce(nullif(current_setting('history.' || checksum, true), ''), '0')::bigint;

CREATE FUNCTION history.add_delta(checksum text, delta bigint) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN set_config('history.' || checksum, (history.get_delta(checksum) + delta)::text, true);
END $$;

CREATE FUNCTION history.track_row() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    total      text;
    table_name text := coalesce(TG_ARGV[0], TG_TABLE_NAME);
BEGIN
    IF TG_OP <> 'INSERT' THEN
        total := history.add_delta(table_name || '_' || OLD.region, -history.hash_row(OLD::text));
        IF TG_TABLE_NAME = 'account' THEN
            total := history.add_delta('account_columns', -history.hash_row((OLD.id, OLD.region, OLD.code)::text));
        END IF;
    END IF;
    IF TG_OP <> 'DELETE' THEN
        total := history.add_delta(table_name || '_' || NEW.region, history.hash_row(NEW::text));
        IF TG_TABLE_NAME = 'account' THEN
            total := history.add_delta('account_columns', history.hash_row((NEW.id, NEW.region, NEW.code)::text));
        END IF;
    END IF;
    RETURN NULL;
END $$;

INSERT INTO history.counter SELECT id, region, 0 FROM generate_series(0, 2) id, generate_series(1, 2) region;
INSERT INTO history.account SELECT id, 1 + id % 2, id, 0, 'seed' FROM generate_series(0, 299) id;

CREATE TRIGGER track AFTER INSERT OR UPDATE OR DELETE ON history.counter FOR EACH ROW EXECUTE FUNCTION history.track_row();
CREATE TRIGGER track AFTER INSERT OR UPDATE OR DELETE ON history.account FOR EACH ROW EXECUTE FUNCTION history.track_row();
CREATE TRIGGER track AFTER INSERT OR UPDATE OR DELETE ON history.document FOR EACH ROW EXECUTE FUNCTION history.track_row();
CREATE TRIGGER track AFTER INSERT OR UPDATE OR DELETE ON history.bulk FOR EACH ROW EXECUTE FUNCTION history.track_row();
CREATE TRIGGER track AFTER INSERT OR UPDATE OR DELETE ON history.tag FOR EACH ROW EXECUTE FUNCTION history.track_row();

-- Locks and returns the first account of a region, from an id on, that is not locked.
CREATE FUNCTION history.lock_account(p_region smallint, p_id integer) RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT id FROM history.account WHERE region = p_region AND id >= p_id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);
END $$;

-- p_value is a random number. Operations that find no row change nothing.
CREATE FUNCTION history.run_operation(p_name text, p_region smallint, p_value integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_id         integer := p_value % 400;
    v_other_id   integer := p_value / 400 % 400;
    v_code       integer;
    v_other_code integer;
BEGIN
    IF p_name LIKE '%account' THEN
        v_id := history.lock_account(p_region, v_id);
    END IF;
    CASE p_name
    WHEN 'increment_counter' THEN
        UPDATE history.counter SET value = value + 1 WHERE id = p_value % 3 AND region = p_region;
    WHEN 'update_account' THEN
        UPDATE history.account SET balance = balance + p_value, note = nullif(p_value % 5, 0) WHERE id = v_id AND region = p_region;
    WHEN 'create_account' THEN
        INSERT INTO history.account VALUES (v_other_id, p_region, p_value % 797, p_value, 'new') ON CONFLICT DO NOTHING;
    WHEN 'delete_account' THEN
        DELETE FROM history.account WHERE id = v_id AND region = p_region;
    WHEN 'rekey_account' THEN
        UPDATE history.account SET id = v_other_id WHERE id = v_id AND region = p_region;
    WHEN 'move_account' THEN
        UPDATE history.account SET region = 3 - p_region WHERE id = v_id AND region = p_region;
    WHEN 'recode_account' THEN
        UPDATE history.account SET code = p_value % 797 WHERE id = v_id AND region = p_region;
    WHEN 'swap_code_of_account' THEN
        v_other_id := history.lock_account(p_region, v_other_id);
        IF v_id <> v_other_id THEN
            SELECT code INTO v_code FROM history.account WHERE id = v_id AND region = p_region;
            SELECT code INTO v_other_code FROM history.account WHERE id = v_other_id AND region = p_region;
            UPDATE history.account SET code = -1 - v_code WHERE id = v_id AND region = p_region;
            UPDATE history.account SET code = v_code WHERE id = v_other_id AND region = p_region;
            UPDATE history.account SET code = v_other_code WHERE id = v_id AND region = p_region;
        END IF;
    WHEN 'write_document' THEN
        INSERT INTO history.document
        SELECT p_value % 8, p_region, 0, string_agg(md5(p_value || '.' || part), '') FROM generate_series(1, 80 + p_value % 200) part
        ON CONFLICT (id, region) DO UPDATE SET body = excluded.body;
    WHEN 'touch_document' THEN
        UPDATE history.document SET version = version + 1 WHERE id = p_value % 8 AND region = p_region;
    WHEN 'move_document' THEN
        DELETE FROM history.document WHERE id = p_value % 8 AND region = 3 - p_region;
        UPDATE history.document SET region = 3 - p_region WHERE id = p_value % 8 AND region = p_region;
    WHEN 'delete_document' THEN
        DELETE FROM history.document WHERE id = p_value % 8 AND region = p_region;
    WHEN 'toggle_tag' THEN
        IF (SELECT count(*) FROM history.tag WHERE region = p_region) <= v_other_id % 40 THEN
            INSERT INTO history.tag VALUES (p_region, p_value % 5);
        ELSE
            DELETE FROM history.tag WHERE ctid = (SELECT ctid FROM history.tag WHERE region = p_region LIMIT 1 FOR UPDATE SKIP LOCKED);
        END IF;
    WHEN 'replace_bulk' THEN
        DELETE FROM history.bulk WHERE region = p_region;
        INSERT INTO history.bulk SELECT id, p_region, repeat(md5(p_value || '.' || id), 50) FROM generate_series(1, p_value % 4000) id;
        DELETE FROM history.bulk WHERE region = p_region AND id % 16 <> 0;
    END CASE;
END $$;

CREATE PUBLICATION history_all FOR TABLE history.receipt (run, key, region), history.conflict,
    history.counter, history.account, history.document, history.bulk, history.tag,
    history.item, history.item_column, history.event, history.event_day WITH (publish_via_partition_root);
CREATE PUBLICATION history_columns FOR TABLE history.receipt (run, key, region), history.conflict,
    history.counter, history.account (id, region, code);
-- The comparison of times is true, unless its constant is printed with an ambiguous time zone abbreviation.
CREATE PUBLICATION history_region_1 FOR TABLE history.receipt (run, key, region) WHERE (region IN (1, 3)), history.conflict,
    history.counter WHERE (region = 1 AND '2027-01-01 00:00+00'::timestamptz AT TIME ZONE 'UTC' = '2027-01-01'),
    history.account WHERE (region = 1), history.document WHERE (region = 1),
    history.bulk WHERE (region = 1), history.tag WHERE (region = 1), history.item WHERE (region = 1), history.item_column,
    history.event WHERE (region = 1), history.event_day WITH (publish_via_partition_root);
CREATE PUBLICATION history_region_2 FOR TABLE history.receipt (run, key, region) WHERE (region <> 1), history.conflict,
    history.counter WHERE (region = 2), history.account WHERE (region = 2), history.document WHERE (region = 2),
    history.bulk WHERE (region = 2), history.tag WHERE (region = 2), history.item WHERE (region = 2), history.item_column,
    history.event WHERE (region = 2), history.event_day WITH (publish_via_partition_root);
