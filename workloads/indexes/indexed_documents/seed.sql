INSERT INTO documents SELECT n, jsonb_build_object('state', 'new', 'title', md5(n::text), 'count', 0), '{a,b}' FROM generate_series(1, :size) n;
ANALYZE;
