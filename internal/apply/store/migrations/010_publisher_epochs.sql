-- The highest epoch of the publisher from which the subscription has had a stream. No row stands for epoch 0.
CREATE TABLE pgfanout.publisher_epochs (
    subscription_id bigint PRIMARY KEY,
    system_id       numeric NOT NULL,
    epoch           bigint NOT NULL
);
