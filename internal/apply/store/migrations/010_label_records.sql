-- Reads the catalog, and is declared IMMUTABLE so that a generated column can store its result at the time of an INSERT.
CREATE FUNCTION pgfanout.find_label_oid(type_oid oid, label name) RETURNS oid LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT oid FROM pg_enum WHERE enumtypid = type_oid AND enumlabel = label
$$;

-- The enum label of the subscriber that has received the values of a label of the publisher. An entry only inserts rows, and the highest id
-- counts. A dump omits the values of a generated column, so a restore computes label_oid when it loads the row.
CREATE TABLE pgfanout.label_records (
    id              bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    subscription_id bigint NOT NULL,
    type_oid        regtype NOT NULL,
    publisher_oid   oid NOT NULL,  -- of the publisher's row of pg_enum
    publisher_name  name NOT NULL, -- of that row at the time of the INSERT
    name            name NOT NULL, -- on the subscriber; pgfanout.record_label_names updates it
    label_oid       oid GENERATED ALWAYS AS (pgfanout.find_label_oid(type_oid, name)) STORED
);
CREATE INDEX ON pgfanout.label_records (type_oid);
