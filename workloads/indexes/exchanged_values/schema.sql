CREATE TABLE slots (id int PRIMARY KEY, position int UNIQUE, code text UNIQUE, serial_number bigint UNIQUE, note text);
