SELECT format('INSERT INTO tenant_%s.contacts SELECT id, md5(id::text), 0 FROM generate_series(1, 500) id', n) FROM generate_series(1, :size) n \gexec
ANALYZE;
