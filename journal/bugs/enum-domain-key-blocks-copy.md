# A key with a domain over an enum blocked a copy

**Found by** an independent test of encodings and types, by a model (`encodings/resync_fails_at_enum_domain_key`).

**Symptom.** A copy into a table with rows stayed blocked with "operator does not exist".

**Cause.** PostgreSQL does not resolve `anyenum = anyenum` for a domain, and four statements of a copy compared the key's columns directly.

**Fix.** They cast the columns to the base type, which changes no value.

**Test.** `testbed/compat/testdata/enum_domain_keys.txt`.

**Cost.** None expected; it was not measured.
