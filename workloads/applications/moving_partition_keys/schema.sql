CREATE TABLE tickets (id int, stage int, assignee int, title text, PRIMARY KEY (id, stage)) PARTITION BY LIST (stage);
SELECT format('CREATE TABLE tickets_%s PARTITION OF tickets FOR VALUES IN (%1$s)', n) FROM generate_series(0, 7) n \gexec
