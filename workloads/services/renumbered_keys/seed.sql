INSERT INTO playlist_entries SELECT n / 20, n % 20, n FROM generate_series(0, :size) n;
CREATE SEQUENCE position_seq START 100;
ANALYZE;
