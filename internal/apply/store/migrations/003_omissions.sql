-- The DELETEs that the applier omits, because `pgfanout repair` found their rows already absent.
CREATE TABLE pgfanout.omitted_deletes (
    subscription_id bigint NOT NULL,
    xid             bigint NOT NULL,
    digest          bytea NOT NULL,
    end_lsn         bigint NOT NULL,
    PRIMARY KEY (subscription_id, xid, digest)
);
