CREATE EXTENSION btree_gist;
CREATE TABLE bookings (id bigserial PRIMARY KEY, room int NOT NULL, during int4range NOT NULL, guest text, EXCLUDE USING gist (room WITH =, during WITH &&));
CREATE TABLE rooms (id int PRIMARY KEY, change_count int NOT NULL);
