CREATE TABLE users (id serial PRIMARY KEY, username varchar(150) NOT NULL UNIQUE, email varchar(254) NOT NULL UNIQUE, password_hash varchar(128) NOT NULL, last_login_at timestamptz);
CREATE TABLE sessions (token varchar(40) PRIMARY KEY, user_id int NOT NULL REFERENCES users DEFERRABLE INITIALLY DEFERRED, payload bytea NOT NULL, expires_at timestamptz NOT NULL);
CREATE INDEX ON sessions (token varchar_pattern_ops);
CREATE INDEX ON sessions (user_id);
CREATE INDEX ON sessions (expires_at);
CREATE TABLE login_attempts (user_id int, user_agent text, has_succeeded bool, attempted_at timestamptz);
