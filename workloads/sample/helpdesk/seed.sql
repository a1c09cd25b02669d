CREATE SEQUENCE ticket_numbers START 10000000;
INSERT INTO tickets SELECT n % 40, n, md5(n::text), repeat(md5(n::text), n % 20), 'open', 2, n % 300, '{billing,web}', now(), now() FROM generate_series(1, :size) n;
ANALYZE;
