-- Plain rows and replica identities
INSERT INTO items VALUES (1, 'one', 1.5), (2, NULL, NULL), (3, '', 'NaN')
UPDATE items SET label = 'uno' WHERE id = 1
UPDATE items SET id = 4 WHERE id = 3
DELETE FROM items WHERE id = 4
INSERT INTO indexed VALUES (1, 'a', 'x'); UPDATE indexed SET id = 2; UPDATE indexed SET code = 'b'; DELETE FROM indexed
INSERT INTO typed VALUES (1, -2, true, '-0', '2020-01-01', 'infinity', gen_random_uuid(), '{"a": [1, 2.50, null]}', '{{1,NULL},{3,4}}',
		'tense', (1, 'x'), '[1,5)', '\x00ff', makeaclitem(10, 10, 'SELECT', false))
INSERT INTO typed (id) VALUES (2); UPDATE typed SET id = id + 10
-- Interleaved transactions
a> BEGIN; INSERT INTO items VALUES (10, 'a', 1)
b> BEGIN; INSERT INTO items VALUES (11, 'b', 1)
c> BEGIN; INSERT INTO items SELECT i, 'c', i FROM generate_series(1000, 1200) i
a> INSERT INTO items SELECT i, 'a', i FROM generate_series(2000, 2200) i
CHECKPOINT
b> UPDATE items SET amount = 2 WHERE id = 11; COMMIT
c> ROLLBACK
a> COMMIT
-- Subtransactions, also parents that write nothing themselves
a> BEGIN; INSERT INTO items VALUES (20); SAVEPOINT s; INSERT INTO items VALUES (21); SAVEPOINT t; INSERT INTO items VALUES (22)
b> BEGIN; SAVEPOINT s; SAVEPOINT t; INSERT INTO items VALUES (30); RELEASE t
a> RELEASE t; ROLLBACK TO s; INSERT INTO items VALUES (23); RELEASE s; INSERT INTO items VALUES (24); COMMIT
b> ROLLBACK TO s; INSERT INTO items VALUES (31); COMMIT
BEGIN; SAVEPOINT s; INSERT INTO items VALUES (32); ROLLBACK TO s; COMMIT
BEGIN; SAVEPOINT s; INSERT INTO items VALUES (33); SAVEPOINT t; INSERT INTO items VALUES (34); ROLLBACK
DO $$ BEGIN FOR i IN 1..200 LOOP BEGIN
		INSERT INTO items VALUES (3000 + i); INSERT INTO items VALUES (4000 + i / 3);
		EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$
-- TOAST: inline and compressed, external, external and compressed, unchanged, and in old tuples
INSERT INTO documents VALUES (1, 0, repeat('ab', 3000), repeat('cd', 3000)), (2, 0, make_text(1, 9000), make_text(2, 9000)),
		(3, 0, repeat(make_text(3, 900), 300), repeat(make_text(4, 9000), 40))
INSERT INTO full_documents SELECT * FROM documents
UPDATE documents SET revision = 1
UPDATE documents SET lz4_body = make_text(5, 5000) WHERE id = 2
UPDATE full_documents SET revision = 1
UPDATE full_documents SET pglz_body = make_text(6, 5000) WHERE id = 3
DELETE FROM full_documents WHERE id < 3; DELETE FROM documents WHERE id = 3
INSERT INTO long_keys VALUES (make_text(7, 2200), 0); UPDATE long_keys SET revision = 1; DELETE FROM long_keys
DO $$ BEGIN INSERT INTO documents VALUES (1, 0, make_text(8, 9000));
		EXCEPTION WHEN unique_violation THEN UPDATE documents SET revision = 2; END $$
-- Speculative inserts
INSERT INTO documents VALUES (2, 3, make_text(9, 5000)), (4, 3, make_text(10, 5000)) ON CONFLICT (id) DO UPDATE SET revision = 3
INSERT INTO items VALUES (1), (40) ON CONFLICT DO NOTHING
-- Multi-insert over several pages, with the TOAST chunks of all rows first
COPY documents (id, pglz_body) FROM PROGRAM
		'for i in $(seq 100 220); do printf "$i\t"; if [ $((i % 40)) = 0 ]; then seq -s " " $i 77 99999; else seq -s " " 60; fi; done'
-- Partitions and TRUNCATE
INSERT INTO measurements (region, note) VALUES (1, 'a'), (2, 'b'); UPDATE measurements SET region = 2 WHERE region = 1
BEGIN; TRUNCATE measurements, indexed RESTART IDENTITY; INSERT INTO measurements (region, note) VALUES (2, 'c'); COMMIT
BEGIN; SAVEPOINT s; TRUNCATE items; INSERT INTO items VALUES (50); ROLLBACK TO s; INSERT INTO items VALUES (51); COMMIT
-- Relations and databases that are not replicated
INSERT INTO unlogged VALUES (1); TRUNCATE unlogged
BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY summary; UPDATE documents SET revision = 4 WHERE id = 2; COMMIT
x@other> INSERT INTO items VALUES (1, 'other'); UPDATE items SET id = 2; DELETE FROM items; TRUNCATE items
x@other> BEGIN; INSERT INTO items VALUES (3); PREPARE TRANSACTION 'other'
x@other> COMMIT PREPARED 'other'
-- Two-phase transactions, with a reused GID
a> BEGIN; INSERT INTO items VALUES (60); SAVEPOINT s; INSERT INTO items VALUES (61); ROLLBACK TO s; INSERT INTO items VALUES (62)
b> BEGIN; INSERT INTO documents VALUES (63, 0, make_text(11, 20000)); PREPARE TRANSACTION 'second'
a> PREPARE TRANSACTION 'first'
INSERT INTO items VALUES (64)
COMMIT PREPARED 'first'
BEGIN; DELETE FROM items WHERE id = 60; PREPARE TRANSACTION 'first'
ROLLBACK PREPARED 'first'
BEGIN; INSERT INTO unlogged VALUES (2); PREPARE TRANSACTION ''
COMMIT PREPARED ''
COMMIT PREPARED 'second'
-- Schema changes among rows
INSERT INTO evolving VALUES (1, 'a'), (2, 'b'), (3, 'c')
BEGIN; ALTER TABLE evolving ADD second text DEFAULT 'filled', ADD third int; UPDATE evolving SET third = 1 WHERE id = 1; COMMIT
ALTER TABLE evolving DROP first; DELETE FROM evolving WHERE id = 2
BEGIN; SAVEPOINT s; ALTER TABLE evolving ADD fourth int; INSERT INTO evolving VALUES (4, 'x', 1, 1); ROLLBACK TO s;
		INSERT INTO evolving VALUES (5); COMMIT
BEGIN; ALTER TABLE evolving RENAME third TO renamed; INSERT INTO evolving VALUES (6); DROP TABLE long_keys; PREPARE TRANSACTION 'schema'
UPDATE items SET amount = 3 WHERE id = 1
COMMIT PREPARED 'schema'
ALTER TABLE evolving ALTER renamed TYPE int8; INSERT INTO evolving VALUES (7, 'y', 5000000000)
ALTER TYPE mood ADD VALUE 'eager'
INSERT INTO typed (id, mood) VALUES (3, 'eager')
CREATE TABLE created AS SELECT i, make_text(i, 3000) FROM generate_series(1, 2) i
VACUUM FULL documents
UPDATE documents SET revision = 5 WHERE id = 2
-- More tables in one transaction than a linear search handles
DO $$ BEGIN FOR i IN 1..20 LOOP
		EXECUTE format('ALTER TABLE indexed RENAME TO indexed_%s; INSERT INTO indexed_%1$s VALUES (%1$s, %1$s), (-%1$s, -%1$s);
		ALTER TABLE indexed_%1$s RENAME TO indexed', i); END LOOP; END $$
