CREATE FUNCTION generate_text(word_count int) RETURNS text LANGUAGE sql RETURN (SELECT string_agg(md5(random()::text), ' ') FROM generate_series(1, word_count));
INSERT INTO articles SELECT 'article-' || n, generate_text(200), NULL, jsonb_build_object('author', n % 50, 'topics', ARRAY[n % 7, n % 11]), 0 FROM generate_series(1, :size) n;
ANALYZE;
