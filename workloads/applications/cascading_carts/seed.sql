INSERT INTO carts SELECT id, md5(id::text), now() FROM generate_series(0, :size + 3) id;
INSERT INTO cart_lines SELECT id, line, id % 500, 1 FROM carts, generate_series(1, 4) line;
ANALYZE;
