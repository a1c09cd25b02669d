CREATE TABLE cards (id int PRIMARY KEY, list_id int, position int, title text, UNIQUE (list_id, position) DEFERRABLE INITIALLY DEFERRED);
