CREATE TABLE prices (id int PRIMARY KEY, category int NOT NULL, price numeric(10,2), description text);
CREATE INDEX ON prices (category);
