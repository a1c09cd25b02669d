-- The subscriptions of earlier releases whose inheritance has not been compared with the publisher's yet.
CREATE TABLE pgfanout.unchecked_inheritance (subscription_id bigint PRIMARY KEY);
INSERT INTO pgfanout.unchecked_inheritance SELECT DISTINCT subscription_id FROM pgfanout.positions;
