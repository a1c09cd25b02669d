CREATE TABLE keyless AS SELECT generate_series(1, 2) AS id;
DO $$ BEGIN PERFORM pg_sleep(1); END $$;
DELETE FROM keyless WHERE id = 1;
