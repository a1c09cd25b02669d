CREATE TABLE pages (slug text PRIMARY KEY, title text NOT NULL, body text NOT NULL, metadata jsonb, revision int NOT NULL, view_count bigint NOT NULL, updated_at timestamptz);
CREATE TABLE revisions (slug text REFERENCES pages, revision int, author_id int NOT NULL, body text NOT NULL, created_at timestamptz DEFAULT now(), PRIMARY KEY (slug, revision));
CREATE INDEX ON revisions (author_id);
