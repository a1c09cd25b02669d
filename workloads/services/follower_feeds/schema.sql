CREATE TABLE posts (id bigserial PRIMARY KEY, author_id int, body text);
CREATE TABLE feed_entries (reader_id int, post_id bigint, is_read boolean NOT NULL DEFAULT false, PRIMARY KEY (reader_id, post_id));
CREATE INDEX ON feed_entries (reader_id) WHERE NOT is_read;
