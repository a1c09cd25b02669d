CREATE TABLE sessions (id bigserial PRIMARY KEY, token uuid NOT NULL UNIQUE, user_id int, seen_at timestamptz);
