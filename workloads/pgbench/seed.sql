INSERT INTO pgbench_branches SELECT bid, 0 FROM generate_series(1, 10) bid;
INSERT INTO pgbench_tellers SELECT tid, (tid - 1) / 10 + 1, 0 FROM generate_series(1, 100) tid;
INSERT INTO pgbench_accounts SELECT aid, (aid - 1) / 100000 + 1, 0, '' FROM generate_series(1, 1000000) aid;
ANALYZE;
