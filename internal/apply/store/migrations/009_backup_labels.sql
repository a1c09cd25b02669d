-- The digest of backup_label.old at the last recovery of an applier that could read it. No row stands for no such file.
CREATE TABLE pgfanout.backup_labels (
    subscription_id bigint PRIMARY KEY,
    digest          bytea NOT NULL
);
