-- The publisher's expressions that the subscriber's generated columns stand for. The row with the highest id counts.
-- No row is updated, because a prepared transaction would keep it locked.
CREATE TABLE pgfanout.generated_expressions (
    id               bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    subscription_id  bigint NOT NULL,
    table_oid        regclass NOT NULL,
    name             text NOT NULL,
    publisher_oid    oid NOT NULL,
    digest           bigint NOT NULL,
    structure_digest bigint NOT NULL -- without the column numbers, which hold only for publisher_oid
);
CREATE INDEX ON pgfanout.generated_expressions (table_oid);
