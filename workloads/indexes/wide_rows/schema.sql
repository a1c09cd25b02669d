SELECT 'CREATE TABLE profiles (id int PRIMARY KEY, ' || string_agg(format('number_%s int DEFAULT 1, text_%1$s text DEFAULT ''some text''', n), ', ') || ')' FROM generate_series(1, 100) n \gexec
