SELECT 'CREATE PUBLICATION everything FOR TABLES IN SCHEMA ' || string_agg('tenant_' || n, ', ') FROM generate_series(1, :size) n \gexec
