-- The last position at which a departed table had all rows of its slice, if it then awaited a copy, or 0.
ALTER TABLE pgfanout.table_positions ADD COLUMN stored_lsn bigint NOT NULL DEFAULT 0;
