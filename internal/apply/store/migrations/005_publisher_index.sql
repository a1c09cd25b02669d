-- The first change of each table searches for an earlier table with the same source.
CREATE INDEX ON pgfanout.replicated_columns (publisher_oid);
