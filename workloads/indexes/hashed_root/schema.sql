CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, note text) PARTITION BY HASH (id);
SELECT format('CREATE TABLE accounts_%s PARTITION OF accounts FOR VALUES WITH (MODULUS 128, REMAINDER %1$s)', n) FROM generate_series(0, 127) n \gexec
