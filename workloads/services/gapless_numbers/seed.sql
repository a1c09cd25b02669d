INSERT INTO number_series VALUES ('receipts', 0);
ANALYZE;
