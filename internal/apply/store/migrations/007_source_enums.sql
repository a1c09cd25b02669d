-- For a replicated column, the subscriber's counterparts of the enum types that the publisher's column contains.
CREATE TABLE pgfanout.source_enums (
    table_oid oid NOT NULL,
    attnum    smallint NOT NULL,
    type_oid  oid NOT NULL -- 0 for all of them, in a column that an earlier release has created with a user-defined type
);
CREATE INDEX ON pgfanout.source_enums (table_oid);
ALTER TABLE pgfanout.source_enums REPLICA IDENTITY FULL;

INSERT INTO pgfanout.source_enums
SELECT table_oid, attnum, 0 FROM pgfanout.created_columns JOIN pg_catalog.pg_attribute USING (attnum) WHERE attrelid = table_oid AND atttypid >= 16384;
