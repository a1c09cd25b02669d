INSERT INTO item_labels SELECT n / 2, 'label' || n % 5, 1 FROM generate_series(0, 2 * :size) n;
ANALYZE;
