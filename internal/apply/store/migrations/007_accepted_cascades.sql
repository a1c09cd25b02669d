-- Each row states that the changes which leave this database through a logical slot do not reach the built-in
-- subscription that is an origin of its tables. The cascades that an earlier release has served continue.
CREATE TABLE pgfanout.accepted_cascades (
    origin    text,
    slot_name text,
    PRIMARY KEY (origin, slot_name)
);
INSERT INTO pgfanout.accepted_cascades
SELECT DISTINCT origin, slot_name FROM pgfanout.table_origins, pg_catalog.unnest(origins) origin, pg_catalog.pg_replication_slots
WHERE origin LIKE 'slot %' AND database = pg_catalog.current_database();
