-- The subscriptions that `pgfanout promote` has ended. Their tables hold writes that exist nowhere else.
CREATE TABLE pgfanout.promotions (
    subscription_id bigint PRIMARY KEY,
    lsn             pg_lsn NOT NULL,
    promoted_at     timestamptz NOT NULL DEFAULT now()
);
