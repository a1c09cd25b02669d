-- Gives pgfanout.label_records the present names of the labels, and deletes the records of dropped types.
CREATE OR REPLACE FUNCTION pgfanout.record_label_names() RETURNS void LANGUAGE sql SET jit = off SET enable_seqscan = on AS $$
    WITH outdated AS MATERIALIZED (SELECT id, enumlabel FROM pgfanout.label_records r LEFT JOIN pg_enum e ON e.oid = label_oid
            WHERE enumlabel IS DISTINCT FROM name FOR UPDATE OF r SKIP LOCKED),
        dropped AS (DELETE FROM pgfanout.label_records WHERE id = ANY (ARRAY(SELECT id FROM outdated WHERE enumlabel IS NULL)))
    UPDATE pgfanout.label_records r SET name = enumlabel FROM outdated WHERE r.id = outdated.id AND enumlabel IS NOT NULL
$$;
