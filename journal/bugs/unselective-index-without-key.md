# An unselective index slowed a table without a key

**Found by** a model that repeated users' reports about built-in replication.

**Symptom.** A DELETE of 30,000 of 100,000 rows ran for minutes if the subscriber had an index on a column with five values, and for seconds without that index.

**Cause.** Any index disabled the single scan, so each row searched a fifth of the table.

**Fix.** A statement of 16 rows or more counts the index entries of its first four, up to the number at which one scan is cheaper, and then runs the scan or the searches.
The constants are estimates, and only affect speed. Statistics were rejected without a trial: a new table has none, they do not tell which values the changed rows have, and a model is not loaded again after `ANALYZE`.

**Test.** The two scenarios about an unselective index in `rows.txt`, which count the rows that the subscriber reads.

**Cost.** Such a statement has a larger plan, and four more searches. A hypertable keeps its searches.
