# `adopt --lsn` took a partly published table as proof

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/adopt_comparison_ignores_extra_rows`).

**Symptom.** A wrong LSN passed, and an INSERT was applied twice.

**Cause.** `adopt` relied on `verify` skipping such a table, but `verify` now compares it and ignores its extra rows.

**Fix.** Such a table proves no position.

**Test.** The script.

**Cost.** None.
