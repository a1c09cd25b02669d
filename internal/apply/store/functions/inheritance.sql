-- Accepts every difference between the publisher's inheritance and that which an earlier release has left on the subscriber.
CREATE OR REPLACE FUNCTION pgfanout.keep_inheritance(subscription_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    own_id bigint := (SELECT id FROM pgfanout.subscriptions WHERE name = subscription_name);
BEGIN
    IF own_id IS NULL THEN
        RAISE EXCEPTION 'this database has no subscription "%"', subscription_name;
    END IF;
    DELETE FROM pgfanout.unchecked_inheritance WHERE subscription_id = own_id;
END $$;
