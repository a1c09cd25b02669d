CREATE TABLE drivers (id int PRIMARY KEY, name text, plate text NOT NULL UNIQUE, latitude double precision, longitude double precision, cell int, is_available bool NOT NULL, located_at timestamptz);
CREATE INDEX ON drivers (cell) WHERE is_available;
CREATE TABLE trips (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), driver_id int NOT NULL REFERENCES drivers, rider_id bigint NOT NULL, pickup point, fare numeric(8,2), started_at timestamptz NOT NULL, ended_at timestamptz);
CREATE INDEX ON trips (driver_id, started_at);
CREATE INDEX ON trips (rider_id);
