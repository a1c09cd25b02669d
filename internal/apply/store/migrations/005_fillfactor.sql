-- The tables whose fillfactor the applier has lowered while pruning is blocked.
CREATE TABLE pgfanout.lowered_fillfactors (
    table_oid           regclass PRIMARY KEY,
    subscription_id     bigint NOT NULL,
    original_fillfactor integer, -- NULL if it was not set
    lowered_at          timestamptz NOT NULL DEFAULT now()
);
