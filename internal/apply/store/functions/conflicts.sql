CREATE OR REPLACE FUNCTION pgfanout.claim_keys(keys text[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    digests bytea[] := ARRAY(SELECT DISTINCT pg_catalog.sha256(pg_catalog.textsend(pg_catalog.unnest(keys))));
BEGIN
    INSERT INTO pgfanout.key_claims SELECT pg_catalog.unnest(digests);
    DELETE FROM pgfanout.key_claims WHERE digest = ANY (digests);
    RETURN true;
END $$;

-- Claims the keys that a statement in an executor has collected, and returns whether there were any.
CREATE OR REPLACE FUNCTION pgfanout.claim_collected_keys() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    keys constant text[] := nullif(current_setting('pgfanout.collected_keys', true), '')::text[];
BEGIN
    PERFORM set_config('pgfanout.collected_keys', '', true), pgfanout.claim_keys(keys) WHERE keys IS NOT NULL;
    RETURN FOUND;
END $$;

CREATE OR REPLACE FUNCTION pgfanout.raise_conflict(cause text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION USING ERRCODE = 'integrity_constraint_violation', MESSAGE = cause;
END $$;

CREATE OR REPLACE FUNCTION pgfanout.raise_replaced_store() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION 'pgfanout.positions has just been restored or rewritten' USING ERRCODE = 'PF002', TABLE = 'positions';
END $$;
