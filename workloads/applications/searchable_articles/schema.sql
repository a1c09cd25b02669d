CREATE TABLE articles (slug text PRIMARY KEY, body text, attachment bytea, metadata jsonb, view_count int NOT NULL);
CREATE INDEX ON articles USING gin (metadata);
