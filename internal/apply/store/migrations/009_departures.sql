-- What is known about a retired table. A row counts until the table has a later record in owned_objects that is no retirement.
CREATE TABLE pgfanout.departures (
    ownership_id   bigint NOT NULL, -- of the retirement in owned_objects
    format_version smallint NOT NULL DEFAULT 1,
    definition     bytea, -- a SchemaChange message with the publisher's last definition in the slice
    saved_columns  text[] -- the replicated columns, once another table has a copy of the rows
);
CREATE INDEX ON pgfanout.departures (ownership_id);
ALTER TABLE pgfanout.departures REPLICA IDENTITY FULL;
