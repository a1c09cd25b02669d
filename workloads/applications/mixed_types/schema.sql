CREATE TYPE grade AS ENUM ('low', 'medium', 'high');
CREATE TYPE address AS (street text, postal_code int);
CREATE DOMAIN percentage AS numeric(5,2) CHECK (VALUE BETWEEN 0 AND 100);
CREATE TABLE assets (id uuid PRIMARY KEY, grade grade, site address, utilization percentage, tags text[], readings float8[], attributes jsonb, raw json, host inet, device macaddr, location point, warranty daterange, uptime interval, flags bit(8), price money, thumbnail bytea, code char(6), terms tsvector, opened time, revision int, doubled int GENERATED ALWAYS AS (revision * 2) STORED);
