CREATE TABLE jobs (
    job_id      bigint PRIMARY KEY,
    queue_name  text        NOT NULL,
    payload     text        NOT NULL,
    worker_id   integer,
    enqueued_at timestamptz NOT NULL
);

CREATE TABLE finished_jobs (
    job_id      bigint PRIMARY KEY,
    worker_id   integer,
    finished_at timestamptz NOT NULL
);
