CREATE TABLE devices (id bigint PRIMARY KEY, seen_at timestamptz, counters int[]) PARTITION BY HASH (id);
SELECT format('CREATE TABLE devices_%s PARTITION OF devices FOR VALUES WITH (MODULUS 64, REMAINDER %1$s)', n) FROM generate_series(0, 63) n \gexec
