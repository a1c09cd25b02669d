INSERT INTO policy_versions SELECT id, 1, 100, NULL FROM generate_series(0, :size) id;
ANALYZE;
