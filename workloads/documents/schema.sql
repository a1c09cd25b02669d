CREATE TABLE documents (
    document_id  bigint PRIMARY KEY,
    owner_id     integer          NOT NULL,
    folder_path  text             NOT NULL,
    title        varchar(200)     NOT NULL,
    language     char(2)          NOT NULL DEFAULT 'en',
    is_public    boolean          NOT NULL DEFAULT false,
    revision     integer          NOT NULL DEFAULT 1,
    view_count   bigint           NOT NULL DEFAULT 0,
    score        double precision NOT NULL DEFAULT 0,
    price        numeric(10,2),
    tags         text[]           NOT NULL,
    reader_ids   integer[]        NOT NULL,
    source       inet,
    checksum     bytea            NOT NULL,
    retention    interval         NOT NULL DEFAULT '90 days',
    published_on date,
    created_at   timestamptz      NOT NULL DEFAULT now(),
    updated_at   timestamptz      NOT NULL DEFAULT now(),
    attributes   jsonb            NOT NULL,
    body         text             NOT NULL
);
CREATE INDEX ON documents (owner_id);
