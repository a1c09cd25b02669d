INSERT INTO pages SELECT 'docs/page-' || n, 'Page ' || n, (SELECT string_agg('the paragraph says that ' || md5((n * m)::text), ' ') FROM generate_series(1, 20 + n % 200) m), '{"locale": "en", "draft": false}', 0, 0, now() FROM generate_series(1, :size) n;
ANALYZE;
