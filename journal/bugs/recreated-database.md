# A re-created database showed as streaming

**Found by:** An independent test of the public interfaces, by a model: `public/recreated_database_shows_streaming`.

**Symptom:** After `DROP DATABASE` and a restore under the same name, nothing arrived, and `status` and `wait` succeeded.

**Cause:** The WAL stream belongs to no database, and nothing ended it when the poll found another OID.

**Fix:** `CheckPrimary` ends it for a missing or replaced database, and `wait` compares the OID.

**Test:** `TestReplacedDatabaseStallsRelay`, which also runs the remedy.

**Cost:** None.
