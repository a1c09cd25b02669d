CREATE TABLE users (id bigserial PRIMARY KEY, email text NOT NULL, name text, login_count int, deleted_at timestamptz);
CREATE UNIQUE INDEX ON users (lower(email)) WHERE deleted_at IS NULL;
