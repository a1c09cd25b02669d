-- The rows of pgfanout.positions below whose position the subscriber lacks a table's copy or a prepared transaction.
CREATE TABLE pgfanout.incomplete_positions (
    subscription_id bigint NOT NULL,
    sequence        bigint NOT NULL,
    PRIMARY KEY (subscription_id, sequence)
);

-- An earlier release has not recorded that.
INSERT INTO pgfanout.incomplete_positions SELECT subscription_id, pg_catalog.max(sequence) FROM pgfanout.positions GROUP BY subscription_id;
