-- A lower bound of the rows in a leaf of pgfanout.table_files, with the number of deletes that the server's statistics had
-- at that time, and the time of their last reset.
CREATE TABLE pgfanout.row_counts (
    subscription_id bigint NOT NULL,
    leaf_oid        oid NOT NULL,
    row_count       bigint NOT NULL,
    delete_count    bigint NOT NULL,
    reset_time      timestamptz,
    PRIMARY KEY (subscription_id, leaf_oid)
);
