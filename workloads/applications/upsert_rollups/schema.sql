CREATE TABLE measurements (sensor text NOT NULL, measured_at timestamptz NOT NULL, value float8);
CREATE INDEX ON measurements USING brin (measured_at);
CREATE TABLE rollups (sensor text, bucket timestamptz, total float8, sample_count int, PRIMARY KEY (sensor, bucket));
