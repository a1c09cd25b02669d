# A pool of 7 connections blocked a later copy

**Found by** an independent test of applications, by a model (`applications/small_pool_never_completes_later_copy`).

**Symptom.** Through PgBouncer, `resync --table` stayed `blocked` with a pool of 7, although one of 6 worked.

**Cause.** An exhausted pool makes the copy pause the stream. With 7 connections, a worker of the copy met it, and kept only the failure inside the error, which the session did not recognize.

**Fix.** The session tests the failure's code.

**Test.** The script, also with a table that enters the publication.

**Cost.** None.
