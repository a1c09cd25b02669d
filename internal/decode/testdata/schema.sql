-- Returns about length bytes that do not compress.
CREATE FUNCTION make_text(seed int, length int) RETURNS text LANGUAGE sql IMMUTABLE
		RETURN (SELECT string_agg(md5(seed || ':' || i), '') FROM generate_series(1, length / 32) i)
CREATE TYPE mood AS ENUM ('calm', 'tense')
CREATE TYPE pair AS (number int, label text)
CREATE TABLE items (id int PRIMARY KEY, label text, amount numeric)
CREATE TABLE typed (id int8 PRIMARY KEY, small int2, flag bool, ratio float8, created timestamptz, day date, uid uuid,
		document jsonb, numbers int[], mood mood, pair pair, span int4range, raw bytea, access aclitem,
		doubled int8 GENERATED ALWAYS AS (id * 2) STORED)
CREATE TABLE documents (id int PRIMARY KEY, revision int, pglz_body text, lz4_body text)
CREATE TABLE full_documents (id int, revision int, pglz_body text, lz4_body text)
ALTER TABLE full_documents REPLICA IDENTITY FULL
-- Not every build of PostgreSQL has lz4.
DO $$ BEGIN ALTER TABLE documents ALTER lz4_body SET COMPRESSION lz4; ALTER TABLE full_documents ALTER lz4_body SET COMPRESSION lz4;
		EXCEPTION WHEN feature_not_supported THEN END $$
CREATE TABLE long_keys (id text PRIMARY KEY, revision int)
ALTER TABLE long_keys ALTER id SET STORAGE EXTERNAL
CREATE TABLE indexed (id int PRIMARY KEY, code text NOT NULL UNIQUE, note text)
ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_code_key
CREATE TABLE measurements (region int, id serial, note text, PRIMARY KEY (region, id)) PARTITION BY LIST (region)
CREATE TABLE measurements_1 PARTITION OF measurements FOR VALUES IN (1)
CREATE TABLE measurements_2 (note text, id int NOT NULL, region int NOT NULL)
ALTER TABLE measurements ATTACH PARTITION measurements_2 FOR VALUES IN (2)
CREATE TABLE evolving (id int PRIMARY KEY, first text)
ALTER TABLE evolving REPLICA IDENTITY FULL
CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY)
CREATE MATERIALIZED VIEW summary AS SELECT id, make_text(id, 4000) AS body FROM items WHERE id < 3
CREATE UNIQUE INDEX ON summary (id)
CREATE DATABASE other
x@other> CREATE TABLE items (id int PRIMARY KEY, label text)
CHECKPOINT
