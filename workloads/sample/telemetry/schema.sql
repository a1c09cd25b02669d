CREATE TABLE devices (id int PRIMARY KEY, firmware text, battery real, last_seen_at timestamptz);
CREATE TABLE readings (device_id int, metric smallint, measured_at timestamptz, value double precision NOT NULL, PRIMARY KEY (device_id, metric, measured_at)) PARTITION BY RANGE (measured_at);
SELECT format('CREATE TABLE readings_%s PARTITION OF readings FOR VALUES FROM (%L) TO (%L)', n + 6, current_date + n, current_date + n + 1) FROM generate_series(-6, 2) n \gexec
CREATE INDEX ON readings USING brin (measured_at);
