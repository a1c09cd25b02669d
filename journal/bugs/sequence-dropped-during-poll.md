# The applier logs an internal error if a sequence is dropped while it advances it

**Finder.** `testbed compat` with the seeds 14 and 901, whose logs had `could not open relation with OID`. Only that message was kept, so the attribution to this statement is by reading.

**Symptom.** A warning with SQLSTATE XX000. The next poll succeeded.

**Cause.** A literal of the type `regclass` takes no lock. `pg_sequence_last_value` then waited for the transaction that dropped the sequence, for up to the lock timeout of 100 ms, and opened its OID.

**Fix.** A query of the sequence comes first. It resolves the name again after its wait, and fails with 42P01, as the statement does after an earlier drop.

**Cost.** One more statement in the same request.

**Test.** `TestConcurrentDropIsNoInternalError`.
