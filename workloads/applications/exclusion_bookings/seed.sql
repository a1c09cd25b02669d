INSERT INTO rooms SELECT id, 0 FROM generate_series(1, :size) id;
INSERT INTO bookings (room, during) SELECT id, int4range(day, day + 2) FROM rooms, generate_series(0, 200, 4) day;
ANALYZE;
