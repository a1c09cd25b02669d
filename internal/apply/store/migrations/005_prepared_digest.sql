-- A digest of the schema and the types that a prepared change introduces. It is null in the rows of release 0.2.0.
ALTER TABLE pgfanout.prepared_changes ADD shared_digest bigint;
