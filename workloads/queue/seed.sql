-- Each sequence is a position in the queue, so that workers do not scan past deleted jobs.
CREATE SEQUENCE enqueue_seq;
CREATE SEQUENCE claim_seq START 5000;
CREATE SEQUENCE finish_seq;

INSERT INTO jobs SELECT nextval('enqueue_seq'), 'queue_1', 'seed', NULL, now() FROM generate_series(1, 10000);
ANALYZE;
