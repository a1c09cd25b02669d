CREATE TABLE documents (id int PRIMARY KEY, body jsonb, tags text[]);
CREATE INDEX ON documents ((body ->> 'state'));
CREATE INDEX ON documents USING gin (tags);
