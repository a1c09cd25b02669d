CREATE OR REPLACE FUNCTION pgfanout.claim_key(key text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    claimed_digest bytea := pg_catalog.sha256(pg_catalog.textsend(key));
BEGIN
    INSERT INTO pgfanout.key_claims VALUES (claimed_digest);
    DELETE FROM pgfanout.key_claims WHERE digest = claimed_digest;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION pgfanout.raise_conflict(cause text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION USING ERRCODE = 'integrity_constraint_violation', MESSAGE = cause;
END $$;
