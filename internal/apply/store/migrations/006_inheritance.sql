-- The tables whose inheritance has been that of the publisher, so that a resync may end it.
CREATE TABLE pgfanout.followed_children (table_oid regclass NOT NULL);
CREATE INDEX ON pgfanout.followed_children (table_oid);
ALTER TABLE pgfanout.followed_children REPLICA IDENTITY FULL;
