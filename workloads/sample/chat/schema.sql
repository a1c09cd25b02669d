CREATE TABLE channels (id uuid PRIMARY KEY, name text NOT NULL, last_message_at timestamptz, message_count bigint NOT NULL);
CREATE TABLE members (channel_id uuid REFERENCES channels, user_id bigint, last_read_at timestamptz, PRIMARY KEY (channel_id, user_id));
CREATE INDEX ON members (user_id);
CREATE TABLE messages (id uuid PRIMARY KEY, channel_id uuid NOT NULL REFERENCES channels, user_id bigint NOT NULL, body text NOT NULL, sent_at timestamptz NOT NULL);
CREATE INDEX ON messages (channel_id, sent_at DESC);
